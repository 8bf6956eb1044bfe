package artifact

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/net/identity"
	"allstop/internal/net/mesh/meshtest"
	"allstop/internal/net/transport/transporttest"
)

func TestReadersLearnTheirParentsThroughARouter(t *testing.T) {
	holder := startCluster(t, 1).nodes[0]
	id, err := parseRef(holder.putContent(generateContent(1, redirectSize)))
	require.NoError(t, err)
	pool := transporttest.NewPool(t)
	router := meshtest.StartRouter(pool, "router", 1000)
	joinPool := func(name string) *referrals {
		joined := newReferrals(meshtest.NewMesh(pool.NewMember(identity.RoleNode, name)), holder.reads)
		require.NoError(t, joined.mesh.ConnectRouter(t.Context(), router.Target))
		return joined
	}
	joinPool("holder")
	var readers []*referrals
	for index := range 7 {
		readers = append(readers, joinPool(fmt.Sprint("reader-", index)))
	}
	var parents []ids.Node
	for _, reader := range readers {
		parents = append(parents, reader.findParent(t.Context(), id, "holder"))
		require.Empty(t, reader.findParent(t.Context(), contentID{size: id.size}, "holder"), "an absent artifact has no tree")
	}
	require.Equal(t, []ids.Node{"", "", "", "reader-0", "reader-0", "reader-0", "reader-1"}, parents)
}
