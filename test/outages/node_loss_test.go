//go:build linux

package outages_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

const (
	lossNotice    = "the pool has lost more nodes than it can recover from"
	poolNodeCount = 4
)

var clientWorkloadConstructors = map[string]func(*testing.T) *workload{"ninja": newNinjaWorkload, "test": newTestWorkload}

// replaceNodes kills nodes at once, and adds as many that have nothing.
func replaceNodes(pool *harness.Pool, nodes []*harness.Daemon) {
	for _, node := range nodes {
		node.SendSignal(os.Kill)
	}
	for _, node := range nodes {
		node.KillProcess()
		pool.AddNode()
	}
}

// requireLocalThread checks that a stop of build is complete, and shows the local command under a live thread.
func requireLocalThread(t *testing.T, cluster *harness.Cluster, build string) {
	harness.WaitUntil(t, "the local command has a thread", func() bool {
		snapshot := cluster.PauseBuild(build)
		defer func() { cluster.RunAllstop("resume", build).RequireSuccess(t) }()
		for _, thread := range snapshot.Threads {
			if thread.Name == "local" && strings.Contains(cluster.RunAllstop("inspect", build, "processes", fmt.Sprint(thread.ID)).Stdout, "local.sh") {
				return true
			}
		}
		return false
	})
}

func TestLocalCommandRunsOnceThroughRepeatedLossesOfAllNodes(t *testing.T) {
	t.Parallel()
	for name, newWorkload := range clientWorkloadConstructors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pool, w := harness.StartPool(t, nil, make([][]string, poolNodeCount)), newWorkload(t)
			client, build := startWorkload(t, pool.Client, w)
			for range 2 {
				replaceNodes(pool, pool.ListRunningNodes())
				client.waitForOutput(lossNotice)
				// The table of targets was on the lost nodes too.
				pool.Client.RunAllstop("pause", build).RequireSuccess(t)
				requireLocalThread(t, pool.Client, build)
			}
			pool.GetCoordinator(build).KillProcess()
			requireLocalThread(t, pool.Client, build)
			w.writeFile("open", "")
			client.requireExit(0)
			require.Equal(t, "succeeded", pool.Client.WaitForBuild(build).State)
			w.requireOutputs()
		})
	}
}

func TestDebuggerKeepsItsBuildWhenAllNodesAreLostDuringAStop(t *testing.T) {
	t.Parallel()
	for name, newWorkload := range clientWorkloadConstructors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pool, w := harness.StartPool(t, nil, make([][]string, poolNodeCount)), newWorkload(t)
			ctx, adapter := harness.NewContext(t), pool.Client.StartAdapter()
			setBreakpoint := func(name string) error {
				return adapter.CallAdapter(ctx, "setFunctionBreakpoints", dapclient.Object{"breakpoints": []dap.FunctionBreakpoint{{Name: name}}}, nil)
			}
			require.NoError(t, adapter.BeginSession(ctx, "launch", dapclient.Object{"program": w.program, "config": pool.Client.ConfigPath}, func() error {
				return setBreakpoint("target")
			}))
			stop, err := adapter.WaitForStop(ctx)
			require.NoError(t, err)
			before := harness.WaitForCompleteSnapshot(t, adapter)
			require.NoError(t, setBreakpoint("all"))
			replaceNodes(pool, pool.ListRunningNodes())
			harness.WaitUntil(t, "the pool knows of the loss", func() bool {
				return strings.Contains(pool.Client.RunAllstop("ps", "--json").Stdout, "start again after the resume")
			})
			during, err := adapter.GetSnapshot(ctx)
			require.NoError(t, err)
			require.Equal(t, before.Epoch, during.Epoch)
			require.Equal(t, "lost", e2e.FindThread(t, during, "target").State)

			w.writeFile("open", "")
			require.NoError(t, adapter.ContinueBuild(ctx, stop.ThreadId))
			stop, err = adapter.WaitForStop(ctx)
			require.NoError(t, err)
			after := harness.WaitForCompleteSnapshot(t, adapter)
			require.Equal(t, before.Build, after.Build)
			require.True(t, e2e.FindThread(t, after, "all").Hit)
			require.NoError(t, adapter.ContinueBuild(ctx, stop.ThreadId))
			build, err := adapter.WaitForEnd(ctx)
			require.NoError(t, err)
			require.Equal(t, "succeeded", build.State, build.Error)
			w.requireOutputs()
		})
	}
}

