package coordinator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

// Otherwise the client would keep sending heartbeats on a stream that gets no directives.
func TestAbandonedStreamThatArrivesLateEndsItsReplacement(t *testing.T) {
	link := newClientLink(&pb.BuildRecord{Options: &pb.BuildOptions{ClientKeyDigest: []byte{1}}})
	replacement, cancelReplacement := context.WithCancel(t.Context())
	defer cancelReplacement()
	link.installStream(clientStream{transport.NewSendQueue[*pb.ControllerFrame](), cancelReplacement}, true)
	removeAbandoned := link.installStream(clientStream{transport.NewSendQueue[*pb.ControllerFrame](), func() {}}, true)
	removeAbandoned()
	require.Error(t, replacement.Err())
}
