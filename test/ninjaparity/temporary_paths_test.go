//go:build linux

package ninjaparity_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/knownbug"
)

// stagedCase has a remote edge that runs script between edges that fill directory and run cleanup.
type stagedCase struct{ directory, script, cleanup string }

func listStagedCases() map[string]stagedCase {
	cases := map[string]stagedCase{}
	for name, directory := range map[string]string{"build": "stage", "source": "../stage"} {
		cases[name+",listed"] = stagedCase{directory, "ls " + directory, "rm -f " + directory + "/*"}
		cases[name+",read"] = stagedCase{directory, "cat " + directory + "/input", "rm -r " + directory}
		cases[name+",truncated"] = stagedCase{directory, "cat " + directory + "/input", ": > " + directory + "/input"}
	}
	return cases
}

// addStagedEdges adds the edges of c. The last runs command, and clean.sh has c.cleanup. The remote edge also reads the undeclared file suffix.
func (p *project) addStagedEdges(c stagedCase, command string) {
	p.writeFile("suffix", "")
	p.writeFile("clean.sh", c.cleanup+"\n")
	p.addStatements(formatEdge("prepared:", "mkdir -p "+c.directory+" && echo input > "+c.directory+"/input && touch prepared"))
	p.addEdge("index: || prepared", c.script+" > index && cat ../suffix >> index")
	p.addStatements(formatEdge("cleaned: index", command+" && touch cleaned"))
}

func TestCreatorOfTemporaryFilesRunsBeforeAnEdgeWithAnAdditionalReason(t *testing.T) {
	runCases(t, []mode{withRemoteScripts}, listStagedCases(), func(_ *testing.T, p *project, c stagedCase) {
		p.addStagedEdges(c, c.cleanup)
		p.requireBuild()
		p.requireNoWork()
		p.writeFile("suffix", "suffix\n")
		p.requireBuild()
		p.requireFile("out/index", "input\nsuffix\n")
		p.requireNoWork()
	})
}

func TestRemoteEdgeConsumesTemporaryFiles(t *testing.T) {
	runCases(t, []mode{withRemoteScripts}, listStagedCases(), func(_ *testing.T, p *project, c stagedCase) {
		p.addStagedEdges(c, wrapScript(c.cleanup))
		p.requireBuild()
		p.requireNoWork()
	})
}

func TestScriptThatConsumesTemporaryFilesCausesAtMostOneFurtherBuild(t *testing.T) {
	runCases(t, []mode{withRemoteScripts}, listStagedCases(), func(_ *testing.T, p *project, c stagedCase) {
		p.addStagedEdges(c, "sh ../clean.sh")
		p.requireBuild()
		p.requireBuild()
		p.requireFile("out/index", "input\n")
		p.requireNoWork()
		p.writeFile("suffix", "suffix\n")
		p.requireBuild()
		p.requireFile("out/index", "input\nsuffix\n")
		p.requireNoWork()
	})
}

func TestScriptConsumesTemporaryFilesUnderNinja(t *testing.T) {
	runCases(t, []mode{withRemoteScripts}, listStagedCases(), func(_ *testing.T, p *project, c stagedCase) {
		p.addStagedEdges(c, "sh ../clean.sh")
		p.addEdge("other:", "touch other")
		p.requireBuild("index")
		p.runNinja("cleaned")
		p.requireBuild("other")
		p.requireBuild()
		p.requireFile("out/index", "input\n")
		p.requireNoWork()
	})
}

func TestScriptEmptiesAListedDirectoryInAKilledBuild(t *testing.T) {
	cases := listStagedCases()
	runCases(t, []mode{withRemoteScripts}, map[string]stagedCase{"build": cases["build,listed"], "source": cases["source,listed"]}, func(t *testing.T, p *project, c stagedCase) {
		p.addStagedEdges(c, "sh ../clean.sh && "+waitAtGate)
		build := p.startUntilGate()
		require.NoError(t, build.command.Process.Signal(syscall.SIGKILL))
		build.waitForExit()
		p.gate.openGate()
		p.requireBuild()
		p.requireFile("out/index", "input\n")
		p.requireNoWork()
	})
}

func TestFailedCommandOfNinjaEmptiesAListedDirectory(t *testing.T) {
	cases := listStagedCases()
	runCases(t, []mode{withRemoteScripts}, map[string]stagedCase{"build": cases["build,listed"], "source": cases["source,listed"]}, func(t *testing.T, p *project, c stagedCase) {
		p.addStagedEdges(c, "sh ../clean.sh && test -e ../repaired")
		p.requireBuild("index")
		require.Error(t, p.newBuildCommand(underNinja).Run())
		p.writeFile("repaired", "")
		p.requireBuild()
		p.requireFile("out/index", "input\n")
		p.requireNoWork()
	})
}

