package memory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// The heap limit is 300 MiB, of which the thread holds 200 MB.
func TestMemoryOfExpressionFailsNoThread(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "400MiB")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	session := e2e.LaunchProgram(t, cluster, `
def main():
    lines = [str(index) * 20000 for index in range(10000, 12000)]
    breakpoint()
    return len(lines)
`, nil)
	session.RequireStop()
	frames, err := session.GetStack(session.Context, 1)
	require.NoError(t, err)
	for _, expression := range []string{
		`len("".join(lines))`,
		`len([(["x" * 1000000 for i in range(130)], [j for j in range(300000)])])`,
		`["x" * (1000000 if i < 130 else None) for i in range(131)]`,
	} {
		_, err = session.EvaluateExpression(session.Context, frames[0].Id, expression)
		t.Log(expression, err)
	}
	session.ResumeBuild(1)
	event, err := session.WaitForEvent(session.Context, "stopped", "exited")
	require.NoError(t, err)
	require.Equal(t, "exited", event.Event, string(event.Body))
	require.JSONEq(t, `{"exitCode": 0}`, string(event.Body))
}
