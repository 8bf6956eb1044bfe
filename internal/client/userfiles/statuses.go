package userfiles

import (
	"maps"
	"slices"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/exec/userfilecache"
)

// maxCommonPathCount bounds the first answer to each test to a few KB.
const maxCommonPathCount = 64

// commonPaths holds the first system paths whose status tests have asked for. Most are libraries, for each of which every test would
// otherwise wait a round trip. The zero value is ready for concurrent use.
type commonPaths struct {
	mutex sync.Mutex
	nodes map[*pathNode]bool
}

func (c *commonPaths) addNode(node *pathNode) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nodes == nil {
		c.nodes = map[*pathNode]bool{}
	}
	if len(c.nodes) < maxCommonPathCount && (userfilecache.IsSystemPath(node.path) || userfilecache.IsKernelPath(node.path)) {
		c.nodes[node] = true
	}
}

func (c *commonPaths) listNodes() []*pathNode {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Keys(c.nodes))
}

// addStatuses describes only what a lookup or a listing would reveal, and the files of the kernel.
func (a *answer) addStatuses(node *pathNode, query *pb.StatusQuery) {
	if query.GetReservedCount() > 0 {
		a.addReservations(node, query)
		return
	}
	addStatus := func(name string) {
		if status := readStatus(name); status != nil {
			a.message.Statuses = append(a.message.Statuses, status)
		}
	}
	nodes := []*pathNode{node}
	if query.GetIsFirst() {
		nodes = append(nodes, a.commonPaths.listNodes()...)
	}
	for _, node := range nodes {
		if a.hasRevealedStatus(node) {
			addStatus(node.path)
		}
	}
	if !query.GetListsEntries() {
		a.commonPaths.addNode(node)
		return
	}
	for _, entry := range a.observeListing(node, a.startTime).Entries {
		addStatus(node.path + "/" + entry.Name)
	}
}

func (a *answer) addReservations(directory *pathNode, query *pb.StatusQuery) {
	if a.config.ReserveInodes != nil && a.hasRevealedStatus(directory) {
		for _, inode := range a.config.ReserveInodes(directory.path, query.ReservedKind, int(min(query.ReservedCount, userfilecache.MaxReservationCount))) {
			a.message.Statuses = append(a.message.Statuses, &pb.FileStatus{Inode: inode})
		}
	}
}

func (a *answer) hasRevealedStatus(node *pathNode) bool {
	if userfilecache.IsKernelPath(node.path) {
		// A link among its ancestors could lead anywhere.
		return node.parent == a.top || resolveDirectory(node.parent.path) == node.parent.path
	}
	kind := a.observeNode(node, a.startTime).Kind
	return kind != pb.FileKind_FILE_KIND_UNSPECIFIED && kind != pb.FileKind_FILE_KIND_WITHHELD
}
