//go:build linux

package ninjaparity_test

import (
	"testing"

	"allstop/test/harness"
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

func TestNewHeaderHidesAnotherBehindAListedWrapper(t *testing.T) {
	harness.SkipUnlessLong(t)
	type testCase struct{ compiler, edit string }
	const copyHeader = "cp staged/lib/settings.h first/lib"
	runCases(t, []mode{withoutPool}, map[string]testCase{
		"wrapper":        {"sh ../tools/gcc", copyHeader},
		"compilerName":   {"../tools/gcc", copyHeader},
		"movedDirectory": {"../tools/gcc", "rm -r first; mv staged first"},
	}, func(_ *testing.T, p *project, c testCase) {
		p.writeFile("first/lib/other.h", "")
		p.writeFile("second/lib/settings.h", "#define VALUE \"old\"\n")
		p.writeFile("staged/lib/settings.h", "#define VALUE \"new\"\n")
		p.writeFile("tools/gcc", "#!/bin/sh\nexec cc -I../first \"$@\"\n")
		p.runShell("chmod +x tools/gcc; echo tools/gcc > .allstopremote")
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
