#!/usr/bin/env bash
# Usage: step.sh INPUT OUTPUT
# Copies INPUT to OUTPUT with one more line, which has a random value. Appends "start" and then timestamps to OUTPUT.ticks.
set -euo pipefail
echo start >>"$2.ticks"
for _ in {1..15}; do
  echo "${EPOCHREALTIME/[.,]/}" >>"$2.ticks"
  sleep 0.02
done
namespace=$(readlink /proc/self/ns/mnt)
{ cat "$1" && echo "$2 $SRANDOM $namespace"; } >"$2"
