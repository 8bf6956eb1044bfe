//go:build linux

package suites_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

var (
	logpointSources = flag.String("logpoints", "", "for TestRealSuiteWithLogpoints: patterns for the absolute paths of sources, separated by commas")
	sessionCount    = flag.Uint("sessions", 5, "for TestRealSuiteWithLogpoints: the number of runs, each with other logpoints")
)

// maxLogpointCount keeps a session below limits.BreakpointSetSize.
const maxLogpointCount = 100

// maxMessageCount is the number of messages after which a logpoint is removed, since a line can have millions of passes.
const maxMessageCount = 1000

// statementPattern matches an indented line that ends a statement, and its last name before a delimiter.
var statementPattern = regexp.MustCompile(`^\s+[^/*\s].*?\b([A-Za-z_]\w*)[),\]]*;\s*$`)

// listProjectLogpoints returns logpoints on evenly spaced statements of the files of logpointSources, by path.
func listProjectLogpoints(t *testing.T, firstIndex int) map[string][]dap.SourceBreakpoint {
	var paths []string
	var candidates []dap.SourceBreakpoint
	for pattern := range strings.SplitSeq(*logpointSources, ",") {
		matches, err := filepath.Glob(pattern)
		require.NoError(t, err)
		for _, path := range matches {
			for index, line := range strings.Split(harness.ReadFile(t, path), "\n") {
				if match := statementPattern.FindStringSubmatch(line); match != nil {
					paths, candidates = append(paths, path), append(candidates, dap.SourceBreakpoint{Line: index + 1, LogMessage: fmt.Sprintf("@%d={%s}", len(paths), match[1])})
				}
			}
		}
	}
	logpoints := map[string][]dap.SourceBreakpoint{}
	for index := firstIndex; index < len(candidates); index += 1 + len(candidates)/maxLogpointCount {
		logpoints[paths[index]] = append(logpoints[paths[index]], candidates[index])
	}
	return logpoints
}

// TestRealSuiteWithLogpoints compares the verdicts of a project's tests under a debugger with those without one.
func TestRealSuiteWithLogpoints(t *testing.T) {
	if *projectDirectory == "" || *logpointSources == "" {
		t.Skip("-project or -logpoints is not set")
	}
	cluster := harness.StartCluster(t, 3, "--slots", "2")
	plainRun := harness.RunCommand(t, harness.NewCommand(t.Context(), "test", "-C", *projectDirectory, "--json", "--config", cluster.ConfigPath))
	// A debugger gets only the number of tests with each status.
	expected := map[string]int{"tests": 0, "passed": 0, "failed": 0, "skipped": 0}
	for _, status := range harness.DecodeJSON[summary](t, plainRun.Stdout).getStatuses() {
		expected["tests"]++
		expected[status]++
	}
	t.Log(expected)
	for index := range int(*sessionCount) {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			require.Equal(t, expected, runWithLogpoints(t, cluster, listProjectLogpoints(t, index)))
		})
	}
}

// runWithLogpoints returns the result of the build that runs the project's tests.
func runWithLogpoints(t *testing.T, cluster *harness.Cluster, logpointsByPath map[string][]dap.SourceBreakpoint) map[string]int {
	ctx := t.Context()
	client, err := dapclient.StartClient(harness.NewCommand(ctx, "dap"))
	require.NoError(t, err)
	defer client.Close()
	setLogpoints := func(path string) {
		require.NoError(t, client.CallAdapter(ctx, "setBreakpoints", dapclient.Object{"source": dap.Source{Path: path}, "breakpoints": logpointsByPath[path]}, nil))
	}
	logpointCount := 0
	require.NoError(t, client.BeginSession(ctx, "launch", dapclient.Object{"program": *projectDirectory, "config": cluster.ConfigPath}, func() error {
		for path, logpoints := range logpointsByPath {
			logpointCount += len(logpoints)
			setLogpoints(path)
		}
		return client.CallAdapter(ctx, "setExceptionBreakpoints", dapclient.Object{"filters": []string{}}, nil)
	}))
	messagePattern, totalCount, errorCount, messageCounts := regexp.MustCompile(`(@\d+=)(.error)?`), 0, 0, map[string]int{}
	for {
		event, err := client.WaitForEvent(ctx, "output", "allstop/build", "stopped")
		require.NoError(t, err)
		require.NotEqual(t, "stopped", event.Event, string(event.Body))
		body := harness.DecodeJSON[struct {
			Output, State string
			Result        map[string]int
		}](t, string(event.Body))
		if body.State == "succeeded" || body.State == "failed" {
			t.Logf("%d of %d logpoints wrote %d messages, %d with an error", len(messageCounts), logpointCount, totalCount, errorCount)
			require.NotZero(t, totalCount)
			return body.Result
		}
		for _, match := range messagePattern.FindAllStringSubmatch(body.Output, -1) {
			totalCount, errorCount = totalCount+1, errorCount+min(len(match[2]), 1)
			if messageCounts[match[1]]++; messageCounts[match[1]] != maxMessageCount {
				continue
			}
			for path, logpoints := range logpointsByPath {
				if index := slices.IndexFunc(logpoints, func(logpoint dap.SourceBreakpoint) bool { return strings.HasPrefix(logpoint.LogMessage, match[1]) }); index >= 0 {
					logpointsByPath[path] = slices.Delete(logpoints, index, index+1)
					setLogpoints(path)
				}
			}
		}
	}
}
