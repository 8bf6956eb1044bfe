//go:build linux

package makepool_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

const unitCount = 8

// newWideProject has recipes that write + and - to the file events around a compilation, and ( and ) around local work after it.
func newWideProject(t *testing.T, cluster *harness.Cluster, heading string) *project {
	files := map[string]string{}
	targets := "all:"
	for index := range unitCount {
		files[fmt.Sprint(index, ".c")], targets = fmt.Sprintf("int unit%d;\n", index), fmt.Sprint(targets, " ", index, ".o")
	}
	files["Makefile"] = heading + targets + "\n%.o: %.c\n>@printf + >>events; $(CC) -c $<; printf -- '-(' >>events; sleep 0.1; printf ')' >>events\n"
	return newProject(t, cluster, files)
}

// findMaxDepth returns the largest excess of opening over closing characters in a prefix of events.
func findMaxDepth(events string, opening, closing rune) (maxDepth int) {
	depth := 0
	for _, event := range events {
		depth += map[rune]int{opening: 1, closing: -1}[event]
		maxDepth = max(maxDepth, depth)
	}
	return maxDepth
}

// takeAllSlots returns a build that occupies three nodes with one slot each.
func takeAllSlots(t *testing.T, cluster *harness.Cluster) string {
	blocker := cluster.SubmitProgram(`
def take_slot():
    run_command(["sleep", "3600"])
def main():
    [join_thread(thread) for thread in [spawn_thread(take_slot) for _ in range(12)]]
`)
	harness.WaitUntil(t, "all slots are taken", func() bool {
		return len(regexp.MustCompile(` [1-9]\d*/1 `).FindAllString(cluster.RunAllstop("nodes").Stdout, -1)) == 3
	})
	return blocker
}

func TestOnlyCompilationsUseTheWidthOfThePool(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--slots", "1")
	blocker := takeAllSlots(t, cluster)
	p := newWideProject(t, cluster, "")
	p.writeFile("events", "")
	client, _ := p.startMake()
	harness.WaitUntil(t, "all compilations wait for the pool", func() bool { return strings.Count(harness.ReadFile(t, p.getPath("events")), "+") == unitCount })
	cluster.RunAllstop("kill", blocker).RequireSuccess(t)
	require.NoError(t, client.Wait(), p.readLog())
	events := harness.ReadFile(t, p.getPath("events"))
	require.Equal(t, unitCount, strings.Count(events, ")"))
	require.Equal(t, unitCount, findMaxDepth(events, '+', '-'), events)
	require.LessOrEqual(t, findMaxDepth(events, '(', ')'), 2, events)
}

func TestSerialBuildsStaySerial(t *testing.T) {
	t.Parallel()
	for heading, arguments := range map[string][]string{".NOTPARALLEL:\n": nil, "": {"-kj1"}} {
		p := newWideProject(t, harness.BorrowCluster(t), heading)
		result := p.runMake(arguments...)
		result.RequireSuccess(t)
		require.NotContains(t, result.Stderr, "warning")
		require.Equal(t, strings.Repeat("+-()", unitCount), harness.ReadFile(t, p.getPath("events")))
	}
}

func TestMakefileCanDemandASerialBuildWithoutAPool(t *testing.T) {
	t.Parallel()
	p := newWideProject(t, harness.BorrowCluster(t), "MAKEFLAGS += -j1\n")
	command := p.newMakeCommand()
	command.Env = append(command.Env, "ALLSTOP_CONFIG=")
	harness.RunCommand(t, command).RequireSuccess(t)
	require.Equal(t, strings.Repeat("+-()", unitCount), harness.ReadFile(t, p.getPath("events")))
}

// In each Makefile, all holders of tokens come to wait for a job that has lent its own.
func TestJobContinuesWithoutItsToken(t *testing.T) {
	t.Parallel()
	for name, recipe := range map[string]string{
		"flock":  "flock lock $(CC) -c unit.c -o $@",
		"poll":   "until mkdir lock; do :; done 2>/dev/null; $(CC) -c unit.c -o $@; rmdir lock",
		"probes": "$(CC) -c unit.c -o $@ $(shell $(CC) -c unit.c -o probe.o && $(CC) -c unit.c -o probe.o)",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newProject(t, harness.BorrowCluster(t), map[string]string{"Makefile": ".PHONY: all\nall: 1.o 2.o 3.o 4.o 5.o\n%.o:\n>@" + recipe + "\n", "unit.c": "int unit;\n"})
			result := p.runMake()
			result.RequireSuccess(t)
			require.Contains(t, []string{"node", "cache"}, listLocations(result.Stderr)["5.o"], result.Stderr)
		})
	}
}
