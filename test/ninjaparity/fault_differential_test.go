//go:build linux

package ninjaparity_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

const (
	faultSeedCount = 6
	faultNodeCount = 4
)

// TestRandomGraphsWithFaults is TestRandomGraphs with steps that only the subject takes. The next whole build must repair what they leave.
func TestRandomGraphsWithFaults(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+min(*seedCount, faultSeedCount); seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			subject := newProject(t, withoutPool)
			subject.mode, subject.cluster = withRemoteScripts, harness.StartCluster(t, faultNodeCount, "--controllers", "1")
			c := newComparison(t, subject, seed)
			c.addReader()
			c.finishBuild(true)
			steps := []func(){c.buildTargetsOnly, c.buildTargetsOnly, c.buildWithRepeatedEdits, c.buildWithKilledWriter, c.buildWithNodeCrash, c.buildAfterEdits}
			c.random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
			for _, step := range steps {
				step()
			}
		})
	}
}

// addReader adds a --remote program, which $HOME keeps on the client. It reads its source and begins its output before the gate, and ends that after it.
func (c *comparison) addReader() {
	c.graph.edges = append(c.graph.edges, &edge{
		name: "reader", outputs: []string{"reader"}, inputs: []string{"../notes"},
		command: wrapScript("text=$(cat ../notes) && echo partial > reader && "+waitAtGate+" && echo $text > reader") + " $HOME",
	})
	c.writeFile("notes", "")
	c.writeFile("out/build.ninja", c.graph.formatManifest())
}

// buildTargetsOnly changes all commands, builds one target in both projects, and reverts the commands of all other edges.
func (c *comparison) buildTargetsOnly() {
	c.applyEdits()
	target := drawElement(c.random, slices.DeleteFunc(slices.Clone(c.graph.edges), func(e *edge) bool { return e.isPhony || len(e.inputs) < 2 && e.name != "reader" }))
	for _, e := range c.graph.edges {
		e.value = (e.value + 1) % valueCount
	}
	c.writeFile("out/build.ninja", c.graph.formatManifest())
	c.t.Log("targets only:", target.outputs[0])
	c.reference.requireBuild(target.outputs[0])
	c.subject.requireBuild("--targets-only", target.outputs[0])
	output := filepath.Join("out", target.outputs[0])
	require.Equal(c.t, readTree(c.reference)[output].description, readTree(c.subject)[output].description, output)
	for _, e := range c.graph.edges {
		if e != target {
			e.value = (e.value + valueCount - 1) % valueCount
		}
	}
	c.writeFile("out/build.ninja", c.graph.formatManifest())
	c.finishBuildAfterOmission()
}

// finishBuildAfterOmission removes the old targets of the edges of the kind symlink, which an omitted run has not left.
func (c *comparison) finishBuildAfterOmission() {
	for _, p := range c.listProjects() {
		p.requireBuild()
	}
	c.runShell(`cd out; for name in $(find . -name 'symlink*.target?'); do test "./$(readlink ${name%.*})" = $name || rm $name; done`)
	c.finishBuild(false)
}

func (c *comparison) buildWithRepeatedEdits() {
	editNotes := func() string {
		c.triggerCount++
		return fmt.Sprintf(drawElement(c.random, []string{"echo %d > notes", "echo %d > new; touch -d 2020-01-01 new; mv new notes"}), c.triggerCount)
	}
	c.runShell("touch notes")
	for range 1 + c.random.IntN(3) {
		edit := editNotes()
		c.t.Log("edit during the build:", edit)
		c.subject.buildWithEdit(edit)
	}
	// Ninja itself would miss these edits.
	c.subject.requireBuild()
	c.reference.writeFile("notes", c.subject.readFile("notes"))
	c.finishBuild(false)
}

// buildWithKilledWriter makes edges run only because their outputs are missing, and kills the client while one writes.
func (c *comparison) buildWithKilledWriter() {
	c.runShell("rm -rf out/reader out/" + drawElement(c.random, slices.DeleteFunc(slices.Clone(c.graph.edges), func(e *edge) bool { return !filepath.IsLocal(e.outputs[0]) })).outputs[0])
	build := c.subject.startUntilGate()
	require.NoError(c.t, build.command.Process.Signal(syscall.SIGKILL))
	build.waitForExit()
	harness.WaitUntil(c.t, "the killed client's build has ended", func() bool {
		return !strings.Contains(c.subject.cluster.RunAllstop("ps", "--json").RequireSuccess(c.t), `"state":"running"`)
	})
	c.subject.gate.openGate()
	for len(c.subject.gate.arrivals) > 0 {
		<-c.subject.gate.arrivals
	}
	c.finishBuild(false)
}

// buildWithNodeCrash kills a node while the barrier waits, and --targets-only has put off the downloads.
func (c *comparison) buildWithNodeCrash() {
	c.triggerCount++
	c.writeFile("trigger", fmt.Sprint(c.triggerCount))
	for _, e := range c.graph.edges {
		e.value = (e.value + 1) % valueCount
	}
	c.writeFile("out/build.ninja", c.graph.formatManifest())
	node := fmt.Sprint("node-", c.random.IntN(faultNodeCount))
	c.t.Log("crash of", node)
	build := c.subject.startUntilGate("--targets-only", "--no-cache")
	c.subject.cluster.KillMember(node)
	c.subject.gate.openGate()
	build.requireSuccess()
	c.subject.cluster.StartMembers()
	for len(c.subject.gate.arrivals) > 0 {
		<-c.subject.gate.arrivals
	}
	c.finishBuildAfterOmission()
}
