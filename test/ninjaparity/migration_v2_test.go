//go:build linux

package ninjaparity_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Version 2 of the state has the same records as version 3.
const setStateVersion2 = `sed -i '1s/state v3/state v2/' out/.allstop/state`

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
	runInModes(t, allstopModes, func(_ *testing.T, p *project) {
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
