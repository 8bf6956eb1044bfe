//go:build linux

package ninjaparity_test

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// copyAcrossGate reads its source before the gate, and writes its output after it.
const copyAcrossGate = "text=$(cat ../include/source) && " + waitAtGate + " && echo $text > copy"

func TestEditsDuringConsecutiveRunsAreBuilt(t *testing.T) {
	runCases(t, []mode{withoutPool, withPool}, map[string]string{"plain": "restat =", "restat": restatBinding}, func(_ *testing.T, p *project, binding string) {
		p.writeFile("include/source", "0\n")
		p.addObservedEdge("copy: ../include/source", copyAcrossGate, binding)
		for version := 1; version <= 3; version++ {
			p.buildWithEdit(fmt.Sprint("echo ", version, " > include/source"))
		}
		p.requireBuild()
		p.requireFile("out/copy", "3\n")
		p.requireNoWork()
	})
}

func TestOlderFileThatArrivesDuringALocalCommandIsBuilt(t *testing.T) {
	type scenario struct{ inputs, edit string }
	scenarios := map[string]scenario{}
	for editName, edit := range map[string]string{
		"move": "mv other/source include/source", "copy": "cp -p other/source include/source", "swapDirectories": "mv include previous; mv other include",
	} {
		for inputName, inputs := range map[string]string{"declared": "../include/source", "behindPhony": "group", "discovered": ""} {
			scenarios[editName+","+inputName] = scenario{inputs, edit}
		}
	}
	runCases(t, []mode{withoutPool, withPool}, scenarios, func(_ *testing.T, p *project, scenario scenario) {
		p.runShell("mkdir include other; echo old > include/source; echo new > other/source; touch -d 2020-01-01 include/source other/source")
		p.addStatements("build group: phony ../include/source\n")
		if scenario.inputs == "" {
			p.addObservedEdge("copy:", copyAcrossGate+" && echo copy: ../include/source > copy.d", "depfile = copy.d", "deps = gcc")
		} else {
			p.addObservedEdge("copy: "+scenario.inputs, copyAcrossGate)
		}
		p.buildWithEdit(scenario.edit)
		p.requireBuild()
		p.requireFile("out/copy", "new\n")
		p.requireNoWork()
	})
}

func TestCommandThatKeepsTheContentOfItsSourceConverges(t *testing.T) {
	type scenario struct {
		script     string
		buildCount int
	}
	runCases(t, []mode{withoutPool, withPool}, map[string]scenario{
		"link": {"ln -f ../source link", 1}, "chmod": {"chmod +x ../source", 1}, "touch": {"touch ../source", 2}, "format": {"sed -i s/colour/color/ ../source", 2},
	}, func(_ *testing.T, p *project, scenario scenario) {
		p.writeFile("source", "colour\n")
		p.addEdge("copy: ../source", waitAtGate+" && "+scenario.script+" && cat ../source > copy", restatBinding)
		for range scenario.buildCount {
			p.requireBuild()
		}
		p.requireNoWork()
	})
}

func TestSecondEditOfAnObservedInputIsBuilt(t *testing.T) {
	runInModes(t, []mode{withoutPool, withRemoteScripts}, func(_ *testing.T, p *project) {
		p.writeFile("data", "first")
		p.addObservedEdge("copy:", "cat ../data > copy")
		p.addObservedEdge("slow: copy", waitAtGate+" && cat ../data > /dev/null && touch slow")
		p.requireBuild()
		p.writeFile("data", "second")
		p.buildWithEdit("printf third > data")
		p.requireBuild()
		p.requireFile("out/copy", "third")
		p.requireNoWork()
	})
}

func TestObservedInputThatALaterEdgeWritesCausesNoFurtherBuild(t *testing.T) {
	runCases(t, []mode{withRemoteScripts}, map[string]string{
		"remote": wrapScript("echo line >> data; touch writer"), "localWithTheSameContent": "echo first > data; touch writer",
	}, func(_ *testing.T, p *project, command string) {
		p.writeFile("out/data", "first\n")
		p.addEdge("reader:", "cat data > reader")
		p.addStatements(formatEdge("writer: reader", command))
		p.requireBuild()
		p.requireNoWork()
	})
}

// The later command names the output, or needs it, but does not change it.
func TestOutputThatTheUserAltersDuringALaterCommandIsRepaired(t *testing.T) {
	runCases(t, []mode{withoutPool}, map[string]string{"named": "first", "indirect": "second"}, func(_ *testing.T, p *project, input string) {
		p.addObservedEdge("first:", "echo text > first")
		p.addObservedEdge("second: first", "cat first > second")
		p.addObservedEdge("last: "+input, waitAtGate+" && cat "+input+" > last")
		p.buildWithEdit("echo altered > out/first")
		p.requireBuild()
		p.requireFile("out/first", "text\n")
		p.requireFile("out/last", "text\n")
		p.requireNoWork()
	})
}

func TestScriptThatChangesAnEarlierOutputCausesNoFurtherBuild(t *testing.T) {
	runInModes(t, allstopModes, func(t *testing.T, p *project) {
		p.writeFile("sign.sh", "echo signature >> $1\n")
		p.writeFile("source", "first\n")
		p.addEdge("app: ../source", "cat ../source > app")
		p.addStatements(formatEdge("signed: ../source || app", "sh ../sign.sh app && touch signed"))
		p.requireBuild()
		p.requireFile("out/app", "first\nsignature\n")
		p.requireNoWork()
		p.writeFile("source", "second\n")
		p.requireBuild()
		require.Contains(t, p.requireBuild(), "no work to do")
		p.requireFile("out/app", "second\nsignature\n")
	})
}

func TestChangeByATargetSurvivesTheBuildOfAnother(t *testing.T) {
	type scenario struct {
		command      string
		firstTargets []string
		signMode     mode
	}
	runCases(t, []mode{withoutPool, withPool}, map[string]scenario{
		"laterBuild":         {"sh ../sign.sh app && touch sign", []string{"app"}, ""},
		"sameBuild":          {"sh ../sign.sh app && touch sign", []string{"sign"}, ""},
		"withoutOutput":      {"sh ../sign.sh app", []string{"app"}, ""},
		"ninjaWithoutOutput": {"sh ../sign.sh app", []string{"app"}, underNinja},
	}, func(t *testing.T, p *project, scenario scenario) {
		p.writeFile("sign.sh", "echo signature >> $1\n")
		p.addEdge("app:", "echo text > app")
		p.addEdge("sign: || app", scenario.command)
		p.addEdge("bundle: app", "cp app bundle")
		p.requireBuild(scenario.firstTargets...)
		if scenario.firstTargets[0] != "sign" {
			harness.RunCommand(t, p.newBuildCommand(cmp.Or(scenario.signMode, p.mode), "sign")).RequireSuccess(t)
		}
		require.NotContains(t, p.requireBuild("bundle"), "RUN app")
		p.requireFile("out/bundle", "text\nsignature\n")
	})
}

func TestCommandThatTouchesALargeOrLinkedSourceConverges(t *testing.T) {
	runCases(t, []mode{withoutPool}, map[string]string{
		"large": "truncate -s 65M source", "linked": "echo text > target; ln -s target source",
	}, func(_ *testing.T, p *project, createSource string) {
		p.runShell(createSource)
		p.addEdge("stamp: ../source", waitAtGate+" && touch ../source stamp", restatBinding)
		p.requireBuild()
		p.requireBuild()
		p.requireNoWork()
	})
}
