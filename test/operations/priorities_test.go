//go:build linux

package operations_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

type slotCounts struct{ Total, Running, Waiting, Yielded int }

// topListing is the output of top.
type topListing struct {
	Slots slotCounts
	Users []struct {
		Name  string
		Slots slotCounts
	}
	Builds []struct {
		Build, State, Priority string
		StoppedBy              string `json:"stopped_by"`
		QueuePosition          int    `json:"queue_position"`
	}
	ProblemNodes []struct{ Name, State string } `json:"problem_nodes"`
}

func (p *pool) addUsers(names ...string) {
	for _, name := range names {
		p.issueCredentials("user", name, "--controllers", p.listControllerAddresses(), "--group", "team")
	}
}

func (p *pool) trySubmission(user, source string, flags ...string) harness.Result {
	return p.runAs(user, append([]string{"run", harness.WriteProgram(p.t, source+releaseFunctions), "--detach", "--param", "directory=" + p.directory}, flags...)...)
}

func (p *pool) submitAs(user, source string, flags ...string) string {
	return harness.DecodeJSON[dapclient.Build](p.t, p.trySubmission(user, source, flags...).RequireSuccess(p.t)).Build
}

func (p *pool) readTop(user string) topListing {
	return harness.DecodeJSON[topListing](p.t, p.runAs(user, "top", "--json").RequireSuccess(p.t))
}

func (p *pool) waitForSlots(expected slotCounts) {
	harness.WaitUntil(p.t, fmt.Sprintf("top shows the slots %+v", expected), func() bool { return p.readTop("operator").Slots == expected })
}

// tickingProgram runs commands on n0 that append to a file each until "end-NAME" exists. One fails once if "fail-NAME" does.
const tickingProgram = `
SCRIPT = "cd $0; printf s >> starts-$1; until [ -e end-$1 ]; do printf x >> ticks-$1; sleep 0.01; done; ! rm fail-$1"

def tick(name):
    run_command(["sh", "-c", SCRIPT, get_param("directory"), name])

def main():
    for thread in [spawn_thread(tick, name, labels = {"name": "n0"}) for name in get_param("names").split()]:
        join_thread(thread)
`

// One command of the low build keeps running, so no turn thaws the other, however slow the host is.
func TestLowBuildYieldsThroughAStopAndAFailover(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 3, controllerFlags: []string{"--max-running-builds", "1"}})
	p.addUsers("ci", "ada")
	countTicks := func(name string) int { return len(e2e.ReadFile(p.getPath("ticks-" + name))) }
	low := p.submitAs("ci", tickingProgram, "--priority", "low", "--param", "names=a b")
	harness.WaitUntil(t, "both commands run", func() bool { return countTicks("a") > 0 && countTicks("b") > 0 })

	urgent := p.submitAs("ada", tickingProgram, "--param", "names=urgent")
	harness.WaitUntil(t, "the urgent command runs", func() bool { return countTicks("urgent") > 0 })
	p.waitForSlots(slotCounts{Total: 6, Running: 2, Yielded: 1})
	p.nodes[0].waitForMetric("allstop_node_slots_yielded", 1)

	p.runAs("ci", "pause", low).RequireSuccess(t)
	harness.WaitUntil(t, "the stop is complete", func() bool {
		p.runClient("refresh", low)
		return harness.DecodeJSON[dapclient.Snapshot](t, p.runClient("inspect", low, "--json")).Complete
	})
	stopped := p.readTop("ada").Builds[0]
	require.Equal(t, []string{low, "low", "ci"}, []string{stopped.Build, stopped.Priority, stopped.StoppedBy})
	tickCounts := map[string]int{"a": countTicks("a"), "b": countTicks("b")}
	p.runAs("ci", "resume", low).RequireSuccess(t)
	p.getCoordinator(low).killProcess()
	p.waitForSlots(slotCounts{Total: 6, Running: 2, Yielded: 1})
	harness.WaitUntil(t, "a command goes on", func() bool { return countTicks("a")+countTicks("b") > tickCounts["a"]+tickCounts["b"]+20 })
	running, yielded := "a", "b"
	if countTicks("a") == tickCounts["a"] {
		running, yielded = "b", "a"
	}
	require.Equal(t, tickCounts[yielded], countTicks(yielded))

	for _, name := range []string{"fail-" + yielded, "end-" + yielded, "end-urgent"} {
		e2e.CreateFile(t, p.getPath(name))
	}
	p.requireResult(urgent, "null")
	e2e.CreateFile(t, p.getPath("end-"+running))
	p.requireResult(low, "null")
	require.Equal(t, []string{"s", "ss"}, []string{e2e.ReadFile(p.getPath("starts-" + running)), e2e.ReadFile(p.getPath("starts-" + yielded))})
	require.Equal(t, 1.0, p.nodes[0].readMetric("allstop_node_yield_reruns_total"))
}

