//go:build linux

package ninjaparity_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// The header is a side output in the source directory. Something else builds version 2 of it, and the user reverts the input.
func TestRevertedInputRegeneratesASideOutput(t *testing.T) {
	runCases(t, allModes, map[string]func(*project){
		"realNinja": func(p *project) { p.runNinja() },
		"otherDirectory": func(p *project) {
			p.writeFile("other/build.ninja", p.manifest)
			p.requireBuild("-C", p.getPath("other"))
		},
		"killedClient": func(p *project) {
			build := p.startUntilGate()
			require.NoError(p.t, build.command.Process.Signal(syscall.SIGKILL))
			build.waitForExit()
			p.gate.openGate()
		},
	}, func(_ *testing.T, p *project, buildSecondVersion func(*project)) {
		p.addProgram(`#include "generated.h"`, "TEXT", "")
		p.editManifest("cc ../main.c", "cc ../main.c | stamp")
		p.addEdge("stamp: ../input", "cp ../input ../generated.h; touch stamp")
		p.addStatements(formatEdge("slow: app", waitAtGate))
		p.writeFile("input", "#define TEXT \"v1\"\n")
		p.requireBuild()
		p.writeFile("input", "#define TEXT \"v2\"\n")
		buildSecondVersion(p)
		p.requireFile("generated.h", "#define TEXT \"v2\"\n")
		p.writeFile("input", "#define TEXT \"v1\"\n")
		p.requireBuild()
		p.requireProgramOutput("v1")
	})
}

func TestShadowingHeaderRebuilds(t *testing.T) {
	type shadow struct {
		edit          string
		isDuringBuild bool
	}
	const newDirectory = `mkdir over; echo '#define TEXT "shadow"' > over/text.h`
	runCases(t, []mode{withoutPool, withPool}, map[string]shadow{
		"newDirectoryDuringBuild": {newDirectory, true},
		"newDirectoryAfterBuild":  {newDirectory, false},
		"oldFile":                 {newDirectory + "; touch -d @1000000000 over/text.h over", false},
		"existingDirectory":       {`echo '#define TEXT "shadow"' > empty/text.h`, true},
		"besideTheSource":         {`echo '#define TEXT "shadow"' > text.h`, false},
	}, func(_ *testing.T, p *project, shadow shadow) {
		p.runShell(`mkdir empty default; echo '#define TEXT "default"' > default/text.h`)
		p.addProgram(`#include "text.h"`, "TEXT", "-I../over -I../empty -I../default")
		p.addObservedEdge("slow: main.o", waitAtGate+" && touch slow")
		if shadow.isDuringBuild {
			p.buildWithEdit(shadow.edit)
		} else {
			p.requireBuild()
			p.runShell(shadow.edit)
		}
		p.requireBuild()
		p.requireProgramOutput("shadow")
		p.requireNoWork()
	})
}

// An earlier compilation has missed the directory, and the user creates it before the next one starts.
func TestShadowingHeaderBeforeTheCompilationIsUsed(t *testing.T) {
	runInModes(t, defaultModes, func(_ *testing.T, p *project) {
		p.runShell(`mkdir default; echo '#define TEXT "default"' > default/text.h; echo '#include "text.h"' > early.c`)
		p.addProgram(`#include "text.h"`, "TEXT", "-I../over -I../default")
		p.editManifest("cc ../main.c", "cc ../main.c || slow")
		p.addStatements("build early.o: cc ../early.c\n  flags = -I../over -I../default\n")
		p.addEdge("slow: early.o", waitAtGate+" && touch slow")
		p.buildWithEdit(`mkdir over; echo '#define TEXT "shadow"' > over/text.h`)
		p.requireProgramOutput("shadow")
	})
}

func TestEndedBuildRecordsItsFinishedEdges(t *testing.T) {
	endBySignal := func(signal syscall.Signal) func(*project) {
		return func(p *project) {
			build := p.startUntilGate()
			require.NoError(p.t, build.command.Process.Signal(signal))
			require.NotZero(p.t, build.waitForExit())
			p.gate.openGate()
		}
	}
	runCases(t, defaultModes, map[string]func(*project){
		"failure": func(p *project) { p.requireFailedBuild() },
		"SIGINT":  endBySignal(syscall.SIGINT),
		"SIGTERM": endBySignal(syscall.SIGTERM),
		"SIGKILL": endBySignal(syscall.SIGKILL),
	}, func(t *testing.T, p *project, endBuild func(*project)) {
		p.addProgram("", "TEXT", `-DTEXT='"A"'`)
		p.addEdge("checked: app", waitAtGate+` && test "$(./app)" = A && touch checked`)
		p.requireBuild()
		p.editManifest(`"A"`, `"B"`)
		endBuild(p)
		require.Contains(t, p.runNinja("-n", "app"), "no work to do")
		p.editManifest(`"B"`, `"A"`)
		p.runNinja()
		p.requireProgramOutput("A")
		p.requireNoWork()
	})
}

