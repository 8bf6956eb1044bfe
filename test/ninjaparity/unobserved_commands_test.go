//go:build linux

package ninjaparity_test

import (
	"strings"
	"testing"

	"allstop/test/harness/knownbug"
)

// Nothing records what a local command has written, so these changes are attributed to the wrong side.

func TestOutputOfAnEarlierBuildThatTheUserAltersDuringACommand(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.addEdge("first:", "echo text > first")
		p.addEdge("last: first", waitAtGate+" && touch last")
		p.requireBuild("first")
		p.buildWithEdit("echo altered > out/first")
		p.requireBuild()
		knownbug.ExpectFailure(t, "K5", "text\n", p.readFile("out/first"))
	})
}

func TestCommandThatGivesItsInputNewContent(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.writeFile("counter", "")
		p.addEdge("stamp: ../counter", waitAtGate+" && echo >> ../counter && touch stamp", restatBinding)
		p.requireBuild()
		p.requireBuild()
		knownbug.ExpectFailure(t, "files-3", true, strings.Contains(p.requireBuild(), "no work to do"))
	})
}

// Ninja 1.11 logs no time for an edge without an output file, such as the target install.
func TestOutputThatTheUserAltersBetweenATargetOfNinjaAndARewriteOfTheLog(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.addEdge("app:", "echo text > app")
		p.addEdge("check: app", "true")
		p.requireBuild("app")
		p.runNinja("check")
		p.runShell(": > out/app")
		p.runNinja("-t", "restat")
		p.requireBuild("app")
		knownbug.ExpectFailure(t, "ninja-6", "text\n", p.readFile("out/app"))
	})
}
