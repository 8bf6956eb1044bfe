package dap_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"
)

func (e *editor) requestBreakpoint(path string, line int) dap.Breakpoint {
	e.t.Helper()
	arguments := object{"source": object{"path": path}, "breakpoints": []object{{"line": line}}}
	return callAdapter[dap.SetBreakpointsResponseBody](e, "setBreakpoints", arguments).Breakpoints[0]
}

func writeFile(t *testing.T, content string, elements ...string) string {
	path := filepath.Join(elements...)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

func TestCopyOfALoadedFileTakesNoBreakpoint(t *testing.T) {
	cluster := borrowCluster(t)
	const mainSource, library = "load('lib/cc.star', 'wait')\ndef main():\n    wait()\n", "def wait():\n    receive_message()\n"
	repository, elsewhere := t.TempDir(), t.TempDir()
	workspace := filepath.Join(repository, "project")
	main, loaded := program{writeFile(t, mainSource, workspace, "build.star"), mainSource}, writeFile(t, library, workspace, "lib", "cc.star")
	hardLink := filepath.Join(workspace, "lib", "linked.star")
	require.NoError(t, os.Link(loaded, hardLink))
	writeFile(t, mainSource, workspace, "old", "build.star")
	copies := []string{
		writeFile(t, library, workspace, "vendor", "lib", "cc.star"), writeFile(t, library, workspace, "old", "lib", "cc.star"),
		writeFile(t, library, repository, "lib", "cc.star"), writeFile(t, library, elsewhere, "lib", "cc.star"), hardLink,
	}
	build := main.submitTo(t, cluster)
	for _, arguments := range []object{{"program": main.path}, {"build": build}, {"build": build, "workspace": workspace}, {"build": build, "workspace": repository}} {
		e, command := startEditor(t, ""), "attach"
		if arguments["config"] = cluster.ConfigPath; arguments["program"] != nil {
			command = "launch"
		}
		e.sendRequest(command, arguments)
		for _, path := range copies {
			require.Contains(t, e.requestBreakpoint(path, 2).Message, "not part of this build", "%v", arguments)
		}
		require.True(t, e.requestBreakpoint(loaded, 2).Verified, "%v", arguments)
	}

	// A whole second checkout serves a session that starts there, and no other.
	writeFile(t, mainSource, elsewhere, "build.star")
	for directory, expected := range map[string]bool{"": true, elsewhere: true, workspace: false} {
		e := startEditor(t, "")
		e.sendRequest("attach", object{"build": build, "config": cluster.ConfigPath, "workspace": directory})
		require.Equal(t, expected, e.requestBreakpoint(copies[3], 2).Verified, directory)
	}
}

func TestFileLoadedUnderTwoNamesStopsInBoth(t *testing.T) {
	cluster := borrowCluster(t)
	e, main := startEditor(t, ""), writeProgram(t, "load('a.star', first = 'get')\nload('b.star', second = 'get')\ndef main():\n    return first() + second()\n")
	path := writeFile(t, "def get():\n    return 1\n", filepath.Dir(main.path), "a.star")
	require.NoError(t, os.Symlink("a.star", filepath.Join(filepath.Dir(path), "b.star")))
	e.sendRequest("launch", object{"program": main.path, "config": cluster.ConfigPath})
	require.True(t, e.requestBreakpoint(path, 2).Verified)
	e.sendRequest("configurationDone", nil)
	require.Equal(t, []int{1}, e.runToStop("continue", e.waitForStop()).HitBreakpointIds)
	e.expectResult("2")
}

func TestBreakpointFollowsItsStatementThroughAnEdit(t *testing.T) {
	e, submitted := launchProgram(t, borrowCluster(t), `
def main():
    value = 1 # first
    value = 2 # second
    value = 3 # changed
    value = 4 # last
    return value
`, "first", "second")
	stopped := e.waitForStop()
	e.getStack(1)
	edited := program{submitted.path, "# a comment\r\n\r\n" + strings.NewReplacer("\n", "\r\n", "= 3", "= 30").Replace(submitted.source)}
	writeFile(t, edited.source, edited.path)

	changed := e.requestBreakpoint(edited.path, edited.findLine("changed"))
	require.Equal(t, dap.Breakpoint{Id: changed.Id, Line: edited.findLine("changed"), Message: "this file differs from the submitted one, which does not have this line"}, changed)
	moved := e.requestBreakpoint(edited.path, edited.findLine("second"))
	require.Equal(t, dap.Breakpoint{Id: moved.Id, Verified: true, Line: 6, Message: "this file differs from the submitted one, in which this is line 4"}, moved)
	e.waitForOutput("differs from the submitted file")

	e.expectLine(e.runToStop("continue", stopped), submitted, "second")
	require.Positive(t, e.getStack(1)[0].Source.SourceReference)
	e.expectResult("4")
}
