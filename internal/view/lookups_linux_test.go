package view

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/command"
	"allstop/internal/filetree"
	"allstop/internal/intercept"
)

// countingObserver counts the reports of a session, and can withhold its lookup table.
type countingObserver struct {
	*Session
	hasTable    bool
	reportCount atomic.Int64
}

func (o *countingObserver) HandlePath(tid int, path string, effect intercept.Effect) error {
	o.reportCount.Add(1)
	return o.Session.HandlePath(tid, path, effect)
}

func (o *countingObserver) OpenLookupTable(program, absentPath string) *intercept.LookupTable {
	if !o.hasTable {
		return nil
	}
	return o.Session.OpenLookupTable(program, absentPath)
}

// observeScript returns all that script has printed, changed and used, and the number of its reports.
func (f *fixture) observeScript(tree *filetree.Tree, script string, hasTable bool) (record []string, reportCount int64) {
	started, err := f.group.NewCommand()
	require.NoError(f, err)
	defer started.Close()
	require.NoError(f, started.CreateDirectory(nil))
	process := command.Process{Argv: []string{"sh", "-c", script}, WorkPath: sourceRoot}
	session, err := f.StartSession(f.Context(), tree, &process, started.KillProcesses)
	require.NoError(f, err)
	observer := &countingObserver{Session: session, hasTable: hasTable}
	process.Observer = observer
	require.NoError(f, started.StartProcess(f.Context(), process))
	r := &run{session, f, started}
	record = []string{r.waitForSuccess(), fmt.Sprint(r.listChangedFiles()), r.ListAccesses().String()}
	dependencies, obstacle := r.ListDependencies()
	require.Empty(f, obstacle)
	for _, dependency := range dependencies {
		record = append(record, dependency.String())
	}
	return record, observer.reportCount.Load()
}

func newCompilerFixture(t *testing.T) *fixture {
	if _, err := exec.LookPath("gcc"); err != nil || runtime.GOARCH != "amd64" {
		t.Skip("lookup tables need gcc on x86-64")
	}
	return newFixture(t, command.Config{})
}

func TestLookupTableReplacesReports(t *testing.T) {
	const headerCount, script = 300, "gcc -E -Ia -Ib -Ic -isystem d main.c"
	f, layer := newCompilerFixture(t), files{"a": directoryText, "b": directoryText, "c": directoryText}
	for index := range headerCount {
		layer[fmt.Sprintf("d/%d.h", index)] = fmt.Sprintln("int v", index)
		layer["main.c"] += fmt.Sprintf("#include <%d.h>\n", index)
	}
	tree := f.newTree(layer)
	expected, reportCount := f.observeScript(tree, script, false)
	require.Greater(t, reportCount, int64(4*headerCount))
	f.observeScript(tree, script, true)
	record, reportCount := f.observeScript(tree, script, true)
	require.Equal(t, expected, record)
	require.Less(t, reportCount, int64(headerCount))
}

// Each run has the predictions of another tree and script.
func TestLookupTableChangesNoRecord(t *testing.T) {
	f, random := newCompilerFixture(t), rand.New(rand.NewPCG(1, 2))
	choose := func(options ...string) string { return options[random.IntN(len(options))] }
	chooseName := func() string { return choose("x.h", "y.h", "z.h") }
	choosePath := func() string { return choose("a/", "b/", "c/") + chooseName() }
	tree := f.newTree(files{"a/x.h": "first", "b/y.h": "second", "c/z.h": "third", "link": "-> c", "c/system": "-> /usr/include"})
	for round := range 25 {
		layer := files{choosePath(): choose(fmt.Sprintln("version", round), deletedText, "-> ../"+choosePath(), directoryText)}
		for range 4 {
			name := choose(chooseName(), chooseName(), "../"+choosePath(), "x.h/y.h", "system/stdint.h", "stddef.h")
			layer["main.c"] += fmt.Sprintf("#if __has_include(<%s>)\n#include <%[1]s>\n#endif\n", name)
		}
		tree = f.applyFiles(tree, layer)
		var steps []string
		for range 3 {
			steps = append(steps, choose("gcc -E -Ia -isystem b -isystem link main.c", "(cd b; gcc -E -I. -isystem ../c ../main.c)"),
				choose(":", "echo written >"+choosePath(), "rm -rf "+choosePath(), "rm link; ln -s a link", "ln -s ../"+choosePath()+" "+choosePath()))
		}
		script := "exec 2>&1; " + strings.Join(steps, "; ") + "; true"
		record, _ := f.observeScript(tree, script, true)
		expected, _ := f.observeScript(tree, script, false)
		require.Equal(t, expected, record, "round %d: %s", round, script)
	}
}

func TestLookupTableNoticesNewHostHeader(t *testing.T) {
	f, directory := newCompilerFixture(t), t.TempDir()
	tree, script := f.newTree(files{"main.c": "#include <x.h>\n", "a/x.h": "uploaded\n"}), "gcc -E -P -I"+directory+" -Ia main.c"
	f.recordDependencies(tree, script)
	dependencies := f.recordDependencies(tree, script)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "x.h"), []byte("installed\n"), 0o644))
	require.Contains(t, f.findDifference(tree, dependencies), "x.h\" was added")
	require.Equal(t, "installed\n", f.startScript(tree, script).waitForSuccess())
}
