//go:build linux

package ninjaparity_test

import (
	"os"
	"strings"
	"testing"

	"allstop/test/harness"

	"github.com/stretchr/testify/require"
)

// requireFilesOfNinja checks that a clean build, and then one that the cache can answer, print and write what Ninja does.
// All three begin with prepareScript, and run in the same directory, because outputs can name it.
func (p *project) requireFilesOfNinja(prepareScript string, arguments ...string) {
	p.t.Helper()
	prepareBuild := func() {
		p.removeOutputs()
		p.runShell(prepareScript)
	}
	prepareBuild()
	expectedOutput, expectedFiles := p.runNinja(arguments...), readTree(p)
	for range 2 {
		prepareBuild()
		require.Equal(p.t, expectedOutput, p.requireBuild(arguments...))
		require.Empty(p.t, expectedFiles.listDifferences(readTree(p)))
	}
}

func TestCompilerWritesAndPrintsWhatItDoesUnderNinja(t *testing.T) {
	type compilation struct{ command, prepareScript string }
	runCases(t, []mode{withPool}, map[string]compilation{
		"debugInformation":  {command: "gcc -g3 -gsplit-dwarf -c ../main.c -o result"},
		"clangDebug":        {command: "clang -g -gsplit-dwarf -c ../main.c -o result"},
		"sideOutputs":       {command: "gcc -save-temps -fstack-usage --coverage -frandom-seed=1 -c ../main.c -o result"},
		"linkTimeOptimizer": {command: "gcc -flto=2 -frandom-seed=1 -O1 ../main.c -o result"},
		"linkMap":           {command: "gcc -c ../main.c && gcc main.o -Wl,-Map=result.map,--dependency-file=result.d -o result"},
		"linkerScript":      {command: "gcc ../main.c -L../lib -lscript -o result", prepareScript: "mkdir -p lib; echo 'INPUT(-lm)' > lib/libscript.so"},
		"thinArchive":       {command: "gcc -c ../main.c && ar rcTD result main.o"},
		"fortranModule":     {command: "gfortran -J modules -c ../module.f90 -o result", prepareScript: "mkdir out/modules"},
		"warnings":          {command: "gcc -Wall -fdiagnostics-color -c ../main.c -o result"},
		"verbose":           {command: "gcc -H -E -P ../main.c -o result"},
		"nativeProcessor":   {command: "gcc -march=native -dM -E ../main.c -o result"},
		"nullDevice":        {command: "gcc -x c -c /dev/null -o result && gcc -c ../main.c -o /dev/null"},
		"redirections":      {command: "gcc -Wall -x c -c - -o result < ../main.c 2> warnings && nm result >> symbols", prepareScript: "echo old > out/symbols"},
		"changedDirectory":  {command: "cd .. && gcc -g -c main.c -o out/result"},
		"parentOfALink":     {command: "gcc -E link/../text.h -o result", prepareScript: "mkdir -p a/b; echo a > a/text.h; echo out > out/text.h; ln -s ../a/b out/link"},
		"outputIsALink":     {command: "gcc -E -P ../main.c -o result", prepareScript: "touch -d @0 target; ln -s ../target out/result"},
		"outputHasAMode":    {command: "gcc -E -P ../main.c -o result", prepareScript: "touch out/result; chmod 600 out/result"},
		"outputInTheSource": {command: "gcc -c ../main.c -o ../main.o && cp ../main.o result"},
		"ignoredFailure":    {command: "gcc -c ../absent.c || gcc -c ../main.c -o result"},
		"glob":              {command: "gcc ../*.c -o result"},
		"objcopy":           {command: "gcc -g ../main.c -o result && objcopy --only-keep-debug result result.debug && strip result"},
	}, func(t *testing.T, p *project, compilation compilation) {
		if program, _, _ := strings.Cut(compilation.command, " "); program != "cd" {
			harness.SkipWithoutPrograms(t, program)
		}
		p.writeFile("main.c", "#include <stdio.h>\nint main(void) { int unused; puts(__FILE__); }\n")
		p.writeFile("module.f90", "module example\ninteger :: value\nend module\n")
		p.addEdge("result: ../main.c", compilation.command)
		p.requireFilesOfNinja(compilation.prepareScript, "--verbose")
	})
}

