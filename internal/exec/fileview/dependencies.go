package fileview

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
)

// The first byte of pb.Dependency.State. The states are stored in the action cache, whose format version covers them.
const (
	// A state that consists only of fileState matches any regular file.
	fileState      = "f"
	directoryState = "d"
	linkState      = "l"
	// deniedState is that of a directory that the commands' account cannot search.
	deniedState  = "x"
	specialState = "s"
	// hiddenState is that of a path that the node hides. No entry has it.
	hiddenState = "h"
)

func appendFileState(state []byte, permissions uint32, size int64) []byte {
	state = append(strconv.AppendUint(append(state, fileState...), uint64(permissions), 8), ' ')
	return append(strconv.AppendInt(state, size, 10), ' ')
}

// appendTreeState appends pb.Dependency.State for node.
func appendTreeState(state []byte, node *filetree.Node, hasContent bool) []byte {
	switch {
	case node == nil:
		return state
	case node.Link != "":
		return append(state, linkState+node.Link...)
	case node.File != nil:
		// The state has the digest even without hasContent, because a command that only calls stat
		// may treat the modification time as a version, as cp -u and make do.
		return append(appendFileState(state, uint32(node.GetPermissions()), node.File.Size), node.File.Digest...)
	}
	if state = append(state, directoryState...); node.GetPermissions() != filetree.DefaultDirectoryPermissions {
		state = strconv.AppendUint(state, uint64(node.GetPermissions()), 8)
	}
	if hasContent {
		state = append(state, hashChildren(node)...)
	}
	return state
}

func hashChildren(directory *filetree.Node) []byte {
	hash := sha256.New()
	for name, child := range directory.IterateChildren() {
		fmt.Fprintf(hash, "%s/%.1s", name, appendTreeState(nil, child, false))
	}
	return hash.Sum(nil)
}

func describeDifference(dependency *pb.Dependency, state string) string {
	format := "%q changed"
	switch {
	case state == "":
		format = "%q was removed"
	case len(dependency.State) == 0:
		format = "%q was added"
	case dependency.HasContent && state[:1] == directoryState && dependency.State[0] == state[0]:
		format = "the entries of %q changed"
	}
	return fmt.Sprintf(format, dependency.Path)
}

// ListDependencies returns the dependencies of the ended command. If a run with equal dependencies might behave differently,
// or the command had an effect that its outputs do not include, it returns uncacheableReason instead.
func (s *Session) ListDependencies() (dependencies []*pb.Dependency, uncacheableReason string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sideEffect != "" {
		return nil, s.sideEffect
	}
	if s.isClosed.Load() {
		return nil, errClosedSession.Error()
	}
	for _, e := range s.listEntries() {
		name := cmp.Or(e.path, "/")
		dependency := &pb.Dependency{Path: []byte(name), HasContent: e.hasContent, State: []byte(e.hostState)}
		if dependencies = append(dependencies, dependency); e.zone == zoneProvided {
			if dependency.State = []byte(fileState); !e.isOnlyNonDirectory() {
				dependency.State = appendTreeState(nil, e.node, e.hasContent)
			}
			continue
		}
		// Either the command has changed the node's files, or it may have seen two versions of one.
		stamp := filestamp.ReadStamp(name)
		if state := s.store.computeHostState(name, stamp, e.hasContent); state != e.hostState || e.hasContent && stamp != e.stamp {
			return nil, describeDifference(dependency, state) + " while it ran"
		}
	}
	return dependencies, ""
}

// ListAccesses returns the paths that the command has used so far, except those that it created.
func (s *Session) ListAccesses() *pb.AccessList {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	accesses := &pb.AccessList{}
	for _, e := range s.listEntries() {
		switch name := cmp.Or(e.path, "/"); {
		case e.isDirectory && e.hasContent:
			accesses.Listed = append(accesses.Listed, name)
		case e.isOnlyNonDirectory():
			accesses.NonDirectories = append(accesses.NonDirectories, name)
		case e.exists():
			accesses.Found = append(accesses.Found, name)
		case !e.isWritten && !e.isRelinked:
			accesses.Missing = append(accesses.Missing, name)
		case e.zone == zoneProvided && e.parent.node != nil:
			accesses.AbsentTargets = append(accesses.AbsentTargets, name)
		}
	}
	return accesses
}

// listEntries returns the entries that the command has used so far, sorted by path.
func (s *Session) listEntries() []*entry {
	slices.SortFunc(s.entries, func(a, b *entry) int { return strings.Compare(a.path, b.path) })
	return s.entries
}

// isOnlyFailedAncestor reports whether e is not a directory, and the command has
// used it only as an ancestor in lookups that therefore failed.
func (e *entry) isOnlyFailedAncestor() bool {
	return !e.isResolved && !e.hasContent && !e.isDirectory && e.link == "" && e.fact.GetKind() != pb.FileKind_FILE_KIND_WITHHELD
}

func (e *entry) isOnlyNonDirectory() bool { return e.exists() && e.isOnlyFailedAncestor() }