func TestFailureOfAnEdgeOutlastsTheLossOfItsThread(t *testing.T) {
	t.Parallel()
	pool, w := harness.StartPool(t, nil, make([][]string, poolNodeCount)), newNinjaWorkload(t)
	w.writeFile("target.tool", "#!/bin/sh\necho target >target; echo the reason; exit 7")
	client := startProcess(t, pool.Client, append(w.arguments, "-k", "0")...)
	build := client.waitForOutput(`(b-\d+): started`)
	client.waitForOutput("FAILED: ")
	replaceNodes(pool, pool.ListRunningNodes())
	client.waitForOutput(lossNotice)
	w.writeFile("open", "")
	client.requireExit(1)
	e2e.RequireFailure(t, pool.Client.WaitForBuild(build), "target: the command exited with code 7", "the reason")
	require.True(t, pool.Client.InspectBuild(build).Complete)
	require.Equal(t, "\n", w.readFile("out/starts"))
}

func TestNinjaFinishesAloneIfNoNodeReturns(t *testing.T) { checkNinjaFinishesAlone(t, 0) }

func TestNinjaFinishesAloneIfOneNodeSurvives(t *testing.T) { checkNinjaFinishesAlone(t, 1) }

func checkNinjaFinishesAlone(t *testing.T, survivorCount int) {
	t.Parallel()
	pool := harness.StartPool(t, nil, make([][]string, poolNodeCount))
	p := newProject(t, map[string]string{
		"out/build.ninja": "rule run\n  command = $script\nbuild first: run\n  script = touch first\nbuild a: run first\n  script = ../a.tool\n",
		"a.tool":          `[ "$IS_CLIENT" ] || sleep 600; echo a >a`,
	})
	client := startProcess(t, pool.Client, "ninja", "-C", p.getPath("out"))
	client.waitForOutput(`\[1/2\]`)
	for _, node := range pool.Nodes[survivorCount:] {
		node.KillProcess()
	}
	require.Contains(t, client.requireExit(0), "the pool has had too few nodes for 30s. The remaining edges run on this machine")
	require.Equal(t, "a\n", p.readFile("out/a"))
}

// newRandomProject has edgeCount edges that each hash earlier outputs and a source. Every fifth runs on the client, and counts its runs.
func newRandomProject(t *testing.T, seed uint64, edgeCount int) *project {
	random, manifest := rand.New(rand.NewPCG(seed, 0)), &strings.Builder{}
	files := map[string]string{
		"hash.tool": `sleep 0.4; output=$1; shift; { cat "$@" | sha256sum; head -c 100000 /dev/zero; } >$output`,
		"hash.sh":   `echo >>$1.runs; exec ../hash.tool "$@"`,
	}
	manifest.WriteString("rule remote\n  command = ../hash.tool $out $in\nrule local\n  command = ../hash.sh $out $in\n")
	for index := range edgeCount {
		rule := map[bool]string{true: "local", false: "remote"}[index%5 == 4]
		files[fmt.Sprint("source", index)] = strings.Repeat(fmt.Sprintln(random.Uint64()), 5000)
		fmt.Fprintf(manifest, "build output%d: %s ../source%[1]d", index, rule)
		for range min(index/4, 2) {
			fmt.Fprint(manifest, " output", index-1-random.IntN(min(index, 12)))
		}
		manifest.WriteString("\n")
	}
	files["out/build.ninja"] = manifest.String()
	return newProject(t, files)
}

