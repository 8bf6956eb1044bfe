package userfiles

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

const (
	// maxLinkCount is the number of links after which the kernel fails a lookup.
	maxLinkCount        = 40
	maxHashAttemptCount = 3
)

// monotonicTime orders observations. It is never 0.
type monotonicTime int64

var clockOrigin = time.Now()

func readClock() monotonicTime { return monotonicTime(time.Since(clockOrigin)) + 1 }

// pathNode is what the server knows about one path. Nodes form a tree, and are never removed.
type pathNode struct {
	// path is empty for "/".
	path   string
	parent *pathNode
	// children maps a name to its *pathNode.
	children sync.Map
	// isExpected is set if the build may create the path or one below it, and isOutput once it has.
	isExpected, isOutput atomic.Bool
	// outputCount is at least the number of children with either flag, and at most twice that.
	outputCount atomic.Int64
	// hidesEntries is set while hidingChanges has an element.
	hidesEntries atomic.Bool
	// pendingTimeNs is the time of the change while isPending is set. pendingEntries is the set of the children with isPending.
	pendingTimeNs  atomic.Int64
	pendingEntries sync.Map
	// hasCachedFilter is set if a cache may have a filter of this directory that has not been invalidated.
	hasCachedFilter atomic.Bool
	// access is nil unless the path was a directory at the last observation.
	access atomic.Pointer[directoryAccess]

	// uploadMutex serializes the uploads of a file, or of the groups in a directory.
	uploadMutex sync.Mutex
	// mutex may be taken before that of the server, and never before that of another node.
	mutex sync.Mutex
	// fact is nil before the first observation, and stamp is the status from which it was made.
	fact            *pb.FileFact
	stamp           filestamp.Stamp
	isRacy          bool
	observationTime monotonicTime
	// isPending is set while fact describes an output that is not on the disk yet.
	isPending bool
	// hidingChanges maps each pending change that replaces what is below the path to the paths of the pending outputs that were there.
	hidingChanges map[*pb.FileFact][]string
	// isCached is set if fact has been part of an answer.
	isCached bool
	// digest is that of a regular file, and location is nil or the version of fact with its last upload.
	digest   []byte
	location *pb.FileFact
	// names is nil unless the directory has been read, and listing is nil unless a command has listed it.
	names   *directoryNames
	listing *pb.FileFact
}

func isValidName(name string) bool {
	return name != "" && name != "." && name != ".." && !strings.ContainsAny(name, "/\x00")
}

func (n *pathNode) getName() string { return n.path[len(n.parent.path)+1:] }

func (n *pathNode) getChild(name string) *pathNode {
	child, exists := n.children.Load(name)
	if !exists {
		created := &pathNode{path: n.path + "/" + name, parent: n}
		child, _ = n.children.LoadOrStore(created.getName(), created)
	}
	return child.(*pathNode)
}

// setOutputFlag sets flag, which is isExpected or isOutput of n, and reports whether that has changed it.
func (n *pathNode) setOutputFlag(flag *atomic.Bool) bool {
	isNew := n.parent != nil && !flag.Swap(true)
	if isNew {
		n.parent.outputCount.Add(1)
	}
	return isNew
}

func (n *pathNode) getAccess() *directoryAccess { return n.access.Load() }

func (n *pathNode) getDigest() []byte {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isPending {
		return bytes.Clone(n.fact.Artifact.GetDigest())
	}
	return bytes.Clone(n.digest)
}

func (n *pathNode) hasPendingFact() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.isPending
}

// findNode follows no link, and skips what is no file name.
func (s *Server) findNode(path string) *pathNode {
	node := s.top
	for name := range strings.SplitSeq(path, "/") {
		if isValidName(name) {
			node = node.getChild(name)
		}
	}
	return node
}

// walkPath looks up name from the directory start as the kernel would, and passes each component to visit. It returns
// nil if the lookup fails before the last one. The facts have been true since notBefore.
func (s *Server) walkPath(start *pathNode, name string, notBefore monotonicTime, visit func(*pathNode, *pb.FileFact)) (*pathNode, *pb.FileFact) {
	node, fact := start, s.observeNode(start, notBefore)
	for linkCount := 0; name != ""; {
		component, rest, _ := strings.Cut(name, "/")
		if name = rest; component == "" || component == "." {
			continue
		}
		if fact.Kind != pb.FileKind_FILE_KIND_DIRECTORY || linkCount > maxLinkCount || component != ".." && !isValidName(component) {
			return nil, nil
		}
		if component != ".." {
			node = node.getChild(component)
			fact = s.observeNode(node, notBefore)
			if visit(node, fact); fact.Kind != pb.FileKind_FILE_KIND_LINK {
				continue
			}
			linkCount, name = linkCount+1, fact.Text+"/"+rest
		}
		if component != ".." && fact.Text[0] == '/' || node == s.top {
			node = s.top
		} else {
			node = node.parent
		}
		fact = s.observeNode(node, notBefore)
	}
	return node, fact
}

