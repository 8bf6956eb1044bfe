package fileview

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/exec/userfilecache"
)

// firstReservationSize doubles with each further query of a test, up to userfilecache.MaxReservationCount.
const firstReservationSize = 4

// typedInode has the type of a file, since a file system may give the number of a removed one to any other.
type typedInode struct {
	inode    uint64
	fileType uint32
}

func newTypedInode(inode uint64, mode uint32) typedInode {
	return typedInode{inode, mode & filestamp.TypeMask}
}

// overlayInode identifies a file of an overlay. Its directories and the other files of each layer may have separate devices.
type overlayInode struct {
	device uint64
	typedInode
}

func newOverlayInode(stamp filestamp.Stamp) overlayInode {
	return overlayInode{stamp.Device, newTypedInode(stamp.Inode, stamp.Mode)}
}

// outputInodes lets the files that a test leaves keep their inode numbers on the client. A new file or directory in the project shows
// the number of an empty one that the client has reserved for it. The client refuses a change whose number it cannot keep.
type outputInodes struct {
	// reserved has the unused numbers, and reservedCount counts all, for each type.
	reserved      map[uint32][]uint64
	reservedCount map[uint32]int
	// shown has the number of each new file that the test has examined, by its inode in the upper layer.
	shown map[typedInode]uint64
	// isReused is the set of the client's directories whose numbers a new directory has got.
	isReused map[*entry]bool
	// originalPaths maps the final paths of the client's files that the test has renamed to their first.
	originalPaths map[string]string
}

func newOutputInodes() outputInodes {
	return outputInodes{map[uint32][]uint64{}, map[uint32]int{}, map[typedInode]uint64{}, map[*entry]bool{}, map[string]string{}}
}

// findNewInode returns the number of the new file at name, which has key in the overlay. directory is its nearest ancestor that the client has.
func (s *Session) findNewInode(name string, isDeleted bool, key overlayInode, directory *entry) (inode uint64, err error) {
	t := s.statuses
	if inode = t.newInodes[key]; inode != 0 {
		return inode, nil
	}
	var upper filestamp.Stamp
	if !isDeleted {
		upper = filestamp.ReadStamp(s.getUpperLayer() + name)
	}
	// The overlay gives a directory another number each time that the kernel has evicted it.
	if upper.IsDirectory() {
		inode = t.outputs.shown[newTypedInode(upper.Inode, upper.Mode)]
	}
	if inode == 0 && directory.isInRoot {
		if inode, err = s.reserveInode(name, key.fileType, directory); err != nil {
			return 0, err
		}
	}
	if inode == 0 {
		inode = t.takeArbitraryInode()
	}
	if t.newInodes[key] = inode; upper.Exists() {
		t.outputs.shown[newTypedInode(upper.Inode, upper.Mode)] = inode
	}
	return inode, nil
}

// reserveInode returns 0 if the client can reserve no such file below directory.
func (s *Session) reserveInode(name string, fileType uint32, directory *entry) (uint64, error) {
	o := &s.statuses.outputs
	kind := map[uint32]pb.FileKind{filestamp.TypeRegular: pb.FileKind_FILE_KIND_REGULAR, filestamp.TypeDirectory: pb.FileKind_FILE_KIND_DIRECTORY}[fileType]
	if kind == pb.FileKind_FILE_KIND_UNSPECIFIED {
		return 0, nil
	}
	// The client keeps a directory that the test has only created again. A file system may reuse its number too.
	if e := s.findEntry(name); e != nil && kind == pb.FileKind_FILE_KIND_DIRECTORY && e.fact.GetKind() == kind && !o.isReused[e] {
		o.isReused[e] = true
		status, err := s.findStatus(name)
		return status.GetInode(), err
	}
	if len(o.reserved[fileType]) == 0 {
		defer s.userFiles.waits.beginWait()()
		count := min(max(o.reservedCount[fileType], firstReservationSize), userfilecache.MaxReservationCount)
		statuses, err := s.userFiles.QueryStatuses(s.ctx, directory.path, &pb.StatusQuery{ReservedKind: kind, ReservedCount: uint32(count)})
		if err != nil || len(statuses) == 0 {
			return 0, err
		}
		for _, status := range statuses {
			if err := s.statuses.addClientInode(status); err != nil {
				return 0, err
			}
			o.reserved[fileType] = append(o.reserved[fileType], status.Inode)
		}
		o.reservedCount[fileType] += len(statuses)
	}
	inode := o.reserved[fileType][0]
	o.reserved[fileType] = o.reserved[fileType][1:]
	return inode, nil
}

// recordRename takes a descriptor of the client's file at originalPath, once the test has ended.
func (o *outputInodes) recordRename(file *os.File, originalPath string) {
	if name, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd())); err == nil && !strings.HasSuffix(name, deletedSuffix) {
		o.originalPaths[name] = originalPath
	}
}

// addInodes sets Inode and OriginalPath of a test's changes.
func (s *Session) addInodes(changes []*pb.FileFact) error {
	if s.statuses == nil {
		return nil
	}
	o := &s.statuses.outputs
	findShownInode := func(name string) uint64 {
		upper := filestamp.ReadStamp(s.getUpperLayer() + name)
		return o.shown[newTypedInode(upper.Inode, upper.Mode)]
	}
	for _, change := range changes {
		e := s.findEntry(change.Path)
		switch isOriginal := e != nil && e.fact != nil && !e.isNameReleased; {
		case change.Kind == pb.FileKind_FILE_KIND_UNSPECIFIED, isOriginal && change.Kind == pb.FileKind_FILE_KIND_DIRECTORY:
		case isOriginal:
			change.OriginalPath = change.Path
		case o.originalPaths[change.Path] != "":
			change.OriginalPath = o.originalPaths[change.Path]
		// A test that leaves a file in TMPDIR runs on the client anyway, unless its labels forbid that.
		case slices.ContainsFunc(s.GetRoots(), func(root string) bool { return filetree.IsWithin(change.Path, root) }):
			change.Inode = findShownInode(change.Path)
		}
	}
	// A directory that replaces another is no change.
	for _, e := range s.entries {
		if !e.isNameReleased || !e.isInRoot || e.fact.GetKind() != pb.FileKind_FILE_KIND_DIRECTORY || !filestamp.ReadStamp(s.getUpperLayer()+e.path).IsDirectory() {
			continue
		}
		if inode := findShownInode(e.path); inode != 0 && inode != s.statuses.byPath[e.path].GetInode() {
			return fmt.Errorf("it has examined a new directory at %s, whose inode number its client cannot keep", e.path)
		}
	}
	return nil
}