func readOutputs(p *project) map[string]string {
	paths, err := filepath.Glob(p.getPath("out/output*"))
	require.NoError(p.t, err)
	contents := map[string]string{}
	for _, path := range paths {
		contents[filepath.Base(path)] = strings.TrimRight(harness.ReadFile(p.t, path), "\x00")
	}
	return contents
}

// Each loss takes all nodes, or all but one or two, which is more than the event logs tolerate. Every other loss falls into a pause.
func TestOutputsEqualThoseOfNinjaAfterLossesOfNodes(t *testing.T) {
	harness.SkipWithoutPrograms(t, "ninja")
	t.Parallel()
	const edgeCount, nodeCount, lossCount = 100, 6, 4
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			pool, random := harness.StartPool(t, nil, make([][]string, nodeCount)), rand.New(rand.NewPCG(seed, 1))
			p, reference := newRandomProject(t, seed, edgeCount), newRandomProject(t, seed, edgeCount)
			client := startProcess(t, pool.Client, "ninja", "-C", p.getPath("out"), "--explain")
			build := client.waitForOutput(`(b-\d+): started`)
			for index := range lossCount {
				client.waitForOutput(fmt.Sprintf(`\[%d/%d\]`, 5+15*index, edgeCount))
				time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
				nodes := pool.ListRunningNodes()
				random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
				if index%2 == 1 {
					pool.Client.RunAllstop("pause", build)
				}
				if replaceNodes(pool, nodes[(int(seed)+index)%3:]); index%2 == 1 {
					pool.WaitUntilHealthy()
					pool.Client.RunAllstop("resume", build)
				}
			}
			output := client.requireExit(0)
			require.Contains(t, output, lossNotice)
			require.Contains(t, output, build+": succeeded")
			t.Log(strings.Count(output, lossNotice), "restarts;", output[strings.LastIndex(output, build+": succeeded"):])
			require.NoError(t, exec.CommandContext(harness.NewContext(t), "ninja", "-C", reference.getPath("out")).Run())
			require.Equal(t, readOutputs(reference), readOutputs(p))
			require.Contains(t, pool.Client.RunAllstop("ninja", "-C", p.getPath("out")).RequireSuccess(t), "no work to do")
		})
	}
}

func TestBuildsOutlastARestartOfTheWholePool(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3)
	clients := map[*workload]*process{}
	for _, newWorkload := range clientWorkloadConstructors {
		w := newWorkload(t)
		clients[w], _ = startWorkload(t, cluster, w)
	}
	cluster.StopMembers()
	cluster.StartMembers()
	for w, client := range clients {
		client.waitForOutput(lossNotice)
		w.writeFile("open", "")
		client.requireExit(0)
		w.requireOutputs()
	}
}

func TestEdgeWaitsWhileNoRegisteredNodeHasItsLabels(t *testing.T) {
	t.Parallel()
	labelFlags := []string{"--label", "role=builder"}
	pool, w := harness.StartPool(t, nil, [][]string{labelFlags, nil, nil}), newNinjaWorkload(t)
	w.arguments = append(w.arguments, labelFlags...)
	client, _ := startWorkload(t, pool.Client, w)
	removedNodes := pool.ListRunningNodes()
	replaceNodes(pool, removedNodes)
	harness.WaitUntil(t, "the node is removed", func() bool { return pool.Client.RunAllstop("nodes", "remove", removedNodes[0].Name).ExitCode == 0 })
	client.waitForOutput(lossNotice)
	w.writeFile("open", "")
	// The client prints the reason once, which may be before lossNotice.
	const reason = "waiting for a live node with the labels"
	harness.WaitUntil(t, "the build waits for a node with the labels, and its client has said so", func() bool {
		return strings.Contains(pool.Client.RunAllstop("ps", "--json").Stdout, reason) && strings.Contains(client.getOutput(), reason)
	})
	pool.AddNode(labelFlags...)
	client.requireExit(0)
	w.requireOutputs()
}
