//go:build linux

package ninjaparity_test

import (
	"strings"
	"testing"

	"allstop/test/harness/knownbug"
)

// Nothing records what a local command has written, so the engine attributes these changes by other evidence.

func TestOutputOfAnEarlierBuildThatTheUserAltersDuringACommand(t *testing.T) {
	runCases(t, []mode{withoutPool}, map[string]string{"direct": "first", "indirect": "second"}, func(_ *testing.T, p *project, input string) {
		p.addEdge("first:", "echo text > first")
		p.addEdge("second: first", "cat first > second")
		p.addEdge("last: "+input, waitAtGate+" && cat first > last")
		p.requireBuild("second")
		p.buildWithEdit("echo altered > out/first")
		p.requireBuild()
		p.requireFile("out/first", "text\n")
		p.requireFile("out/last", "text\n")
		p.requireNoWork()
	})
}

func TestChangesByTargetsOfSeparateBuildsSurviveARepeatedBuild(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(_ *testing.T, p *project) {
		p.writeFile("append.sh", "echo $1 >> app; touch $1\n")
		p.addEdge("app:", "echo text > app")
		p.addEdge("sign: || app", "sh ../append.sh sign")
		p.addEdge("seal: || app", "sh ../append.sh seal")
		for _, target := range []string{"app", "sign", "sign", "seal", "seal"} {
			p.requireBuild(target)
		}
		p.requireFile("out/app", "text\nsign\nseal\n")
		p.requireNoWork()
	})
}

func TestOutputThatTheUserAltersDuringACommandWithoutAnOutputFile(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.addEdge("first:", "echo text > first")
		p.addEdge("check: first", waitAtGate)
		p.buildWithEdit("echo altered > out/first")
		p.requireBuild("first")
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
	type testCase struct {
		command, tool             string
		hasLaterBuild, isKnownBug bool
	}
	runCases(t, []mode{withoutPool}, map[string]testCase{
		"restat":                 {command: "true", tool: "restat", isKnownBug: true},
		"recompact":              {command: "true", tool: "recompact", isKnownBug: true},
		"generatedList":          {command: "cat install_list", tool: "restat", isKnownBug: true},
		"namedBeforeALaterBuild": {command: "cat app", tool: "restat", hasLaterBuild: true},
		"named":                  {command: "cat app", tool: "restat", isKnownBug: true},
	}, func(t *testing.T, p *project, c testCase) {
		p.writeFile("out/install_list", "app\n")
		p.addEdge("app:", "echo text > app")
		p.addEdge("other:", "touch other")
		p.addEdge("check: app", c.command)
		p.requireBuild("app")
		if p.runNinja("check"); c.hasLaterBuild {
			p.requireBuild("other")
		}
		p.runShell(": > out/app")
		p.runNinja("-t", c.tool)
		if p.requireBuild("app"); c.isKnownBug {
			knownbug.ExpectFailure(t, "ninja-6", "text\n", p.readFile("out/app"))
		}
		p.requireFile("out/app", "text\n")
	})
}

func TestChangeByATargetOfNinjaSurvivesARewriteOfTheLog(t *testing.T) {
	commands := map[string]string{
		"argument": "sh ../append.sh app", "sourceScript": "sh ../sign.sh", "generatedScript": "sh sign.sh", "glob": "sh ../append.sh a*",
	}
	runCases(t, []mode{withoutPool}, commands, func(_ *testing.T, p *project, command string) {
		p.writeFile("append.sh", "echo signature >> $1\n")
		p.writeFile("sign.sh", "echo signature >> app\n")
		p.writeFile("out/sign.sh", "#!/bin/sh\necho signature >> app\n")
		p.addEdge("app:", "echo text > app")
		p.addEdge("sign: app", command)
		p.requireBuild("app")
		p.runShell("until touch clock && test clock -nt out/.allstop/state; do :; done")
		p.runNinja("sign")
		p.runNinja("-t", "restat")
		p.requireBuild("app")
		p.requireFile("out/app", "text\nsignature\n")
	})
}
