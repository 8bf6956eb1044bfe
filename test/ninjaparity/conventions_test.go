//go:build linux

package ninjaparity_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestEitherToolHasNoWorkAfterTheOther(t *testing.T) {
	type setup struct {
		version, statement string
		firstMode          mode
	}
	setups := map[string]setup{}
	for version := range ninjaVersions {
		setups[version+",ninjaFirst"] = setup{version, "", underNinja}
		setups[version+",allstopFirst"] = setup{version, "", ""}
		setups[version+",builddir"] = setup{version, "builddir = state/logs\n", ""}
	}
	runCases(t, []mode{withoutPool, withRemoteScripts}, setups, func(t *testing.T, p *project, setup setup) {
		p.installNinja(findProgram(t, ninjaVersions[setup.version]))
		p.addStatements(setup.statement)
		p.writeFile("text.h", "#define TEXT \"text\"\n")
		p.addProgram(`#include "text.h"`, "TEXT", "")
		p.addEdge("result: app", "./app | cmp -s - result || ./app > result", "restat = 1")
		p.addEdge("copy: result", "cp result copy")
		tools := []mode{p.mode, underNinja}
		if setup.firstMode == underNinja {
			slices.Reverse(tools)
		}
		for index, edit := range []string{"true", "touch text.h", "touch main.c", "sed -i s/text/other/ text.h", "sed -i s/other/text/ text.h"} {
			p.runShell(edit)
			require.Contains(t, harness.RunCommand(t, p.newBuildCommand(tools[index%2])).RequireSuccess(t), "CC main.o", "after %q", edit)
			p.requireNoWork()
		}
		p.requireFile("out/copy", "text")
	})
}

// The log of a build directory tells its version better than the PATH does, as when CMake has recorded another Ninja.
func TestVersionOfAnExistingLogIsKept(t *testing.T) {
	runCases(t, []mode{withoutPool}, ninjaVersions, func(t *testing.T, p *project, program string) {
		ninja := "'" + findProgram(t, program) + "' -C out"
		p.addProgram("", `"text"`, "")
		p.runShell(ninja + "; touch main.c")
		p.requireBuild()
		require.Contains(t, p.runShell(ninja+" -n"), "no work to do")
	})
}

func TestUnusualManifestIsAccepted(t *testing.T) {
	runCases(t, allModes, map[string]func(*project){
		"absentOrderOnlyInputOfPhony": func(p *project) {
			p.addStatements("build absent: phony\nbuild group: phony || absent\n")
			p.addEdge("result: || group", "echo text > result")
		},
		"undeclaredAbsentInputOfPhony": func(p *project) {
			p.addStatements("build group: phony || absent\n")
			p.addEdge("result: || group", "echo text > result")
		},
		"commentInDepfile": func(p *project) {
			p.addEdge("result:", `printf 'result: build.ninja\n\nbuild.ninja:\n\n# env-dep:X=y\n' > result.d; echo text > result`, "depfile = result.d", "deps = gcc")
		},
		"escapesInDepfile": func(p *project) {
			p.runShell(`touch 'a b' 'c#d' 'e$f'`)
			p.addEdge("result:", `printf 'result: ../a\\ b \\\r\n ../c\\#d ../e$$f\r\n' > result.d; echo text > result`, "depfile = result.d", "deps = gcc")
		},
		"commandThatIsNotUTF8": func(p *project) {
			p.addEdge("result:", "echo text > result # caf\xe9")
		},
		"nameThatIsNotUTF8": func(p *project) {
			p.writeFile("caf\xe9.c", "text\n")
			p.addEdge("result: ../caf\xe9.c", "cc -E -P ../caf\xe9.c -o result")
		},
		"CRLF": func(p *project) {
			p.addEdge("result:", "echo text > result")
			p.editManifest("\n", "\r\n")
		},
	}, func(_ *testing.T, p *project, addEdges func(*project)) {
		addEdges(p)
		p.requireBuild()
		p.requireFile("out/result", "text\n")
		p.requireNoWork()
	})
}

// Ninja accepts the depfile in the build that writes it, and reads it only in the next one.
func TestCommentInADepfileThatStaysOnDisk(t *testing.T) {
	runInModes(t, allModes, func(_ *testing.T, p *project) {
		p.addEdge("result:", `printf 'result: build.ninja\n\n# env-dep:X=y\n' > result.d; echo text > result`, "depfile = result.d")
		p.requireBuild()
		p.requireFile("out/result", "text\n")
	})
}

// invocation is a build whose standard output and success must be those of Ninja 1.13.
type invocation struct {
	script    string
	arguments []string
}

