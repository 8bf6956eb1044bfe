package ninjabuild

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/exec/intercept"
)

// maxLinkCount is Linux's limit for one lookup.
const maxLinkCount = 40

// pathRecord is the state of a path before the command's first call on it.
type pathRecord struct {
	exists     bool
	kind       pb.FileKind
	linkTarget string
	// isUsed is clear for a path that was only the ancestor of another.
	isUsed, isWritten bool
	listing           *pb.FileFact
}

// recorder gets the paths of a local command from the filter that nodes use. It is safe for concurrent use.
type recorder struct {
	mutex sync.Mutex
	paths map[string]*pathRecord
}

func newRecorder() *recorder { return &recorder{paths: map[string]*pathRecord{}} }

var factKindsByMode = map[fs.FileMode]pb.FileKind{
	0: pb.FileKind_FILE_KIND_REGULAR, fs.ModeDir: pb.FileKind_FILE_KIND_DIRECTORY, fs.ModeSymlink: pb.FileKind_FILE_KIND_LINK,
}

func readRecord(name string) *pathRecord {
	info, err := os.Lstat(name)
	if err != nil {
		return &pathRecord{}
	}
	record := &pathRecord{exists: true, kind: factKindsByMode[info.Mode().Type()]}
	if record.kind == pb.FileKind_FILE_KIND_LINK {
		record.linkTarget, _ = os.Readlink(name) // A link that has just vanished is not followed.
	}
	return record
}

// resolvePathLocked marks the links on the way as used. It returns no record for a path of the kernel, or a loop of links.
func (r *recorder) resolvePathLocked(name string, followsLink bool) (resolved string, record *pathRecord) {
	resolved, linkCount := "/", 0
	for pending := strings.Split(name, "/"); len(pending) > 0; {
		if resolved, pending = path.Join(resolved, pending[0]), pending[1:]; resolved == "/proc" || resolved == "/sys" || linkCount > maxLinkCount {
			return "", nil
		}
		if record = r.paths[resolved]; record == nil {
			record = readRecord(resolved)
			r.paths[resolved] = record
		}
		present := record
		if record.isWritten {
			present = readRecord(resolved)
		}
		switch {
		case !present.exists && slices.Contains(pending, ".."):
			return resolved, record
		case present.linkTarget != "" && (followsLink || len(pending) > 0):
			record.isUsed, linkCount, pending = true, linkCount+1, append(strings.Split(present.linkTarget, "/"), pending...)
			if resolved = path.Dir(resolved); path.IsAbs(present.linkTarget) {
				resolved = "/"
			}
		}
	}
	return resolved, record
}

func (r *recorder) HandlePath(_ int, name string, effect intercept.Effect) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	name, record := r.resolvePathLocked(name, effect&intercept.FollowsLink != 0)
	switch {
	case record == nil:
	// A call that writes to a directory, as with O_TMPFILE, leaves its entries alone.
	case effect&intercept.Relinks != 0, effect&intercept.Creates != 0 && !record.exists, effect&intercept.Writes != 0 && record.kind != pb.FileKind_FILE_KIND_DIRECTORY:
		record.isWritten = true
	case effect&intercept.Lists != 0 && record.listing == nil:
		entries, _ := os.ReadDir(name) // The command's own call fails too.
		record.listing = &pb.FileFact{Path: name}
		for _, entry := range entries {
			record.listing.Entries = append(record.listing.Entries, &pb.DirectoryEntry{Name: entry.Name(), Kind: factKindsByMode[entry.Type()]})
		}
	default:
		record.isUsed = true
	}
	return nil
}

// The command runs on the user's machine, so no other call needs an answer. After an unobservable one, the paths are a subset.

func (*recorder) HandleNetwork() error           { return nil }
func (*recorder) HandleMachineState(error) error { return nil }
func (*recorder) HandleUnobservable(error) error { return nil }

func (r *recorder) hasWrittenAncestorLocked(name string) bool {
	for ; name != "/"; name = path.Dir(name) {
		if r.paths[name].isWritten {
			return true
		}
	}
	return false
}

// fillResult sets the paths of result, and reports whether the host has allowed the observation. Changes get only their final kinds.
func (r *recorder) fillResult(result *Result) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for name, record := range r.paths {
		switch {
		case record.exists && record.kind == pb.FileKind_FILE_KIND_UNSPECIFIED:
			// A device, pipe or socket has no content.
		case record.isWritten:
			result.Changes = append(result.Changes, &pb.FileFact{Path: name, Kind: readRecord(name).kind})
		case r.hasWrittenAncestorLocked(name):
		case record.listing != nil:
			result.Listings = append(result.Listings, record.listing)
		case record.isUsed && record.exists:
			result.UsedPaths = append(result.UsedPaths, name)
		case record.isUsed:
			result.MissedPaths = append(result.MissedPaths, name)
		}
	}
	return len(r.paths) > 0
}
