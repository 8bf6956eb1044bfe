//go:build linux

package ninjaparity_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestScriptHasTheWholeEnvironment(t *testing.T) {
	runInModes(t, defaultModes, func(t *testing.T, p *project) {
		p.addEdge("version:", `echo "$VERSION $HOME $PYTHONDONTWRITEBYTECODE $(id -u) $(uname -n) $(umask) $(ulimit -n) $(nice)" > version`)
		for _, version := range []string{"1", "2 with spaces"} {
			p.environment = []string{"VERSION=" + version}
			p.removeOutputs()
			p.runNinja()
			expected := p.readFile("out/version")
			p.removeOutputs()
			p.requireBuild()
			p.requireFile("out/version", expected)
			require.True(t, strings.HasPrefix(expected, version), expected)
		}
	})
}

func TestExternalProjectUsesTheCompilerOfTheEnvironment(t *testing.T) {
	runInModes(t, defaultModes, func(t *testing.T, p *project) {
		harness.SkipWithoutPrograms(t, "cmake", "clang", "make")
		p.writeFile("library/app.c", "#if !defined __clang__ || !defined HARDENED\n#error CC or CFLAGS did not apply\n#endif\nint main(void) { return 0; }\n")
		p.writeFile("CMakeLists.txt", `cmake_minimum_required(VERSION 3.20)
project(top NONE)
include(ExternalProject)
ExternalProject_Add(library SOURCE_DIR ${CMAKE_SOURCE_DIR}/library BUILD_IN_SOURCE ON CONFIGURE_COMMAND "" BUILD_COMMAND make app INSTALL_COMMAND "")
`)
		p.environment = []string{"CC=clang", "CFLAGS=-DHARDENED"}
		p.runShell("cmake -G Ninja -B out")
		p.requireBuild()
		p.runShell("library/app")
		p.requireNoWork()
	})
}

// The second build is clean, and its command line and files are those of the first.
func TestCompilerFollowsTheEnvironment(t *testing.T) {
	type variable struct{ command, assignment string }
	runCases(t, defaultModes, map[string]variable{
		"CPATH":                {"cc", "CPATH=../VALUE"},
		"C_INCLUDE_PATH":       {"cc", "C_INCLUDE_PATH=../VALUE"},
		"CCC_OVERRIDE_OPTIONS": {"clang", "CCC_OVERRIDE_OPTIONS=+-I../VALUE"},
		"COMPILER_PATH":        {"gcc", "COMPILER_PATH=../VALUE"},
		"expansion":            {"cc $FLAGS", "FLAGS=-I../VALUE"},
		"quotedExpansion":      {`cc "-I../${DIRECTORY:-absent}"`, "DIRECTORY=VALUE"},
		"substitution":         {"cc $(printenv FLAGS)", "FLAGS=-I../VALUE"},
		"tilde":                {"cc -I ~", "HOME=../VALUE"},
		"scriptNamedGCC":       {"../wrapper/gcc", "FLAGS=-I../VALUE"},
		"gccWrapperOption":     {"gcc -wrapper ../wrapper/cc1", "FLAGS=-I../VALUE"},
		"ccache":               {"ccache cc", "CPATH=../VALUE"},
	}, func(t *testing.T, p *project, variable variable) {
		if program, _, _ := strings.Cut(variable.command, " "); !strings.Contains(program, "/") {
			harness.SkipWithoutPrograms(t, program)
		}
		p.writeFile("wrapper/gcc", "#!/bin/sh\nexec cc $FLAGS \"$@\"\n")
		p.writeFile("wrapper/cc1", "#!/bin/sh\nexec \"$@\" $FLAGS\n")
		p.writeFile("main.c", "#include <text.h>\n")
		p.runShell("mkdir -p first/include second/include; for name in first second; do echo $name | tee $name/text.h > $name/include/text.h; done")
		p.addEdge("main.i: ../main.c", variable.command+" -E -P ../main.c -o main.i")
		for _, value := range []string{"first", "second"} {
			p.environment = []string{strings.ReplaceAll(variable.assignment, "VALUE", value), "CCACHE_DIR=" + p.getPath("ccache")}
			p.removeOutputs()
			p.requireBuild()
			require.Equal(t, value, strings.TrimSpace(p.readFile("out/main.i")))
		}
	})
}

