//go:build linux

package ninjaparity_test

import (
	"testing"
	"time"

	"allstop/test/harness"

	"github.com/stretchr/testify/require"
)

const copyingMakefile = "VPATH = ..\nresult: source\n\tcp $< result\n"

func TestNestedMakeSeesTheOrderOfEarlierEdges(t *testing.T) {
	runInModes(t, allModes, func(_ *testing.T, p *project) {
		p.writeFile("Makefile", copyingMakefile)
		p.addEdge("first:", "echo old > source && make -f ../Makefile && touch first")
		// Ninja can start the next command within one tick of the file system's clock.
		p.addEdge("second: first", "sleep 0.02 && echo new > source && touch second")
		p.addEdge("third: second", "make -f ../Makefile && touch third")
		p.requireBuild()
		p.requireFile("out/result", "new\n")
	})
}

func TestExtractedFilesKeepTheTimesOfTheArchive(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		p.writeFile("package/Makefile", "all: a.generated z.generated\n%.generated: m.source\n\techo regenerated > $@\n")
		p.runShell(`cd package; for name in a.generated m.source z.generated; do echo shipped > $name; done
			touch -d @1000000300 a.generated; touch -d @1000000200 m.source; touch -d @1000000100 z.generated
			cd ..; tar cf package.tar package; rm -r package`)
		p.addEdge("extracted: ../package.tar", "tar xf ../package.tar && touch extracted")
		p.addEdge("built: extracted", "make -C package && touch built")
		for range 2 {
			p.requireBuild()
			p.requireFile("out/package/a.generated", "shipped\n")
			p.requireFile("out/package/z.generated", "regenerated\n")
			require.Equal(t, time.Unix(1000000200, 0), p.getModificationTime("out/package/m.source"))
			p.removeOutputs()
		}
	})
}

func TestFilesOfOneCommandKeepTheirOrder(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		p.addEdge("stamp:", "for name in z a m stamp; do echo text > $name; sleep 0.02; done")
		for range 2 {
			p.requireBuild()
			require.Equal(t, "z\na\nm\nstamp\n", p.runShell("cd out; ls -tr a m stamp z"))
			p.removeOutputs()
		}
	})
}

// A link that is newer than the edges that have used it makes them run again.
func TestLinkIsNotNewerThanTheOutputsAfterIt(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		// Installing that many takes more than a tick of the file system's clock.
		p.addEdge("stamp:", "mkdir links && ln -s $(seq 1000) links && touch stamp")
		for range 2 {
			p.requireBuild()
			require.Equal(t, "0\n", p.runShell("find out/links -type l -newer out/stamp | wc -l"))
			p.removeOutputs()
		}
	})
}

func TestCopyKeepsTheTimeOfItsSource(t *testing.T) {
	runInModes(t, defaultModes, func(t *testing.T, p *project) {
		p.writeFile("source", "text\n")
		p.addEdge("copy: ../source", "cp -p ../source copy")
		for range 2 {
			p.runShell("touch source")
			p.requireBuild()
			require.Equal(t, p.getModificationTime("source"), p.getModificationTime("out/copy"))
		}
	})
}

func TestNestedMakeSeesAnEditDuringTheBuild(t *testing.T) {
	runInModes(t, allModes, func(_ *testing.T, p *project) {
		p.writeFile("source", "old\n")
		p.writeFile("Makefile", copyingMakefile)
		p.addStatements("build always: phony\n")
		p.addEdge("slow:", "cat ../source > /dev/null && "+waitAtGate+" && touch slow")
		p.addEdge("stamp: slow always", "make -f ../Makefile && touch stamp")
		p.buildWithEdit("echo new > source")
		p.requireBuild()
		p.requireFile("out/result", "new\n")
	})
}

func TestNestedMakeRebuildsATouchedSource(t *testing.T) {
	runInModes(t, defaultModes, func(_ *testing.T, p *project) {
		p.writeFile("source", "first\n")
		p.writeFile("Makefile", copyingMakefile)
		p.addEdge("stamp: ../source", "make -f ../Makefile && touch stamp")
		p.requireBuild()
		p.runShell("echo restored > source; touch -d @1000000000 source; rm out/stamp")
		p.requireBuild()
		p.requireFile("out/result", "first\n")
		p.runShell("touch source")
		p.requireBuild()
		p.requireFile("out/result", "restored\n")
	})
}

