package fileview

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"unicode/utf8"

	"allstop/internal/base/filetree"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// errClosedSession prevents a result from the files that remain while Close, which does not hold the mutex for that, removes them.
var errClosedSession = errors.New("the command was closed before its outputs were collected")

// FileHandler receives a regular file that a command has written, and sets
// change.Proof. In a session with a tree, the proof is the file's digest.
type FileHandler func(change *pb.FileFact, file *os.File) error

// changeScanner compares the upper layer with the files that the command found. The session
// has an entry for every existing path that the command has changed.
type changeScanner struct {
	// upper is an os.Root, so that a command that is still running cannot redirect the scan with a link.
	upper      *os.Root
	handleFile FileHandler
	// isTree is set for a tree, whose directories are always writable for their owner.
	isTree bool
	// outputDirectories is as in pb.FileHints.
	outputDirectories []string
	// The new entries of temporaryDirectories are no changes.
	temporaryDirectories []string
	changes              []*pb.FileFact
	// touchedDirectories has the path and time of each directory that is new, or whose entries have changed.
	touchedDirectories []*pb.FileFact
	// If skipsUnreadable is set, a permission error does not end the scan, and permissionErr is the first one.
	skipsUnreadable bool
	permissionErr   error
}

// ScanChanges returns what the command has written and removed so far, parents first. Sockets and FIFOs are left out.
func (s *Session) ScanChanges(handleFile FileHandler) ([]*pb.FileFact, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed.Load() {
		return nil, errClosedSession
	}
	upper, err := os.OpenRoot(s.getUpperLayer())
	if err != nil {
		return nil, err
	}
	defer upper.Close()
	scanner := &changeScanner{upper: upper, handleFile: handleFile, isTree: s.tree != nil}
	if s.tree == nil {
		scanner.outputDirectories = s.userFiles.Hints.OutputDirectories
		if s.getActionOptions() != nil {
			scanner.temporaryDirectories = temporaryDirectories
		}
		err := scanner.scanDirectory(".", "", s.top, false)
		if s.getTestOptions() != nil {
			s.touchedDirectories = scanner.touchedDirectories
		}
		return scanner.changes, cmp.Or(err, s.annotateChanges(scanner.changes), s.addInodes(scanner.changes))
	}
	for index, root := range s.tree.Roots {
		if _, err := upper.Lstat(strconv.Itoa(index)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := scanner.scanDirectory(strconv.Itoa(index), root, s.findEntry(root), false); err != nil {
			return nil, err
		}
	}
	return scanner.changes, nil
}

// findChild returns the entry of name in the directory e, or nil if the command has not found a file there. e may be nil.
func (e *entry) findChild(name string) *entry {
	if e == nil || e.children[name] == nil || e.children[name].fact == nil {
		return nil
	}
	return e.children[name]
}

// scanDirectory compares the directory at layerPath with previous, which may be nil. isOpaque is set if an ancestor hides the lower layer.
func (c *changeScanner) scanDirectory(layerPath, path string, previous *entry, isOpaque bool) error {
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
	if isOpaque && previous != nil {
		for _, listed := range previous.listing {
			if _, found := slices.BinarySearchFunc(children, listed.Name, compareName); !found {
				c.changes = append(c.changes, &pb.FileFact{Path: path + "/" + listed.Name})
			}
		}
	}
	for _, child := range children {
		childLayerPath, childPath, found := layerPath+"/"+child.Name(), path+"/"+child.Name(), previous.findChild(child.Name())
		var fact *pb.FileFact
		if found != nil {
			fact = found.fact
		} else if slices.Contains(c.temporaryDirectories, path) {
			continue
		}
		err := c.addChange(childLayerPath, childPath, child, fact)
		if err != nil {
			err = fmt.Errorf("output %q: %w", childPath, err)
		} else if child.IsDir() {
			err = c.scanDirectory(childLayerPath, childPath, found, isOpaque)
		}
		if c.skipsUnreadable && errors.Is(err, fs.ErrPermission) {
			c.permissionErr = cmp.Or(c.permissionErr, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (c *changeScanner) addChange(layerPath, path string, child fs.DirEntry, previous *pb.FileFact) error {
	if len(c.changes) >= limits.TreeChangeCount {
		return fmt.Errorf("the command changed more than %d paths, which is the limit", limits.TreeChangeCount)
	}
	info, err := child.Info()
	if err != nil {
		return err
	}
	change := &pb.FileFact{Path: path, Permissions: uint32(info.Mode().Perm())}
	switch mode := child.Type(); {
	case mode.IsDir():
		permissions := info.Mode().Perm()
		if change.Kind = pb.FileKind_FILE_KIND_DIRECTORY; c.isTree {
			permissions = getPermissions(change)
		}
		if modifiedNs := info.ModTime().UnixNano(); previous.GetKind() != change.Kind || previous.ModifiedNs != modifiedNs {
			c.touchedDirectories = append(c.touchedDirectories, &pb.FileFact{Path: path, ModifiedNs: modifiedNs})
		}
		if previous.GetKind() == change.Kind && getPermissions(previous) == permissions && !c.hasNewTime(path, info, previous) {
			return nil
		} else if previous.GetKind() != change.Kind {
			change.ModifiedNs = max(info.ModTime().UnixNano(), 1)
		}
	case mode.IsRegular():
		file, err := c.upper.OpenFile(layerPath, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		change.Kind, change.Size, change.ModifiedNs = pb.FileKind_FILE_KIND_REGULAR, info.Size(), info.ModTime().UnixNano()
		if err := c.handleFile(change, file); err != nil || isUnmodifiedCopy(previous, change, info) {
			return err
		}
	case mode == fs.ModeSymlink:
		change.Kind, change.Permissions, change.ModifiedNs = pb.FileKind_FILE_KIND_LINK, 0, max(info.ModTime().UnixNano(), 1)
		if change.Text, err = c.upper.Readlink(layerPath); err != nil {
			return err
		}
	case previous == nil:
		return nil
	default:
		// A whiteout is a character device.
		change.Permissions = 0
	}
	c.changes = append(c.changes, change)
	return nil
}

// hasNewTime reports whether path is a declared output that was the directory previous, and that the command has created again or
// whose entries it has changed. Ninja compares that time. info is the status in the upper layer.
func (c *changeScanner) hasNewTime(path string, info fs.FileInfo, previous *pb.FileFact) bool {
	return slices.Contains(c.outputDirectories, path) && info.ModTime().UnixNano() != previous.ModifiedNs
}

// isUnmodifiedCopy reports whether the kernel has only copied previous to the upper layer, as it does for O_RDWR and for a hard link.
func isUnmodifiedCopy(previous, change *pb.FileFact, info fs.FileInfo) bool {
	return isRegular(previous) && bytes.HasPrefix(previous.Proof, change.Proof) && getPermissions(previous) == info.Mode().Perm() &&
		previous.ModifiedNs == info.ModTime().UnixNano()
}

// ListChanges is ScanChanges for a session with a tree. It passes each written file to storeFile.
func (s *Session) ListChanges(storeFile func(*os.File) (*pb.ArtifactRef, error)) (entries []*pb.TreeEntry, _ error) {
	changes, err := s.ScanChanges(func(change *pb.FileFact, file *os.File) (err error) {
		change.Artifact, err = storeFile(file)
		change.Proof = change.Artifact.GetDigest()
		return err
	})
	for _, change := range changes {
		if !utf8.ValidString(change.Path+change.Text) || !filetree.IsValidPath(change.Path) {
			return nil, fmt.Errorf("output %q: its path or link target is not UTF-8 text, or is too long", change.Path)
		}
		entry := &pb.TreeEntry{Path: change.Path, Kind: &pb.TreeEntry_Deleted{Deleted: true}}
		switch change.Kind {
		case pb.FileKind_FILE_KIND_REGULAR:
			change.Artifact.Permissions = filetree.EncodeFilePermissions(fs.FileMode(change.Permissions))
			entry.Kind = &pb.TreeEntry_File{File: change.Artifact}
		case pb.FileKind_FILE_KIND_LINK:
			entry.Kind = &pb.TreeEntry_Link{Link: change.Text}
		case pb.FileKind_FILE_KIND_DIRECTORY:
			entry.Kind = &pb.TreeEntry_Directory{Directory: true}
			if permissions := getPermissions(change); permissions != filetree.DefaultDirectoryPermissions || s.tree.FindNode(change.Path).IsDirectory() {
				entry.DirectoryPermissions = uint32(permissions)
			}
		}
		entries = append(entries, entry)
	}
	return entries, err
}

// GetRoots returns the roots of the tree, or the directories of the user's project.
func (s *Session) GetRoots() []string {
	if s.tree != nil {
		return s.tree.Roots
	}
	return s.userFiles.Hints.Roots
}

// ExportFiles copies the files that the command has looked up within its roots to the directory inputs, and the files that
// it has written to the directory outputs. Each file keeps its absolute path below that directory.
func (s *Session) ExportFiles(inputs, outputs string) error {
	// No exported path has a link among its ancestors, so a link that is exported cannot redirect a later write.
	exportFact := func(fact *pb.FileFact, directory string, writeFile func(path string) error) error {
		path := filepath.Join(directory, fact.Path)
		err := os.MkdirAll(filepath.Dir(path), 0o755)
		switch {
		case err != nil:
		case fact.Kind == pb.FileKind_FILE_KIND_DIRECTORY:
			err = os.MkdirAll(path, 0o755)
		case fact.Kind == pb.FileKind_FILE_KIND_LINK:
			err = os.Symlink(fact.Text, path)
		case writeFile != nil:
			err = writeFile(path)
		}
		return err
	}
	changes, err := s.ScanChanges(func(change *pb.FileFact, file *os.File) error {
		return exportFact(change, outputs, func(path string) error { return writeCopy(file, path) })
	})
	for _, change := range changes {
		if change.Kind != pb.FileKind_FILE_KIND_UNSPECIFIED {
			err = errors.Join(err, exportFact(change, outputs, nil))
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range s.entries {
		if e.layerNode != nil && slices.ContainsFunc(s.GetRoots(), func(root string) bool { return filetree.IsWithin(e.path, root) }) {
			err = errors.Join(err, exportFact(&pb.FileFact{Path: e.path, Kind: e.fact.Kind, Text: e.link}, inputs, func(path string) error { return copyFile(e.diskPath, path) }))
		}
	}
	for _, root := range s.GetRoots() {
		err = errors.Join(err, os.MkdirAll(filepath.Join(inputs, filepath.Clean("/"+root)), 0o755))
	}
	return err
}
