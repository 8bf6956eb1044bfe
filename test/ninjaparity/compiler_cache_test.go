//go:build linux

package ninjaparity_test

import (
	"testing"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestLocalCompilationBehindCcacheRunsAfterItsIncbinFileChanges(t *testing.T) {
	harness.SkipWithoutPrograms(t, "ccache")
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.writeFile("data", "old content")
		p.writeFile("data.c", `__asm__(".incbin \"../data\"");`)
		p.addStatements(formatEdge("data.o: ../data.c", "CCACHE_DIR=cache ccache gcc -MD -MF data.d -c ../data.c -o data.o", "depfile = data.d", "deps = gcc"))
		p.requireBuild()
		p.writeFile("data", "new content")
		p.requireBuild()
		knownbug.ExpectFailure(t, "rebuilds-5", "new content\n", p.runShell("grep -ao '... content' out/data.o"))
	})
}
