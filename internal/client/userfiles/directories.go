package userfiles

import (
	"io/fs"
	"os"
	"slices"
	"strings"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
)

// directoryNames holds the entries that a directory has on the disk while it has stamp.
type directoryNames struct {
	stamp  filestamp.Stamp
	isRacy bool
	// entries is sorted by name. err is set if they cannot be read.
	entries []fs.DirEntry
	err     error
}

func (d *directoryNames) hasName(name string) bool {
	_, found := slices.BinarySearchFunc(d.entries, name, func(entry fs.DirEntry, name string) int { return strings.Compare(entry.Name(), name) })
	return found
}

// readNamesLocked returns the entries of the directory node, as of its last observation or later.
func (n *pathNode) readNamesLocked() *directoryNames {
	if n.hasHiddenEntries() {
		return &directoryNames{}
	}
	if !n.hasCurrentNames() {
		n.names = &directoryNames{stamp: n.stamp, isRacy: n.isRacy}
		if n.names.entries, n.names.err = os.ReadDir(n.getSystemPath()); n.isPending && isAbsenceError(n.names.err) {
			n.names.err = nil
		}
	}
	return n.names
}

func (n *pathNode) hasCurrentNames() bool {
	return n.names != nil && n.names.stamp == n.stamp && !n.names.isRacy && !n.isPending
}

// isAbsent reports whether node has been absent at some time since notBefore. For most directories, that needs no further system call.
func (s *Server) isAbsent(node *pathNode, notBefore monotonicTime) bool {
	directory := node.parent
	s.observeNode(directory, notBefore)
	directory.mutex.Lock()
	isUnlisted := directory.hasCurrentNames() && directory.names.err == nil && !directory.names.hasName(node.getName())
	directory.mutex.Unlock()
	node.mutex.Lock()
	// A cache that has a fact about it must learn of the removal.
	isUnlisted = isUnlisted && !node.isOutput.Load() && node.fact.GetKind() == pb.FileKind_FILE_KIND_UNSPECIFIED
	node.mutex.Unlock()
	return isUnlisted || s.observeNode(node, notBefore).Kind == pb.FileKind_FILE_KIND_UNSPECIFIED
}

// observeListing is observeNode for the entries of a directory. They are withheld if one of them is.
func (s *Server) observeListing(node *pathNode, notBefore monotonicTime) *pb.FileFact {
	s.observeNode(node, notBefore)
	listing, kinds := &pb.FileFact{Kind: pb.FileKind_FILE_KIND_LISTING}, map[string]pb.FileKind{}
	// An output that is installed in between is in both.
	for _, child := range node.children.Range {
		if child := child.(*pathNode); child.isOutput.Load() {
			kinds[child.getName()] = s.observeNode(child, notBefore).Kind
		}
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if access := node.getAccess(); access != nil {
		listing.Text = s.listEntries(node, access, kinds)
	}
	for name, kind := range kinds {
		if kind != pb.FileKind_FILE_KIND_UNSPECIFIED && listing.Text == "" {
			listing.Entries = append(listing.Entries, &pb.DirectoryEntry{Name: name, Kind: kind})
		}
	}
	slices.SortFunc(listing.Entries, func(a, b *pb.DirectoryEntry) int { return strings.Compare(a.Name, b.Name) })
	if previous := node.listing; !isSameFact(previous, listing) || !slices.EqualFunc(previous.Entries, listing.Entries, (*pb.DirectoryEntry).EqualVT) {
		if node.listing = s.issueFact(node, listing); previous != nil {
			s.invalidatePath(node.path)
		}
	}
	return node.listing
}

// listEntries adds the entries that kinds lacks. It returns the text of a withheld listing, or "".
func (s *Server) listEntries(node *pathNode, access *directoryAccess, kinds map[string]pb.FileKind) string {
	if !access.isRevealed && !access.isPublic {
		return newWithheldFact(unnamedReason).Text
	}
	names := node.readNamesLocked()
	if names.err != nil {
		return newWithheldFact(names.err.Error()).Text
	}
	for _, entry := range names.entries {
		kind := convertFileType(entry.Type())
		if _, isKnown := kinds[entry.Name()]; isKnown {
			continue
		}
		if kind == pb.FileKind_FILE_KIND_WITHHELD || s.findExclusion(node.getChild(entry.Name()), entry.IsDir(), access) != "" {
			return newWithheldFact("it withholds one of its entries").Text
		}
		kinds[entry.Name()] = kind
	}
	return ""
}
