//go:build linux

package ninjaparity_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/knownbug"
)

// addStagingEdges adds local edges that fill ../stage and run cleanup.sh, and between them a remote one that runs generate.sh.
func (p *project) addStagingEdges(generateScript, cleanupScript string) {
	p.writeFile("source", "input\n")
	p.writeFile("generate.sh", generateScript)
	p.writeFile("cleanup.sh", cleanupScript)
	p.addStatements(formatEdge("prepared: ../source", "mkdir -p ../stage && cp ../source ../stage/input && touch prepared"))
	p.addEdge("index: prepared", "sh ../generate.sh > index")
	p.addStatements(formatEdge("cleaned: index", "sh ../cleanup.sh && touch cleaned"))
}

func TestScriptRemovesATemporaryPath(t *testing.T) {
	type testCase struct {
		generateScript, cleanupScript string
		runBuilds                     func(*project)
	}
	cases := map[string]testCase{}
	for name, runBuilds := range map[string]func(*project){
		"oneBuild": func(p *project) { p.requireBuild() },
		"createdByNinja": func(p *project) {
			p.runNinja("prepared")
			p.requireBuild("index")
			p.requireBuild()
		},
		"createdTwice": func(p *project) {
			p.requireBuild("index")
			p.writeFile("source", "input\n")
			p.requireBuild()
		},
		"removedByNinja": func(p *project) {
			p.requireBuild("index")
			p.runNinja()
			p.addStatements(formatEdge("../unrelated:", "touch ../unrelated"))
			p.requireBuild("../unrelated")
		},
		"killedBuild": func(p *project) {
			p.editManifest("touch cleaned", waitAtGate+" && true")
			build := p.startUntilGate()
			require.NoError(p.t, build.command.Process.Kill())
			build.waitForExit()
			p.gate.openGate()
			p.editManifest(waitAtGate+" && true", "touch cleaned")
			p.requireBuild()
		},
	} {
		cases[name+"/listing"] = testCase{"echo ../stage/* | xargs basename", "rm -f ../stage/*", runBuilds}
		cases[name+"/file"] = testCase{"cat ../stage/input", "rm -f ../stage/input", runBuilds}
		cases[name+"/directory"] = testCase{"test -d ../stage && echo input", "rm -rf ../stage", runBuilds}
	}
	runCases(t, []mode{withRemoteScripts}, cases, func(_ *testing.T, p *project, c testCase) {
		p.addStagingEdges(c.generateScript, c.cleanupScript)
		c.runBuilds(p)
		p.requireNoWork()
		p.requireFile("out/index", "input\n")
		// The edge cannot run without its temporary input.
		p.writeFile("generate.sh", c.generateScript+" && echo edited")
		p.requireNoWork()
		p.writeFile("source", "input\n")
		p.requireBuild()
		p.requireNoWork()
		p.requireFile("out/index", "input\nedited\n")
	})
}

func TestLaterEdgeOverwritesATemporaryFile(t *testing.T) {
	const script = "echo other > ../stage/input"
	runCases(t, []mode{withRemoteScripts}, map[string]string{"local": script, "remote": wrapScript(script)}, func(_ *testing.T, p *project, command string) {
		p.addStagingEdges("cat ../stage/input", "")
		p.editManifest("sh ../cleanup.sh", command)
		p.requireBuild()
		p.requireNoWork()
		p.requireFile("out/index", "input\n")
		p.writeFile("stage/input", "edited\n")
		p.requireBuild()
		p.requireNoWork()
		p.requireFile("out/index", "edited\n")
	})
}

func TestUserRemovesATemporaryFileAfterALaterEdge(t *testing.T) {
	runCases(t, []mode{withRemoteScripts}, map[string]func(*project, ...string) string{
		"allstop": (*project).requireBuild,
		"ninja":   (*project).runNinja,
	}, func(_ *testing.T, p *project, runTool func(*project, ...string) string) {
		p.addStagingEdges("ls ../stage", "true")
		p.requireBuild("index")
		runTool(p)
		p.runShell("rm stage/input")
		p.requireBuild()
		p.requireFile("out/index", "")
	})
}

func TestUserRemovesASourceDuringALaterEdge(t *testing.T) {
	runCases(t, []mode{withRemoteScripts}, map[string]string{"listing": "ls ../pages", "file": "cat ../pages/*"}, func(_ *testing.T, p *project, script string) {
		p.writeFile("pages/first", "first\n")
		p.writeFile("pages/second", "second\n")
		p.addStagingEdges(script, waitAtGate)
		p.editManifest("touch cleaned", "rm -f ../pages/third && touch cleaned")
		p.buildWithEdit("rm pages/second")
		p.requireBuild()
		p.requireFile("out/index", "first\n")
	})
}

func TestLaterEdgeRemovesAFileThatNoEdgeHasCreated(t *testing.T) {
	type testCase struct{ script, removal, bugID string }
	const listFiles, readFile, removeFiles = "ls ../stage", "cat ../stage/input", "rm -f ../stage/*"
	runCases(t, []mode{withRemoteScripts}, map[string]testCase{
		"local/listing":  {listFiles, removeFiles, ""},
		"local/file":     {readFile, removeFiles, ""},
		"remote/listing": {listFiles, wrapScript(removeFiles), ""},
		"remote/file":    {readFile, wrapScript(removeFiles), ""},
		"script/listing": {listFiles, "sh ../cleanup.sh", "final-5"},
		"script/file":    {readFile, "sh ../cleanup.sh", "final-2"},
	}, func(t *testing.T, p *project, c testCase) {
		p.writeFile("stage/input", "input\n")
		p.writeFile("cleanup.sh", removeFiles)
		p.addEdge("index:", c.script+" > index")
		p.addStatements(formatEdge("cleaned: index", c.removal+" && touch cleaned"))
		p.requireBuild()
		p.requireFile("out/index", "input\n")
		if c.bugID == "" {
			p.requireNoWork("index")
			return
		}
		p.runBuild()
		knownbug.ExpectFailure(t, c.bugID, "input\n", p.readFile("out/index"))
	})
}

func TestFailedCommandOfNinjaRemovesATemporaryDirectory(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(t *testing.T, p *project) {
		p.addStagingEdges("test -d ../stage", "rm -r ../stage && false")
		p.requireBuild("index")
		require.NotZero(t, startCommand(t, p.newBuildCommand(underNinja)).waitForExit())
		require.NoDirExists(t, p.getPath("stage"))
		knownbug.ExpectFailure(t, "files-7", 0, p.runBuild("index").ExitCode)
	})
}
