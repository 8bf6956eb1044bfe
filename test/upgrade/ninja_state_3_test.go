//go:build linux

package upgrade_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// useState3Archive sets $archive to a build directory of the release at commit 814fc310. That release would run both scripts again:
// one has changed the output of the other, the user has edited it since, and they have run with --env.
const useState3Archive = `archive="${archive%/*}/814fc310-ninja.tar.gz"; `

func TestWriteState3Fixture(t *testing.T) {
	if *releasedBinary == "" {
		t.Skip("give -released-binary to write the fixture")
	}
	runInProject(t, harness.CreateSearchableDirectory(t), useState3Archive+`mkdir -p project/out project/first project/second; cd project
echo '#include <text.h>' > main.c; echo old > second/text.h
cat > out/build.ninja <<'END'
rule preprocess
  command = cc -E -P -nostdinc -I../first -I../second -MD -MF $out.d $in -o $out
  depfile = $out.d
  deps = gcc
rule run
  command = $script
build main.i: preprocess ../main.c
build unpacked: run
  script = echo original > unpacked
build patched: run || unpacked
  script = sleep 0.05; sed -i s/original/patched/ unpacked; touch patched
END
sleep 0.05; "$allstop" ninja -C out --env VALUE=1; echo edited >> out/unpacked
"$allstop" ninja -C out --env VALUE=1 -n | grep 'echo original'
tar --format=posix -czf "$archive" -C /mnt project`)
}

func TestBuildDirectoryWithState3KeepsWorking(t *testing.T) {
	t.Parallel()
	const build = `"$allstop" ninja -C project/out`
	directory := harness.CreateSearchableDirectory(t)
	require.Contains(t, runInProject(t, directory, useState3Archive+`tar --no-same-owner -xf "$archive"; `+build), "no work to do")
	runInProject(t, directory, "echo new > project/first/text.h; "+build)
	require.Equal(t, "new\npatched\nedited\n", runInProject(t, directory, "cd project/out; cat main.i unpacked"))
}

// useEmptyInputsArchive sets $archive to a build directory in which the release at commit e8326789 takes a wrong header for up to date.
// On a node, its generator has opened the header, listed its inputs, and read those as empty.
const useEmptyInputsArchive = `archive="${archive%/*}/e8326789-ninja.tar.gz"; `

func TestWriteEmptyInputsFixture(t *testing.T) {
	if *releasedBinary == "" {
		t.Skip("give -released-binary to write the fixture")
	}
	configuration := "export ALLSTOP_CONFIG=" + harness.StartCluster(t, 3, "--controllers", "1").ConfigPath + "; "
	runInProject(t, harness.CreateSearchableDirectory(t), useEmptyInputsArchive+configuration+`mkdir project; cd project
echo RED >colors.def; echo generate.sh >.allstopremote; printf '#!/bin/sh\nexec >$1; cat *.def\n' >generate.sh; chmod +x generate.sh
printf 'rule run\n  command = $script\nbuild names.h: run\n  script = ./generate.sh names.h\nbuild copy: run names.h\n  script = cp names.h copy\n' >build.ninja
sleep 2; "$allstop" ninja --label os=linux; test ! -s copy; "$allstop" ninja | grep 'no work to do'
tar --format=posix -czf "$archive" -C /mnt project`)
}

func TestOutputThatWasBuiltFromEmptyInputsIsBuiltAgain(t *testing.T) {
	t.Parallel()
	directory := harness.CreateSearchableDirectory(t)
	require.Contains(t, runInProject(t, directory, useEmptyInputsArchive+`tar --no-same-owner -xf "$archive"; "$allstop" ninja -C project -d explain 2>&1`), "an earlier release has built names.h")
	require.Equal(t, "RED\n", harness.ReadFile(t, directory+"/project/copy"))
	require.Contains(t, runInProject(t, directory, `"$allstop" ninja -C project`), "no work to do")
}
