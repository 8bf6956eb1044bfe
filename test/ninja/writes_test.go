//go:build linux

package ninja_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestNoWriteIsLost(t *testing.T) {
	t.Parallel()
	runOnCluster(t, map[string]func(*testing.T, *harness.Cluster){
		"ConcurrentAppends": testConcurrentAppends,
		"ConcurrentUpdates": testConcurrentUpdates,
		"PathsBesideRoots":  testPathsBesideRoots,
	})
}

// concurrentEdgeNames are few enough that all these edges start from the same tree.
var concurrentEdgeNames = strings.Fields("a b c d e f")

func newConcurrentProject(t *testing.T, cluster *harness.Cluster, command string) *project {
	manifest := fmt.Appendf(nil, "rule shared\n  command = %s && touch $out\n", command)
	for _, name := range concurrentEdgeNames {
		manifest = fmt.Appendf(manifest, "build %s: shared\n", name)
	}
	return newProject(t, cluster, string(manifest), nil)
}

func testConcurrentAppends(t *testing.T, cluster *harness.Cluster) {
	p := newConcurrentProject(t, cluster, "echo $out >> log && echo $out > scratch && cat scratch")
	var expectedLines []string
	// The log is absent in the first build. It is so in the third too, which the cache answers.
	for _, removesLog := range []bool{false, true, false} {
		require.NotContains(t, p.requireEdges(concurrentEdgeNames), "runs again")
		content, err := os.ReadFile(p.getPath("out/log"))
		require.NoError(t, err)
		expectedLines = append(expectedLines, concurrentEdgeNames...)
		require.ElementsMatch(t, expectedLines, strings.Fields(string(content)))
		p.requireEdges(nil)
		for _, name := range append([]string{"scratch"}, concurrentEdgeNames...) {
			require.NoError(t, os.Remove(p.getPath("out/"+name)))
		}
		if removesLog {
			require.NoError(t, os.Remove(p.getPath("out/log")))
			expectedLines = nil
		}
	}
}

func testConcurrentUpdates(t *testing.T, cluster *harness.Cluster) {
	p := newConcurrentProject(t, cluster, "flock lock sh -c 'echo $$(($$(cat counter 2>/dev/null) + 1)) > next && mv next counter'")
	p.runNinja().RequireSuccess(t)
	p.requireFile("out/counter", fmt.Sprintln(len(concurrentEdgeNames)))
	p.requireEdges(nil)
}

func testPathsBesideRoots(t *testing.T, cluster *harness.Cluster) {
	// The manifest does not refer to the parent of the build directory, which is therefore not uploaded.
	for script, output := range map[string]string{
		"printf data > ../result":                        "result",
		"mkdir -p ../dist && printf data > ../dist/file": "dist/file",
		"cat ../assets/file > copy":                      "out/copy",
	} {
		p := newProject(t, cluster, "build stamp: run\n  script = sh script; touch stamp\n", map[string]string{"out/script": script, "assets/file": "data"})
		p.runNinja().RequireSuccess(t)
		p.requireFile(output, "data")
		p.requireEdges(nil)
	}
}
