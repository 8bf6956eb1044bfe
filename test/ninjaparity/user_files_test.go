//go:build linux

package ninjaparity_test

import (
	"fmt"
	"strings"
	"testing"

	"allstop/test/harness"

	"github.com/stretchr/testify/require"
)

func TestCommandSeesTheOldContentOfItsOutput(t *testing.T) {
	type update struct{ script, afterFirst, afterSecond string }
	runCases(t, allModes, map[string]update{
		"touch":  {"touch ../main.c", "old\n", "old\n"},
		"append": {"cat ../config.h >> ../main.c", "old\nfirst\n", "old\nfirst\nsecond\n"},
		"merge":  {"sort ../config.h ../main.c > merged && mv merged ../main.c", "first\nold\n", "first\nold\nsecond\n"},
		"sed":    {`sed -i "s/$/ $(cat ../config.h)/" ../main.c`, "old first\n", "old first second\n"},
		"patch":  {"head -c 1 ../config.h 1<> ../main.c", "fld\n", "sld\n"},
	}, func(_ *testing.T, p *project, update update) {
		p.writeFile("main.c", "old\n")
		p.writeFile("config.h", "first\n")
		p.addEdge("../main.c: ../config.h", update.script)
		p.requireBuild()
		p.requireFile("main.c", update.afterFirst)
		p.requireNoWork()
		p.writeFile("config.h", "second\n")
		p.requireBuild()
		p.requireFile("main.c", update.afterSecond)
	})
}

func TestArchiverUpdatesAnExistingArchive(t *testing.T) {
	runInModes(t, defaultModes, func(t *testing.T, p *project) {
		p.runShell("echo old > old.txt; ar rc library.a old.txt; rm old.txt")
		p.writeFile("new.txt", "new\n")
		p.addEdge("../library.a: ../new.txt", "ar r ../library.a ../new.txt")
		p.requireBuild()
		require.Equal(t, "old.txt\nnew.txt\n", p.runShell("ar t library.a"))
	})
}

func TestInPlaceEditKeepsAnEditOfTheUser(t *testing.T) {
	runInModes(t, allModes, func(_ *testing.T, p *project) {
		p.writeFile("notes.txt", "colour\n")
		p.addEdge("copy:", "cat ../notes.txt > copy")
		p.addEdge("slow: copy", waitAtGate+" && touch slow")
		p.addEdge("formatted: slow", "sed -i s/colour/color/ ../notes.txt && touch formatted")
		p.buildWithEdit("echo 'my edit' >> notes.txt")
		p.requireFile("notes.txt", "color\nmy edit\n")
	})
}

// The user acts while the command runs, before it changes the file.
func TestChangeOfTheUserDuringABuildSurvives(t *testing.T) {
	type race struct{ script, edit, path, expected string }
	runCases(t, allModes, map[string]race{
		"default":        {"test -e ../config.h || echo default > ../config.h", "echo mine > config.h", "config.h", "mine\n"},
		"noclobber":      {"cp -n ../notes/old ../config.h || true", "echo mine > config.h", "config.h", "mine\n"},
		"rmdir":          {"rm ../notes/old ../notes/empty ../notes/a.tmp; rmdir ../notes || true", "echo mine > notes/new", "notes/new", "mine\n"},
		"renameAdded":    {"mv ../notes ../moved", "echo mine > notes/new", "moved/new", "mine\n"},
		"renameEdited":   {"mv ../notes ../moved", "echo mine > notes/old", "moved/old", "mine\n"},
		"renameFile":     {"mv ../notes/old ../notes/new", "echo mine > notes/old", "notes/new", "mine\n"},
		"append":         {"echo generated >> ../notes/old", "echo mine >> notes/old", "notes/old", "old\nmine\ngenerated\n"},
		"chmod":          {"chmod +x ../notes/old", "echo mine > notes/old", "notes/old", "mine\n"},
		"mkdir":          {"mkdir -p ../new && touch ../new/generated", "mkdir new; echo mine > new/mine", "new/mine", "mine\n"},
		"removeIfEmpty":  {"find ../notes -empty -type f -delete", "echo mine > notes/empty", "notes/empty", "mine\n"},
		"removeByGlob":   {"rm -f ../notes/*.tmp", "echo mine > notes/new", "notes/new", "mine\n"},
		"sameSizeAndAge": {"sed -i s/$/!/ ../notes/old", "cp -p notes/old time; echo new > notes/old; touch -r time notes/old", "notes/old", "new!\n"},
	}, func(_ *testing.T, p *project, race race) {
		p.runShell("mkdir notes; echo old > notes/old; touch notes/empty notes/a.tmp")
		// The first commands look at the files, so that a node has their old state when the user changes them.
		p.addEdge("stamp:", "cat ../notes/* ../config.h ../new/* > /dev/null 2>&1; "+waitAtGate+"; "+race.script+"; touch stamp")
		p.buildWithEdit(race.edit)
		p.requireFile(race.path, race.expected)
	})
}