func TestQueueQuotasAndGroupsOutlastTheControllers(t *testing.T) {
	t.Parallel()
	const idleProgram = "def main():\n    print('started')\n    wait_for_release()\n"
	p := startPool(t, poolOptions{controllerCount: 3, nodeCount: 3, controllerFlags: []string{"--max-running-builds", "1"}})
	p.addUsers("ci", "ada", "bob")
	p.runClient("quota", "set", "--queued-builds", "2")
	requireRefusal(t, p.runAs("ada", "quota", "set", "ada", "--queued-builds", "unlimited"), 3, "administrator")
	requireRefusal(t, p.trySubmission("ci", idleProgram, "--priority", "high"), 2, "expected low or normal")
	running := p.submitAs("ada", idleProgram)
	p.waitForLog(running, "started")
	low := p.submitAs("ci", idleProgram, "--priority", "low", "--share", "@team")
	second, third, other := p.submitAs("ada", idleProgram), p.submitAs("ada", idleProgram), p.submitAs("bob", idleProgram)

	checkQueue := func() {
		var order []string
		for index, build := range p.readTop("bob").Builds {
			require.Equal(t, index, build.QueuePosition)
			order = append(order, build.Build)
		}
		require.Equal(t, []string{running, other, second, third, low}, order)
		require.Regexp(t, low+` .* low priority; position 4; waiting: queued, because`, p.runAs("bob", "ps").RequireSuccess(t))
		requireRefusal(t, p.trySubmission("ada", idleProgram), 3, "user ada has 2 queued builds and a quota of 2")
		p.runAs("bob", "logs", low).RequireSuccess(t)
	}
	checkQueue()
	for _, controller := range p.controllers {
		controller.killProcess()
		controller.startProcess()
		p.waitUntilHealthy()
	}
	checkQueue()

	result := p.runAs("ada", "kill", second, other, third)
	requireRefusal(t, result, 3, other+" belongs to bob")
	require.Equal(t, second+": cancelled\n"+third+": cancelled\n", result.Stdout)
	p.releaseThreads()
	p.requireResult(low, "null")
}

func TestStoredBytesBeyondTheQuotaRefuseNewBuilds(t *testing.T) {
	t.Parallel()
	const storingProgram = "def main(): return sync_artifact(write_artifact('x' * 1000000)).size\n"
	p := startPool(t, poolOptions{nodeCount: 3})
	p.addUsers("ada", "bob")
	p.runClient("quota", "set", "--stored-mib", "1")
	p.requireResult(p.submitAs("ada", storingProgram), "1000000")
	harness.WaitUntil(t, "two copies count", func() bool {
		listing := harness.DecodeJSON[struct {
			Quotas []struct {
				User       string
				StoredSize int `json:"stored_bytes"`
			}
		}](t, p.runAs("ada", "quota", "--json").RequireSuccess(t))
		require.Len(t, listing.Quotas, 2)
		return listing.Quotas[1].StoredSize >= 2000000
	})
	var result harness.Result
	// A node that stalls is left out of one measurement.
	harness.WaitUntil(t, "the build is refused", func() bool {
		result = p.trySubmission("ada", storingProgram)
		return result.ExitCode != 0
	})
	requireRefusal(t, result, 3, "the quota is 1 MiB")
	p.submitAs("bob", "def main(): pass\n")
	require.NotContains(t, p.runAs("bob", "quota").RequireSuccess(t), "ada")
	require.Contains(t, p.runClient("quota"), "ada")
	p.runClient("quota", "set", "ada", "--stored-mib", "unlimited")
	p.requireResult(p.submitAs("ada", storingProgram), "1000000")
}

func TestTopShowsOnlyWhatEveryUserMayList(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 4})
	p.addUsers("ada", "eve")
	p.submitAs("ada", `
def wait(): run_command(["sh", "-c", "sleep 1000 # secret"])

def main():
    print("secret")
    for thread in [spawn_thread(wait, name = "secret", labels = {"name": "n0"}) for _ in range(3)]:
        join_thread(thread)
`, "--param", "token=secret")
	p.waitForSlots(slotCounts{Total: 8, Running: 2, Waiting: 1})
	text := p.runAs("eve", "top").RequireSuccess(t)
	require.Regexp(t, `(?m)^b-1 +ada +running .* build.star`, text)
	require.NotContains(t, text+p.runAs("eve", "top", "--json").RequireSuccess(t), "secret")

	p.controllers[0].waitForMetric(`allstop_slot_demand{priority="normal"}`, 3)
	p.controllers[0].waitForMetric("allstop_slots", 8)
	harness.WaitUntil(t, "ada has used slots", func() bool { return p.controllers[0].readMetric(`allstop_user_slot_seconds_total{user="ada"}`) > 0 })
	p.nodes[3].killProcess()
	harness.WaitUntil(t, "top shows the dead node", func() bool {
		return strings.Contains(fmt.Sprint(p.readTop("eve").ProblemNodes), "{n3 dead}")
	})

	t.Run("the dashboard names only exported metrics", func(t *testing.T) {
		dashboard, err := os.ReadFile(harness.GetRepositoryPath("packaging", "monitoring", "grafana-dashboard.json"))
		require.NoError(t, err)
		panels := harness.DecodeJSON[struct {
			Panels []struct{ Targets []struct{ Expr string } }
		}](t, dashboard).Panels
		require.NotEmpty(t, panels)
		for _, panel := range panels {
			require.NotEmpty(t, panel.Targets)
			for _, target := range panel.Targets {
				p.requireSeries(t, target.Expr)
			}
		}
	})
}