func TestOutputIsThatOfNinja(t *testing.T) {
	runCases(t, []mode{withoutPool, withRemoteScripts}, map[string]invocation{
		"interleavedStreams": {script: "echo 1; echo 2 >&2; echo 3"},
		"noFinalNewline":     {script: "printf text"},
		"colors":             {script: `printf '\033[31mred\033[0m\n'`},
		"binary":             {script: `printf 'a\000b\377\r\n'`},
		"manyLines":          {script: "seq -f 'é → %.0f' 300000"},
		"standardInput":      {script: "cat; test -t 1 || echo pipe"},
		"failure":            {script: "echo cause; exit 1"},
		"keepGoing":          {script: "echo cause; exit 1", arguments: []string{"-k", "0"}},
		"verbose":            {script: "echo text", arguments: []string{"-v"}},
		"quiet":              {script: "echo text", arguments: []string{"--quiet"}},
		"dryRun":             {script: "echo text", arguments: []string{"-n"}},
		"joinedFlags":        {script: "echo text", arguments: []string{"-vk0", "first", "-l", "1000"}},
		"dependentOfSource":  {script: "echo text", arguments: []string{"../source^"}},
		"unknownTarget":      {script: "true", arguments: []string{"frist"}},
		"commands":           {script: "echo text", arguments: []string{"-t", "commands", "second"}},
		"targets":            {script: "echo text", arguments: []string{"-t", "targets", "all"}},
	}, func(t *testing.T, p *project, invocation invocation) {
		p.installNinja(findProgram(t, ninjaVersions["1.13"]))
		p.writeFile("source", "")
		p.addEdge("first: ../source", "touch first; "+invocation.script)
		p.addEdge("second: first", "touch second; echo second")
		expected := harness.RunCommand(t, p.newBuildCommand(underNinja, invocation.arguments...))
		p.removeOutputs()
		actual := p.runBuild(invocation.arguments...)
		require.Equal(t, expected.ExitCode == 0, actual.ExitCode == 0, actual.Stderr)
		if len(expected.Stdout) < 10_000 {
			require.Equal(t, expected.Stdout, actual.Stdout)
		}
		require.True(t, expected.Stdout == actual.Stdout, "the output has %d bytes, and that of Ninja %d", len(actual.Stdout), len(expected.Stdout))
	})
}

func TestStatusFormatAndConsolePool(t *testing.T) {
	runInModes(t, defaultModes, func(t *testing.T, p *project) {
		p.environment = []string{"NINJA_STATUS=<%t%%> "}
		p.addEdge("answer:", "cat > answer; echo error >&2", "pool = console")
		command := p.newBuildCommand(p.mode)
		command.Stdin = newScript("typed")
		result := harness.RunCommand(t, command)
		require.Contains(t, result.RequireSuccess(t), "<1%> RUN answer\n")
		require.Contains(t, result.Stderr, "error\n")
		p.requireFile("out/answer", "typed\n")
	})
}

func TestJobLimitAndPoolsBoundParallelCommands(t *testing.T) {
	type limit struct {
		binding   string
		arguments []string
	}
	runCases(t, defaultModes, map[string]limit{
		"flag": {"pool =", []string{"-j1"}}, "pool": {"pool = single", nil}, "console": {"pool = console", nil},
	}, func(_ *testing.T, p *project, limit limit) {
		p.addStatements("pool single\n  depth = 1\n")
		for index := range 4 {
			p.addEdge(fmt.Sprint(index, ":"), fmt.Sprint("mkdir lock && sleep 0.05 && rmdir lock && touch ", index), limit.binding)
		}
		p.requireBuild(limit.arguments...)
	})
}

// generator configures, builds and tests a project through the program that $NINJA names.
type generator struct {
	program, file, content        string
	configure, build, test, clean string
}

var generators = map[string]generator{
	"cmake": {
		program: "cmake", file: "CMakeLists.txt",
		content: `cmake_minimum_required(VERSION 3.20)
project(example C)
enable_testing()
add_library(headers OBJECT text.h)
set_target_properties(headers PROPERTIES LINKER_LANGUAGE C)
add_executable(app main.c)
target_link_libraries(app headers)
add_test(NAME app COMMAND app)
`,
		configure: `cmake -G Ninja -B out "-DCMAKE_MAKE_PROGRAM=$NINJA"`, build: "cmake --build out --parallel 4",
		test: "cmake --build out --target test", clean: "cmake --build out --target clean",
	},
	"meson": {
		program: "meson", file: "meson.build",
		content:   "project('example', 'c')\ntest('app', executable('app', 'main.c'))\n",
		configure: "CC=cc meson setup out", build: "meson compile -C out", test: "meson test -C out", clean: "meson compile -C out --clean",
	},
}

func TestLinkCalledNinjaServesAGenerator(t *testing.T) {
	runCases(t, defaultModes, generators, func(t *testing.T, p *project, generator generator) {
		harness.SkipWithoutPrograms(t, generator.program)
		program := harness.GetBinary()
		if p.mode == underNinja {
			program = findProgram(t, "ninja")
		}
		link := filepath.Join(t.TempDir(), "ninja") // Meson splits $NINJA at spaces.
		p.environment = []string{"NINJA=" + link}
		p.runShell(fmt.Sprintf(`ln -s '%s' "$NINJA"; rm -r out`, program))
		p.writeFile(generator.file, generator.content)
		p.writeFile("text.h", "#define TEXT \"old\"\n")
		p.writeFile("main.c", "#include <stdio.h>\n#include \"text.h\"\nint main(void) { fputs(TEXT, stdout); }\n")
		p.runShell(generator.configure + "; " + generator.build)
		p.requireProgramOutput("old")
		p.requireNoWork()

		p.runShell("sed -i s/old/new/ text.h; echo >> " + generator.file)
		p.runShell(generator.build + "; " + generator.test)
		p.requireProgramOutput("new")
		p.requireNoWork()
		p.runShell(generator.clean)
		require.NoFileExists(t, p.getPath("out/app"))
	})
}

func listNinjaVersions() []string { return slices.Sorted(maps.Keys(ninjaVersions)) }