func TestInterruptedCommandRunsAgain(t *testing.T) {
	runCases(t, allModes, map[string]syscall.Signal{"SIGINT": syscall.SIGINT, "SIGTERM": syscall.SIGTERM}, func(t *testing.T, p *project, signal syscall.Signal) {
		p.addEdge("result:", "echo partial > result && "+waitAtGate+" && echo complete > result")
		p.requireBuild()
		p.runShell("rm out/result")
		arguments := []string{}
		if p.mode == withRemoteScripts {
			arguments = []string{"--no-cache"}
		}
		build := p.startUntilGate(arguments...)
		require.NoError(t, build.command.Process.Signal(signal))
		require.NotZero(t, build.waitForExit())
		p.gate.openGate()
		require.NoFileExists(t, p.getPath("out/result"))
		p.requireBuild()
		p.requireFile("out/result", "complete\n")
	})
}

func TestAlteredOutputIsRepaired(t *testing.T) {
	runCases(t, allstopModes, map[string]string{
		"file":               "echo altered > out/file",
		"fileInDirectory":    "echo altered > out/directory/nested/file",
		"removedInDirectory": "rm out/directory/nested/file",
		"sameSizeAndAge":     "cp -p out/file time; echo TEXT > out/file; touch -r time out/file",
	}, func(_ *testing.T, p *project, edit string) {
		p.addObservedEdge("file:", "echo text > file")
		p.addObservedEdge("directory:", "mkdir -p directory/nested && echo text > directory/nested/file")
		p.requireBuild()
		p.runShell(edit)
		p.requireBuild()
		p.requireFile("out/file", "text\n")
		p.requireFile("out/directory/nested/file", "text\n")
		p.requireNoWork()
	})
}

func TestRestatOutputOverwrittenDuringABuildIsRepaired(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(_ *testing.T, p *project) {
		p.writeFile("source", "text\n")
		p.addObservedEdge("copy: ../source", "cmp -s ../source copy || cp ../source copy", "restat = 1")
		p.addObservedEdge("slow: copy ../source", waitAtGate+" && touch slow")
		for range 2 {
			p.buildWithEdit("echo altered > out/copy")
			p.requireBuild()
			p.requireFile("out/copy", "text\n")
			p.runShell("touch source")
		}
	})
}

func TestOutputThatALaterEdgeChangesIsNotRebuiltForEver(t *testing.T) {
	runInModes(t, allModes, func(_ *testing.T, p *project) {
		p.addProgram("", `"text"`, "")
		p.addEdge("stripped: app", "strip app && touch stripped")
		p.addEdge("directory:", "mkdir -p directory")
		p.addEdge("directory/file: || directory", "touch directory/file")
		p.requireBuild()
		p.requireNoWork()
	})
}

func TestEdgeWithoutAnOutputFileAlwaysRuns(t *testing.T) {
	runInModes(t, allModes, func(_ *testing.T, p *project) {
		p.addEdge("check:", "echo ran >> log")
		p.requireBuild()
		p.requireBuild()
		p.requireFile("out/log", "ran\nran\n")
	})
}

func TestRemoteEdgeRunsWhenAnUndeclaredInputChanges(t *testing.T) {
	runCases(t, []mode{withoutPool, withRemoteScripts}, map[string]string{
		"content": "echo changed > data/a", "added": "echo added > data/b", "removed": "rm data/a", "mode": "chmod +x data/a",
	}, func(_ *testing.T, p *project, edit string) {
		const script = "for name in ../data/*; do cat $name; test -x $name && echo executable; done 2>&1 | cat"
		p.runShell("mkdir data; echo a > data/a; echo z > data/z")
		p.addObservedEdge("summary:", script+" > summary")
		p.requireBuild()
		p.runShell(edit)
		p.requireBuild()
		p.requireFile("out/summary", p.runShell("cd out; set +e; "+script))
		p.requireNoWork()
	})
}

