//go:build linux

package ninjaparity_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestNewHeaderHidesAnotherAfterALocalCompilation(t *testing.T) {
	harness.SkipUnlessLong(t)
	type testCase struct{ flags, variable, setup, edit string }
	const bothFlags, copyHeader = "-I../first -I../second", "cp staged/lib/settings.h first/lib"
	runCases(t, []mode{withoutPool}, map[string]testCase{
		"movedDirectory":     {flags: bothFlags, edit: "rm -r first; mv staged first"},
		"movedSubdirectory":  {flags: bothFlags, edit: "rm -r first/lib; mv staged/lib first"},
		"movedAncestor":      {flags: "-I../sdk/first -I../second", setup: "mkdir sdk next; mv first sdk; mv staged next/first", edit: "mv sdk previous; mv next sdk"},
		"retargetedLink":     {flags: "-I../current -I../second", setup: "ln -s first current", edit: "ln -sfn staged current"},
		"danglingLink":       {flags: "-I../current -I../second", setup: "ln -s absent current", edit: "ln -sfn staged current"},
		"linkInNewDirectory": {flags: "-I../new -I../second", edit: "mkdir new; ln -s ../staged/lib new"},
		"linkedSystemPath":   {flags: `-I../first -isystem "$$PWD/link_to_second"`, setup: "mkdir -p out; ln -s ../second out/link_to_second", edit: copyHeader},
		"CPATH":              {variable: "CPATH=../first:../second", edit: copyHeader},
		"C_INCLUDE_PATH":     {flags: "-I../first", variable: "C_INCLUDE_PATH=../second", edit: copyHeader},
		"shellVariable":      {flags: "$$INCLUDE_FLAGS", variable: "INCLUDE_FLAGS=" + bothFlags, edit: copyHeader},
		"responseFile":       {flags: "@../outer", setup: "echo @../inner -I../second > outer; echo -I../first > inner", edit: copyHeader},
		"longFlags":          {flags: "--include-directory=../first --include-directory-after ../second", edit: copyHeader},
		"preprocessorFlags":  {flags: "-Wp,-I,../first -Xpreprocessor -idirafter -Xpreprocessor ../second", edit: copyHeader},
		"prefix":             {flags: "-iprefix ../ -iwithprefix second -iwithprefixbefore first", edit: copyHeader},
		"sysroot":            {flags: "--sysroot=.. -I=/first -I=/second", setup: "ln -s /usr usr", edit: copyHeader},
		"defaultDirectory": {
			flags: "--sysroot=.. -idirafter ../second", setup: "mkdir -p usr/local; ln -s /usr/include usr; mv first usr/local/include", edit: "cp staged/lib/* usr/local/include/lib",
		},
	}, func(_ *testing.T, p *project, c testCase) {
		p.writeFile("first/lib/other.h", "")
		p.writeFile("second/lib/settings.h", "#define VALUE \"old\"\n")
		p.writeFile("staged/lib/settings.h", "#define VALUE \"new\"\n")
		p.addProgram("#include <lib/settings.h>", "VALUE", c.flags)
		if p.runShell(c.setup); c.variable != "" {
			p.environment = append(p.environment, c.variable)
		}
		p.requireBuild()
		p.requireProgramOutput("old")
		p.requireNoWork()
		p.runShell(c.edit)
		p.requireBuild()
		p.requireProgramOutput("new")
		p.requireNoWork()
	})
}

func TestCopyOfAnIncludeDirectoryCausesNoWork(t *testing.T) {
	harness.SkipUnlessLong(t)
	runInModes(t, []mode{withoutPool}, func(_ *testing.T, p *project) {
		p.writeFile("first/other.h", "")
		p.writeFile("second/settings.h", "#define VALUE \"old\"\n")
		p.addProgram("#include <settings.h>", "VALUE", "-I../first -I../second")
		p.requireBuild()
		p.runShell("for name in first second; do mv $name $name.old; cp -a $name.old $name; done")
		p.requireNoWork()
	})
}

func TestNewHeaderHidesAnotherOnAComputedIncludePath(t *testing.T) {
	harness.SkipUnlessLong(t)
	type testCase struct{ compiler, edit string }
	const copyHeader = "cp staged/lib/settings.h first/lib"
	runCases(t, []mode{withoutPool}, map[string]testCase{
		"substitution":   {"cc $$(echo .. | sed 's|.*|-I&/first|')", copyHeader},
		"wrapper":        {"sh ../tools/gcc", copyHeader},
		"compilerName":   {"../tools/gcc", copyHeader},
		"movedDirectory": {"../tools/gcc", "rm -r first; mv staged first"},
	}, func(_ *testing.T, p *project, c testCase) {
		p.writeFile("first/lib/other.h", "")
		p.writeFile("second/lib/settings.h", "#define VALUE \"old\"\n")
		p.writeFile("staged/lib/settings.h", "#define VALUE \"new\"\n")
		p.writeFile("tools/gcc", "#!/bin/sh\nexec cc -I../first \"$@\"\n")
		p.runShell("chmod +x tools/gcc")
		p.addProgramWithCompiler(c.compiler + " -I../second")
		p.requireBuild()
		p.requireProgramOutput("old")
		p.requireNoWork()

		// None of these can change the result: a copy, a header in another subdirectory, and an edit of one that the compiler has passed over.
		p.runShell("cp -r second installed; echo >first/settings.h; echo >>staged/lib/settings.h")
		p.requireNoWork()
		p.runShell(c.edit)
		p.requireBuild()
		p.requireProgramOutput("new")
		p.requireNoWork()
	})
}

