//go:build linux

package ninjapool_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// gateEdge runs on the client until the file "open" exists.
const gateEdge = "build gate: run\n  script = until test -e ../open; do sleep 0.05; done; touch gate\n"

// buildWithLostOutput kills the node of the edge "lost" once lastEdge has run on the pool. --targets-only keeps the outputs there until then.
func (p *project) buildWithLostOutput(lastEdge string) {
	running := p.startNinja("--targets-only", "--label", "os=linux", "last")
	node := running.waitForLine(`lost: it ran on (node-\d)`)[0]
	if lastEdge != "lost" {
		running.waitForLine(lastEdge + `: it ran on node`)
	}
	p.cluster.KillMember(node)
	p.writeFile("open", "")
	require.Contains(p.t, running.requireExit(0), "lost: it runs again, because its output was lost")
}

func TestRepeatedEdgeSeesNoWriteOfALaterEdge(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.StartCluster(t, 4), gateEdge+`build lost: run
  script = ../save.tool
build stripped: run || lost
  script = ../strip.tool
build last: run stripped gate
  script = touch last
`, map[string]string{
		"out/symbols": "", "strip.tool": "rm -f symbols; touch stripped",
		"save.tool": "if test -e symbols; then head -c 1M /dev/urandom >saved; fi",
	})
	p.buildWithLostOutput("stripped")
	require.FileExists(t, p.getPath("out/saved"))
	require.NoFileExists(t, p.getPath("out/symbols"))
}

func TestRepeatedEdgeSeesNoWriteOfItsLostRun(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.StartCluster(t, 4), gateEdge+"build lost: run\n  script = ../a.tool\nbuild last: run lost gate\n  script = touch last\n",
		map[string]string{"a.tool": "test -d results || { mkdir results; head -c 1M /dev/urandom >results/samples; }"})
	p.buildWithLostOutput("lost")
	require.FileExists(t, p.getPath("out/results/samples"))
}

// The hard link makes the repetition of the producer fall back to the client.
func TestEdgeThatLacksALostInputFreesItsSlot(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.StartCluster(t, 4), gateEdge+`pool single
  depth = 1
build lost: run
  script = ../a.tool
  pool = single
build last: run lost gate
  script = ../b.tool
  pool = single
`, map[string]string{"a.tool": "rm -f lost; head -c 1M /dev/urandom >lost", "b.tool": "cat lost >last", "out/lost": ""})
	require.NoError(t, os.Link(p.getPath("out/lost"), p.getPath("link")))
	p.buildWithLostOutput("lost")
	require.True(t, p.readFile("out/lost") == p.readFile("out/last"), "last is not a copy of lost")
}
