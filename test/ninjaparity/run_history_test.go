//go:build linux

package ninjaparity_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"allstop/test/harness/knownbug"
)

func TestEnvFlagWithTheInheritedValueRepeatsNoLocalScript(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.addEdge("unpacked:", "echo $VALUE > ../file && touch unpacked")
		p.environment = []string{"VALUE=1"}
		p.requireBuild()
		p.writeFile("file", "edited\n")
		for _, arguments := range [][]string{{"--env", "VALUE=1"}, nil, {"--env", "VALUE=1"}} {
			p.requireBuild(arguments...)
		}
		contentAfterFlags := p.readFile("file")
		p.environment = []string{"VALUE=2"}
		p.requireBuild("--env", "VALUE=2")
		p.requireFile("file", "2\n")
		p.environment = []string{"VALUE=3"}
		p.requireBuild()
		p.requireFile("file", "3\n")
		knownbug.ExpectFailure(t, "clients-45", "edited\n", contentAfterFlags)
	})
}

func TestEditDuringTheRegenerationIsBuilt(t *testing.T) {
	runCases(t, []mode{withoutPool}, map[string]string{"outOfSource": "settings", "inSource": "out/settings"}, func(t *testing.T, p *project, name string) {
		p.writeFile("out/cache", "")
		p.addEdge("build.ninja: cache ../"+name, "echo >> cache && cp ../"+name+" value && "+waitAtGate+" && touch build.ninja", "generator = 1")
		p.writeFile(name, "old\n")
		p.buildWithEdit("echo new > "+name, "build.ninja")
		p.requireBuild("build.ninja")
		if name != "settings" {
			knownbug.ExpectFailure(t, "clients-52", "new\n", p.readFile("out/value"))
		}
		p.requireFile("out/value", "new\n")
		p.requireBuild("build.ninja")
		p.requireFile("out/cache", "\n\n")
	})
}

func TestGeneratorThatRewritesItsSourceRunsOncePerBuild(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.addEdge("build.ninja: ../counter", "echo >> ../counter && touch build.ninja", "generator = 1")
		p.writeFile("counter", "")
		for buildCount := 1; buildCount <= 3; buildCount++ {
			p.requireBuild("build.ninja")
			require.LessOrEqual(t, len(p.readFile("counter")), buildCount)
		}
	})
}

// addProgramWithLinkerScript adds a program that prints whether the undeclared memory.ld sets the symbol limit to 1 or to 2.
func (p *project) addProgramWithLinkerScript() {
	p.writeFile("memory.ld", "limit = 1;\n")
	p.addProgram("extern char limit[]; char *volatile address = limit;", `(long)address == 1 ? "old" : "new"`, "")
	p.addStatements("  flags = -no-pie ../memory.ld\n")
}

func TestChangedCommandKeepsItsUndeclaredInputs(t *testing.T) {
	runCases(t, []mode{withPool}, map[string]bool{"withPool": true, "withoutPool": false}, func(t *testing.T, p *project, usesPool bool) {
		p.addProgramWithLinkerScript()
		p.requireBuild("--label", "os=linux")
		p.editManifest("-no-pie", "-no-pie -lm")
		if !usesPool {
			p.cluster = nil
		}
		p.requireBuild()
		p.writeFile("memory.ld", "limit = 2;\n")
		p.requireBuild()
		if !usesPool {
			knownbug.ExpectFailure(t, "clients-46", "new", p.runShell("out/app"))
		}
		p.requireProgramOutput("new")
	})
}

func TestCopiedCheckoutWatchesItsOwnFiles(t *testing.T) {
	runInModes(t, []mode{withPool}, func(_ *testing.T, p *project) {
		p.addProgramWithLinkerScript()
		p.requireBuild("--label", "os=linux")
		p.runShell("cp -a . ../copy")
		p.directory = p.getPath("../copy")
		p.requireNoWork()
		p.writeFile("memory.ld", "limit = 2;\n")
		p.requireBuild()
		p.requireProgramOutput("new")
		p.requireNoWork()
	})
}

func TestEnvFlagWithANewInheritedValueRepeatsALocalScript(t *testing.T) {
	runCases(t, []mode{withoutPool}, map[string][]string{"unset": nil, "otherValue": {"VALUE=1"}}, func(_ *testing.T, p *project, environment []string) {
		p.addEdge("version:", "echo $VALUE > version")
		p.environment = environment
		p.requireBuild()
		p.environment = []string{"VALUE=2"}
		p.requireBuild("--env", "VALUE=2")
		p.requireFile("out/version", "2\n")
	})
}

func TestGeneratorThatRewritesItsSourceCausesOneFurtherRegeneration(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(_ *testing.T, p *project) {
		p.addEdge("build.ninja: ../counter", "echo >> ../counter && touch build.ninja", "generator = 1")
		p.writeFile("counter", "")
		for range 4 {
			p.requireBuild("build.ninja")
		}
		p.requireFile("counter", "\n\n")
	})
}

func TestChangedCommandThatWritesAnInheritedInputCausesOneFurtherBuild(t *testing.T) {
	runInModes(t, []mode{withPool}, func(_ *testing.T, p *project) {
		p.addProgramWithLinkerScript()
		p.requireBuild("--label", "os=linux")
		p.writeFile("prepare.sh", "sleep 0.05; echo 'limit = 2;' > ../memory.ld")
		p.editManifest("cc $in -o", "sh ../prepare.sh && cc $in -o")
		p.requireBuild()
		p.requireBuild()
		p.requireNoWork()
		p.requireProgramOutput("new")
	})
}

