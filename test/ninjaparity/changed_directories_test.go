//go:build linux

package ninjaparity_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaterEdgeRemovesATemporaryDirectory(t *testing.T) {
	type testCase struct {
		directory                            string
		isRemote, isSeparateBuild, usesNinja bool
	}
	runCases(t, []mode{withRemoteScripts}, map[string]testCase{
		"local":           {directory: "work"},
		"remote":          {directory: "work", isRemote: true},
		"sourceDirectory": {directory: "../work"},
		"separateBuild":   {directory: "work", isSeparateBuild: true},
		"ninja":           {directory: "work", isSeparateBuild: true, usesNinja: true},
	}, func(_ *testing.T, p *project, c testCase) {
		removal := "rm -r " + c.directory + " && touch cleaned"
		if c.isRemote {
			removal = wrapScript(removal)
		}
		p.addStatements(formatEdge("prepared:", "mkdir -p "+c.directory+"/nested && touch prepared"))
		p.addEdge("table: prepared", "echo data > "+c.directory+"/nested/table && mv "+c.directory+"/nested/* table")
		p.addStatements(formatEdge("cleaned: table", removal))
		if c.isSeparateBuild {
			p.requireBuild("table")
		}
		if c.usesNinja {
			waitForClockTick()
			p.runNinja()
		} else {
			p.requireBuild()
		}
		p.requireNoWork()
	})
}

func TestNewOutputInAListedSourceDirectoryRunsTheEdge(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.writeFile("pages/first", "")
		p.addEdge("index:", "ls ../pages > index")
		p.requireBuild()
		p.addEdge("../pages/second:", "touch ../pages/second")
		p.requireBuild("../pages/second")
		p.requireBuild()
		p.requireFile("out/index", "first\nsecond\n")
		p.requireNoWork()
	})
}

func TestListedDirectoryWithNewNamesInEachBuildConverges(t *testing.T) {
	type testCase struct{ source, directory string }
	runCases(t, []mode{withRemoteScripts}, map[string]testCase{
		"buildDirectory":      {"../source", "."},
		"belowBuildDirectory": {"../source", "archives"},
		"inSourceBuild":       {"source", "."},
	}, func(t *testing.T, p *project, c testCase) {
		p.writeFile("out/"+c.source, "")
		p.writeFile("out/archives/first", "")
		p.addEdge("names: "+c.source, "ls "+c.directory+" > names")
		p.addStatements(formatEdge("archived: names", "mktemp -p "+c.directory+" > archived"))
		for range 2 {
			p.requireBuild()
			p.requireBuild()
			p.requireNoWork()
			p.runShell("rm out/archived")
		}
		p.writeFile("out/"+c.directory+"/second", "")
		p.requireBuild()
		require.Contains(t, p.readFile("out/names"), "second")
	})
}

func TestRemoteEdgeRunsAfterTheUserAddsAFileToAnOutOfSourceBuildDirectory(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(t *testing.T, p *project) {
		p.writeFile("source", "")
		p.writeFile("out/first.txt", "")
		p.addEdge("names: ../source", "echo *.txt > names")
		p.requireBuild()
		p.requireFile("out/names", "first.txt\n")
		p.writeFile("out/second.txt", "")
		p.requireBuild()
		require.Equal(t, "first.txt second.txt\n", p.readFile("out/names"))
	})
}

func TestNinjaRemovesATemporaryDirectoryOfTheSources(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(t *testing.T, p *project) {
		p.addStatements(formatEdge("prepared:", "mkdir -p ../work/nested && touch prepared"))
		p.addEdge("table: prepared", "echo data > ../work/nested/table && mv ../work/nested/* table")
		p.addStatements(formatEdge("cleaned: table", "rm -r ../work && touch cleaned"))
		p.requireBuild("table")
		waitForClockTick()
		p.runNinja()
		require.Equal(t, 0, p.runBuild().ExitCode)
	})
}

// buildStagedProject runs script as a remote edge between local edges that fill and empty directory.
func (p *project) buildStagedProject(directory, script string) {
	p.addStatements(formatEdge("prepared:", "mkdir -p "+directory+" && echo input > "+directory+"/input && touch prepared"))
	p.addEdge("index: prepared", script)
	p.addStatements(formatEdge("cleaned: index", "rm -f "+directory+"/* && touch cleaned"))
	p.requireBuild()
	p.requireFile("out/index", "input\n")
}

func TestLaterEdgeEmptiesAListedDirectory(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.buildStagedProject("stage", "ls stage > index")
		p.requireNoWork()
		p.requireFile("out/index", "input\n")
	})
}

func TestLaterEdgeRemovesATemporaryFileThatWasRead(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(t *testing.T, p *project) {
		p.buildStagedProject("stage", "cat stage/input > index")
		require.Equal(t, 0, p.runBuild().ExitCode)
	})
}

func TestLaterEdgeEmptiesAListedDirectoryOfTheSources(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(t *testing.T, p *project) {
		p.buildStagedProject("../stage", "ls ../stage > index")
		p.requireBuild()
		require.Equal(t, "input\n", p.readFile("out/index"))
	})
}