// observeNode returns a fact that has been true at some time since notBefore. A path below anything but a directory is absent.
func (s *Server) observeNode(node *pathNode, notBefore monotonicTime) *pb.FileFact {
	node.mutex.Lock()
	if node.observationTime >= notBefore {
		defer node.mutex.Unlock()
		return node.fact
	}
	node.mutex.Unlock()
	var access *directoryAccess
	if node != s.top && s.observeNode(node.parent, notBefore).Kind == pb.FileKind_FILE_KIND_DIRECTORY {
		access = node.parent.getAccess()
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	return s.observeLocked(node, access, notBefore)
}

// observeLocked is observeNode in a directory with parentAccess, which is nil if the parent is no directory.
func (s *Server) observeLocked(node *pathNode, parentAccess *directoryAccess, notBefore monotonicTime) *pb.FileFact {
	if node.observationTime >= notBefore {
		return node.fact
	}
	node.observationTime = readClock()
	if !node.isPending {
		if fact := s.readFact(node, parentAccess); fact != nil {
			s.replaceFact(node, fact)
		}
	}
	if node.fact.Kind == pb.FileKind_FILE_KIND_DIRECTORY {
		node.access.Store(s.computeAccess(node, parentAccess))
	} else {
		node.access.Store(nil)
	}
	return node.fact
}

// isSameFact ignores the time of a link or directory. A command would otherwise run again whenever another one writes beside it.
func isSameFact(a, b *pb.FileFact) bool {
	return a != nil && a.Kind == b.Kind && a.Permissions == b.Permissions && a.Size == b.Size && a.IsWriteProtected == b.IsWriteProtected && a.HasAttributes == b.HasAttributes &&
		a.HasSpecialMode == b.HasSpecialMode && a.DirectoryModeBits == b.DirectoryModeBits &&
		(a.ModifiedNs == b.ModifiedNs || a.Kind != pb.FileKind_FILE_KIND_REGULAR) && a.Text == b.Text && bytes.Equal(a.Proof, b.Proof)
}

// replaceFact keeps the id of an equal fact, unless fact brings its content. It needs the lock of node.
func (s *Server) replaceFact(node *pathNode, fact *pb.FileFact) {
	switch {
	case !isSameFact(node.fact, fact) || fact.Artifact != nil:
		s.issueFact(node, fact)
	case fact.ModifiedNs == node.fact.ModifiedNs:
		return
	default:
		fact.Id, fact.Path = node.fact.Id, node.path
	}
	if node.fact, node.location = fact, nil; node.isCached {
		node.isCached = false
		s.invalidatePath(node.path)
	}
}

func newWithheldFact(reason string) *pb.FileFact {
	return &pb.FileFact{Kind: pb.FileKind_FILE_KIND_WITHHELD, Text: "the client does not send it, because " + reason}
}

func isAbsenceError(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ENAMETOOLONG)
}

func isRegularOrAbsent(path string) bool {
	info, err := os.Lstat(path)
	return isAbsenceError(err) || err == nil && info.Mode().IsRegular() && filestamp.CountLinks(info) == 1
}

func matchesFile(fact *pb.FileFact, info fs.FileInfo) bool {
	return info.Mode() == fs.FileMode(fact.Permissions) && info.Size() == fact.Size && info.ModTime().UnixNano() == fact.ModifiedNs
}

