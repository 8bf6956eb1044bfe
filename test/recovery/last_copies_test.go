package recovery_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestReplayFailsWithoutContentThatTheThreadHasRead(t *testing.T) {
	p := startHandoverPool(t, 4)
	build := p.submitProgram(`
def main():
    output = run_command(["sh", "-c", "head -c 100000 /dev/urandom > output"], outputs = ["output"]).outputs["output"]
    content = read_artifact(output, check = False)
    print("read", output.digest, "on", get_node().name, "with", len(content))
    while run_command(["test", "-e", get_param("release")], check = False).exit_code:
        sleep_ms(50)
    return content != None
`)
	p.Client.WaitForLog(build, "with 100000")
	match := regexp.MustCompile(`read (\w+) on (\S+)`).FindStringSubmatch(p.Client.RunAllstop("logs", build).RequireSuccess(t))
	// Stopped nodes cannot restore a copy while the others are deleted.
	for _, node := range p.Nodes {
		node.SendSignal(syscall.SIGSTOP)
	}
	for _, node := range p.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "artifacts", "objects", match[1])))
	}
	p.GetDaemon(match[2]).KillProcess()
	for _, node := range p.Nodes {
		if node.Name != match[2] {
			node.SendSignal(syscall.SIGCONT)
		}
	}
	e2e.CreateFile(t, p.releasePath)
	require.Contains(t, p.Client.WaitForBuild(build).Error, "cannot replay a call of read_artifact that had succeeded")
}

func TestNodeThatCannotGiveAwayItsArtifactsExitsWithAnError(t *testing.T) {
	p := startHandoverPool(t, 3, "--leave-timeout", "0s")
	p.requireResult(p.submitProgram("def main():\n    return sync_artifact(write_artifact('content')).size\n"), "7")
	// A sync has two copies at least.
	for _, node := range p.Nodes {
		node.BeginDeparture()
		if node.WaitForExitCode() == 3 {
			require.Contains(t, node.ReadLog(), "may have the last copies")
			return
		}
	}
	t.Fatal("all nodes have exited with another code than 3")
}

func TestLeavingNodeTakesNoFailureOfTheOthersForAShutdown(t *testing.T) {
	// A sync returns once both nodes have the artifact.
	p := startHandoverPool(t, 2, "--leave-timeout", "3s")
	p.requireResult(p.submitProgram("def main():\n    return sync_artifact(write_artifact('content')).size\n"), "7")
	leaving := p.Nodes[0]
	p.Nodes[1].KillProcess()
	harness.WaitUntil(t, "the other node is dead", func() bool {
		return strings.Count(p.Client.RunAllstop("nodes", "--json").RequireSuccess(t), `"dead"`) == 1
	})
	leaving.BeginDeparture()
	require.Equal(t, 3, leaving.WaitForExitCode())
	require.Contains(t, leaving.ReadLog(), "may have the last copies")
}

func TestDrainOfALeavingNodeIsAudited(t *testing.T) {
	p := startHandoverPool(t, 4, "--leave-timeout", "1h")
	build, node := p.submitWaitingCommand()
	node.BeginDeparture()
	p.waitForHandoverPlan()
	p.Client.RunAllstop("drain", node.Name, "--detach").RequireSuccess(t)
	require.Regexp(t, `drain\s.*`+node.Name, p.Client.RunAllstop("audit").RequireSuccess(t))
	e2e.CreateFile(t, p.releasePath)
	harness.LeavePool(node)
	p.Client.WaitForBuild(build)
}

const labeledWorkerProgram = `
def work():
    stamp = get_time_ms()
    print("started")
    while run_command(["test", "-e", get_param("release")], check = False).exit_code:
        sleep_ms(50)
    return stamp <= get_time_ms()
def main():
    return join_thread(spawn_thread(work, name = "work", labels = {"os": "macos"}))
`

func TestLogOutlastsItsBackupsWhileNoNodeHasItsLabels(t *testing.T) {
	t.Parallel()
	pool := harness.StartPool(t, nil, [][]string{{"--label", "os=macos"}, nil, nil, nil})
	p := handoverPool{pool, t, filepath.Join(harness.CreateSearchableDirectory(t), "release")}
	build := p.submitProgram(labeledWorkerProgram)
	p.Client.WaitForLog(build, "started")
	labeled, backups := p.Nodes[0], slices.Clone(p.Nodes[1:])
	labeled.KillProcess()
	for range backups {
		p.AddNode()
	}
	harness.WaitUntil(t, "ps says why the build waits", func() bool {
		return strings.Contains(p.Client.RunAllstop("ps").RequireSuccess(t), "waiting for a live node with the labels")
	})
	harness.LeavePool(backups...)
	labeled.StartProcess()
	p.requireResult(build, "true")
	require.Equal(t, 1, strings.Count(p.Client.RunAllstop("logs", build).RequireSuccess(t), "started"))
}

func TestLogWithoutAnOwnerSurvivesTwoNodes(t *testing.T) {
	t.Parallel()
	pool := harness.StartPool(t, nil, [][]string{{"--label", "os=macos"}, nil, nil, nil, nil})
	p := handoverPool{pool, t, filepath.Join(harness.CreateSearchableDirectory(t), "release")}
	build := p.submitProgram(labeledWorkerProgram)
	p.Client.WaitForLog(build, "started")
	labeled := p.Nodes[0]
	labeled.KillProcess()
	// The round that activates the copy of the worker's log, and any later one, says whether other logs are still being repaired.
	repair := regexp.MustCompile(`(?s).*"shard":1,"generation":\d+,"from":"` + labeled.Name + `","to":"([^"]+)".*"recovering_count":0,"copying_count":0`)
	var copierName string
	harness.WaitUntil(t, "all logs are repaired", func() bool {
		if match := repair.FindStringSubmatch(p.GetCoordinator(build).ReadLog()); match != nil {
			copierName = match[1]
		}
		return copierName != ""
	})
	backups := slices.DeleteFunc(slices.Clone(p.Nodes[1:]), func(node *harness.Daemon) bool { return node.Name == copierName })
	backups[0].KillProcess()
	backups[1].KillProcess()
	labeled.StartProcess()
	p.requireResult(build, "true")
}

func TestSpawnFailsOnceTheLastNodeWithItsLabelsIsRemoved(t *testing.T) {
	t.Parallel()
	pool := harness.StartPool(t, nil, [][]string{{"--label", "os=macos"}, nil, nil})
	p := handoverPool{pool, t, filepath.Join(harness.CreateSearchableDirectory(t), "release")}
	build := p.submitProgram(`
def work():
    pass
def main():
    join_thread(spawn_thread(work, labels = {"os": "macos"}))
    print("joined")
    while run_command(["test", "-e", get_param("release")], check = False).exit_code:
        sleep_ms(50)
    join_thread(spawn_thread(work, labels = {"os": "macos"}))
`)
	p.Client.WaitForLog(build, "joined")
	harness.LeavePool(p.Nodes[0])
	harness.WaitUntil(t, "the node is removed", func() bool { return p.Client.RunAllstop("nodes", "remove", p.Nodes[0].Name).ExitCode == 0 })
	// A node that joins later is healthy only once the controllers have published a view without the removed one.
	p.AddNode()
	p.WaitUntilHealthy()
	e2e.CreateFile(t, p.releasePath)
	require.Contains(t, p.Client.WaitForBuild(build).Error, "no node has the labels")
}
