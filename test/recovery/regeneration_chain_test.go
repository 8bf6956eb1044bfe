package recovery_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestLossAtTheStartOfALongChainIsReportedAfterOneRun(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 4), t.TempDir()
	build := cluster.SubmitProgram(artifactLossPrelude+`
def produce_chain():
    output = produce("echo run >> %s/runs; echo chain > out; head -c 20 /dev/urandom >> out" % get_param("directory"))
    for _ in range(150):
        output = produce("echo chain > out; cksum in >> out", {"in": output})
    return output
def consume():
    output = run_producer(produce_chain)
    wait_for_loss()
    read_artifact(output)
`, "directory="+directory)
	cluster.WaitForLog(build, "ready")
	removeBackups(t, cluster, "chain")
	wipeProducer(t, cluster, directory)
	ended := cluster.WaitForBuild(build)
	e2e.RequireFailure(t, ended, "did not produce the same digest")
	require.Less(t, len(ended.Error), 10<<10)
	require.Equal(t, "run\nrun\n", harness.ReadFile(t, filepath.Join(directory, "runs")))
}