func TestRemoteEdgeRunsAfterAnEditThatKeepsSizeAndTime(t *testing.T) {
	type inputFile struct {
		path string
		size int
	}
	runCases(t, []mode{withRemoteScripts}, map[string]inputFile{
		"smallSource": {"data", 10}, "largeSource": {"data", 1 << 20}, "smallBuildFile": {"out/data", 10}, "largeBuildFile": {"out/data", 1 << 20},
	}, func(_ *testing.T, p *project, file inputFile) {
		p.writeFile(file.path, "old"+strings.Repeat(" ", file.size))
		p.addEdge("start:", "head -c 3 ../"+file.path+" > start")
		p.requireBuild()
		p.runShell("ln " + file.path + " link")
		p.requireNoWork()
		p.runShell("cp -p link time; printf new | dd of=link conv=notrunc; touch -r time link")
		p.requireBuild()
		p.requireFile("out/start", "new")
		p.requireNoWork()
	})
}

// startUntilCopyIsAccepted starts a build that copies source. With --targets-only, the accepted output "copy" stays on the pool
// until the gate opens and the local edge "last" needs it.
func startUntilCopyIsAccepted(t *testing.T, p *project, source string) *runningBuild {
	p.addEdge("copy:", "cat ../"+source+" > copy")
	p.addEdge("accepted: copy", "cat copy > accepted")
	p.addStatements(formatEdge("slow:", waitAtGate+" && touch slow") + formatEdge("last: copy slow", "cp copy last"))
	p.gate.closeGate()
	command := p.newBuildCommand(p.mode, "--targets-only", "--explain", "accepted", "last")
	explanations, err := os.Create(p.getPath("../explanations"))
	require.NoError(t, err)
	defer explanations.Close()
	command.Stdout, command.Stderr = explanations, explanations
	build := startCommand(t, command)
	p.gate.waitForArrival(build)
	harness.WaitUntil(t, "the result of copy is accepted", func() bool { return strings.Contains(p.readFile("../explanations"), "allstop explain: accepted: ") })
	return build
}

func TestOlderFileThatArrivesBeforeTheDownloadIsNotHidden(t *testing.T) {
	runInModes(t, []mode{withRemoteScripts}, func(t *testing.T, p *project) {
		p.runShell("echo old > data; echo replaced > replacement; touch -d 2020-01-01 data replacement")
		build := startUntilCopyIsAccepted(t, p, "data")
		p.runShell("mv replacement data")
		p.gate.openGate()
		build.requireSuccess()
		p.requireBuild()
		p.requireFile("out/last", "replaced\n")
		p.requireNoWork()
	})
}

func TestSwapOfAParentDirectoryIsNotHidden(t *testing.T) {
	// The two files get one ctime if the clock does not tick within touch.
	const createFiles = "mkdir first second; echo old > first/data; echo new > second/data; touch -d 2020-01-01 first/data second/data"
	runCases(t, []mode{withRemoteScripts}, map[string]bool{"duringTheBuild": true, "afterTheBuild": false}, func(t *testing.T, p *project, isDuringBuild bool) {
		p.runShell(createFiles)
		build := startUntilCopyIsAccepted(t, p, "first/data")
		const swapDirectories = "mv first previous; mv second first"
		if isDuringBuild {
			p.runShell(swapDirectories)
		}
		p.gate.openGate()
		if build.requireSuccess(); !isDuringBuild {
			p.runShell(swapDirectories)
		}
		p.requireBuild()
		p.requireFile("out/last", "new\n")
		p.requireNoWork()
	})
}

// Cargo lists the files that a build script has generated in its depfile.
func TestInputThatTheCommandGeneratesCausesNoRebuild(t *testing.T) {
	runInModes(t, allModes, func(_ *testing.T, p *project) {
		// The loop lets the file system's clock advance.
		const script = "touch start; until touch now && test now -nt start; do :; done; mkdir -p target; cp ../source target/generated; " +
			"cp target/generated library; echo library: ../source target/generated > library.d"
		p.addEdge("library:", script, "depfile = library.d", "deps = gcc", "restat = 1")
		for _, content := range []string{"first", "second", "third"} {
			p.writeFile("source", content)
			p.requireBuild()
			p.requireFile("out/library", content)
			p.requireNoWork()
		}
	})
}

func TestEditDuringACommandThatGeneratesAnInputIsNotHidden(t *testing.T) {
	runCases(t, []mode{withoutPool, withPool}, map[string]string{"source": "source", "sourceInBuildDirectory": "out/include/source"}, func(_ *testing.T, p *project, source string) {
		p.writeFile(source, "old")
		p.addObservedEdge("library:", "cp ../"+source+" library && "+waitAtGate+" && mkdir -p target && touch target/generated library && "+
			"echo library: target/generated "+strings.TrimPrefix("../"+source, "../out/")+" > library.d", "depfile = library.d", "deps = gcc", "restat = 1")
		p.buildWithEdit("printf new > " + source)
		p.requireBuild()
		p.requireFile("out/library", "new")
		p.requireNoWork()
	})
}
