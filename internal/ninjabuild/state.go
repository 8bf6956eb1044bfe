package ninjabuild

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"os"
	"path"
	"slices"

	"github.com/gofrs/flock"

	"allstop/internal/pb"
)

const (
	// stateDirectory is relative to the build directory.
	stateDirectory = ".allstop"
	stateVersion   = 1
)

// state is the locked state file of a build directory. The file is an encoded pb.NinjaState followed by its CRC-32.
// Losing any of its updates only makes edges run again, so it is never synced.
type state struct {
	*pb.NinjaState
	// directory is the build directory: absolute, and without symbolic links.
	directory   string
	lock        *flock.Flock
	fileIndexes map[string]int
	// resolvedDirectories caches resolveOutput.
	resolvedDirectories map[string]string
	isModified          bool
}

func openState(directory string, acquireLock func(*flock.Flock) (bool, error)) (*state, error) {
	s := &state{NinjaState: &pb.NinjaState{FormatVersion: stateVersion}, directory: directory, resolvedDirectories: map[string]string{"/": "/"}}
	if err := os.MkdirAll(s.getPath(""), 0o777); err != nil {
		return nil, err
	}
	s.lock = flock.New(s.getPath("lock"))
	if isLocked, err := acquireLock(s.lock); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, fmt.Errorf("another allstop process is building in %s", directory)
	}
	if err := s.readFile(); err != nil {
		return nil, errors.Join(err, s.lock.Unlock())
	}
	if s.Records == nil {
		s.Records = map[string]*pb.NinjaRecord{}
	}
	if s.LocalEdges == nil {
		s.LocalEdges = map[string]string{}
	}
	s.indexFiles()
	return s, nil
}

func (s *state) getPath(name string) string { return path.Join(s.directory, stateDirectory, name) }

// readFile treats a damaged file as a missing one.
func (s *state) readFile() error {
	content, err := os.ReadFile(s.getPath("state"))
	if errors.Is(err, fs.ErrNotExist) {
		return os.WriteFile(s.getPath(".gitignore"), []byte("*\n"), 0o666)
	}
	size := len(content) - crc32.Size
	if err != nil || size < 0 || crc32.ChecksumIEEE(content[:size]) != binary.LittleEndian.Uint32(content[size:]) {
		return err
	}
	if err := s.UnmarshalVT(content[:size]); err != nil || s.FormatVersion != stateVersion {
		return fmt.Errorf("%s has format version %d, expected %d; remove it to build everything again", s.getPath("state"), s.FormatVersion, stateVersion)
	}
	return nil
}

func (s *state) indexFiles() {
	s.fileIndexes = make(map[string]int, len(s.Files))
	for index, file := range s.Files {
		s.fileIndexes[file.Path] = index
	}
}

// addFile returns the index of the absolute path filePath, which it adds as missing if it is new.
func (s *state) addFile(filePath string) int {
	index, found := s.fileIndexes[filePath]
	if !found {
		index, s.isModified = len(s.Files), true
		s.fileIndexes[filePath], s.Files = index, append(s.Files, &pb.NinjaFile{Path: filePath})
	}
	return index
}

// findFile returns nil if filePath has never been examined.
func (s *state) findFile(filePath string) *pb.NinjaFile {
	if index, found := s.fileIndexes[filePath]; found {
		return s.Files[index]
	}
	return nil
}

// Close saves the state and releases the lock.
func (s *state) Close() error {
	defer s.lock.Close()
	if !s.isModified {
		return nil
	}
	if len(s.Files) > 2*int(s.CompactedFileCount) {
		s.compactFiles()
	}
	content, err := s.MarshalVT()
	if err == nil {
		err = os.WriteFile(s.getPath("state.new"), binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content)), 0o666)
	}
	if err != nil {
		return err
	}
	return os.Rename(s.getPath("state.new"), s.getPath("state"))
}

// compactFiles removes the missing files that no record lists.
func (s *state) compactFiles() {
	var lists []*[]byte
	isListed := make([]bool, len(s.Files))
	for _, record := range s.Records {
		lists = append(lists, &record.Dependencies, &record.SideOutputs, &record.FailedLookups)
	}
	for _, list := range lists {
		for index := range decodeIndexes(*list) {
			isListed[index] = true
		}
	}
	var kept []*pb.NinjaFile
	newIndexes := make([]int, len(s.Files))
	for index, file := range s.Files {
		if newIndexes[index] = len(kept); isListed[index] || file.Kind != kindMissing {
			kept = append(kept, file)
		}
	}
	if len(kept) == len(s.Files) {
		lists = nil
	}
	forEachIndex(len(lists), func(listIndex int) {
		var indexes []int
		for index := range decodeIndexes(*lists[listIndex]) {
			indexes = append(indexes, newIndexes[index])
		}
		*lists[listIndex] = encodeIndexes(indexes)
	})
	s.Files, s.CompactedFileCount = kept, uint32(len(kept))
}

// encodeIndexes sorts indexes.
func encodeIndexes(indexes []int) (encoded []byte) {
	slices.Sort(indexes)
	previous := 0
	for _, index := range slices.Compact(indexes) {
		encoded, previous = binary.AppendUvarint(encoded, uint64(index-previous)), index
	}
	return encoded
}

func decodeIndexes(encoded []byte) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, rest := 0, encoded; len(rest) > 0; {
			difference, length := binary.Uvarint(rest)
			if index, rest = index+int(difference), rest[length:]; !yield(index) {
				return
			}
		}
	}
}
