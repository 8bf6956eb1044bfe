package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestStreamBelowItsLimitIsComplete(t *testing.T) {
	harness.SkipUnlessLong(t)
	build := harness.BorrowCluster(t).RunProgram(`
def main():
    return len(run_command(["sh", "-c", "yes | head -c 4194204"]).stdout.split("y\n")) - 1
`)
	require.Equal(t, "succeeded", build.State, build.Error)
	require.Equal(t, 4194204/2, harness.DecodeJSON[int](t, build.Result))
}

func TestUncheckedCommandBelowRegularFileHasExitCode(t *testing.T) {
	harness.SkipUnlessLong(t)
	build := harness.BorrowCluster(t).RunProgram(`
def run_tool():
    run_command(["./file/tool"], inputs = {"file": write_artifact("text")}, check = False)

def main():
    return join_thread(spawn_thread(run_tool), check = False).error or ""
`)
	require.Equal(t, "succeeded", build.State, build.Error)
	require.Empty(t, harness.DecodeJSON[string](t, build.Result))
}

func TestDirectoryOutputKeepsNamesThatAreNotUTF8(t *testing.T) {
	harness.SkipUnlessLong(t)
	build := harness.BorrowCluster(t).RunProgram(`
def main():
    prefix = r"name=$(printf 'caf\351'); "
    created = run_command(["sh", "-ec", prefix + "mkdir -p out/$name; echo text >out/$name/file; ln -s $name out/$name.link"], outputs = ["out"])
    return run_command(["sh", "-ec", prefix + "cat out/$name.link/file"], inputs = created.outputs).stdout
`)
	require.Equal(t, "succeeded", build.State, build.Error)
	require.Equal(t, "text\n", harness.DecodeJSON[string](t, build.Result))
}