func TestCompilerReadsFilesThatNoDepfileNames(t *testing.T) {
	type hidden struct{ prologue, expression, flags, edit string }
	runCases(t, defaultModes, map[string]hidden{
		"responseFile":   {"", "TEXT", "@../flags", `echo '-DTEXT=\"VALUE\"' > flags`},
		"incbin":         {`asm(".data; text: .incbin \"../data\"; .byte 0; .text"); extern char text[];`, "text", "", "printf VALUE > data"},
		"specs":          {"", "TEXT", "-specs=../specs", `printf '*cpp:\n+ -DTEXT="VALUE"\n' > specs`},
		"linkedHeader":   {`#include "text.h"`, "TEXT", "", `echo '#define TEXT "VALUE"' > VALUE.h; ln -sf VALUE.h text.h`},
		"sameSizeAndAge": {`#include "text.h"`, "TEXT", "", `echo '#define TEXT "VALUE"' > text.h; touch -d @1000000000 text.h`},
		"hasInclude":     {"#if __has_include(\"two.h\")\n#define TEXT \"two\"\n#else\n#define TEXT \"one\"\n#endif", "TEXT", "", "touch VALUE.h"},
	}, func(_ *testing.T, p *project, hidden hidden) {
		p.addProgram(hidden.prologue, hidden.expression, hidden.flags)
		for _, value := range []string{"one", "two"} {
			p.runShell(strings.ReplaceAll(hidden.edit, "VALUE", value))
			p.removeOutputs()
			p.requireBuild()
			p.requireProgramOutput(value)
		}
	})
}

func TestToolsInTheHomeDirectoryWork(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		harness.SkipWithoutPrograms(t, "python3")
		p.environment = []string{"HOME=" + p.getPath("../home")}
		p.prependToPath("../home/.tool/bin")
		p.writeFile("../home/.tool/bin/proxy", "#!/bin/sh\nexec \"$HOME/.tool/toolchains/$(cat \"$HOME/.tool/default\")\"\n")
		p.writeFile("../home/.tool/toolchains/stable", "#!/bin/sh\necho stable\n")
		p.writeFile("../home/.tool/default", "stable")
		p.runShell(`site=$(python3 -m site --user-site); mkdir -p "$site"; echo 'print("module")' > "$site/users_module.py"; chmod 700 "$HOME"`)
		p.addEdge("toolchain:", "proxy > toolchain")
		p.addEdge("module:", "python3 -m users_module > module")
		p.requireBuild()
		p.requireFile("out/toolchain", "stable\n")
		p.requireFile("out/module", "module\n")
	})
}

func TestRustCompilerOfTheUserWorks(t *testing.T) {
	runInModes(t, defaultModes, func(t *testing.T, p *project) {
		harness.SkipWithoutPrograms(t, "rustc")
		p.writeFile("main.rs", `fn main() { print!("{}", env!("GREETING")); }`)
		p.environment = []string{"GREETING=hello"}
		p.addEdge("app: ../main.rs", "rustc --emit link,dep-info ../main.rs -o app", "depfile = app.d", "deps = gcc")
		p.requireBuild()
		p.requireProgramOutput("hello")
	})
}

func TestScriptFindsTheRepositoryAboveTheProject(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		harness.SkipWithoutPrograms(t, "git")
		p.writeFile("version.sh", "#!/bin/sh\ngit rev-parse HEAD 2> /dev/null || echo unknown\n")
		p.addEdge("version:", "../version.sh > version")
		for range 2 {
			expected := p.runShell("cd ..; git init -q; git -c user.name=A -c user.email=a@example.com commit -q --allow-empty -m commit; git rev-parse HEAD")
			p.removeOutputs()
			p.requireBuild()
			p.requireFile("out/version", expected)
		}
	})
}

