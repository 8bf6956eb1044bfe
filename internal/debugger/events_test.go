package debugger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReconnectionSkipsRevisionsOfResumedEpoch(t *testing.T) {
	pool := newFakePool(t)
	pool.sendEvents(newStoppedEvent(1, 1))
	session, events := attachRecorder(t, pool)
	expectSequence(t, events, "stopped 1")
	require.NoError(t, session.ResumeBuild(t.Context(), session.GetStop()))

	pool.sendEvents(nil, newStoppedEvent(1, 1), newStoppedEvent(1, 2), newRunningEvent(), newStoppedEvent(2, 1))
	expectSequence(t, events, "running", "stopped 2")
}
