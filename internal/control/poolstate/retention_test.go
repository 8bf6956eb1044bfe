package poolstate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetentionIgnoresAnEndTimeFromAClockThatIsBehind(t *testing.T) {
	state := newTestState(t)
	build := state.applyCommand(buildReservation("ada", "upload")).Build
	require.NoError(t, state.applyCommand(buildSubmission("ada", "upload", 1)).Err)
	end := buildEnd(build)
	end.GetUpdateBuild().End.EndTimeUnixMs = 1
	require.NoError(t, state.applyCommand(end).Err)

	state.applyCommand(buildExpiry(end.TimeUnixMs, 0))
	require.False(t, state.IsExpired(build))
	state.applyCommand(buildExpiry(end.TimeUnixMs+1, 0))
	require.True(t, state.IsExpired(build))
}
