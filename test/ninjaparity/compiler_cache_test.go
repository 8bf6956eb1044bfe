//go:build linux

package ninjaparity_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestCompilationThatSetsItsCacheDirectoryRunsAfterItsIncbinFileChanges(t *testing.T) {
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

func TestLocalCompilationBehindCcacheRunsOnlyAfterAChangeOfItsOwnFiles(t *testing.T) {
	harness.SkipWithoutPrograms(t, "ccache")
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		sharedPath := t.TempDir()
		p.environment = []string{"CCACHE_DIR=" + p.getPath("new/cache"), "CCACHE_REMOTE_STORAGE=file:" + sharedPath, "CCACHE_STATSLOG=" + p.getPath("runs")}
		p.writeFile("data", "old content")
		p.writeFile("data.c", `__asm__(".incbin \"../data\"");`)
		p.writeFile("text.c", "char text[] = TEXT;\n")
		writeSpecs := func(text string) { p.writeFile("specs", "*cpp:\n+ -DTEXT=\""+text+"\"\n") }
		writeSpecs("old_text")
		for name, flags := range map[string]string{"data": "", "text": "-specs=../specs"} {
			p.addStatements(formatEdge(name+".o: ../"+name+".c", fmt.Sprintf("ccache gcc %s -MD -MF %[2]s.d -c ../%[2]s.c -o %[2]s.o", flags, name),
				"depfile = "+name+".d", "deps = gcc"))
		}
		requireRunCounts := func(expected string) {
			t.Helper()
			p.requireBuild()
			require.Equal(t, expected, p.runShell(`echo $(grep -c 'data.c$' runs) $(grep -c 'text.c$' runs) $(grep -c direct_cache_hit runs)`))
		}
		requireRunCounts("1 1 0\n")
		p.runShell("rm out/text.o")
		requireRunCounts("1 2 1\n")
		p.runShell("rm -r new " + sharedPath + "/*")
		requireRunCounts("1 2 1\n")
		p.writeFile("data", "new content")
		requireRunCounts("2 2 1\n")
		// The last run of this edge was a hit.
		writeSpecs("new_text")
		requireRunCounts("2 3 1\n")
		require.Equal(t, "new content\nnew_text\n", p.runShell("grep -aoh '...[ _]\\(content\\|text\\)' out/data.o out/text.o"))
	})
}