func TestLaterEdgeRenamesAListedSource(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.writeFile("queue/input", "")
		p.addEdge("index:", "ls ../queue > index")
		p.addStatements(formatEdge("cleaned: index", "(cd ../queue && mv input processed) && touch cleaned"))
		p.requireBuild()
		p.requireNoWork()
		p.writeFile("queue/second", "")
		p.requireBuild("index")
		p.requireFile("out/index", "processed\nsecond\n")
	})
}

func TestFileThatTheUserAddsAndRemovesDuringCommandsIsNotTemporary(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.writeFile("pages/first", "")
		p.addStatements(formatEdge("prepared:", waitAtGate+" && touch prepared"))
		p.addEdge("index: prepared", "ls ../pages > index")
		p.addStatements(formatEdge("later: index", waitAtGate+" && rm -f ../pages/*.tmp && touch later"))
		p.buildWithEdit("touch pages/second", "index")
		p.requireFile("out/index", "first\nsecond\n")
		p.buildWithEdit("rm pages/second")
		p.requireBuild()
		p.requireFile("out/index", "first\n")
		p.requireNoWork()
	})
}

func TestEditOfAGeneratedFileSurvivesBesideARemovedTemporaryFile(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.addStatements(formatEdge("prepared:", "echo default > ../settings && touch ../temporary prepared"))
		p.addEdge("index: prepared", "cat ../temporary; cat ../settings > index")
		p.addStatements(formatEdge("cleaned: index", "rm -f ../temporary && touch cleaned"))
		p.requireBuild()
		p.writeFile("settings", "edited\n")
		p.requireBuild()
		p.requireFile("out/index", "edited\n")
		p.requireNoWork()
	})
}

func TestFileAddedToTheBuildDirectoryCountsAfterABuildOfAnotherTarget(t *testing.T) {
	runCases(t, []mode{withRemoteScripts}, map[string]bool{"allstop": false, "ninja": true}, func(_ *testing.T, p *project, usesNinja bool) {
		p.writeFile("out/pages/first", "")
		p.addEdge("index:", "ls pages > index")
		p.addStatements(formatEdge("other:", "touch other undeclared"))
		if p.requireBuild("index"); usesNinja {
			p.runNinja("other")
		}
		p.writeFile("out/pages/second", "")
		p.requireBuild("other")
		p.requireBuild()
		p.requireFile("out/index", "first\nsecond\n")
		p.requireNoWork()
	})
}

func TestRemovalFromTheListedBuildDirectoryRunsTheEdge(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.runShell("touch out/first.txt out/second.txt")
		p.addEdge("names:", "echo *.txt > names")
		p.requireBuild()
		p.runShell("rm out/first.txt")
		p.requireBuild()
		p.requireFile("out/names", "second.txt\n")
		p.requireNoWork()
	})
}

func TestFileAddedToTheBuildDirectoryDuringALaterCommand(t *testing.T) {
	runCases(t, []mode{withRemoteScripts}, map[string]bool{"local": false, "remote": true}, func(t *testing.T, p *project, isRemote bool) {
		command := waitAtGate + " && touch later"
		if isRemote {
			command = wrapScript(command)
		}
		p.writeFile("out/pages/first", "")
		p.addEdge("index:", "ls pages > index")
		p.addStatements(formatEdge("later: index", command))
		p.requireBuild("index")
		p.buildWithEdit("touch out/pages/second")
		if p.requireBuild(); !isRemote {
			knownbug.ExpectFailure(t, "clients-8", "first\nsecond\n", p.readFile("out/index"))
		} else if p.runShell("stat -c %W out") == "0\n" {
			t.Skip("the file system has no birth times")
		}
		p.requireFile("out/index", "first\nsecond\n")
	})
}

func TestScriptRemovesAPathThatNoEdgeHasCreated(t *testing.T) {
	type testCase struct{ bugID, script, cleanup string }
	runCases(t, []mode{withRemoteScripts}, map[string]testCase{
		"entry":     {"final-5", "ls ../queue", "rm -f ../queue/*"},
		"file":      {"final-2", "cat ../queue/input", "rm -f ../queue/*"},
		"directory": {"files-7", "(cd ../queue && echo input)", "rm -rf ../queue"},
	}, func(t *testing.T, p *project, c testCase) {
		p.writeFile("queue/input", "input\n")
		p.writeFile("clean.sh", c.cleanup+"\n")
		p.addEdge("index:", c.script+" > index")
		p.addStatements(formatEdge("cleaned: index", "sh ../clean.sh && touch cleaned"))
		p.requireBuild()
		p.requireFile("out/index", "input\n")
		p.runBuild()
		knownbug.ExpectFailure(t, c.bugID, "input\n", p.readFile("out/index"))
	})
}