func TestEditAfterACompilationIsNotHidden(t *testing.T) {
	runCases(t, defaultModes, map[string]string{"source": "sed -i s/TEXT/'\"new\"'/ main.c", "header": `echo '#define TEXT "new"' > text.h`},
		func(t *testing.T, p *project, edit string) {
			p.writeFile("text.h", "#define TEXT \"old\"\n")
			p.addProgram(`#include "text.h"`, "TEXT", "")
			p.addEdge("slow: main.o", waitAtGate+" && touch slow")
			p.buildWithEdit(edit)
			require.Contains(t, p.runNinja("-n"), "CC main.o")
			p.requireBuild()
			p.requireProgramOutput("new")
		})
}

func TestCompilationSeesAnEditBeforeItsStart(t *testing.T) {
	runInModes(t, defaultModes, func(_ *testing.T, p *project) {
		p.writeFile("text.h", "#define TEXT \"old\"\n")
		p.writeFile("early.c", "#include \"text.h\"\nconst char *early = TEXT;\n")
		p.addProgram(`#include "text.h"`, "TEXT", "")
		p.editManifest("cc ../main.c", "cc ../main.c || slow")
		p.addStatements("build early.o: cc ../early.c\n")
		p.addEdge("slow: early.o", waitAtGate+" && touch slow")
		p.buildWithEdit(`echo '#define TEXT "new"' > text.h`)
		p.requireProgramOutput("new")
	})
}

// Ninja 1.12 and later compare the input with the start of the command, and so do not miss such an edit.
func TestEditDuringACommandIsNotHidden(t *testing.T) {
	runInModes(t, allstopModes, func(_ *testing.T, p *project) {
		p.writeFile("source", "old\n")
		p.addObservedEdge("copy: ../source", "text=$(cat ../source) && "+waitAtGate+" && echo $text > copy")
		p.buildWithEdit("echo new > source")
		p.requireBuild()
		p.requireFile("out/copy", "new\n")
	})
}

func TestPrecompiledHeaderSurvivesATouch(t *testing.T) {
	type compiler struct{ program, precompile, compile string }
	runCases(t, defaultModes, map[string]compiler{
		"clang": {"clang", "-x c-header ../common.h -o common.h.pch", "-include-pch common.h.pch"},
		"cmake": {"clang", "-Xclang -emit-pch -Xclang -include -Xclang ../common.h -x c-header -c ../empty.c -o common.h.pch", "-Xclang -include-pch -Xclang common.h.pch"},
		"gcc":   {"gcc", "-x c-header ../common.h -o common.h.gch", "-Winvalid-pch -Werror -include common.h"},
	}, func(t *testing.T, p *project, compiler compiler) {
		harness.SkipWithoutPrograms(t, compiler.program)
		header := map[string]string{"clang": "common.h.pch", "gcc": "common.h.gch"}[compiler.program]
		p.runShell(`touch empty.c; printf '#include <stdio.h>\n#define TEXT "header "\n' > common.h`)
		p.writeFile("main.c", `int main(void) { fputs(TEXT "old", stdout); }`)
		p.addEdge(header+": ../common.h", compiler.program+" "+compiler.precompile)
		p.addEdge("app: ../main.c "+header, compiler.program+" "+compiler.compile+" ../main.c -o app")
		p.requireBuild()
		// Clang stores times in whole seconds.
		p.runShell("touch -d '2 seconds' common.h; sed -i s/old/new/ main.c")
		p.requireBuild()
		p.requireProgramOutput("header new")
		p.runShell("touch -d '1 hour ago' common.h")
		p.removeOutputs()
		p.requireBuild()
		p.requireProgramOutput("header new")
	})
}

