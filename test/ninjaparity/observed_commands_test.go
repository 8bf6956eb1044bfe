//go:build linux

package ninjaparity_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAlteredOutputIsPreserved(t *testing.T) {
	runCases(t, allstopModes, map[string]string{"declared": "out/table", "undeclared": "out/table.map", "source": "table.c"}, func(t *testing.T, p *project, name string) {
		p.addObservedEdge("table ../table.c:", "echo text | tee table.map ../table.c > table")
		p.requireBuild()
		p.writeFile(name, "edited\n")
		require.Contains(t, p.runBuild().Stderr, "a copy is in .allstop/preserved/")
		p.requireFile(name, "text\n")
		entries, err := os.ReadDir(p.getPath("out/.allstop/preserved"))
		require.NoError(t, err)
		p.requireFile(filepath.Join("out/.allstop/preserved", entries[0].Name(), p.getPath(name)), "edited\n")
		p.requireNoWork()
	})
}

func TestChangeOutsideTheRunOfAScriptCounts(t *testing.T) {
	runCases(t, allstopModes, map[string][2]string{"before": {"copy", "slow"}, "after": {"script", "copy"}}, func(_ *testing.T, p *project, inputs [2]string) {
		p.writeFile("data", "old\n")
		p.addObservedEdge("copy:", "cat ../data > copy")
		p.requireBuild()
		// $HOME keeps it on the client.
		p.addScript("slow: || "+inputs[0], wrapScript(waitAtGate+" && touch slow")+" $HOME")
		p.addScript("script: || "+inputs[1], "touch script")
		p.buildWithEdit("echo new > data")
		p.requireBuild()
		p.requireFile("out/copy", "new\n")
	})
}

func TestUndeclaredOutputOfAnObservedCommandRunsItsUser(t *testing.T) {
	runInModes(t, allstopModes, func(_ *testing.T, p *project) {
		p.addObservedEdge("stamp: ../source", "cat ../source > table; touch stamp")
		p.addObservedEdge("copy: || stamp", "cat table > copy")
		for _, content := range []string{"old", "new"} {
			p.writeFile("source", content)
			p.requireBuild("stamp")
			p.requireBuild()
			p.requireFile("out/copy", content)
			p.requireNoWork()
		}
	})
}

func TestLinkBeforeAScriptRunsOnThePool(t *testing.T) {
	runCases(t, []mode{withPool}, map[string][]string{"allOutputs": {"--explain"}, "targetsOnly": {"--explain", "--targets-only"}}, func(t *testing.T, p *project, arguments []string) {
		externalPath := filepath.Join(t.TempDir(), "app.map")
		p.addProgram("", `"text"`, "")
		p.addScript("tool | listing: main.o", ": && cc main.o -o tool && cd .. && out/tool >> out/listing", restatBinding)
		p.addScript("archive: listing", "ar rcD archive listing")
		p.addScript("mapped: main.o", "cc main.o -Wl,-Map="+externalPath+" -o mapped && head "+externalPath)
		result := p.runBuild(arguments...)
		result.RequireSuccess(t)
		require.Regexp(t, "tool: (it ran on node|cache hit)", result.Stderr)
		require.Equal(t, "text", p.runShell("ar p out/archive"))
		p.addScript("broken: main.o", "cc main.o -o broken && expr 0")
		p.requireFailedBuild()
		p.requireFailedBuild()
	})
}

// Readers such as ninjatracing take each line for a run, and a falling end time for the start of a build.
func TestLogHasOneLineForEachRun(t *testing.T) {
	runInModes(t, defaultModes, func(t *testing.T, p *project) {
		p.addScript("first: ../source", "touch first")
		p.addScript("second: first", "touch second")
		previous := ""
		for range 3 {
			p.writeFile("source", "")
			p.requireBuild()
			_, lines, _ := strings.Cut(p.readFile("out/.ninja_log"), "\n")
			added, isAppended := strings.CutPrefix(lines, previous)
			require.True(t, isAppended, lines)
			require.Regexp(t, `^.*\tfirst\t.*\n.*\tsecond\t.*\n$`, added)
			previous = lines
		}
	})
}
