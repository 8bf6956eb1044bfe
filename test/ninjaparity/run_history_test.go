//go:build linux

package ninjaparity_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/knownbug"
)

func TestEnvFlagWithTheInheritedValueRepeatsNoLocalScript(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(_ *testing.T, p *project) {
		p.addEdge("unpacked:", "echo $VALUE > ../file && touch unpacked")
		p.environment = []string{"VALUE=1"}
		p.requireBuild()
		p.writeFile("file", "edited\n")
		for _, arguments := range [][]string{{"--env", "VALUE=1"}, nil, {"--env", "VALUE=1"}} {
			p.requireBuild(arguments...)
			p.requireFile("file", "edited\n")
		}
		p.environment = []string{"VALUE=2"}
		p.requireBuild("--env", "VALUE=2")
		p.requireFile("file", "2\n")
		p.environment = []string{"VALUE=3"}
		p.requireBuild()
		p.requireFile("file", "3\n")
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