func TestCleanBuildHasNewValues(t *testing.T) {
	runInModes(t, defaultModes, func(t *testing.T, p *project) {
		harness.SkipWithoutPrograms(t, "perl", "openssl", "python3", "clang")
		p.writeFile("time.c", "const char *time = __TIME__;\n")
		p.writeFile("time.h", "#define JOIN(a, b) a##b\nconst char *time = JOIN(__TI, ME__);\n")
		p.writeFile("pasted.c", "#include \"time.h\"\n")
		p.writeFile("main.c", "int main(void) { return 0; }\n")
		scripts := map[string]string{
			"date":       "date +%Y%m%d%H%M%S > date",
			"perl":       "perl -e 'print time' > perl",
			"random":     "openssl rand -out random 16",
			"uuid":       "python3 -c 'import uuid; print(uuid.uuid4())' > uuid",
			"key":        "openssl genpkey -algorithm ed25519 -outform DER -out key",
			"urandom":    "head -c 16 /dev/urandom > urandom",
			"gcc.o":      "gcc -c ../time.c -o gcc.o",
			"clang.o":    "clang -c ../time.c -o clang.o",
			"pasted.o":   "gcc -c ../pasted.c -o pasted.o",
			"silenced.o": "gcc -w -c ../time.c -o silenced.o",
			"defined.i":  "echo NOW | gcc -DNOW=__TIME__ -E -P - -o defined.i",
			"buildID":    "gcc -Wl,--build-id=uuid ../main.c -o buildID",
			"afterCC":    "gcc -c ../main.c -o main.o && date +%s > afterCC",
			"argument":   "gcc -Wl,--defsym=now=`date +%s` ../main.c -o argument",
			"pid":        "gcc -Wl,--defsym=pid=$$ ../main.c -o pid",
		}
		for name, script := range scripts {
			p.addEdge(name+":", script)
		}
		p.requireBuild()
		endTime, oldContents := time.Now(), map[string]string{}
		for name := range scripts {
			oldContents[name] = p.readFile("out/" + name)
		}
		harness.WaitUntil(t, "the next second begins", func() bool { return time.Now().Unix() > endTime.Unix() })
		p.removeOutputs()
		p.requireBuild()
		for name, oldContent := range oldContents {
			if oldContent == p.readFile("out/"+name) {
				t.Errorf("%q returned its old bytes", scripts[name])
			}
		}
	})
}

// Both commands reach the gate, so they run in parallel, and the text in their arguments does not move them.
func TestTextOfAnArgumentDoesNotMoveAnEdge(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		for _, name := range []string{"first", "second"} {
			p.addEdge(name+":", `echo "run git pull first, and then gcc" > `+name+" && "+waitAtGate)
		}
		p.gate.closeGate()
		build := startCommand(t, p.newBuildCommand(p.mode, "-j2"))
		for range 2 {
			require.Equal(t, p.mode == withRemoteScripts, p.gate.waitForArrival(build), "whether the command runs on a node")
		}
		p.gate.openGate()
		build.requireSuccess()
	})
}

func TestOnlyUnderstoodCommandsAreCached(t *testing.T) {
	type command struct {
		script   string
		isRemote bool
	}
	runCases(t, []mode{withPool}, map[string]command{
		"gcc":       {"gcc -DTEXT='run git pull first' -c ../main.c -o result", true},
		"clang":     {"clang -c ../main.c -o result", true},
		"gfortran":  {"gfortran -c ../main.f90 -o result", true},
		"ccache":    {"ccache cc -c ../main.c -o result", true},
		"cmakeLink": {": && cc ../main.c -o result && :", true},
		"archive":   {"rm -f result && ar csrD result ../main.c && ranlib result", true},
		"script":    {"cat ../main.c > result", false},
		"mixed":     {"cc -c ../main.c -o result && ../tools/evaluate true", false},
	}, func(t *testing.T, p *project, command command) {
		if program, _, _ := strings.Cut(command.script, " "); program != ":" {
			harness.SkipWithoutPrograms(t, program)
		}
		p.environment = []string{"CCACHE_DIR=" + p.getPath("../ccache")}
		p.writeFile("main.c", "int main(void) { return 0; }\n")
		p.writeFile("main.f90", "program main\nend program\n")
		p.addEdge("result:", command.script)
		p.requireBuild()
		require.Equal(t, command.isRemote, p.countCacheHits() == 1, "whether the cache has the result")
	})
}

