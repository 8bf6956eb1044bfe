package membership

import (
	"cmp"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
	"allstop/internal/net/identity"
)

// The functions of this file treat views as immutable, and share their unchanged parts.

// IsRevoked reports whether one of revocations applies to the credential of peer.
func IsRevoked(revocations []*pb.Revocation, peer identity.Identity) bool {
	return slices.ContainsFunc(revocations, func(revocation *pb.Revocation) bool {
		// A serial number alone identifies a certificate.
		if revocation.Serial != "" {
			return revocation.Serial == peer.Serial
		}
		return revocation.Role == string(peer.Role) && revocation.Name == peer.Name
	})
}

func hasBuildEnded(view *pb.PoolView, build ids.Build) bool {
	return build > 0 && build <= view.LastBuild && !containsBuild(view.UnendedBuilds, build)
}

func isPinExpired(view *pb.PoolView, build ids.Build) bool {
	return hasBuildEnded(view, build) && !containsBuild(view.RetainedBuilds, build)
}

// computeDelta returns the delta that turns the full view previous into the later full view next.
func computeDelta(previous, next *pb.PoolView) *pb.PoolView {
	delta := &pb.PoolView{
		Index:               next.Index,
		Delta:               true,
		LastBuild:           next.LastBuild,
		UnendedBuilds:       subtractBuilds(next.UnendedBuilds, previous.UnendedBuilds),
		RetainedBuilds:      subtractBuilds(next.RetainedBuilds, previous.RetainedBuilds),
		ExpiredBuilds:       subtractBuilds(mergeBuilds(previous.UnendedBuilds, previous.RetainedBuilds), next.UnendedBuilds, next.RetainedBuilds),
		Revocations:         next.Revocations[len(previous.Revocations):],
		ControllerAddresses: next.ControllerAddresses,
	}
	if !poolhistory.HasSameMarkers(previous.Markers, next.Markers) {
		delta.Markers = next.Markers
	}
	for _, node := range next.Nodes {
		if index, found := findNode(previous.Nodes, getNodeName(node)); !found || !previous.Nodes[index].EqualVT(node) {
			delta.Nodes = append(delta.Nodes, node)
		}
	}
	for _, node := range previous.Nodes {
		if _, found := findNode(next.Nodes, getNodeName(node)); !found {
			delta.RemovedNodes = append(delta.RemovedNodes, getNodeName(node))
		}
	}
	return delta
}

// applyDelta is the inverse of computeDelta.
func applyDelta(previous, delta *pb.PoolView) *pb.PoolView {
	nodes := previous.Nodes
	if len(delta.Nodes) > 0 || len(delta.RemovedNodes) > 0 {
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *pb.NodeStatus) bool {
			return slices.Contains(delta.RemovedNodes, getNodeName(node))
		})
		for _, node := range delta.Nodes {
			if index, found := findNode(nodes, getNodeName(node)); found {
				nodes[index] = node
			} else {
				nodes = slices.Insert(nodes, index, node)
			}
		}
	}
	markers := previous.Markers
	if len(delta.Markers) > 0 {
		markers = delta.Markers
	}
	return &pb.PoolView{
		Index:               delta.Index,
		Markers:             markers,
		Nodes:               nodes,
		LastBuild:           delta.LastBuild,
		UnendedBuilds:       subtractBuilds(mergeBuilds(previous.UnendedBuilds, delta.UnendedBuilds), delta.RetainedBuilds, delta.ExpiredBuilds),
		RetainedBuilds:      subtractBuilds(mergeBuilds(previous.RetainedBuilds, delta.RetainedBuilds), delta.ExpiredBuilds),
		Revocations:         slices.Concat(previous.Revocations, delta.Revocations),
		ControllerAddresses: delta.ControllerAddresses,
	}
}

func getNodeName(node *pb.NodeStatus) ids.Node {
	return node.GetRecord().GetPeer().GetName()
}

func findNode(sortedNodes []*pb.NodeStatus, name ids.Node) (index int, found bool) {
	return slices.BinarySearchFunc(sortedNodes, name, func(node *pb.NodeStatus, name ids.Node) int {
		return cmp.Compare(getNodeName(node), name)
	})
}

func containsBuild(sortedBuilds []ids.Build, build ids.Build) bool {
	_, found := slices.BinarySearch(sortedBuilds, build)
	return found
}

// mergeBuilds returns the sorted union of two disjoint lists.
func mergeBuilds(first, second []ids.Build) []ids.Build {
	merged := slices.Concat(first, second)
	slices.Sort(merged)
	return merged
}

// subtractBuilds returns the builds that none of the sorted lists in excluded contains.
func subtractBuilds(builds []ids.Build, excluded ...[]ids.Build) []ids.Build {
	return slices.DeleteFunc(slices.Clone(builds), func(build ids.Build) bool {
		return slices.ContainsFunc(excluded, func(list []ids.Build) bool { return containsBuild(list, build) })
	})
}
