// Package filetree holds immutable directory trees in memory, and encodes the manifests that store lists of files. A tree with changes
// shares all unchanged nodes with its parent, so a chain of layers costs time and memory in proportion to its changes.
package filetree

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/btree"

	"allstop/internal/base/pb"
)

const (
	// defaultModifiedNs is 2000-01-01, as for the inputs of a command.
	defaultModifiedNs = 946684800 * int64(time.Second)
	// layerIntervalNs is how much newer the files of a layer are than all those of its parent.
	layerIntervalNs = int64(time.Microsecond)
	btreeDegree     = 8
)

// cloneMutex serializes btree.BTreeG.Clone, which writes a field of its source that no reader uses.
var cloneMutex sync.Mutex

// noFreeList saves each directory a list of its own.
var noFreeList = btree.NewFreeListG[child](0)

type child struct {
	name string
	node *Node
}

// Node is a file, link or directory. Nil stands for an absent one. Two trees have the same Node at a path
// only if nothing at or below it differs.
type Node struct {
	// File is nil unless this is a regular file.
	File *pb.ArtifactRef
	// Pack, unless nil, is the artifact that has the content of File at PackOffset. File is then none of its own.
	Pack       *pb.ArtifactRef
	PackOffset uint32
	// Link is empty unless this is a symbolic link.
	Link       string
	ModifiedNs int64

	children *btree.BTreeG[child]
	// directoryPermissions is 0 for the default.
	directoryPermissions uint32
	// depth is that of the tree that created a directory, and may modify it during its own construction.
	depth int
}

// IsDirectory reports whether n exists and is a directory.
func (n *Node) IsDirectory() bool { return n != nil && n.children != nil }

// GetArtifact returns the artifact that holds the content of n, or nil unless n is a regular file.
func (n *Node) GetArtifact() *pb.ArtifactRef {
	if n == nil {
		return nil
	}
	return cmp.Or(n.Pack, n.File)
}

// DropChildren returns the attributes of n in a node that keeps no descendant in memory. It is fit for comparisons only.
func (n *Node) DropChildren() *Node {
	if n.IsDirectory() {
		return &Node{directoryPermissions: n.directoryPermissions}
	}
	return n
}

// FindChild returns nil unless n is a directory that contains name.
func (n *Node) FindChild(name string) *Node {
	if !n.IsDirectory() {
		return nil
	}
	found, _ := n.children.Get(child{name: name})
	return found.node
}

// IterateChildren yields the entries of a directory by ascending name, and nothing for any other n.
func (n *Node) IterateChildren() iter.Seq2[string, *Node] {
	return func(yield func(string, *Node) bool) {
		if n.IsDirectory() {
			n.children.Ascend(func(c child) bool { return yield(c.name, c.node) })
		}
	}
}

// Tree is the content of some absolute directories, its roots. It is safe for concurrent use.
type Tree struct {
	// Roots is sorted.
	Roots []string
	// Top is the directory "/", which holds the roots and their ancestors only. Base is Top of the first layer.
	Top, Base *Node

	depth int
	// packs is empty except in the first layer.
	packs []*pb.ArtifactRef
	// newestNs is the latest modification time of any node.
	newestNs int64
}

// NewTree returns a first layer.
func NewTree(roots []string, entries []*pb.TreeEntry, packs ...*pb.ArtifactRef) (*Tree, error) {
	if len(roots) == 0 {
		return nil, errors.New("the tree has no root")
	}
	t := &Tree{Roots: slices.Sorted(slices.Values(roots)), packs: packs, newestNs: defaultModifiedNs}
	t.Top = t.ownDirectory(nil)
	for index, root := range t.Roots {
		if !IsValidPath(root) || root == "/" || slices.ContainsFunc(t.Roots[:index], func(other string) bool { return IsWithin(root, other) }) {
			return nil, fmt.Errorf("a root is %q, expected a clean absolute path below / and outside the other roots", root)
		}
		t.ownPath(root)
	}
	t.Base = t.Top
	if err := t.setEntries(entries); err != nil {
		return nil, err
	}
	for _, entry := range entries {
		t.newestNs = max(t.newestNs, entry.ModifiedNs)
	}
	return t, nil
}