func (p *project) addProgramWithCompiler(compiler string) {
	p.writeFile("main.c", "#include <stdio.h>\n#include <lib/settings.h>\nint main(void) { fputs(VALUE, stdout); }\n")
	p.addStatements("rule compile_program\n  command = " + compiler + " -MD -MF app.d $in -o $out\n  depfile = app.d\n  deps = gcc\nbuild app: compile_program ../main.c\n")
}

func TestNewHeaderOutsideTheProjectHidesAnotherOnAComputedIncludePath(t *testing.T) {
	harness.SkipUnlessLong(t)
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		externalDirectory := t.TempDir()
		p.writeFile("second/lib/settings.h", "#define VALUE \"old\"\n")
		p.writeFile("flags", "-I"+externalDirectory)
		p.addProgramWithCompiler("cc $$(cat ../flags) -I../second")
		p.requireBuild()
		p.requireProgramOutput("old")
		p.runShell("mkdir " + externalDirectory + "/lib; sed s/old/new/ second/lib/settings.h >" + externalDirectory + "/lib/settings.h")
		p.requireBuild()
		knownbug.ExpectFailure(t, "clients-9", "new", p.runShell("out/app"))
	})
}

func TestRetargetedLinkOnAComputedIncludePathHidesAHeader(t *testing.T) {
	harness.SkipUnlessLong(t)
	runCases(t, []mode{withoutPool}, map[string]string{
		"direct": "true",
		"nested": "mv board2/lib shared; ln -s ../shared board2/lib",
		"double": "mv board2/lib shared; ln -s ../shared board2/arch; ln -s ../shared board2/lib",
		"cyclic": "ln -s . board2/self; ln -s .. board2/lib/parent",
	}, func(_ *testing.T, p *project, setupScript string) {
		p.writeFile("common/lib/settings.h", "#define VALUE \"old\"\n")
		p.writeFile("board2/lib/settings.h", "#define VALUE \"new\"\n")
		p.writeFile("flags", "-I../selected")
		p.runShell("mkdir board1; ln -s board1 selected; " + setupScript)
		p.addProgramWithCompiler("cc $$(cat ../flags) -I../common")
		p.requireBuild()
		p.requireProgramOutput("old")
		p.requireNoWork()
		p.runShell("ln -sfn board2 selected")
		p.requireBuild()
		p.requireProgramOutput("new")
		p.requireNoWork()
	})
}

func TestUnrelatedHeaderThatEveryBuildRewritesCausesNoCompilation(t *testing.T) {
	harness.SkipUnlessLong(t)
	runCases(t, []mode{withoutPool}, map[string]string{
		"overwritten": "echo > ../tool/lib/settings.h",
		"replaced":    "echo > temporary && mv temporary ../tool/lib/settings.h",
	}, func(t *testing.T, p *project, rewriteScript string) {
		p.writeFile("common/lib/settings.h", "#define VALUE \"old\"\n")
		p.writeFile("tool/lib/settings.h", "\n")
		p.writeFile("launcher.sh", rewriteScript+"\nexec \"$@\"\n")
		p.addProgramWithCompiler("sh ../launcher.sh cc -I../common")
		p.requireBuild()
		p.requireBuild()
		isReplaced, hasNoWork := strings.Contains(rewriteScript, "mv "), true
		checkNoWork := func() {
			if isReplaced {
				hasNoWork = strings.Contains(p.requireBuild(), "no work to do") && hasNoWork
			} else {
				p.requireNoWork()
			}
		}
		checkNoWork()
		p.writeFile("common/lib/settings.h", "#define VALUE \"new\"\n")
		p.requireBuild()
		p.requireProgramOutput("new")
		checkNoWork()
		if isReplaced {
			knownbug.ExpectFailure(t, "files-21", true, hasNoWork)
		}
	})
}

func TestHeaderRestoredDuringACompilationHidesAnother(t *testing.T) {
	harness.SkipUnlessLong(t)
	runInModes(t, []mode{withoutPool}, func(_ *testing.T, p *project) {
		p.writeFile("second/lib/settings.h", "#define VALUE \"old\"\n")
		p.writeFile("launcher.sh", `"$@"`)
		p.addProgramWithCompiler("sh ../launcher.sh cc $$(echo -I)../first -I../second")
		p.requireBuild()
		p.writeFile("first/lib/settings.h", "#define VALUE \"new\"\n")
		p.writeFile("launcher.sh", `mv ../first/lib/settings.h saved && "$@" && mv saved ../first/lib/settings.h`)
		p.requireBuild()
		p.requireProgramOutput("old")
		p.writeFile("launcher.sh", `"$@"`)
		p.requireBuild()
		p.requireProgramOutput("new")
	})
}

func TestStateDoesNotGrowWithTheLinksBetweenPackages(t *testing.T) {
	harness.SkipUnlessLong(t)
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.writeFile("common/lib/settings.h", "#define VALUE \"old\"\n")
		p.runShell("for i in $(seq 8); do mkdir package$i; echo >package$i/settings.h; for j in $(seq 8); do ln -s ../package$j package$i/link$j; done; done")
		p.addProgramWithCompiler("cc $$(true) -I../common")
		p.requireBuild()
		p.requireNoWork()
		require.Equal(t, 8, strings.Count(p.readFile("out/.allstop/state"), filepath.Base(p.directory)+"/package"))
	})
}
