package userfiles

import (
	"context"
	"fmt"
	"path"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/exec/userfilecache"
)

// A command looks up its files one after another, and would wait a round trip for each. An answer therefore also has the
// filter of each directory on the way, and the facts of the neighbors of a small file that have its extension.
const (
	maxFilterNameCount = 1024
	// maxSiblingSize excludes files whose hashing or transfer takes much longer than a round trip.
	maxSiblingSize = 256 << 10
	// maxSiblingCount excludes groups of which a command is likely to use a small part.
	maxSiblingCount = 512
	// maxRememberedFactCount bounds the first answer, which every node gets, to about 150 KB.
	maxRememberedFactCount = 4096
)

// answer collects facts that have been true since startTime.
type answer struct {
	*Server
	message   pb.FileAnswer
	startTime monotonicTime
	// isPrivate is set if no cache will keep the answer.
	isPrivate bool
	// isAdded holds the nodes whose fact is in message, isFiltered those whose filter is, and isGrouped those whose siblings are.
	isAdded, isFiltered, isGrouped map[*pathNode]bool
}

// AnswerQuery answers a query of a node.
func (s *Server) AnswerQuery(ctx context.Context, encoded []byte) ([]byte, error) {
	query := &pb.FileQuery{}
	if err := query.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode a query: %w", err)
	}
	a := &answer{Server: s, isPrivate: query.IsPrivate, isAdded: map[*pathNode]bool{}, isFiltered: map[*pathNode]bool{}, isGrouped: map[*pathNode]bool{}}
	a.message.InvalidationCount, a.startTime = s.getInvalidations().Count, readClock()
	node := s.findNode(query.Path)
	if node.path != query.Path {
		return nil, fmt.Errorf("the query has the path %q, expected a clean absolute one", query.Path)
	}
	switch query.Kind {
	case pb.FileQueryKind_FILE_QUERY_KIND_UNSPECIFIED:
		a.addRememberedFacts()
	case pb.FileQueryKind_FILE_QUERY_KIND_LOOKUP:
		a.addLookup(node, query.RemainingPath)
	case pb.FileQueryKind_FILE_QUERY_KIND_LISTING:
		a.message.Facts = append(a.message.Facts, s.observeListing(node, a.startTime))
	case pb.FileQueryKind_FILE_QUERY_KIND_DIRECTORY_TIME:
		a.message.Facts = append(a.message.Facts, node.addDirectoryTime(a.observeDirectory(node)))
	case pb.FileQueryKind_FILE_QUERY_KIND_STATUS:
		a.addStatuses(node, query.Status)
	case pb.FileQueryKind_FILE_QUERY_KIND_CONTENT:
		if err := a.addContent(ctx, node, query); err != nil {
			return nil, err
		}
	}
	return userfilecache.EncodeMessage(&a.message), nil
}

// observeDirectory returns the fact of node if that is a directory, and otherwise that of an absent path.
func (a *answer) observeDirectory(node *pathNode) *pb.FileFact {
	if fact := a.observeNode(node, a.startTime); fact.Kind == pb.FileKind_FILE_KIND_DIRECTORY {
		return fact
	}
	return &pb.FileFact{Path: node.path}
}

// addRememberedFacts adds what the first jobs have named, and what the nodes of earlier builds have asked for.
func (a *answer) addRememberedFacts() {
	var nodes []*pathNode
	for _, name := range a.state.listQueriedPaths() {
		if node := a.findNode(name); !node.isExpected.Load() && node != a.top {
			nodes = append(nodes, node)
		}
	}
	a.observeNodes(nodes)
	for _, name := range a.policy.listFirstDirectories() {
		a.walkPath(a.top, name, a.startTime, a.addNode)
	}
	for _, node := range nodes {
		// A remembered path may be below what is a link now.
		if a.observeNode(node.parent, a.startTime).Kind == pb.FileKind_FILE_KIND_DIRECTORY && len(a.message.Facts) < maxRememberedFactCount {
			fact := a.observeNode(node, a.startTime)
			a.addNode(node, fact)
			a.addSiblings(node, fact)
		}
	}
}

// observeNodes hashes the files among nodes concurrently.
func (a *answer) observeNodes(nodes []*pathNode) {
	var workers errgroup.Group
	for chunk := range slices.Chunk(nodes, max(len(nodes)/runtime.GOMAXPROCS(0), 32)) {
		workers.Go(func() error {
			for _, node := range chunk {
				a.observeNode(node, a.startTime)
			}
			return nil
		})
	}
	_ = workers.Wait() // No worker fails.
}

func (a *answer) addLookup(node *pathNode, remainingPath string) {
	if node == a.top {
		return
	}
	a.addNode(node, a.observeNode(node, a.startTime))
	a.addSiblings(a.walkPath(node.parent, node.getName()+"/"+remainingPath, a.startTime, a.addNode))
}

