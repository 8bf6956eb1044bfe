package recovery_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestTimeDoesNotGoBackwardsInARetry(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = attemptCountFunction + `
def work():
    attempt = count_attempts()
    added = get_time_ms() if attempt == 2 else 0
    repeated = get_time_ms()
    send_message(get_current_thread(), repeated)
    if attempt == 1:
        sleep_ms(10)
        fail("transient failure")
    print("is monotonic:", added <= repeated)
def main():
    join_thread(spawn_thread(work, retries = 1))
`
	cluster := harness.StartCluster(t, 3)
	build := cluster.SubmitProgram(source, "directory="+t.TempDir())
	require.Equal(t, "succeeded", cluster.WaitForBuild(build).State)
	log := cluster.RunAllstop("logs", build).RequireSuccess(t)
	require.Contains(t, log, "is monotonic:")
	knownbug.ExpectFailure(t, "J21", true, strings.Contains(log, "is monotonic: True"))
}
