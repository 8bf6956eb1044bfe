//go:build linux

// Package tutorial_test runs the commands of docs/tutorial.md and checks the output that it shows.
//
// In a console block, "$ " starts a shell command, "(allstop) " starts a line of its input, and
// "..." matches any text.
package tutorial_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

const (
	documentedClusterDirectory = "/tmp/allstop-tutorial"
	// pollingCommand is repeated until it matches, as a reader waits for the build to block.
	pollingCommand = "allstop ps"
)

var consoleBlock = regexp.MustCompile("(?s)```console\n(.*?)```")

// normalizations remove what differs between two runs.
var normalizations = []struct {
	pattern     *regexp.Regexp
	replacement string
}{
	{regexp.MustCompile(`[ \t]+`), " "},
	{regexp.MustCompile(`node-\d+`), "NODE"},
	{regexp.MustCompile(`\b(\d+m)?\d+(\.\d+)?s\b`), "DURATION"},
	{regexp.MustCompile(`\d+ \((windows/|module_|parser_test)`), "ID ($1"},
	{regexp.MustCompile(`Paused by \S+`), "Paused by USER"},
	{regexp.MustCompile(`build.star \S+ running`), "build.star USER running"},
}

type step struct {
	command, input, expectedOutput string
}

func parseSteps(document string) []step {
	var steps []step
	for _, block := range consoleBlock.FindAllStringSubmatch(document, -1) {
		for line := range strings.Lines(block[1]) {
			if command, found := strings.CutPrefix(line, "$ "); found {
				steps = append(steps, step{command: strings.TrimSpace(command)})
				continue
			}
			last := &steps[len(steps)-1]
			last.expectedOutput += line
			if input, found := strings.CutPrefix(line, "(allstop) "); found {
				last.input += input
			}
		}
	}
	return steps
}

func normalizeOutput(output string) string {
	for _, normalization := range normalizations {
		output = normalization.pattern.ReplaceAllString(output, normalization.replacement)
	}
	return output
}

func (s step) matchesOutput(output string) bool {
	pattern := regexp.QuoteMeta(normalizeOutput(s.expectedOutput))
	pattern = regexp.MustCompile(`(?m)^\\\.\\\.\\\.\n`).ReplaceAllString(pattern, `(.*\n)*`)
	pattern = strings.ReplaceAll(pattern, `\.\.\.`, `.*`)
	return regexp.MustCompile("^" + pattern + "$").MatchString(normalizeOutput(output))
}

// runCommand returns both streams, in order. Some of the tutorial's commands fail on purpose.
func (s step) runCommand(t *testing.T, directory string) string {
	command := exec.CommandContext(harness.NewContext(t), "sh", "-c", s.command)
	command.Dir, command.Stdin, command.WaitDelay = directory, strings.NewReader(s.input), time.Second
	output, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, err)
	return string(output)
}

func TestTutorial(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cmake", "ninja", "c++", "gdb")
	if runtime.GOARCH != "amd64" {
		t.Skip("native breakpoints need amd64")
	}
	document, err := os.ReadFile(harness.GetRepositoryPath("docs", "tutorial.md"))
	require.NoError(t, err)
	checkout, binaryDirectory, clusterDirectory := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "cluster")
	require.NoError(t, os.CopyFS(filepath.Join(checkout, "examples"), os.DirFS(harness.GetRepositoryPath("examples"))))
	require.NoError(t, os.Symlink(harness.GetBinary(), filepath.Join(binaryDirectory, "allstop")))
	t.Setenv("PATH", binaryDirectory+string(os.PathListSeparator)+os.Getenv("PATH"))
	t.Cleanup(func() { harness.RunAllstop(t, "cluster", "down", "--directory", clusterDirectory) })

	steps := parseSteps(strings.ReplaceAll(string(document), documentedClusterDirectory, clusterDirectory))
	require.NotEmpty(t, steps)
	for _, step := range steps {
		if assignment, found := strings.CutPrefix(step.command, "export "); found {
			name, value, _ := strings.Cut(assignment, "=")
			t.Setenv(name, value)
			continue
		}
		if step.command == pollingCommand {
			harness.WaitUntil(t, "the output is\n"+step.expectedOutput, func() bool { return step.matchesOutput(step.runCommand(t, checkout)) })
		}
		output := step.runCommand(t, checkout)
		require.True(t, step.matchesOutput(output), "$ %s\nexpected:\n%s\nactual:\n%s", step.command, step.expectedOutput, output)
	}
}
