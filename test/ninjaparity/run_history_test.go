//go:build linux

package ninjaparity_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
)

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
	runCases(t, []mode{withPool}, map[string]bool{"withPool": true, "withoutPool": false}, func(_ *testing.T, p *project, usesPool bool) {
		p.addProgramWithLinkerScript()
		p.requireBuild("--label", "os=linux")
		p.editManifest("-no-pie", "-no-pie -lm")
		if !usesPool {
			p.cluster = nil
		}
		p.requireBuild()
		p.writeFile("memory.ld", "limit = 2;\n")
		p.requireBuild()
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
		p.writeFile(".allstopremote", "prepare.sh")
		p.cluster = nil
		p.editManifest("-o $out $flags", "-o $out $flags && sh ../prepare.sh")
		p.buildWithEdit("echo 'limit = 2;' > memory.ld")
		p.requireBuild()
		p.requireProgramOutput("new")
		p.writeFile("memory.ld", "limit = 1;\n")
		p.requireBuild()
		require.Equal(t, "old", p.runShell("out/app"))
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

func TestEnvFlagRepeatsNoEdge(t *testing.T) {
	runInModes(t, allstopModes, func(t *testing.T, p *project) {
		p.addProgram("", `"text"`, "")
		p.addScript("unpacked: app", "echo $VALUE > ../file && touch unpacked")
		p.environment = []string{"VALUE=1"}
		p.requireBuild("--env", "VALUE=2")
		p.requireFile("file", "2\n")
		for _, arguments := range [][]string{{"--env", "VALUE=1"}, nil, {"--env", "VALUE=3"}} {
			require.Contains(t, p.requireBuild(arguments...), "no work to do")
		}
	})
}