func TestEditOfANewManifestInputDuringTheRegenerationIsBuilt(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.addEdge("build.ninja: ../first", "cp ../second value && "+waitAtGate+" && cp ../next.ninja build.ninja", "generator = 1")
		p.runShell(`sed 's|run ../first|& ../second|' out/build.ninja > next.ninja; touch first; echo old > second`)
		p.buildWithEdit("echo new > second", "build.ninja")
		p.requireBuild("build.ninja")
		knownbug.ExpectFailure(t, "final-15", "new\n", p.readFile("out/value"))
	})
}

func TestNewHeaderInACopiedCheckoutWithACompilerWrapperHidesAnother(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.writeFile("second/lib/settings.h", "#define VALUE \"old\"\n")
		p.writeFile("launcher.sh", `shift; cc -I../first "$@"`)
		p.addProgramWithCompiler("sh ../launcher.sh cc -I../second")
		p.requireBuild()
		p.runShell("cp -a . ../copy")
		p.directory = p.getPath("../copy")
		p.requireBuild()
		p.requireProgramOutput("old")
		p.writeFile("first/lib/settings.h", "#define VALUE \"new\"\n")
		p.requireBuild()
		knownbug.ExpectFailure(t, "final-16", "new", p.runShell("out/app"))
	})
}

// The state has times and other hashes, so 4 bytes can match by chance. A leak makes those of both variables match.
func TestStateHasNoHashOfAnInheritedVariable(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.addEdge("stamp:", "touch stamp")
		p.environment = []string{"FIRST_PASSWORD=482913", "SECOND_PASSWORD=771204"}
		p.requireBuild()
		state, matchCount := p.readFile("out/.allstop/state"), 0
		require.Contains(t, state, "stamp")
		for _, assignment := range p.environment {
			require.NotContains(t, state, assignment)
			if strings.Contains(state, string(binary.LittleEndian.AppendUint32(nil, uint32(xxhash.Sum64String(assignment))))) {
				matchCount++
			}
		}
		require.Less(t, matchCount, len(p.environment))
	})
}

func TestEnvFlagDoesNotRepeatAModifyingEdgeWithoutItsProducer(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(_ *testing.T, p *project) {
		p.writeFile("resource", "resource\n")
		p.addEdge("app:", "echo program > app")
		p.addEdge("bundled: app", "cat ../resource >> app && echo 'bundled: ../resource' > bundled.d && touch bundled", "depfile = bundled.d")
		p.environment = []string{"VALUE=1"}
		for _, arguments := range [][]string{nil, nil, {"--env", "VALUE=1"}, {"--env", "VALUE=1"}} {
			p.requireBuild(arguments...)
			p.requireFile("out/app", "program\nresource\n")
		}
	})
}

func TestChangedCommandThatLaterWritesAFormerInputBecomesUpToDate(t *testing.T) {
	runInModes(t, []mode{withPool}, func(_ *testing.T, p *project) {
		p.addProgramWithLinkerScript()
		p.requireBuild("--label", "os=linux")
		p.writeFile("prepare.sh", "true")
		p.editManifest("cc $in -o", "sh ../prepare.sh && cc $in -o")
		p.requireBuild()
		p.writeFile("prepare.sh", "sleep 0.05; echo 'limit = 2;' > ../memory.ld")
		p.runShell("rm out/app")
		p.requireBuild()
		p.requireBuild()
		p.requireNoWork()
		p.requireProgramOutput("new")
	})
}

func TestUndeclaredInputEditedDuringAChangedCommandStaysAnInput(t *testing.T) {
	runInModes(t, []mode{withPool}, func(t *testing.T, p *project) {
		p.addProgramWithLinkerScript()
		p.requireBuild("--label", "os=linux")
		p.writeFile("prepare.sh", waitAtGate)
		p.editManifest("cc $in -o", "sh ../prepare.sh && cc $in -o")
		p.buildWithEdit("echo >> memory.ld")
		p.requireBuild()
		p.requireProgramOutput("old")
		p.writeFile("memory.ld", "limit = 2;\n")
		p.requireBuild()
		knownbug.ExpectFailure(t, "final-21", "new", p.runShell("out/app"))
	})
}

func TestGeneratorOfAnotherFileThatPatchesItsInputRunsOnce(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(_ *testing.T, p *project) {
		p.writeFile("source", "original\n")
		p.addEdge("patched: ../source", "sleep 0.05 && echo patched >> ../source && touch patched", "generator = 1")
		p.requireBuild()
		p.requireBuild()
		p.requireFile("source", "original\npatched\n")
	})
}

func TestEditDuringARegenerationWithAStampIsBuilt(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.addEdge("build.ninja.stamp: ../settings", "cp ../settings value && "+waitAtGate+" && touch build.ninja.stamp", "generator = 1")
		p.addStatements("build build.ninja: phony build.ninja.stamp\n")
		p.writeFile("settings", "old\n")
		p.buildWithEdit("echo new > settings", "build.ninja")
		p.requireBuild("build.ninja")
		knownbug.ExpectFailure(t, "clients-52", "new\n", p.readFile("out/value"))
	})
}

func TestManifestEdgeThatPatchesItsInputRunsOnce(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.addEdge("build.ninja: ../source", "sleep 0.05 && echo patched >> ../source && sleep 0.05 && touch build.ninja", "generator = 1")
		p.addEdge("copy: ../source", "cp ../source copy")
		p.writeFile("source", "original\n")
		p.requireBuild("copy")
		p.requireFile("source", "original\npatched\n")
		p.requireBuild("copy")
		knownbug.ExpectFailure(t, "final-24", "original\npatched\n", p.readFile("source"))
	})
}