// readFact returns nil if the status of node shows that its fact is still true.
func (s *Server) readFact(node *pathNode, parentAccess *directoryAccess) *pb.FileFact {
	if parentAccess == nil && node != s.top || node.parent.hasHiddenEntries() {
		node.stamp = filestamp.Stamp{}
		return &pb.FileFact{}
	}
	for range maxHashAttemptCount {
		info, err := os.Lstat(node.getSystemPath())
		if err != nil {
			if node.stamp = (filestamp.Stamp{}); isAbsenceError(err) {
				return &pb.FileFact{}
			}
			return newWithheldFact(err.Error())
		}
		stamp := filestamp.NewStamp(info)
		if stamp.IsLink() {
			s.config.Exclusions.AddLink(parentAccess.rules, node.path)
		}
		// A later job may have named a withheld path, and a later link may have excluded any other. A fact with an artifact has come from the pool.
		if stamp == node.stamp && !node.isRacy && node.fact.Kind != pb.FileKind_FILE_KIND_WITHHELD &&
			(node == s.top || node.fact.Artifact != nil || s.findWithholdingReason(node, parentAccess) == "") {
			return nil
		}
		if node.stamp, node.isRacy = stamp, stamp.IsRacy(); node == s.top {
			return nil
		}
		if fact := s.describeFile(node, parentAccess); fact != nil {
			return fact
		}
		// No fact describes that stamp, which may stay, as for a link in /proc that cannot be read.
		node.stamp = filestamp.Stamp{}
	}
	return newWithheldFact("it keeps changing, or cannot be read")
}

func (n *pathNode) getSystemPath() string {
	if n.path == "" {
		return "/"
	}
	return n.path
}

// describeFile returns the fact for node.stamp, or nil if the path no longer has that stamp.
func (s *Server) describeFile(node *pathNode, parentAccess *directoryAccess) *pb.FileFact {
	stamp := node.stamp
	if stamp.IsRegular() && (filetree.IsWithin(node.path, kernelDirectory) || filetree.IsWithin(node.path, "/proc")) {
		return s.describeKernelFile(node)
	}
	if reason := s.findWithholdingReason(node, parentAccess); reason != "" {
		return newWithheldFact(reason)
	}
	fact := &pb.FileFact{Kind: convertFileType(stamp.GetType()), Permissions: stamp.Mode & 0o777, HasAttributes: filestamp.HasOwnAttributes(node.path)}
	switch fact.Kind {
	case pb.FileKind_FILE_KIND_WITHHELD:
		return newWithheldFact("it is a device, socket or FIFO")
	case pb.FileKind_FILE_KIND_LINK:
		var err error
		if fact.Text, err = os.Readlink(node.path); err != nil {
			return nil
		}
		if fact.Permissions, fact.ModifiedNs = 0, stamp.ModifiedNs; parentAccess.isRevealed || parentAccess.isPublic {
			s.policy.revealLinkTarget(node.path)
		}
	case pb.FileKind_FILE_KIND_DIRECTORY:
		// A node shows the owner's permissions as complete, so it would miss a chmod that adds one.
		fact.IsWriteProtected = isWriteProtected(node.path, true) || stamp.Mode&0o700 != 0o700
		fact.DirectoryModeBits = stamp.Mode & 0o7000
		if node.outputCount.Load() == 0 && (parentAccess.isRevealed || parentAccess.isPublic || s.policy.isRevealed(node.path)) {
			fact.ModifiedNs = stamp.ModifiedNs
		}
	case pb.FileKind_FILE_KIND_REGULAR:
		if stamp.Mode&0o111 != 0 && isExecutableByUser(node.path) != (stamp.Mode&0o100 != 0) {
			return newWithheldFact("your permission to execute it differs from its owner's, which a command has on a node")
		}
		if fact.IsWriteProtected = isWriteProtected(node.path, false); stamp.Size > limits.ArtifactSize {
			return newWithheldFact("it is larger than an artifact may be")
		}
		fact.Size, fact.ModifiedNs, fact.HasSpecialMode = stamp.Size, stamp.ModifiedNs, stamp.Mode&0o7000 != 0
		hashed, err := s.state.hashFile(node.path, stamp)
		if errors.Is(err, filestamp.ErrChanged) {
			return nil
		} else if err != nil {
			return newWithheldFact(err.Error())
		}
		fact.Proof, node.digest = hashed.Proof, hashed.Artifact.Digest
		node.isRacy = node.isRacy || s.state.findFile(node.path, stamp) == nil
	}
	return fact
}

func convertFileType(mode fs.FileMode) pb.FileKind {
	switch mode.Type() {
	case 0:
		return pb.FileKind_FILE_KIND_REGULAR
	case fs.ModeDir:
		return pb.FileKind_FILE_KIND_DIRECTORY
	case fs.ModeSymlink:
		return pb.FileKind_FILE_KIND_LINK
	}
	return pb.FileKind_FILE_KIND_WITHHELD
}