func TestListedProgramRunsOnThePool(t *testing.T) {
	type listing struct {
		file, content string
		arguments     []string
	}
	runCases(t, []mode{withPool}, map[string]listing{
		"name":            {"unused", "", []string{"--remote", "other", "--remote", "evaluate"}},
		"glob":            {"unused", "", []string{"--remote", "eval*"}},
		"path":            {"unused", "", []string{"--remote", "*/tools/evaluate"}},
		"buildDirectory":  {"out/.allstopremote", "other\nevaluate\n", nil},
		"sourceDirectory": {".allstopremote", "\ufeffevaluate\r\n\r\nother", nil},
	}, func(t *testing.T, p *project, listing listing) {
		p.writeFile(listing.file, listing.content)
		p.writeFile("input", "text\n")
		p.addStatements(formatEdge("copy: ../input", wrapScript(waitAtGate+" && cp ../input copy")))
		p.gate.closeGate()
		build := startCommand(t, p.newBuildCommand(p.mode, listing.arguments...))
		require.True(t, p.gate.waitForArrival(build), "whether the command runs on a node")
		p.gate.openGate()
		build.requireSuccess()
		p.requireFile("out/copy", "text\n")
	})
}

func TestUnreachablePoolIsReportedAndTheBuildRunsLocally(t *testing.T) {
	t.Parallel()
	p := newProject(t, withoutPool)
	p.cluster = harness.StartCluster(t, 3, "--controllers", "1")
	p.cluster.StopMembers()
	p.addProgram("", `"text"`, "")
	result := p.runBuild()
	result.RequireSuccess(t)
	require.Regexp(t, "(?i)local|this machine", result.Stderr)
	p.requireProgramOutput("text")
}

// wrapInMountNamespace gives the tool a mount namespace of its own, in which it first runs script. Nodes do not see its mounts.
func (p *project) wrapInMountNamespace(script string) {
	p.wrapper = []string{"unshare", "--mount"}
	if os.Geteuid() != 0 {
		p.wrapper = append(p.wrapper, "--map-root-user")
	}
	if p.runShell(strings.Join(p.wrapper, " ")+" true || echo refused") != "" {
		p.t.Skip("this host refuses mount namespaces")
	}
	p.wrapper = append(p.wrapper, "sh", "-ec", `cd "$0"; `+script+`; exec "$@"`, p.directory)
}

func TestSystemFilesAreThoseOfTheUser(t *testing.T) {
	type difference struct{ prologue, mount string }
	runCases(t, defaultModes, map[string]difference{
		"changedHeader": {"#include <glob.h>", "mount --bind system/glob.h /usr/include/glob.h"},
		"addedHeader":   {"#include <net/glob.h>", "mount --bind system /usr/include/net"},
		"absentHeader": {
			"#if __has_include(<net/if.h>)\n#define TEXT \"node\"\n#else\n#define TEXT \"user\"\n#endif", "mount --bind system /usr/include/net",
		},
	}, func(t *testing.T, p *project, difference difference) {
		p.writeFile("system/glob.h", "#define TEXT \"user\"\n")
		p.addProgram(difference.prologue+"\n#ifndef TEXT\n#define TEXT \"node\"\n#endif", "TEXT", "")
		p.runBuild() // The nodes and the cache learn their own version, with which addedHeader fails.
		p.removeOutputs()
		p.wrapInMountNamespace(difference.mount)
		p.requireBuild()
		p.requireProgramOutput("user")
		if p.mode == withPool {
			require.Equal(t, 2, p.countCacheHits(), "the edges ran on the pool")
		}
	})
}

// The compiler is a copy of GCC with other bytes and a header of its own. It is on a file system that only the client has mounted.
func TestCompilerThatNoNodeHasRunsOnThePool(t *testing.T) {
	t.Parallel()
	p := newProject(t, withPool)
	p.runShell(`mkdir ../toolchain ../staging; cd ../staging; library=lib/gcc/$(gcc -dumpmachine)/$(gcc -dumpversion)
		mkdir -p bin $library/include; cp "$(command -v gcc)" bin/gcc; cp "$(gcc -print-prog-name=cc1)" $library
		cp "$(gcc -print-file-name=include)"/std*.h $library/include; echo '#define TEXT "private"' > $library/include/private.h
		echo private | tee -a bin/gcc >> $library/cc1`)
	p.wrapInMountNamespace("mount --bind ../staging ../toolchain")
	p.addProgram("#include <private.h>", "TEXT", "")
	p.editManifest("command = cc $flags", "command = '"+p.getPath("../toolchain/bin/gcc")+"' $flags")
	p.requireBuild()
	p.requireProgramOutput("private")
	require.Equal(t, 2, p.countCacheHits(), "the edges ran on the pool")
}
