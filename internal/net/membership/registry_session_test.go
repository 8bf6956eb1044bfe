package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
)

func TestRouterRecordNeedsPermission(t *testing.T) {
	record := &pb.NodeRecord{Peer: &pb.Peer{Name: "n1", Address: "n1:7400"}, Router: true}
	require.ErrorContains(t, checkRecord(identity.Identity{Name: "n1"}, record), "do not permit")
	require.NoError(t, checkRecord(identity.Identity{Name: "n1", MayRoute: true}, record))
}
