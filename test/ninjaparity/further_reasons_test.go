//go:build linux

package ninjaparity_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeaderThatWasMissedWithItsDirectoryIsNoticed(t *testing.T) {
	runCases(t, []mode{withRemoteScripts}, map[string]string{"sourceDirectory": ".", "buildDirectory": "out"}, func(_ *testing.T, p *project, parent string) {
		p.addProgram("#if __has_include(\"local/settings.h\")\n#include \"local/settings.h\"\n#else\n#define TEXT \"default\"\n#endif", "TEXT", "-I.")
		p.requireBuild()
		p.writeFile(parent+"/local/settings.h", "#define TEXT \"local\"\n")
		p.requireBuild()
		p.requireProgramOutput("local")
		p.requireNoWork()
	})
}

func TestHeaderBesideItsIncluderHidesAnother(t *testing.T) {
	runCases(t, []mode{withoutPool, withPool}, map[string]string{"plainName": "config.h", "newDirectory": "detail/config.h"}, func(_ *testing.T, p *project, name string) {
		p.writeFile("include/library/api.h", "#include \""+name+"\"\n")
		p.writeFile("include/"+name, "#define TEXT \"old\"\n")
		p.addProgram("#include <library/api.h>", "TEXT", "-I../include")
		p.requireBuild()
		// No file in that directory includes it in quotes.
		p.writeFile("include/library/stdio.h", "#error\n")
		p.requireNoWork()
		p.writeFile("include/library/"+name, "#define TEXT \"new\"\n")
		p.requireBuild()
		p.requireProgramOutput("new")
		p.requireNoWork()
	})
}

// CMake and Meson call these tools whenever they configure.
func TestRewriteOfTheLogValidatesNoAlteredOutput(t *testing.T) {
	runCases(t, []mode{withoutPool}, map[string]string{"restat": "restat", "recompact": "recompact"}, func(_ *testing.T, p *project, tool string) {
		p.writeFile("source", "text\n")
		p.addObservedEdge("copy: ../source", "cp ../source copy")
		p.requireBuild()
		p.runShell(": > out/copy")
		p.runNinja("-t", tool)
		p.requireBuild()
		p.requireFile("out/copy", "text\n")
	})
}

func TestChangeByAnEdgeThatNinjaHasRunIsKept(t *testing.T) {
	runCases(t, []mode{withoutPool}, ninjaVersions, func(t *testing.T, p *project, program string) {
		p.installNinja(findProgram(t, program))
		p.addObservedEdge("app:", "echo text > app")
		p.addEdge("signed: || app", "echo signature >> app && touch signed")
		p.addEdge("unrelated:", "touch unrelated")
		p.requireBuild("app")
		p.runNinja("signed")
		p.requireBuild("unrelated")
		p.requireNoWork()
	})
}

func TestBuildWaitsForProcess1OfAContainer(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		const container = "unshare --map-root-user --pid --fork --kill-child --mount-proc"
		if p.runShell(container+" echo supported || true") == "" {
			t.Skip("this account cannot create a PID namespace")
		}
		p.addEdge("table:", "echo row >> table && "+waitAtGate)
		p.wrapper = []string{"sh", "-c", "exec " + container + ` "$@"`, "sh"}
		first := p.startUntilGate()
		p.wrapper = nil
		command := p.newBuildCommand(p.mode)
		stderr, err := command.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		const expected = "ninja: warning: waiting for another"
		actual := make([]byte, len(expected))
		_, _ = stderr.Read(actual) // The comparison shows an early end.
		p.gate.openGate()
		require.Equal(t, expected, string(actual))
		require.NoError(t, command.Wait())
		first.requireSuccess()
		p.requireFile("out/table", "row\n")
	})
}

func TestProgramInANewIncludeDirectoryCausesNoRebuild(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(_ *testing.T, p *project) {
		p.addProgram("", `"text"`, "-Igenerated")
		p.addEdge("copied: app", "mkdir generated && cp app generated && touch copied")
		p.requireBuild()
		p.requireNoWork()
	})
}