// GCC and Clang record $PWD, and not the resolved path, if it names the working directory.
func TestProjectBehindASymbolicLink(t *testing.T) {
	runCases(t, []mode{withPool}, map[string]string{"changeDirectory": `cd "$0/out" && exec "$@" -C .`, "flag": `exec "$@" -C "$0/out"`}, func(t *testing.T, p *project, script string) {
		require.NoError(t, os.Symlink(p.directory, p.getPath("../link")))
		p.wrapper = []string{"sh", "-c", script, p.getPath("../link")}
		p.writeFile("main.c", "int main(void) { return 0; }\n")
		p.addEdge("relative.o: ../main.c", "gcc -g -c ../main.c -o relative.o")
		p.addEdge("absolute.o: relative.o", "gcc -g -c '"+p.getPath("../link/main.c")+"' -o absolute.o")
		p.requireFilesOfNinja("")
	})
}

// gfortran leaves a module file untouched if its interface is the same, and CMake and Meson rely on that with restat.
func TestUnchangedFortranModuleStopsItsDependents(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		harness.SkipWithoutPrograms(t, "gfortran")
		p.writeFile("module.f90", "module example\ncontains\ninteger function get()\nget = 1\nend function\nend module\n")
		p.writeFile("main.f90", "use example\nprint *, get()\nend\n")
		p.addStatements(formatEdge("module.o | example.mod: ../module.f90", "gfortran -c ../module.f90", "restat = 1"))
		p.addStatements(formatEdge("main.o: ../main.f90 | example.mod", "gfortran -c ../main.f90"))
		p.requireBuild()
		p.runShell("sed -i 's/= 1/= 2/' module.f90")
		output := p.requireBuild()
		require.Contains(t, output, "RUN module.o")
		require.NotContains(t, output, "RUN main.o")
		p.requireNoWork()
	})
}

// The second project has the same relative paths and contents, and the same cluster.
func TestOutputDoesNotDependOnAnotherCheckout(t *testing.T) {
	runCases(t, []mode{withPool}, map[string]string{
		"debugInformation": "gcc -g -c ../main.c -o result",
		"compressedDebug":  "gcc -g -gz -c ../main.c -o result",
		"fileMacro":        "gcc -c 'DIRECTORY/main.c' -o result",
		"wideFileMacro":    "gcc -DPREFIX=L -c 'DIRECTORY/main.c' -o result",
		"sizeOfFileMacro":  "gcc -O1 -DLENGTH -c 'DIRECTORY/main.c' -o result",
		"depfile":          "gcc -DUNUSED -MD -MF result.d -c 'DIRECTORY/main.c' -o result",
		"coverage":         "gcc --coverage -frandom-seed=1 -c ../main.c -o result",
		"runPath":          "gcc ../main.c '-Wl,-rpath,DIRECTORY/out' -o result",
		"intermediateCode": "gcc -flto -frandom-seed=1 -c 'DIRECTORY/main.c' -o result",
		"clangBitcode":     "clang -flto -g -c ../main.c -o result",
	}, func(t *testing.T, p *project, command string) {
		harness.SkipWithoutPrograms(t, strings.Fields(command)[0])
		for _, name := range []string{"first", "second one"} {
			checkout := *p
			checkout.directory = p.getPath("../" + name)
			checkout.writeFile("main.c", `#define PASTE(a, b) a##b
#define JOIN(a, b) PASTE(a, b)
#if defined PREFIX
const void *file = JOIN(PREFIX, __FILE__);
#elif defined LENGTH
int length = sizeof __FILE__;
#elif !defined UNUSED
const char *file = __FILE__;
#endif
int main(void) { return 0; }
`)
			checkout.addEdge("result: ../main.c", strings.ReplaceAll(command, "DIRECTORY", checkout.directory))
			checkout.requireFilesOfNinja("")
		}
	})
}
