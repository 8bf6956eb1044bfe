package clientagent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestRedactionEvaluatesTheOutputPolicyOnceForAllProcesses(t *testing.T) {
	callCount := 0
	local := &localCommand{argv: []string{"sh", "public"}, isWithheld: func([]byte) bool {
		callCount++
		return true
	}}
	processes := []*pb.NativeProcess{{Argv: []string{"app", "public", "first"}}, {Argv: []string{"app", "second"}}}
	redacted := local.redactArguments(processes)
	require.Equal(t, 1, callCount)
	require.Equal(t, []string{"app", "public", withheldArgument}, redacted[0].Argv)
	require.Equal(t, []string{"app", withheldArgument}, redacted[1].Argv)
	require.Equal(t, []string{"app", "second"}, processes[1].Argv)
}