// addSiblings does nothing if fact is nil.
func (a *answer) addSiblings(node *pathNode, fact *pb.FileFact) {
	if !isSibling(fact) || a.isGrouped[node] {
		return
	}
	siblings := a.listSiblings(node)
	a.observeNodes(siblings)
	for _, sibling := range siblings {
		a.isGrouped[sibling] = true
		if fact := a.observeNode(sibling, a.startTime); isSibling(fact) {
			a.addFact(sibling, fact)
		}
	}
}

// addNode adds the fact of a path that a command looks up, with the filter of its directory.
func (a *answer) addNode(node *pathNode, fact *pb.FileFact) {
	a.addFact(node, fact)
	if a.addFilter(node.parent); fact.Kind == pb.FileKind_FILE_KIND_DIRECTORY {
		a.addFilter(node)
	}
	// A link may lead there, but nodes have their own /proc, and a pid means another process in the next build.
	if !filetree.IsWithin(node.path, "/proc") {
		a.state.recordQuery(node.path)
	}
}

func (a *answer) addFact(node *pathNode, fact *pb.FileFact) {
	if !a.isAdded[node] {
		a.markCached(node, fact)
		a.isAdded[node], a.message.Facts = true, append(a.message.Facts, node.locateFact(fact))
	}
}

// markCached makes sure that caches will learn of the end of fact, which they are about to get.
func (a *answer) markCached(node *pathNode, fact *pb.FileFact) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if node.fact != fact {
		a.invalidatePath(node.path)
	} else if !a.isPrivate {
		node.isCached = true
	}
}

// locateFact returns the version of fact with its last upload, if it has one.
func (n *pathNode) locateFact(fact *pb.FileFact) *pb.FileFact {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.fact == fact && n.location != nil {
		return n.location
	}
	return fact
}

func (a *answer) addFilter(directory *pathNode) {
	if a.isFiltered[directory] {
		return
	}
	a.isFiltered[directory] = true
	if filter := directory.createFilter(maxFilterNameCount); filter != nil {
		directory.hasCachedFilter.Store(true)
		a.message.Filters = append(a.message.Filters, filter)
	}
}

// createFilter returns nil unless n, which has been observed, is a directory that nodes may list, with up to maxNameCount names.
func (n *pathNode) createFilter(maxNameCount int) *pb.NameFilter {
	if access := n.getAccess(); access == nil || !access.isRevealed && !access.isPublic || n.outputCount.Load() > int64(maxNameCount) {
		return nil
	}
	names := n.readNames()
	if names.err != nil || len(names.entries) > maxNameCount {
		return nil
	}
	filter := &pb.NameFilter{Directory: n.path}
	for _, entry := range names.entries {
		filter.Hashes = append(filter.Hashes, userfilecache.HashName(entry.Name()))
	}
	if n.outputCount.Load() > 0 {
		for _, child := range n.children.Range {
			if child := child.(*pathNode); child.isExpected.Load() || child.isOutput.Load() {
				filter.Hashes = append(filter.Hashes, userfilecache.HashName(child.getName()))
			}
		}
	}
	slices.Sort(filter.Hashes)
	filter.Hashes = slices.Compact(filter.Hashes)
	return filter
}

func (n *pathNode) readNames() *directoryNames {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.readNamesLocked()
}

// isSibling reports whether fact, which may be nil, is that of a file such as a header. Permissions alone do not identify a program:
// every file is executable on a file system without them, and in many archives.
func isSibling(fact *pb.FileFact) bool {
	return fact.GetKind() == pb.FileKind_FILE_KIND_REGULAR && fact.Size <= maxSiblingSize && (fact.Permissions&0o100 == 0 || path.Ext(fact.Path) != "")
}

// listSiblings returns the neighbors of node with its extension, node included. They leave out what the build has yet to write.
func (a *answer) listSiblings(node *pathNode) (siblings []*pathNode) {
	extension := path.Ext(node.path)
	if slices.Contains(ungroupedExtensions, extension) || node.parent.path == "/etc" {
		return nil
	}
	for _, entry := range node.parent.readNames().entries {
		if !entry.Type().IsRegular() || path.Ext(entry.Name()) != extension {
			continue
		}
		if sibling := node.parent.getChild(entry.Name()); !sibling.isExpected.Load() || sibling.isOutput.Load() {
			if siblings = append(siblings, sibling); len(siblings) > maxSiblingCount {
				return nil
			}
		}
	}
	// To observe a file is to hash it, and libc.so.6 has neighbors of 100 MB.
	return slices.DeleteFunc(siblings, func(sibling *pathNode) bool {
		return sibling != node && filestamp.ReadStamp(sibling.path).Size > maxSiblingSize
	})
}

// ungroupedExtensions are those of files whose neighbors say little about what a command needs next.
var ungroupedExtensions = []string{".a", ".o", ".so"}
