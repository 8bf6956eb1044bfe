package fileview

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

var (
	projectTarget    = flag.String("target", "all", "for benchmarks: the Ninja target of -project whose commands run")
	projectDirectory = flag.String("project", "", "for benchmarks: a directory with sources, and a finished Ninja build of them in build/")
)

func (f *fixture) readProject() *filetree.Tree {
	var entries []*pb.TreeEntry
	require.NoError(f, filepath.WalkDir(*projectDirectory, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case strings.HasSuffix(path, ".o"):
			entries = append(entries, &pb.TreeEntry{Path: path, Kind: &pb.TreeEntry_Deleted{Deleted: true}})
		case entry.Type().IsRegular():
			var content []byte
			content, err = os.ReadFile(path)
			entries = append(entries, &pb.TreeEntry{Path: path, Kind: &pb.TreeEntry_File{File: f.putContent(string(content), false)}})
		}
		return err
	}))
	tree, err := filetree.NewTree([]string{*projectDirectory}, entries)
	require.NoError(f, err)
	return tree
}

func listCompilerScripts(b *testing.B) (scripts []string) {
	if *projectDirectory == "" {
		b.Skip("it needs -project")
	}
	buildDirectory := *projectDirectory + "/build"
	listing, err := exec.Command("ninja", "-C", buildDirectory, "-t", "commands", *projectTarget).Output()
	require.NoError(b, err)
	for line := range strings.Lines(string(listing)) {
		if strings.Contains(line, " -c ") {
			scripts = append(scripts, "cd "+buildDirectory+" && "+line)
		}
	}
	return scripts
}

// BenchmarkCompile runs compiler commands of a real project, each in all variants in turn.
func BenchmarkCompile(b *testing.B) {
	scripts := listCompilerScripts(b)
	f := newFixture(b, command.Config{})
	tree := f.readProject()
	var last *run
	variants := map[string]func(*testing.B, string){
		"plain": func(b *testing.B, script string) { require.NoError(b, exec.Command("sh", "-c", script).Run()) },
		"sandbox": func(b *testing.B, script string) {
			started, err := f.group.NewCommand()
			require.NoError(b, err)
			require.NoError(b, started.CreateDirectory(nil))
			require.NoError(b, started.StartProcess(b.Context(), command.Process{Argv: []string{"sh", "-c", script}}))
			<-started.Done()
			require.Zero(b, started.GetExit().Code)
		},
		"view": func(_ *testing.B, script string) {
			last = f.startProcess(tree, command.Process{Argv: []string{"sh", "-c", script}, WorkPath: *projectDirectory + "/build"})
			last.waitForSuccess()
		},
	}
	totals := map[string]float64{}
	measureTime := func(name string, operation func()) {
		startTime := time.Now()
		operation()
		totals[name+"-ms"] += time.Since(startTime).Seconds() * 1000
	}
	for index := 0; b.Loop(); index++ {
		for name, runScript := range variants {
			measureTime(name, func() { runScript(b, scripts[index*7919%len(scripts)]) })
		}
		dependencies, uncacheableReason := last.ListDependencies()
		measureTime("validation", func() { require.Empty(b, uncacheableReason+f.findDifference(tree, dependencies)) })
		totals["dependencies"] += float64(len(dependencies))
	}
	for unit, total := range totals {
		b.ReportMetric(total/float64(b.N), unit)
	}
}

// BenchmarkCall measures one intercepted stat.
func BenchmarkCall(b *testing.B) {
	f := newFixture(b, command.Config{})
	f.startScript(f.newTree(files{"a/b/c": ""}), fmt.Sprintf(`perl -e 'stat "a/b/c" for 1..%d'`, b.N)).waitForSuccess()
}

// BenchmarkStart measures the whole life of a command that does nothing, with roots that the host lacks.
func BenchmarkStart(b *testing.B) {
	f := newFixture(b, command.Config{})
	tree := f.newTree(nil)
	for b.Loop() {
		f.startProcess(tree, command.Process{Argv: []string{"/bin/true"}, WorkPath: sourceRoot}).waitForSuccess()
	}
}
