// Package meshtest creates routers and meshes on loopback for tests. They stop with their members.
package meshtest

import (
	"allstop/internal/base/ids"
	"allstop/internal/net/identity"
	"allstop/internal/net/mesh"
	"allstop/internal/net/transport/transporttest"
)

// Router is a router and the member that serves it.
type Router struct {
	*mesh.Router
	*transporttest.Member
}

// StartRouter returns a router without trunks.
func StartRouter(pool *transporttest.Pool, name ids.Node, packetBudget int) Router {
	member := pool.NewMember(identity.RoleController, string(name))
	router := mesh.NewRouter(member.Server, member.Dialer, name, packetBudget)
	member.StartServer()
	return Router{Router: router, Member: member}
}

// NewMesh returns the mesh of member, whose server must not be serving yet. It has no links, so handlers can be set.
func NewMesh(member *transporttest.Member) *mesh.Mesh {
	return mesh.New(member.Server, member.Dialer, member.Peer.Name)
}
