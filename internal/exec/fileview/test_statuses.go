package fileview

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
	"allstop/internal/exec/intercept"
	"allstop/internal/exec/userfilecache"
)

const (
	// firstNewInode is the number of the first file that a test creates. It is above those of most file systems, and leaves room in 31 bits.
	firstNewInode = 0x70000000
	// deletedSuffix ends the path that /proc shows for a file without a name.
	deletedSuffix = " (deleted)"
	// specialModeBits are the setuid, setgid and sticky bits of st_mode.
	specialModeBits, setgidBit = 0o7000, 0o2000
)

// testStatuses maps the files of a test's overlay to those of its client.
//
// Invariant: an entry with a fact is the client's file until isNameReleased is set, and originals then has its inode.
type testStatuses struct {
	// byPath holds the client's answers, and nil for a path that it has not described. isListed is the set of directories whose entries it has.
	byPath    map[string]*pb.FileStatus
	isListed  map[string]bool
	originals map[overlayInode]*entry
	newInodes map[overlayInode]uint64
	outputs   outputInodes
	// isClientInode is the set of the client's numbers in byPath. The numbers of new files from firstNewInode up to nextInode avoid them.
	isClientInode map[uint64]bool
	nextInode     uint64
	// renamedFiles are open, because an overlay without privileges changes the number of a copied file once the kernel has evicted its name.
	// The values are their first paths.
	renamedFiles map[*os.File]string
	// translationCount includes the calls of fstat, which name no path.
	translationCount int
}

func newTestStatuses() *testStatuses {
	return &testStatuses{
		byPath: map[string]*pb.FileStatus{}, isListed: map[string]bool{}, originals: map[overlayInode]*entry{}, newInodes: map[overlayInode]uint64{}, outputs: newOutputInodes(),
		isClientInode: map[uint64]bool{}, nextInode: firstNewInode, renamedFiles: map[*os.File]string{},
	}
}

// closeFiles does nothing if t is nil.
func (t *testStatuses) closeFiles() {
	if t != nil {
		for file, originalPath := range t.renamedFiles {
			t.outputs.recordRename(file, originalPath)
			file.Close()
		}
		clear(t.renamedFiles)
	}
}

// findOriginal returns the client's file that has inode in the overlay, or nil for a new file. e is the entry of its path, or nil.
func (t *testStatuses) findOriginal(e *entry, inode overlayInode) *entry {
	if e != nil && e.fact != nil && !e.isNameReleased {
		return e
	}
	return t.originals[inode]
}

func (t *testStatuses) takeArbitraryInode() uint64 {
	for t.isClientInode[t.nextInode] {
		t.nextInode++
	}
	t.nextInode++
	return t.nextInode - 1
}

func (t *testStatuses) addClientInode(status *pb.FileStatus) error {
	if status.Inode >= firstNewInode && status.Inode < t.nextInode && !t.isClientInode[status.Inode] {
		return fmt.Errorf("its client has the inode number %d, which the node has given to a new file", status.Inode)
	}
	t.isClientInode[status.Inode] = true
	return nil
}

// trackOriginal precedes a call of thread tid with effect on e, which may be nil. It records the inode of a client's file that may lose its name.
func (s *Session) trackOriginal(tid int, e *entry, effect intercept.Effect) error {
	switch {
	case s.statuses == nil || e == nil || e.fact == nil || effect&(intercept.Relinks|intercept.AddsHardLink) == 0 || effect&intercept.Creates != 0:
		return nil
	case effect&intercept.AddsHardLink != 0 && !e.isNameReleased:
		return fmt.Errorf("it adds a hard link to %s", e.path)
	case e.isNameReleased:
		return nil
	}
	file, err := intercept.OpenLongPath(tid, e.path)
	if err != nil {
		return fmt.Errorf("it removes or renames %s, which the agent cannot open: %w", e.path, err)
	}
	info, err := file.Stat()
	if err == nil {
		s.statuses.originals[newOverlayInode(filestamp.NewStamp(info))], e.isNameReleased = e, true
	}
	if effect&intercept.Reads == 0 {
		return errors.Join(err, file.Close())
	}
	s.statuses.renamedFiles[file] = e.path
	return err
}

