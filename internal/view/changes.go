package view

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"allstop/internal/filetree"
	"allstop/internal/limits"
	"allstop/internal/pb"
)

// changeScanner compares the upper layer with the tree.
type changeScanner struct {
	// upper keeps a command that still runs from redirecting the scan with a link.
	upper     *os.Root
	storeFile func(*os.File) (*pb.ArtifactRef, error)
	changes   []*pb.TreeEntry
}

// GetTree returns the tree before the command's changes, or nil if there is none.
func (s *Session) GetTree() *filetree.Tree { return s.tree }

// ListChanges returns what the command has written and removed in its tree so far, parents first. It passes
// each written file to storeFile, which must close it. Sockets and FIFOs are left out.
func (s *Session) ListChanges(storeFile func(*os.File) (*pb.ArtifactRef, error)) ([]*pb.TreeEntry, error) {
	upper, err := os.OpenRoot(s.getUpperLayer())
	if err != nil {
		return nil, err
	}
	defer upper.Close()
	scanner := &changeScanner{upper: upper, storeFile: storeFile}
	for index, root := range s.tree.Roots {
		layerPath := "." + getRootLayerPath(index)
		if _, err := upper.Lstat(layerPath); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := scanner.scanDirectory(layerPath, root, s.tree.FindNode(root), false); err != nil {
			return nil, err
		}
	}
	return scanner.changes, nil
}

// scanDirectory compares the directory at layerPath with previous. isOpaque is set if an ancestor hides the lower layers.
func (c *changeScanner) scanDirectory(layerPath, path string, previous *filetree.Node, isOpaque bool) error {
	directory, err := c.upper.OpenFile(layerPath, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return fmt.Errorf("output %q: %w", path, err)
	}
	isOpaque = isOpaque || hasOpaqueAttribute(directory)
	children, err := directory.ReadDir(-1)
	if directory.Close(); err != nil {
		return fmt.Errorf("output %q: %w", path, err)
	}
	compareName := func(child fs.DirEntry, name string) int { return strings.Compare(child.Name(), name) }
	slices.SortFunc(children, func(a, b fs.DirEntry) int { return compareName(a, b.Name()) })
	if isOpaque {
		for name := range previous.IterateChildren() {
			if _, found := slices.BinarySearchFunc(children, name, compareName); !found {
				c.changes = append(c.changes, &pb.TreeEntry{Path: path + "/" + name, Kind: &pb.TreeEntry_Deleted{Deleted: true}})
			}
		}
	}
	for _, child := range children {
		childLayerPath, childPath, node := layerPath+"/"+child.Name(), path+"/"+child.Name(), previous.FindChild(child.Name())
		if err := c.addChange(childLayerPath, childPath, child.Type(), node); err != nil {
			return fmt.Errorf("output %q: %w", childPath, err)
		}
		if child.IsDir() {
			if err := c.scanDirectory(childLayerPath, childPath, node, isOpaque); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *changeScanner) addChange(layerPath, path string, mode fs.FileMode, previous *filetree.Node) error {
	change := &pb.TreeEntry{Path: path}
	switch {
	case len(c.changes) >= limits.TreeChangeCount:
		return fmt.Errorf("the command changed more than %d paths, which is the limit", limits.TreeChangeCount)
	case mode.IsDir():
		info, err := c.upper.Lstat(layerPath)
		if err != nil {
			return err
		}
		if permissions := info.Mode().Perm() | 0o700; previous.IsDirectory() && permissions == previous.GetPermissions() {
			return nil
		} else if previous.IsDirectory() || permissions != filetree.DefaultDirectoryPermissions {
			change.DirectoryPermissions = uint32(permissions)
		}
		change.Kind = &pb.TreeEntry_Directory{Directory: true}
	case mode.IsRegular():
		file, err := c.upper.OpenFile(layerPath, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		info, statErr := file.Stat()
		ref, err := c.storeFile(file)
		if err := cmp.Or(statErr, err); err != nil {
			return err
		}
		if ref.Permissions = filetree.EncodeFilePermissions(info.Mode()); isUnmodifiedCopy(previous, ref, info) {
			return nil
		}
		change.Kind = &pb.TreeEntry_File{File: ref}
	case mode == fs.ModeSymlink:
		target, err := c.upper.Readlink(layerPath)
		if err != nil {
			return err
		}
		change.Kind = &pb.TreeEntry_Link{Link: target}
	case previous == nil:
		return nil
	default:
		// A whiteout is a character device.
		change.Kind = &pb.TreeEntry_Deleted{Deleted: true}
	}
	if !utf8.ValidString(path+change.GetLink()) || !filetree.IsValidPath(path) {
		return errors.New("its path or link target is not UTF-8 text, or is too long")
	}
	c.changes = append(c.changes, change)
	return nil
}

// isUnmodifiedCopy reports whether the kernel has only copied previous to the upper layer, as it does for O_RDWR and for a hard link.
func isUnmodifiedCopy(previous *filetree.Node, ref *pb.ArtifactRef, info fs.FileInfo) bool {
	return previous != nil && bytes.Equal(previous.File.GetDigest(), ref.Digest) && previous.GetPermissions() == info.Mode().Perm() &&
		previous.ModifiedNs == info.ModTime().UnixNano()
}
