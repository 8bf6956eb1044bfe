package exclusion

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
)

// maxWatchedPathCount bounds the excluded files and directories that a watchSet visits.
const maxWatchedPathCount = 100_000

type inodeID struct{ device, inode uint64 }

// event is one of a notifier. name and isDirectory describe the new entry of a watched directory.
type event struct {
	descriptor                  int
	name                        string
	isDirectory, isWatchRemoved bool
}

// watchSet learns from the kernel whether any process opens or renames one of a set of inodes, by whichever path.
type watchSet struct {
	notifier notifier
	// sharedPath is the directory of the shared records, or "".
	sharedPath string
	// inodes is keyed by watch descriptor, and descriptors is its inverse.
	inodes      map[int]inodeID
	descriptors map[inodeID]int
	listings    map[string]listing
	// isIncomplete is set once an inode could not be watched.
	isIncomplete bool
}

// isClientFile reports whether the client itself opens the file during a build. A watch on it would taint every command.
func (s *watchSet) isClientFile(name string) bool {
	return isStatePath(name) || s.sharedPath != "" && filetree.IsWithin(name, s.sharedPath) ||
		isNinjaLog(path.Base(name)) || path.Base(name) == ignoreFileName
}

// isStatePath reports whether name is in the state directory of any build directory.
func isStatePath(name string) bool { return strings.Contains(name+"/", "/"+stateDirectory+"/") }

func isNinjaLog(baseName string) bool {
	return slices.Contains([]string{".ninja_log", ".ninja_deps", ".ninja_lock"}, baseName)
}

func (s *watchSet) isWatched(stamp filestamp.Stamp) bool {
	_, exists := s.descriptors[inodeID{stamp.Device, stamp.Inode}]
	return exists
}

func (s *watchSet) addFile(name string, stamp filestamp.Stamp) (isNew bool) {
	descriptor, err := s.notifier.addWatch(name)
	if err != nil {
		// A watch needs the same permission as a read.
		s.isIncomplete = s.isIncomplete || !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission)
		return true
	}
	_, exists := s.inodes[descriptor]
	id := inodeID{stamp.Device, stamp.Inode}
	s.inodes[descriptor], s.descriptors[id] = id, descriptor
	return !exists
}

func (s *watchSet) removeWatch(descriptor int) {
	// A new file may already have the number of a deleted inode.
	if id := s.inodes[descriptor]; s.descriptors[id] == descriptor {
		delete(s.descriptors, id)
	}
	delete(s.inodes, descriptor)
}

// addTree watches the files at or below top, and passes the new ones to handleFile. It enters no mount, which may not respond.
func (s *watchSet) addTree(top string, handleFile func(string, filestamp.Stamp)) {
	if len(s.listings) >= maxWatchedPathCount {
		s.isIncomplete = true
		return
	}
	current, stamp := s.listings[top], filestamp.ReadStamp(top)
	if current.stamp != stamp && !s.isClientFile(top) {
		if current = (listing{}); !stamp.IsRacy() {
			current.stamp = stamp
		}
		if stamp.IsDirectory() {
			current.directories = s.addEntries(top, handleFile)
		} else if stamp.IsRegular() && s.addFile(top, stamp) {
			handleFile(top, stamp)
		}
		s.listings[top] = current
	}
	for _, child := range current.directories {
		s.addTree(child, handleFile)
	}
}

func (s *watchSet) addEntries(directory string, handleFile func(string, filestamp.Stamp)) (subdirectories []string) {
	entries, err := readDirectory(directory)
	s.isIncomplete = s.isIncomplete || err != nil
	for _, entry := range entries {
		switch name := path.Join(directory, entry.Name()); {
		case entry.Type().IsRegular():
			s.addTree(name, handleFile)
		case !entry.IsDir():
		case isMountPoint(name):
			s.isIncomplete = true
		default:
			subdirectories = append(subdirectories, name)
		}
	}
	return subdirectories
}

// pollReads reports whether a watched inode may have been read since the last call. A missing watch or a lost event counts as a read.
func (s *watchSet) pollReads() (hasRead bool) {
	isComplete := s.notifier.readEvents(func(e event) {
		if _, exists := s.inodes[e.descriptor]; exists && e.isWatchRemoved {
			s.removeWatch(e.descriptor)
		} else if exists {
			hasRead = true
		}
	})
	return hasRead || !isComplete || s.isIncomplete
}
