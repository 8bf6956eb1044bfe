package debugserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"allstop/internal/base/pb"
)

// reviseWhileRaftStalls makes a node unreachable during a saved stop, and returns a request for the snapshot.
func reviseWhileRaftStalls(t *testing.T, h *harness) (session *attachment, fetched <-chan error) {
	session = h.attachSession("ada", "a")
	h.hitBuiltin(0)
	require.Equal(t, []string{"running 0", "summary 1.1", "stopped 1.1"}, session.readEvents())
	time.Sleep(time.Second)

	h.modifyState(func() { h.raftStalled = make(chan struct{}) })
	h.statuses[1].Health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	h.applyTopology()
	server := h.server
	fetched = startCall(func() error {
		_, err := server.GetSnapshot(t.Context())
		return err
	})
	require.Empty(t, session.readEvents())
	require.Empty(t, fetched)
	return session, fetched
}

func TestLaterRevisionIsShownOnceItIsSaved(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		session, fetched := reviseWhileRaftStalls(t, h)
		close(h.raftStalled)
		require.Equal(t, []string{"stopped 1.2"}, session.readEvents())
		require.NoError(t, <-fetched)

		h.statuses[1].Health = pb.NodeHealth_NODE_HEALTH_ALIVE
		h.startNextTerm()
		require.Equal(t, []string{"stopped 1001.1"}, h.attachSession("ada", "a").readEvents())
	})
}

func TestIsolatedCoordinatorShowsNoRevisionThatItsSuccessorUndoes(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		session, fetched := reviseWhileRaftStalls(t, h)
		h.statuses[1].Health = pb.NodeHealth_NODE_HEALTH_ALIVE
		h.modifyState(func() { h.raftStalled = nil })
		h.startNextTerm()
		require.Empty(t, session.readEvents())
		requireCode(t, codes.Unavailable, <-fetched)
		require.Equal(t, []string{"stopped 1.1"}, h.attachSession("ada", "a").readEvents())
	})
}
