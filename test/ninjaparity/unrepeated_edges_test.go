//go:build linux

package ninjaparity_test

import (
	"testing"

	"github.com/stretchr/testify/require"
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

func TestLaterOutputDoesNotChangeAGlob(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.addStatements(formatEdge("part.txt:", "echo part > part.txt"))
		p.addEdge("index: part.txt", "cat *.txt > index")
		p.addStatements(formatEdge("report.txt: index", "wc -l < index > report.txt"))
		p.requireBuild()
		p.requireNoWork()
		p.runShell("rm out/report.txt")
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
		require.Equal(t, "first\nsecond\n", p.readFile("out/index"))
	})
}
