//go:build linux

package ninjaparity_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Version 2 of the state has the same records as version 4.
const setStateVersion2 = `sed -i '1s/state v4/state v2/' out/.allstop/state`

// The edges are those of CMake's ExternalProject: one replaces a source directory, and the other cannot run twice.
func TestMigrationDoesNotRepeatLocalScripts(t *testing.T) {
	runInModes(t, []mode{withoutPool, withPool}, func(_ *testing.T, p *project) {
		p.addEdge("download:", "rm -rf ../external && mkdir ../external && echo original > ../external/file && touch download")
		p.addEdge("patch: download", "mkdir ../external/patched && touch patch", "restat = 1")
		p.requireBuild()
		p.writeFile("external/file", "edited\n")
		p.runShell(setStateVersion2)
		p.requireBuild()
		p.requireFile("external/file", "edited\n")
		p.requireNoWork()
	})
}

func TestMigrationKeepsAnEditedOutputInTheSourceDirectory(t *testing.T) {
	runInModes(t, []mode{withoutPool, withPool}, func(_ *testing.T, p *project) {
		p.addEdge("../generated:", "echo original > ../generated")
		p.requireBuild()
		p.runShell("echo edited > generated; touch -d '1 minute' generated; " + setStateVersion2)
		p.requireBuild()
		p.requireFile("generated", "edited\n")
	})
}

// A node or the cache of version 2's writer could supply a wrong object, which no file time shows.
func TestMigrationRepeatsCompilations(t *testing.T) {
	runInModes(t, []mode{withoutPool, withPool}, func(t *testing.T, p *project) {
		p.addProgram("", `"text"`, "")
		p.requireBuild()
		previousTime := p.getModificationTime("out/main.o")
		p.runShell(setStateVersion2)
		p.requireBuild()
		require.True(t, p.getModificationTime("out/main.o").After(previousTime))
		p.requireNoWork()
	})
}

func TestMigrationDoesNotRepeatAnEdgeWhoseOutputALaterEdgeHasPatched(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(_ *testing.T, p *project) {
		p.addEdge("external/file:", "rm -rf external && mkdir external && echo original > external/file")
		p.addEdge("patch: external/file", "sleep 0.05 && echo patched > external/file && touch patch")
		p.requireBuild()
		p.writeFile("out/external/notes", "edited\n")
		p.runShell(setStateVersion2)
		p.requireBuild()
		p.requireFile("out/external/notes", "edited\n")
	})
}

// A log of version 5 has the time of the newest input for such an edge. The test gives the edge a duration of an hour.
func TestMigrationKeepsAnEditAfterARestatPatchWithoutAnOutputFile(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(_ *testing.T, p *project) {
		p.addEdge("unpacked first:", "echo original > first && echo original > second && touch unpacked")
		p.addEdge("patched: unpacked", "sleep 0.05 && sed -i s/original/patched/ first", "restat = 1")
		p.runNinja()
		p.runShell(`sed -i '/\tpatched\t/s/\t[0-9]*/\t3600000/' out/.ninja_log`)
		p.writeFile("out/second", "edited\n")
		p.writeFile("out/.allstop/state", "# allstop state v2\n")
		p.requireBuild()
		p.requireFile("out/second", "edited\n")
	})
}

// A log of version 5 has the time of patch.log for both outputs. The test gives the edge a duration of an hour.
func TestMigrationKeepsAnEditAfterAPatchThatWritesOnlyItsSecondOutput(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(_ *testing.T, p *project) {
		p.addEdge("unpacked first:", "echo original > first && echo original > second && touch unpacked")
		p.addEdge("patched patch.log: unpacked", "echo patching > patch.log && sleep 0.05 && sed -i s/original/patched/ first")
		p.runNinja()
		p.runShell(`sed -i '/\tpatch/s/\t[0-9]*/\t3600000/' out/.ninja_log`)
		p.writeFile("out/second", "edited\n")
		p.writeFile("out/.allstop/state", "# allstop state v2\n")
		p.requireBuild()
		p.requireFile("out/second", "edited\n")
	})
}

// A log of version 5 has the time 0 for such an edge. The test gives each edge a duration of 1 ms, so that load has no effect.
func TestMigrationKeepsAnEditAfterAPatchWithoutAnOutputFile(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.addEdge("unpacked first:", "echo original > first && echo original > second && touch unpacked")
		p.addEdge("patched: unpacked", "sleep 0.1 && sed -i s/original/patched/ first")
		p.runNinja()
		p.runShell(`sed -i 's/^[0-9]*\t[0-9]*/0\t1/' out/.ninja_log`)
		p.writeFile("out/second", "edited\n")
		p.writeFile("out/.allstop/state", "# allstop state v2\n")
		p.requireBuild()
		require.Equal(t, "edited\n", p.readFile("out/second"))
	})
}

func TestMigrationRepeatsNoProgramThatAScriptFollowsOrThatWritesASource(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(_ *testing.T, p *project) {
		p.addProgram("", `"text"`, "")
		p.addScript("unpacked: app", "./app > unpacked")
		p.addObservedEdge("../generated:", "echo original > ../generated")
		p.requireBuild()
		p.runShell(setStateVersion2)
		p.requireNoWork()
	})
}

// The files are those that a killed build of version 2's writer leaves, and also those of an edit by the user.
func TestMigrationTreatsThePartialOutputOfAScriptAsNinjaDoes(t *testing.T) {
	writePartialTable := func(table string) func(*project) {
		return func(p *project) {
			p.addScript(table+":", "seq 2 > "+table)
			p.addScript("program: "+table, "cp "+table+" program")
			p.runNinja()
			p.runShell("cd out; rm program; touch .ninja_lock; seq 1 > " + table)
			p.writeFile("out/.allstop/state", "# allstop state v2\n")
			p.requireBuild()
		}
	}
	requireResultOfNinja(t, []mode{withoutPool}, map[string]func(*project){"buildDirectory": writePartialTable("table"), "sourceDirectory": writePartialTable("../table")})
}
