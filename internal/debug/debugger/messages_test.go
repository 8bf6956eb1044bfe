package debugger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestMessageWithoutAValueIsDisplayedAsUnavailable(t *testing.T) {
	stop := NewStop(nil, testProgram, newPartialSnapshot())
	pending, err := stop.messages.getValue(0, func() ([]*pb.PendingMessage, error) { return []*pb.PendingMessage{{To: 1, InFlight: true}}, nil })
	require.NoError(t, err)

	messages, err := stop.ListMessages(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, []Message{{To: 1, Location: "in_flight", Value: UnavailableMessageValue}}, messages)
	variable := stop.describeNode(stop.newMessageTree(stop.ListThreads(Filter{})[0], pending).getChild(0))
	require.Equal(t, "from (unknown) #0, in_flight", variable.Name)
	require.Equal(t, UnavailableMessageValue, variable.Value)
}
