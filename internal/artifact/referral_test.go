package artifact

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/identity"
	"allstop/internal/mesh/meshtest"
	"allstop/internal/transport/transporttest"
)

func TestReadersLearnTheirParentsThroughARouter(t *testing.T) {
	holder := startCluster(t, 1).nodes[0]
	id, err := parseRef(holder.putContent(generateContent(1, redirectSize)))
	require.NoError(t, err)
	pool := transporttest.NewPool(t)
	router := meshtest.StartRouter(pool, "router", 1000)
	join := func(name string) *referrals {
		return newReferrals(meshtest.NewMesh(t, pool.NewMember(identity.RoleNode, name), router.Target), holder.reads)
	}
	join("holder")
	var readers []*referrals
	for index := range 7 {
		readers = append(readers, join(fmt.Sprint("reader-", index)))
	}
	var parents []string
	for _, reader := range readers {
		parents = append(parents, reader.findParent(t.Context(), id, "holder"))
		require.Empty(t, reader.findParent(t.Context(), contentID{size: id.size}, "holder"), "an absent artifact has no tree")
	}
	require.Equal(t, []string{"", "", "", "reader-0", "reader-0", "reader-0", "reader-1"}, parents)
}