func TestClangModuleSurvivesATouch(t *testing.T) {
	runCases(t, defaultModes, map[string][2]string{
		"explicit": {"clang++ -std=c++20 --precompile ../text.cppm -o text.pcm", "clang++ -std=c++20 -fmodule-file=text.pcm ../importer.cpp -o app"},
		"implicit": {"touch text.pcm", "clang++ -fmodules -fmodules-cache-path=modules -I.. ../includer.cpp -o app"},
	}, func(t *testing.T, p *project, commands [2]string) {
		harness.SkipWithoutPrograms(t, "clang++")
		const mainFunction = "extern \"C\" int puts(const char *);\nint main() { puts(getText()); }\n"
		p.writeFile("text.h", "inline const char *getText() { return \"text\"; }\n")
		p.writeFile("module.modulemap", "module text { header \"text.h\" }\n")
		p.writeFile("text.cppm", "export module text;\nexport {\n#include \"text.h\"\n}\n")
		p.writeFile("importer.cpp", "import text;\n"+mainFunction)
		p.writeFile("includer.cpp", "#include \"text.h\"\n"+mainFunction)
		p.addEdge("text.pcm: ../text.cppm ../text.h", commands[0])
		p.addEdge("app: text.pcm", commands[1])
		p.requireBuild()
		p.runShell("touch -d '1 hour ago' text.h text.cppm; echo >> importer.cpp; echo >> includer.cpp")
		p.removeOutputs()
		p.requireBuild()
		p.requireProgramOutput("text\n")
	})
}

func TestArchiveOfUndeclaredFiles(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		p.runShell("mkdir -p data/nested; echo a > data/a; echo b > data/nested/b; touch -d @1000000000 data/a data/nested/b data/nested data")
		p.writeFile("README", "")
		p.addEdge("data.tar: ../README", "tar --sort=name --owner=0 --group=0 -cf data.tar -C .. data")
		p.requireBuild()
		require.Equal(t, p.runShell("tar --sort=name --owner=0 --group=0 -c data | tar tv --full-time"), p.runShell("tar tvf out/data.tar --full-time"))
	})
}

func TestCompilerSeesTheTimeOfItsInput(t *testing.T) {
	runInModes(t, defaultModes, func(_ *testing.T, p *project) {
		p.environment = []string{"TZ=UTC"}
		p.addProgram("", "__TIMESTAMP__", "")
		for time, expected := range map[string]string{"@1000000000": "Sun Sep  9 01:46:40 2001", "@1100000000": "Tue Nov  9 11:33:20 2004"} {
			p.runShell("touch -d " + time + " main.c")
			p.removeOutputs()
			p.requireBuild()
			p.requireProgramOutput(expected)
		}
	})
}

func TestArchiverSeesTheTimeOfItsInput(t *testing.T) {
	runInModes(t, defaultModes, func(t *testing.T, p *project) {
		p.addEdge("library.a: ../member", "ar rcU library.a ../member")
		for _, year := range []string{"2001", "2004"} {
			p.runShell("touch -d " + year + "-06-01 member")
			p.removeOutputs()
			p.requireBuild()
			require.Contains(t, p.runShell("ar tv out/library.a"), year+" member")
		}
	})
}

func TestRestatEdgeThatKeepsItsOutputStopsItsDependents(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		p.writeFile("source", "text\n")
		p.addEdge("copy: ../source", "cmp -s ../source copy || cp ../source copy", "restat = 1")
		p.addEdge("dependent: copy", "cp copy dependent")
		p.requireBuild()
		copyTime, dependentTime := p.getModificationTime("out/copy"), p.getModificationTime("out/dependent")
		p.runShell("touch source")
		require.NotContains(t, p.requireBuild(), "RUN dependent")
		require.Equal(t, []time.Time{copyTime, dependentTime}, []time.Time{p.getModificationTime("out/copy"), p.getModificationTime("out/dependent")})
		p.requireNoWork()
	})
}

func TestRestatEdgeThatRewritesItsOutputRunsItsDependents(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		p.writeFile("source", "text\n")
		p.addEdge("copy: ../source", "cp ../source copy", "restat = 1")
		p.addEdge("dependent: copy", "cp copy dependent")
		p.requireBuild()
		for range 2 {
			p.runShell("touch source")
			require.Contains(t, p.requireBuild(), "RUN dependent")
			p.requireNoWork()
		}
	})
}
