//go:build linux

package ninjaparity_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireResultOfNinja applies each scenario to a project that Ninja builds and to one in each of modes, for each version of Ninja.
// Both must end with the same files. A scenario that is about the number of runs appends to a file in its commands.
func requireResultOfNinja(t *testing.T, modes []mode, scenarios map[string]func(*project)) {
	t.Parallel()
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			runCases(t, modes, ninjaVersions, func(t *testing.T, subject *project, program string) {
				reference := newProject(t, underNinja)
				for _, p := range []*project{reference, subject} {
					p.installNinja(findProgram(t, program))
					scenario(p)
				}
				require.Empty(t, readTree(reference).listDifferences(readTree(subject)))
			})
		})
	}
}

func (p *project) repeatBuild(count int, arguments ...string) {
	for range count {
		p.requireBuild(arguments...)
	}
}

const (
	generatorBinding = "generator = 1"
	// waitForTick lets the clock of the file system advance in a command.
	waitForTick = "sleep 0.03"
)

func TestScriptRunsWhenNinjaRunsIt(t *testing.T) {
	editDuringRegeneration := func(output, input string) func(*project) {
		return func(p *project) {
			p.addScript(output+": ../"+input, "cat ../"+input+" >> value && "+waitAtGate+" && touch "+output, generatorBinding)
			if output != "build.ninja" {
				p.addStatements("build build.ninja: phony " + output + "\n")
			}
			for version := range 2 {
				p.writeFile(input, fmt.Sprintln(version))
				p.buildWithEdit("echo new > "+input, "build.ninja")
			}
			p.requireBuild("build.ninja")
		}
	}
	failGenerator := func(p *project) {
		p.addScript("result:", "echo partial > result; echo result: > result.d; test -e repaired && echo complete > result", "depfile = result.d", generatorBinding)
		p.requireFailedBuild()
		p.writeFile("out/repaired", "")
	}
	requireResultOfNinja(t, []mode{withoutPool, withPool}, map[string]func(*project){
		"editDuringRegeneration":         editDuringRegeneration("build.ninja", "settings"),
		"editDuringRegenerationInSource": editDuringRegeneration("build.ninja", "out/settings"),
		"editDuringRegenerationOfStamp":  editDuringRegeneration("stamp", "settings"),
		"editOfNewManifestInput": func(p *project) {
			p.addScript("build.ninja: ../first", "cp ../second value && "+waitAtGate+" && cp ../next.ninja build.ninja", generatorBinding)
			p.runShell(`sed 's|run ../first|& ../second|' out/build.ninja > next.ninja; touch first; echo old > second`)
			p.buildWithEdit("echo new > second", "build.ninja")
			p.requireBuild("build.ninja")
		},
		"regenerationPatchesItsInput": func(p *project) {
			p.addScript("build.ninja: ../source", waitForTick+" && echo patched >> ../source && "+waitForTick+" && touch build.ninja", generatorBinding)
			p.writeFile("source", "original\n")
			p.repeatBuild(3, "build.ninja")
			p.requireFile("source", "original\npatched\n")
		},
		"failedGenerator": func(p *project) {
			failGenerator(p)
			p.requireBuild()
		},
		"failedGeneratorAndRestat": func(p *project) {
			failGenerator(p)
			p.requireBuild("-t", "restat")
			p.requireBuild()
		},
		"buildCounter": func(p *project) {
			p.runShell("touch first second")
			p.addScript("plain: ../first", waitForTick+" && echo >> ../first && touch plain")
			p.addScript("restat: ../second", waitForTick+" && echo >> ../second && touch restat", restatBinding)
			p.repeatBuild(3)
		},
		"editDuringTheCommand": func(p *project) {
			p.writeFile("source", "old\n")
			p.addScript("copy: ../source", "text=$(cat ../source) && "+waitAtGate+" && echo $text >> copy")
			p.buildWithEdit("echo new > source")
			p.repeatBuild(2)
		},
		"alteredOutput": func(p *project) {
			p.addScript("unpacked:", "echo original > unpacked")
			p.requireBuild()
			p.writeFile("out/unpacked", "edited\n")
			p.requireBuild()
		},
		"headerOnAComputedIncludePath": func(p *project) {
			p.writeFile("second/lib/settings.h", "#define VALUE \"old\"\n")
			p.addProgramWithCompiler("cc $$(echo -I../../external) -I../second")
			p.requireBuild()
			p.writeFile("../external/lib/settings.h", "#define VALUE \"new\"\n")
			p.requireBuild()
		},
		"headerOfAWrapperInACopy": func(p *project) {
			p.writeFile("second/lib/settings.h", "#define VALUE \"old\"\n")
			p.writeFile("launcher.sh", `shift; cc -I../first "$@"`)
			p.addProgramWithCompiler("sh ../launcher.sh cc -I../second")
			p.requireBuild()
			p.runShell("cp -a . ../copy")
			p.directory = p.getPath("../copy")
			p.requireBuild()
			p.writeFile("first/lib/settings.h", "#define VALUE \"new\"\n")
			p.requireBuild()
		},
		"wrapperReplacesAnUnrelatedHeader": func(p *project) {
			p.writeFile("common/lib/settings.h", "#define VALUE \"old\"\n")
			p.writeFile("tool/lib/settings.h", "\n")
			p.writeFile("launcher.sh", `echo >> runs; echo > temporary; mv temporary ../tool/lib/settings.h; exec "$@"`)
			p.addProgramWithCompiler("sh ../launcher.sh cc -I../common")
			p.repeatBuild(3)
			p.requireFile("out/runs", "\n")
		},
	})
}

func TestChangeDuringAnUnobservedBuildFollowsNinjasRule(t *testing.T) {
	addCheckedOutput := func(p *project) {
		p.addObservedEdge("app:", "echo text > app")
		p.addScript("check: app", waitAtGate)
	}
	alterAfterNinja := func(tool string) func(*project) {
		return func(p *project) {
			addCheckedOutput(p)
			p.requireBuild("app")
			p.runNinja("check")
			p.runShell(": > out/app")
			p.runNinja("-t", tool)
			p.requireBuild("app")
		}
	}
	requireResultOfNinja(t, []mode{withoutPool, withRemoteScripts}, map[string]func(*project){
		"outputDuringAScript": func(p *project) {
			addCheckedOutput(p)
			p.buildWithEdit("echo altered > out/app")
			p.requireBuild("app")
			p.requireBuild()
		},
		"outputBetweenNinjaAndRestat":    alterAfterNinja("restat"),
		"outputBetweenNinjaAndRecompact": alterAfterNinja("recompact"),
		"inputsDuringAScript": func(p *project) {
			p.runShell("mkdir pages; echo first > pages/first; echo second > pages/second")
			p.addObservedEdge("index:", "cat ../pages/* > index")
			p.addScript("check: index", waitAtGate)
			p.buildWithEdit("echo edited > pages/first; rm pages/second")
			p.requireBuild()
		},
		"entryAfterAKill": func(p *project) {
			p.writeFile("out/data/first", "")
			p.addObservedEdge("index:", "ls data > index")
			p.addScript("check: index", waitAtGate)
			build := p.startUntilGate()
			require.NoError(p.t, build.command.Process.Signal(syscall.SIGKILL))
			p.gate.openGate()
			build.waitForExit()
			p.writeFile("out/data/second", "")
			p.requireBuild("index")
		},
	})
}