// Under Ninja the command has already acted when the user does, so the user's change is the last one.
func TestChangeOfTheUserAfterThatOfACommandSurvives(t *testing.T) {
	type race struct{ script, edit, path string }
	runCases(t, allModes, map[string]race{
		"default":    {"test -e ../config.h || echo default > ../config.h", "echo mine > config.h", "config.h"},
		"sideOutput": {"echo generated > ../notes/old", "echo mine > notes/old", "notes/old"},
		"remove":     {"rm -f ../notes/old", "echo mine > notes/old", "notes/old"},
		"removeTree": {"rm -rf ../notes", "mkdir -p notes; echo mine > notes/new", "notes/new"},
	}, func(_ *testing.T, p *project, race race) {
		p.writeFile("notes/old", "old\n")
		p.addEdge("stamp:", race.script+"; "+waitAtGate+"; touch stamp")
		p.buildWithEdit(race.edit)
		p.requireFile(race.path, "mine\n")
	})
}

func TestCommandEndsWhenItsOutputPipeCloses(t *testing.T) {
	const lineCount = 200_000
	runCases(t, allModes, map[string]string{
		"processSubstitution": "bash -c 'cat ../lines > >(sort -r > sorted)'",
		"background":          "touch sorted; (sleep 0.2; sort -r ../lines > sorted) &",
	}, func(t *testing.T, p *project, script string) {
		p.runShell(fmt.Sprintf("seq %d > lines", lineCount))
		p.addEdge("sorted: ../lines", script)
		p.requireBuild()
		require.Equal(t, lineCount, strings.Count(p.readFile("out/sorted"), "\n"))
	})
}

func TestDaemonOfACommandOutlivesTheBuild(t *testing.T) {
	runInModes(t, defaultModes, func(t *testing.T, p *project) {
		p.runShell("mkfifo request response")
		p.addEdge("stamp:", "timeout 60 sh -c 'cat ../request > ../response' < /dev/null > /dev/null 2>&1 & touch stamp")
		p.requireBuild()
		require.Equal(t, "ping\n", p.runShell("timeout 20 sh -c 'echo ping > request & cat response'"))
	})
}

func TestFailedCommandLeavesItsFiles(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		p.addEdge("result:", "mkdir logs; echo details > logs/build.log; echo partial > result; exit 1")
		p.requireFailedBuild()
		p.requireFile("out/logs/build.log", "details\n")
		p.requireFile("out/result", "partial\n")
		require.NotContains(t, p.runNinja("-n"), "no work to do")
	})
}

