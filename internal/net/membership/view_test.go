package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
)

// drawLaterView returns a view in which every build of previous has stayed or moved towards expiry.
func drawLaterView(t *rapid.T, previous *pb.PoolView) *pb.PoolView {
	view := &pb.PoolView{Index: previous.Index + 1, LastBuild: previous.LastBuild + ids.Build(rapid.Uint64Range(0, 3).Draw(t, "new builds"))}
	for build := ids.Build(1); build <= view.LastBuild; build++ {
		switch stage := rapid.IntRange(0, 2).Draw(t, "stage"); {
		case stage == 0 && !hasBuildEnded(previous, build):
			view.UnendedBuilds = append(view.UnendedBuilds, build)
		case stage <= 1 && !isPinExpired(previous, build):
			view.RetainedBuilds = append(view.RetainedBuilds, build)
		}
	}
	for index := range 5 {
		if health := pb.NodeHealth(rapid.IntRange(0, 2).Draw(t, "health")); health != 0 {
			view.Nodes = append(view.Nodes, &pb.NodeStatus{Record: &pb.NodeRecord{Peer: &pb.Peer{Name: ids.Node(fmt.Sprint(index))}}, Health: health})
		}
	}
	view.Revocations = previous.CloneVT().Revocations
	if rapid.Bool().Draw(t, "revoke") {
		view.Revocations = append(view.Revocations, &pb.Revocation{Name: fmt.Sprint(view.Index)})
	}
	view.ControllerAddresses = rapid.SliceOfN(rapid.StringN(1, 1, 4), 0, 2).Draw(t, "addresses")
	return view
}

func TestDeltaReproducesView(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		previous := &pb.PoolView{}
		for range 6 {
			next, original := drawLaterView(t, previous), previous.CloneVT()
			require.True(t, next.EqualVT(applyDelta(previous, computeDelta(previous, next))))
			require.True(t, original.EqualVT(previous), "the previous view was mutated")
			require.Empty(t, computeDelta(next, next).Nodes)
			previous = next
		}
	})
}

func TestRevocationMatchesRoleNameAndSerial(t *testing.T) {
	revocations := []*pb.Revocation{{Role: "user", Name: "ada", Serial: "1"}, {Role: "node", Name: "bob"}}
	for peer, expected := range map[identity.Identity]bool{
		{Role: identity.RoleUser, Name: "ada", Serial: "1"}: true,
		{Role: identity.RoleUser, Name: "ada", Serial: "2"}: false,
		{Role: identity.RoleNode, Name: "bob", Serial: "3"}: true,
		{Role: identity.RoleUser, Name: "bob", Serial: "3"}: false,
	} {
		require.Equal(t, expected, IsRevoked(revocations, peer), peer)
	}
}