// queryStatuses adds the client's answer for name, and with listsEntries for its entries, to s.statuses.
func (s *Session) queryStatuses(name string, listsEntries bool) error {
	defer s.userFiles.waits.beginWait()()
	t := s.statuses
	statuses, err := s.userFiles.QueryStatuses(s.ctx, name, &pb.StatusQuery{ListsEntries: listsEntries, IsFirst: len(t.byPath) == 0})
	for _, status := range statuses {
		if err := t.addClientInode(status); err != nil {
			return err
		}
		// A file keeps its first status, as it keeps its first content.
		t.byPath[status.Path] = cmp.Or(t.byPath[status.Path], status)
	}
	return err
}

func (s *Session) findStatus(name string) (*pb.FileStatus, error) {
	if s.statuses.byPath[name] == nil {
		if err := s.queryStatuses(name, false); err != nil {
			return nil, err
		} else if s.statuses.byPath[name] == nil {
			return nil, fmt.Errorf("it examines %s, which its client does not describe", name)
		}
	}
	return s.statuses.byPath[name], nil
}

// findOpenPath returns the entry of name, or nil if the test has not looked it up, and its nearest ancestor that the client has.
func (s *Session) findOpenPath(name string) (e, directory *entry) {
	if name == "/" {
		return s.top, s.top
	}
	directory = s.top
	for component := range strings.SplitSeq(path.Dir(name)[1:], "/") {
		if child := directory.children[component]; child != nil && child.isDirectory && child.fact != nil {
			directory = child
		} else {
			break
		}
	}
	return s.findEntry(name), directory
}

// hasLookedUp reports whether the kernel has the final version of name: the test has used that path, or has created it.
func (s *Session) hasLookedUp(name string) bool {
	e := s.findEntry(name)
	return e != nil && (e.isUsed || e.layerNode != nil) || filestamp.ReadStamp(s.getUpperLayer()+name).Exists()
}

// runTranslation calls translate, unless the session has ended, and kills the test if that fails.
func (s *Session) runTranslation(translate func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := cmp.Or(s.failure, s.ctx.Err()); err != nil || s.statuses == nil {
		return err
	}
	s.statuses.translationCount++
	err := translate()
	if err != nil && s.ctx.Err() == nil {
		s.failCommand(err)
	}
	return err
}

// TranslateStatus implements intercept.StatusTranslator.
func (s *Session) TranslateStatus(tid int, name string, isInOverlay bool, status *intercept.FileStatus) (isTranslated bool, err error) {
	err = s.runTranslation(func() error {
		if isTranslated = isInOverlay || userfilecache.IsKernelPath(name); isInOverlay {
			return s.translateOverlayStatus(tid, name, status)
		} else if !isTranslated {
			return nil
		}
		// The other fields must match those of the test's own terminals, processes and shared memory.
		client, err := s.findStatus(name)
		status.UserID, status.GroupID = client.GetUserId(), client.GetGroupId()
		return err
	})
	return isTranslated, err
}

