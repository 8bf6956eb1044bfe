//go:build linux

package ninjaparity_test

import (
	"testing"

	"github.com/stretchr/testify/require"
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

func TestUserRemovesASourceDuringALaterEdge(t *testing.T) {
	runCases(t, []mode{withRemoteScripts}, map[string]string{"listing": "ls ../pages", "file": "cat ../pages/*"}, func(_ *testing.T, p *project, script string) {
		p.writeFile("pages/first", "first\n")
		p.writeFile("pages/second", "second\n")
		p.addStagingEdges(script, waitAtGate)
		p.writeFile(".allstopremote", "cleanup.sh")
		p.editManifest("touch cleaned", "rm -f ../pages/third && touch cleaned")
		p.buildWithEdit("rm pages/second")
		p.requireBuild()
		p.requireFile("out/index", "first\n")
	})
}

func TestRemovalOfAScratchDirectoryKeepsOtherUndeclaredInputs(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.writeFile("template", "old\n")
		p.addStatements(formatEdge("prepared:", "mkdir -p scratch && touch prepared"))
		p.addEdge("table: prepared", "mkdir -p scratch && cp ../template scratch/table && mv scratch/table table")
		p.addStatements(formatEdge("package: table", "cp table package && rm -rf scratch"))
		p.requireBuild()
		p.requireBuild()
		p.writeFile("template", "new\n")
		p.requireBuild()
		p.requireFile("out/package", "new\n")
	})
}

func TestSourceEditedDuringAPrerequisiteAndDuringALaterEdgeIsBuilt(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.writeFile("template", "first\n")
		p.addStatements(formatEdge("prepared:", waitAtGate+" && touch prepared"))
		p.addEdge("table: prepared", "cp ../template table")
		p.addEdge("package: table", waitAtGate+" && cat table ../template > package")
		p.buildWithEdit("echo second > template", "table")
		p.writeFile("template", "third\n")
		p.buildWithEdit("echo fourth > template")
		p.requireBuild()
		p.requireFile("out/table", "fourth\n")
	})
}

func TestUserRemovesASourceDuringTheRemovalOfAnUnrelatedGlob(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.writeFile("pages/first", "")
		p.writeFile("pages/second", "")
		p.addEdge("index:", "ls ../pages > index")
		p.addEdge("package: index", "rm -f ../pages/*.bak && "+waitAtGate+" && cp index package")
		p.buildWithEdit("rm pages/second")
		p.requireBuild()
		p.requireFile("out/package", "first\n")
	})
}

func TestLaterEdgeOverwritesATemporaryFileTwice(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(t *testing.T, p *project) {
		p.addStagingEdges("cat ../stage/input", "")
		p.editManifest("sh ../cleanup.sh", "echo other > ../stage/input")
		p.requireBuild()
		p.requireFile("out/index", "input\n")
		p.runShell("rm out/cleaned")
		p.requireBuild()
		p.requireBuild()
		require.Equal(t, "input\n", p.readFile("out/index"))
	})
}

func TestUserRemovesATemporaryFileAfterALaterEdge(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.addStagingEdges("ls ../stage", "true")
		p.requireBuild("index")
		p.requireBuild()
		p.runShell("rm stage/input")
		p.requireBuild()
		p.requireFile("out/index", "")
	})
}
