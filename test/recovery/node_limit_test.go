package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestLabelledThreadsStayWithinMaxNodes(t *testing.T) {
	harness.SkipUnlessLong(t)
	program := harness.WriteProgram(t, `
def get_node_name():
    return get_node().name

def main():
    return len(set([join_thread(spawn_thread(get_node_name, labels = {"os": name})) for name in ["linux", "windows"]]))
`)
	build := harness.DecodeJSON[dapclient.Build](t, harness.StartCluster(t, 4, "--controllers", "1").RunAllstop("run", program, "--json", "--max-nodes", "1").Stdout)
	isExceeded := build.State == "succeeded" && harness.DecodeJSON[int](t, build.Result) > 1
	if !isExceeded {
		require.Contains(t, build.Error, "--max-nodes")
	}
	knownbug.ExpectFailure(t, "programs-14", false, isExceeded)
}
