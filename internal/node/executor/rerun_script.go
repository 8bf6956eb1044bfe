package executor

import (
	"bytes"
	"slices"
	"strings"
	"text/template"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/exec/command"
)

// rerunScript runs a command in a fresh copy of its inputs. Of two values of a variable, env keeps the last.
// nice only separates the variables from a program whose name may contain an equals sign.
var rerunScript = template.Must(template.New("").Funcs(template.FuncMap{"quote": safetext.QuoteWords}).Parse(`#!/bin/sh
# Runs the command again in ./run, which becomes a fresh copy of ./inputs.
# Arguments go in front of the command, as in: ./rerun.sh gdb --args
set -eu
cd "$(dirname "$0")/inputs"
cd ..
run=$PWD/run
chmod -Rf u+rwx "$run/overlays" || :
rm -rf "$run"
mkdir "$run" "$run/home" "$run/tmp"
cp -RPp inputs "$run/work"
[ $# -gt 0 ] || exec </dev/null
set -- env -i {{quote .Path}} "HOME=$run/home" "TMPDIR=$run/tmp" {{quote .Env}} "$(command -v nice)" -n 0 "$@" \
  {{quote .Argv}}
{{- if .Roots}}
# The command needs its directories at their own paths. A private mount namespace leaves this machine's files there untouched.
cd "$run/work"
{{- if and .HasUserFiles .AbsentPaths}}
# A whiteout hides each file of this machine that the command has found absent, such as its own outputs.
for absent_path in {{quote .AbsentPaths}}; do
  if [ -e "$absent_path" ] || [ -L "$absent_path" ]; then
    mknod ".$absent_path" c 0 0 2>/dev/null || : # The overlay then fails too.
    touch -r "$run/../inputs${absent_path%/*}" ".${absent_path%/*}"
  fi
done
{{- end}}
# Only the mounts need uid 0. A second user namespace gives the command your ids and permissions again.
set -- unshare --map-user="$(id -u)" --map-group="$(id -g)" "$@"
exec unshare --map-root-user --mount sh -euc '
  while [ "$1" != -- ]; do
    mkdir -p "$1"
    {{- if .HasUserFiles}}
    # The copy has only what the command had used or declared. The files of this machine show through it, and stay unchanged.
    overlay=$0/overlays/$#
    mkdir -p "$overlay/work"
    ln -s "$1" "$overlay/lower"
    ln -s "$0/work$1" "$overlay/upper"
    (cd "$overlay" && mount -t overlay -o userxattr,lowerdir=lower,upperdir=upper,workdir=work overlay "$1") && shift && continue
    find ".$1" -type c -delete
    {{- end}}
    mount --no-canonicalize --bind ".$1" "$1"
    shift
  done
  mkdir -p "$0/home" "$0/tmp"
  cd "$2"
  shift 2
  exec "$@"' "$run" {{quote .Roots}} -- {{quote .Cwd}} "$@"
{{- else}}
cd "$run/work/"{{quote .Cwd}}
exec "$@"
{{- end}}
`))

// formatRerunScript returns rerun.sh. roots are those of the request's view, if it has one, and absentPaths what the command has missed there.
func formatRerunScript(request *pb.CommandRequest, toolEnvironment, roots, absentPaths []string) []byte {
	var script bytes.Buffer
	path := "PATH=" + strings.Join(new(command.Process).ListSearchPath(), ":")
	// A buffer cannot fail.
	_ = rerunScript.Execute(&script, map[string]any{
		"Path": []string{path}, "Env": slices.Concat(toolEnvironment, request.Env), "Argv": request.Argv, "Cwd": []string{request.Cwd}, "Roots": roots,
		"AbsentPaths": absentPaths, "HasUserFiles": len(request.View.GetHints()) > 0,
	})
	return script.Bytes()
}
