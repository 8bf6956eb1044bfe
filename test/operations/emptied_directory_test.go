package operations_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestBuildsAvoidANodeWhoseSubdirectoryIsRemoved(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 4})
	isImpaired := func() bool { return strings.Contains(p.runClient("nodes", "--json"), "restart the agent") }
	require.NoError(t, os.RemoveAll(p.nodes[0].getDataPath("artifacts")))
	harness.WaitUntil(t, "the node is impaired", isImpaired)
	p.requireResult(p.submitProgram(`
def write(index): return write_artifact(str(index))
def main(): return len([read_artifact(join_thread(thread)) for thread in [spawn_thread(write, index) for index in range(16)]])
`), "16")
	p.nodes[0].stopProcess()
	p.nodes[0].startProcess()
	p.waitUntilHealthy()
	harness.WaitUntil(t, "the node takes work again", func() bool { return !isImpaired() })
}
