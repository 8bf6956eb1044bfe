//go:build linux

package isolation_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// subjectProgram runs a C program that writes a partial output, and then crashes or hangs.
const subjectProgram = `
SOURCE = """#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int answer;
void finish(int crashes) { if (crashes) abort(); pause(); }
int main(int count, char **arguments) {
    answer = 42;
    system("echo partial >output");
    finish(arguments[1][0] == 'c');
}
"""

def main():
    inputs = {"subject.c": write_artifact(SOURCE)}
    inputs |= run_command(["cc", "-g", "subject.c", "-o", "subject"], inputs = inputs, outputs = ["subject"]).outputs
    run_command(["sh", "-c", "./subject $0; exit $?", get_param("mode")], inputs = inputs, outputs = ["output"], timeout_ms = get_param("timeout_ms", 600000))
`

// runForAgents runs test on each combination of account, freezer and isolation that this host allows.
func runForAgents(t *testing.T, test func(t *testing.T, cluster *harness.Cluster)) {
	runForAccounts(t, test)
	t.Run("no namespaces", func(t *testing.T) {
		t.Parallel()
		test(t, harness.StartWrappedCluster(t, os.Geteuid(), getNamespaceDenial()...))
	})
	for _, freezer := range []string{"auto", "signal"} {
		t.Run("daemons with freezer "+freezer, func(t *testing.T) {
			t.Parallel()
			flags := []string{"--freezer", freezer}
			test(t, harness.StartPool(t, nil, [][]string{flags, flags, flags}).Client)
		})
	}
}

// requireEvidence checks what shell and gdb show of the failed command of subjectProgram.
func requireEvidence(t *testing.T, cluster *harness.Cluster, build string, hasProcess bool) {
	for range 2 {
		require.Equal(t, "partial\n", cluster.RunAllstop("shell", build, "1", "--", "sh", "-c", "cat output && rm output subject").RequireSuccess(t))
	}
	result := cluster.RunAllstop("gdb", build, "1", "--", "-batch", "-ex", "print answer", "-ex", "bt")
	if hasProcess {
		require.Regexp(t, `(?s)\$1 = 42\n.* finish \(crashes=\d\) at subject.c:5\n`, result.RequireSuccess(t))
	} else {
		require.Contains(t, result.Stderr, "kernel.core_pattern")
	}
}

func TestEvidenceOfFailures(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "cc", "gdb")
	keepsCrashes := !strings.ContainsAny(e2e.ReadFile("/proc/sys/kernel/core_pattern"), "/|@")
	runForAgents(t, func(t *testing.T, cluster *harness.Cluster) {
		const expectedStack = `(?s)finish at subject.c:5\n +void finish\(.*main at subject.c:9\n.*run_command\n#\d+ +main at build.star:17\n$`
		// A loaded host may not let the program reach its wait in time.
		var session e2e.Session
		var build string
		for timeoutMs := 500; ; timeoutMs *= 4 {
			session = e2e.LaunchProgram(t, cluster, subjectProgram, map[string]string{"mode": "hang", "timeout_ms": fmt.Sprint(timeoutMs)})
			require.Contains(t, session.RequireStop().Text, "timed out")
			build = session.RequireCompleteSnapshot(cluster).Build
			if report := cluster.RunAllstop("inspect", build, "native", "1").RequireSuccess(t); strings.Contains(report, "finish") || timeoutMs > 30000 {
				require.Regexp(t, expectedStack, report)
				break
			}
		}
		processes := cluster.RunAllstop("inspect", build, "processes").RequireSuccess(t)
		require.Contains(t, processes, "(timed out)")
		pid := regexp.MustCompile(`(\d+) +\S+s +\S+s +\S+ MiB +./subject hang`).FindStringSubmatch(processes)[1]
		requireEvidence(t, cluster, build, true)
		require.True(t, e2e.IsProcessAlive(pid))
		session.ResumeBuild(1)
		e2e.RequireFailure(t, session.RequireEnd(), "timed out")
		require.False(t, e2e.IsProcessAlive(pid))
		requireEvidence(t, cluster, build, true)

		session = e2e.LaunchProgram(t, cluster, subjectProgram, map[string]string{"mode": "crash"})
		require.Contains(t, session.RequireStop().Text, "exit code 134")
		report := cluster.RunAllstop("inspect", session.RequireCompleteSnapshot(cluster).Build, "native", "1").RequireSuccess(t)
		hasProcess := keepsCrashes || !strings.Contains(report, "SIGABRT left no stack")
		if hasProcess {
			require.Regexp(t, expectedStack, report)
			require.Contains(t, report, "<SIGABRT in thread ")
		}
		requireEvidence(t, cluster, cluster.RunProgram(subjectProgram, "mode=crash").Build, hasProcess)
	})
}