func (s *Session) translateOverlayStatus(tid int, name string, status *intercept.FileStatus) error {
	key := overlayInode{status.Device, newTypedInode(status.Inode, status.Mode)}
	// A lookup of a name that the test has not used could make the kernel keep a placeholder.
	isDeleted := strings.HasSuffix(name, deletedSuffix) && (!s.hasLookedUp(name) || newOverlayInode(filestamp.ReadStamp(getSandboxPath(tid, name))) != key)
	if isDeleted {
		name = strings.TrimSuffix(name, deletedSuffix)
	}
	e, directory := s.findOpenPath(name)
	isDirectory := status.Mode&filestamp.TypeMask == filestamp.TypeDirectory
	original := s.statuses.findOriginal(e, key)
	client, err := s.findStatus(cmp.Or(original, directory).path)
	if err != nil {
		return err
	}
	if status.Device = client.Device; original == nil {
		if client.Mode&setgidBit != 0 && client.GroupId != status.GroupID {
			return fmt.Errorf("it examines %s, which inherits the gid %d from its directory", name, client.GroupId)
		}
		if status.Inode, err = s.findNewInode(name, isDeleted, key, directory); err == nil && isDirectory && !isDeleted {
			status.LinkCount, err = countLinksOfNewDirectory(getSandboxPath(tid, name), status.LinkCount, client.CountsSubdirectories)
		}
		return err
	}
	status.Inode, status.UserID, status.GroupID = client.Inode, client.UserId, client.GroupId
	if !original.isWritten {
		status.Mode = status.Mode&^specialModeBits | client.Mode&specialModeBits
	}
	switch {
	case isDeleted && isDirectory:
		status.LinkCount = 0
	case isDeleted:
		status.LinkCount = client.LinkCount - 1
	case !isDirectory:
		// The overlay counts the links that the test has added.
		status.LinkCount += client.LinkCount - 1
	case client.LinkCount == 1:
		status.LinkCount = 1
	default:
		var change int
		change, err = countAddedSubdirectories(tid, original)
		status.LinkCount = uint32(int(client.LinkCount) + change)
	}
	return err
}

// countAddedSubdirectories returns how many more subdirectories the client's directory has for thread tid than on the client.
func countAddedSubdirectories(tid int, directory *entry) (change int, err error) {
	for _, child := range directory.children {
		if !child.isRelinked || child.zone != zoneProvided {
			continue
		}
		info, err := os.Lstat(getSandboxPath(tid, child.path))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
		if isDirectory := err == nil && info.IsDir(); isDirectory && !child.isDirectory {
			change++
		} else if !isDirectory && child.isDirectory {
			change--
		}
	}
	return change, nil
}

// countLinksOfNewDirectory converts nodeCount, which is 1 on a file system that does not count subdirectories.
func countLinksOfNewDirectory(agentPath string, nodeCount uint32, countsSubdirectories bool) (uint32, error) {
	if !countsSubdirectories {
		return 1, nil
	} else if nodeCount != 1 {
		return nodeCount, nil
	}
	entries, err := os.ReadDir(agentPath)
	return 2 + uint32(len(slices.DeleteFunc(entries, func(child fs.DirEntry) bool { return !child.IsDir() }))), err
}

// TranslateEntries implements intercept.StatusTranslator.
func (s *Session) TranslateEntries(tid int, name string, entries []intercept.DirectoryEntry) error {
	return s.runTranslation(func() error {
		t := s.statuses
		directory, ancestor := s.findOpenPath(name)
		if directory == nil {
			return fmt.Errorf("it lists %s, which it has renamed meanwhile", name)
		}
		if directory.listing != nil && !t.isListed[directory.path] {
			if err := s.queryStatuses(directory.path, true); err != nil {
				return err
			}
			t.isListed[directory.path] = true
		}
		if directory.fact != nil {
			ancestor = directory
		}
		for index, listed := range entries {
			e := cmp.Or(map[string]*entry{".": directory, "..": directory.parent}[listed.Name], directory.children[listed.Name])
			// A name that the test has not looked up is the client's if the client has it.
			client := t.byPath[directory.path+"/"+listed.Name]
			childPath, key := path.Join(name, listed.Name), overlayInode{typedInode: newTypedInode(listed.Inode, listed.Mode)}
			// d_ino has no device, and differs from st_ino for a directory or a copied file. A file of the upper layer hides any placeholder.
			if (e == nil && client == nil || e != nil && t.findOriginal(e, key) == nil) && filestamp.ReadStamp(s.getUpperLayer()+childPath).Exists() {
				if stamp := filestamp.ReadStamp(getSandboxPath(tid, childPath)); stamp.Exists() {
					key = newOverlayInode(stamp)
				}
			}
			if original := t.findOriginal(e, key); original != nil {
				var err error
				if client, err = s.findStatus(original.path); err != nil {
					return err
				}
			} else if e != nil {
				client = nil
			}
			if entries[index].Inode = client.GetInode(); client == nil {
				var err error
				if entries[index].Inode, err = s.findNewInode(childPath, false, key, ancestor); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
