#!/bin/bash
# Prints the figures of journal/interpreter-isolation.md for one binary, on 8 nodes with GOMAXPROCS=2.
# usage: isolation.sh ALLSTOP BENCH
set -eu
allstop=$(realpath "$1") bench=$(realpath "$2") directory=$(mktemp -d)
chmod 755 "$directory"
export ALLSTOP_CONFIG=$directory/cluster/client.json
stop_cluster() { "$allstop" cluster down --directory "$directory/cluster" >/dev/null; }
trap 'stop_cluster; rm -rf "$directory"' EXIT
start_cluster() {
	GOMAXPROCS=2 "$allstop" cluster up --directory "$directory/cluster" --nodes 8 --slots 2 >/dev/null 2>&1
	nodes=$("$allstop" cluster status --directory "$directory/cluster" --json |
		python3 -c 'import json, sys; print(*[m["pid"] for m in json.load(sys.stdin)["members"] if m["role"] == "node"])')
}
run_bench() { "$bench" "$@" --allstop "$allstop" --config "$ALLSTOP_CONFIG" | tr -s ' '; }
# A node's counters include the interpreter processes that it has reaped.
read_cpu_ticks() { sleep 1.5; for pid in $nodes; do cat "/proc/$pid/stat"; done | awk '{sum += $14 + $15 + $16 + $17} END {print sum}'; }
print_memory() {
	for pid in $nodes $(pgrep -P "${nodes// /,}" -f '^allstop-interpreter' || true); do cat "/proc/$pid/status"; done |
		awk -v label="$1" '/^RssAnon/ {size += $2} /^Threads/ {count += $2} END {printf "%s: %.1f MB and %d OS threads for each node\n", label, size * 1024 / 8e6, count / 8}'
}

start_cluster
run_bench storms --threads 104 --storm-threads 8 --rate 600 --storms 150 --storm-interval-ms 30 --compilers 0 --warmup-ms 1000 --steps 50 --listings 0 |
	grep -E '^(1 |3 |6 |7 .*deliver)'
before=$(read_cpu_ticks)
run_bench messages --threads 400 --rounds 128 --repeats 1
echo "node CPU: $((($(read_cpu_ticks) - before) * 10)) ms"
run_bench spawns --threads 400 --ended 40000 --stops 5 | grep -E 'first spawn|a second'

cat >"$directory/short.star" <<'END'
def work(): return 1
def main(): return [join_thread(t) for t in [spawn_thread(work) for _ in range(8)]]
END
mkdir "$directory/workspace"
mv "$directory/short.star" "$directory/workspace"
start=$(date +%s%N)
for _ in $(seq 20); do "$allstop" run "$directory/workspace/short.star" --json >/dev/null 2>&1; done
echo "run of a build of 9 threads: $((($(date +%s%N) - start) / 20000000)) ms"

cat >"$directory/workspace/resident.star" <<'END'
def work():
    while True:
        sleep_ms(20)
        send_message(get_current_thread(), ["src/%d.c" % index for index in range(20)])
        receive_message()
def main(): return [join_thread(t) for t in [spawn_thread(work) for _ in range(104)]]
END
sed -i 's/while True:/for _ in range(100):/; s/^def main/    sleep_ms(600000)\n&/' "$directory/workspace/resident.star"
stop_cluster
rm -rf "$directory/cluster"
start_cluster
print_memory idle
for _ in $(seq 20); do "$allstop" run "$directory/workspace/resident.star" --detach >/dev/null 2>&1; done
sleep 5
print_memory "20 builds"