func TestFailedExternalProjectLeavesTheLogThatItNames(t *testing.T) {
	runInModes(t, defaultModes, func(t *testing.T, p *project) {
		harness.SkipWithoutPrograms(t, "cmake")
		p.writeFile("library/build.sh", "echo the cause >&2; exit 1\n")
		p.writeFile("CMakeLists.txt", `cmake_minimum_required(VERSION 3.20)
project(top NONE)
include(ExternalProject)
ExternalProject_Add(library SOURCE_DIR ${CMAKE_SOURCE_DIR}/library CONFIGURE_COMMAND "" INSTALL_COMMAND ""
  BUILD_COMMAND sh <SOURCE_DIR>/build.sh LOG_BUILD ON)
`)
		p.runShell("cmake -G Ninja -B out")
		require.Contains(t, p.requireFailedBuild(), "library-build-*.log")
		p.requireFile("out/library-prefix/src/library-stamp/library-build-err.log", "the cause\n")
	})
}

func TestOutputsKeepTheirTypesAndModes(t *testing.T) {
	runInModes(t, allModes, func(t *testing.T, p *project) {
		p.addEdge("tree:", `mkdir -p tree/empty tree/private && cd tree && echo a > secret && echo b > program && echo c > constant && `+
			`chmod 600 secret && chmod 750 program && chmod 444 constant && chmod 700 private && ln -s secret relative && ln -s "$PWD/secret" absolute && ln -s absent dangling`)
		p.requireBuild()
		require.Equal(t, "absolute l 777 "+p.getPath("out/tree/secret")+"\nconstant f 444 \ndangling l 777 absent\nempty d 755 \n"+
			"private d 700 \nprogram f 750 \nrelative l 777 secret\nsecret f 600 \n",
			p.runShell(`find out/tree -mindepth 1 -printf '%P %y %m %l\n' | LC_ALL=C sort`))
		p.requireNoWork()
	})
}

func TestOutputsHaveTheUmaskOfTheUser(t *testing.T) {
	type mask struct{ umask, expected string }
	runCases(t, allModes, map[string]mask{
		"private": {"077", "600 700 600 700\n"},
		"group":   {"002", "664 775 664 775\n"},
	}, func(t *testing.T, p *project, mask mask) {
		p.addProgram("", `"text"`, "")
		p.addEdge("directory/file:", "echo text > directory/file")
		p.requireBuild() // The cache must not return the modes of this build.
		p.removeOutputs()
		p.wrapper = []string{"sh", "-c", "umask " + mask.umask + ` && exec "$@"`, "sh"}
		p.requireBuild()
		require.Equal(t, mask.expected, p.runShell("cd out; stat -c %a main.o app directory/file directory | xargs"))
	})
}

func TestWriteThroughALinkChangesItsTarget(t *testing.T) {
	runCases(t, allModes, map[string]string{"symbolic": "ln -s ../target out/link", "hard": "ln target out/link"}, func(_ *testing.T, p *project, createLink string) {
		p.runShell("echo old > target; " + createLink)
		p.writeFile("input", "new\n")
		p.addEdge("link: ../input", "cat ../input > link")
		p.requireBuild()
		p.requireFile("target", "new\n")
	})
}

func TestConcurrentCommandsLoseNoWrite(t *testing.T) {
	const edgeCount = 6
	runInModes(t, allModes, func(t *testing.T, p *project) {
		p.writeFile("out/counter", "0\n")
		for index := range edgeCount {
			p.addEdge(fmt.Sprint(index, ":"), fmt.Sprintf("echo %d >> log; flock lock sh -c 'echo $(($(cat counter) + 1)) > next; mv next counter'; touch %[1]d", index))
		}
		p.requireBuild()
		require.ElementsMatch(t, strings.Fields("0 1 2 3 4 5"), strings.Fields(p.readFile("out/log")))
		p.requireFile("out/counter", fmt.Sprintln(edgeCount))
		p.requireNoWork()
	})
}

func TestCommandWritesOutsideTheProject(t *testing.T) {
	runInModes(t, allModes, func(_ *testing.T, p *project) {
		p.addEdge("stamp:", "mkdir -p ../../prefix/bin && echo installed > ../../prefix/bin/program && touch stamp")
		p.requireBuild()
		p.requireFile("../prefix/bin/program", "installed\n")
	})
}
