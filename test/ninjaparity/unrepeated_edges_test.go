//go:build linux

package ninjaparity_test

import (
	"testing"

	"allstop/test/harness/knownbug"
)

func TestRemovalOfAnUndeclaredFileDoesNotRunItsCreator(t *testing.T) {
	runCases(t, []mode{withRemoteScripts}, map[string]string{
		"destructive":   "rm -rf ../data && mkdir ../data",
		"notIdempotent": "mkdir ../data",
	}, func(_ *testing.T, p *project, createDirectory string) {
		p.addStatements(formatEdge("unpacked:", createDirectory+" && echo original > ../data/first && touch unpacked"))
		p.addEdge("index: unpacked", "cat ../data/* > index")
		p.requireBuild()
		p.requireNoWork()
		p.runShell("mv data/first data/second && echo edited > data/second")
		p.requireBuild()
		p.requireFile("data/second", "edited\n")
		p.requireFile("out/index", "edited\n")
	})
}

func TestUserRemovesAFileThatAnEarlierCommandOnlyNames(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.writeFile("override", "old\n")
		p.addEdge("index:", "cat ../override > index || echo default > index")
		p.addStatements(formatEdge("checked: index", "if ! test -s index; then rm -f ../override; fi; touch checked"))
		p.requireBuild("index")
		p.runNinja("checked")
		p.runShell("rm override")
		p.requireBuild()
		p.requireFile("out/index", "default\n")
	})
}

func TestUnrelatedFileDoesNotExposeLaterOutputsToAGlob(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.addStatements(formatEdge("part.txt:", "echo part > part.txt"))
		p.addEdge("index: part.txt", "cat *.txt > index")
		p.addStatements(formatEdge("report.txt: index", "wc -l < index > report.txt"))
		p.requireBuild()
		p.requireNoWork()
		p.writeFile("out/build.log", "")
		p.requireBuild()
		p.requireFile("out/index", "part\n")
	})
}

func TestFileAddedToTheBuildDirectoryBesideAStaleLockFile(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(t *testing.T, p *project) {
		p.writeFile("out/data/first", "")
		p.addEdge("index:", "ls data > index")
		p.requireBuild()
		p.requireFile("out/index", "first\n")
		p.writeFile("out/.ninja_lock", "")
		p.requireNoWork()
		p.writeFile("out/data/second", "")
		p.requireBuild()
		knownbug.ExpectFailure(t, "files-18", "first\nsecond\n", p.readFile("out/index"))
	})
}
