// Package meshtest creates routers and meshes on loopback for tests. They stop with their members.
package meshtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/identity"
	"allstop/internal/mesh"
	"allstop/internal/transport"
	"allstop/internal/transport/transporttest"
)

// Router is a router and the member that serves it.
type Router struct {
	*mesh.Router
	*transporttest.Member
}

// StartRouter returns a router without trunks.
func StartRouter(pool *transporttest.Pool, name string, packetBudget int) Router {
	member := pool.NewMember(identity.RoleController, name)
	router := mesh.NewRouter(member.Server, member.Dialer, name, packetBudget)
	member.StartServer()
	return Router{Router: router, Member: member}
}

// NewMesh returns the mesh of member, whose server must not be serving yet, with links to routers.
func NewMesh(t testing.TB, member *transporttest.Member, routers ...transport.Target) *mesh.Mesh {
	t.Helper()
	m := mesh.New(member.Server, member.Dialer, member.Peer.Name)
	for _, router := range routers {
		require.NoError(t, m.ConnectRouter(t.Context(), router))
	}
	return m
}