// ApplyChanges returns t with entries, which apply in order. Each one implies its parent directories.
func (t *Tree) ApplyChanges(entries []*pb.TreeEntry) (*Tree, error) {
	next := &Tree{Roots: t.Roots, Base: t.Base, depth: t.depth + 1, newestNs: t.newestNs + layerIntervalNs}
	next.Top = next.ownDirectory(t.Top)
	return next, next.setEntries(entries)
}

// ContainsPath reports whether name is a root or below one.
func (t *Tree) ContainsPath(name string) bool {
	return slices.ContainsFunc(t.Roots, func(root string) bool { return IsWithin(name, root) })
}

// FindNode returns the node at the clean absolute path name. It follows no link.
func (t *Tree) FindNode(name string) *Node {
	return t.Top.FindDescendant(strings.TrimPrefix(name, "/"))
}

// FindDescendant returns the node at the clean relative path name. It follows no link.
func (n *Node) FindDescendant(name string) *Node {
	for component := range strings.SplitSeq(name, "/") {
		n = n.FindChild(component)
	}
	return n
}

func (t *Tree) setEntries(entries []*pb.TreeEntry) error {
	// An entry changes nothing outside its parent, which is usually that of the next entry too.
	parentPath, parent := "", t.Top
	for _, entry := range entries {
		switch name := entry.GetPath(); {
		case !IsValidPath(name) || !t.ContainsPath(name):
			return fmt.Errorf("path %q is outside the roots of the tree, %q", name, t.Roots)
		case slices.Contains(t.Roots, name) && !entry.GetDirectory():
			return fmt.Errorf("path %q is a root of the tree, and must remain a directory", name)
		case entry.PackNumber != 0 && !t.isInPack(entry):
			return fmt.Errorf("path %q has pack number %d and offset %d, expected a file that is not executable, within one of %d packs", name, entry.PackNumber, entry.PackOffset, len(t.packs))
		}
		slash := strings.LastIndexByte(entry.Path, '/')
		if entry.Path[:slash] != parentPath {
			parentPath, parent = entry.Path[:slash], t.ownPath(entry.Path[:slash])
		}
		t.setEntry(parent, entry.Path[slash+1:], entry)
	}
	return nil
}

func (t *Tree) isInPack(entry *pb.TreeEntry) bool {
	file := entry.GetFile()
	return file != nil && !file.Executable && int(entry.PackNumber) <= len(t.packs) &&
		file.Size >= 0 && file.Size <= max(t.packs[entry.PackNumber-1].Size, 0)-int64(entry.PackOffset)
}

// ownPath is ownChild for each component of the absolute path name, which is "" for the top.
func (t *Tree) ownPath(name string) *Node {
	directory := t.Top
	for component := range strings.SplitSeq(name, "/") {
		if component != "" {
			directory = t.ownChild(directory, component)
		}
	}
	return directory
}

// ownChild makes name a directory that t may modify, in another such directory.
func (t *Tree) ownChild(directory *Node, name string) *Node {
	existing := directory.FindChild(name)
	owned := t.ownDirectory(existing)
	if owned != existing {
		directory.children.ReplaceOrInsert(child{name, owned})
	}
	return owned
}

func (t *Tree) setEntry(directory *Node, name string, entry *pb.TreeEntry) {
	switch {
	case entry.GetFile() != nil || entry.GetLink() != "":
		node := &Node{File: entry.GetFile(), Link: entry.GetLink(), ModifiedNs: cmp.Or(entry.ModifiedNs, t.newestNs)}
		if entry.PackNumber != 0 {
			node.Pack, node.PackOffset = t.packs[entry.PackNumber-1], entry.PackOffset
		}
		directory.children.ReplaceOrInsert(child{name, node})
	case entry.GetDirectory():
		node := t.ownChild(directory, name)
		node.directoryPermissions = cmp.Or(entry.DirectoryPermissions, node.directoryPermissions)
	default:
		directory.children.Delete(child{name: name})
	}
}

// ownDirectory returns a directory that t may modify, with the children of node if it has any.
func (t *Tree) ownDirectory(node *Node) *Node {
	if node.IsDirectory() && node.depth == t.depth {
		return node
	}
	owned := &Node{depth: t.depth}
	if !node.IsDirectory() {
		owned.children = btree.NewWithFreeListG(btreeDegree, func(a, b child) bool { return a.name < b.name }, noFreeList)
		return owned
	}
	cloneMutex.Lock()
	defer cloneMutex.Unlock()
	owned.children, owned.directoryPermissions = node.children.Clone(), node.directoryPermissions
	return owned
}
