package userfiles

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/exec/userfilecache"
)

const (
	stateFormatVersion = 1
	// maxQueriedPathCount bounds what the first answer to each node has from one file.
	maxQueriedPathCount = 1024
	// Beyond these numbers of files, a state keeps only those that the build has used.
	maxSharedFileCount  = 20_000
	maxProjectFileCount = 500_000
)

// stateFiles remembers digests and queries between builds. It is a cache: a file that cannot be read counts as empty.
type stateFiles struct {
	roots           []string
	project, shared *stateFile
}

type stateFile struct {
	path, user   string
	maxFileCount int
	loadOnce     sync.Once

	mutex sync.Mutex
	files map[string]*pb.HashedFile
	// usedPaths and queriedPaths are the sets of this build, and earlierQueries are those of earlier ones.
	usedPaths, queriedPaths map[string]bool
	earlierQueries          []string
	isModified              bool
}

func newStateFiles(config Config, roots []string) *stateFiles {
	sharedPath := config.SharedStatePath
	if sharedPath != "" {
		// One account may have several identities.
		sharedPath = fmt.Sprintf("%s-%.4x", sharedPath, sha256.Sum256([]byte(config.User)))
	}
	return &stateFiles{
		roots:   roots,
		project: &stateFile{path: config.StatePath, user: config.User, maxFileCount: maxProjectFileCount},
		shared:  &stateFile{path: sharedPath, user: config.User, maxFileCount: maxSharedFileCount},
	}
}

// lockFile returns the loaded file that covers path, with its mutex held.
func (s *stateFiles) lockFile(path string) *stateFile {
	if slices.ContainsFunc(s.roots, func(root string) bool { return filetree.IsWithin(path, root) }) {
		return s.project.lockContent()
	}
	return s.shared.lockContent()
}

func (f *stateFile) lockContent() *stateFile {
	f.loadOnce.Do(func() {
		f.files, f.usedPaths, f.queriedPaths = map[string]*pb.HashedFile{}, map[string]bool{}, map[string]bool{}
		state := &pb.FileState{}
		content, err := os.ReadFile(f.path)
		if err != nil || userfilecache.DecodeMessage(content, state) != nil || state.FormatVersion != stateFormatVersion || state.User != f.user {
			return
		}
		for _, file := range state.Files {
			f.files[file.Path] = file
		}
		f.earlierQueries = state.QueriedPaths
	})
	f.mutex.Lock()
	return f
}

// findFile returns nil unless the file at path had stamp when it was hashed.
func (s *stateFiles) findFile(path string, stamp filestamp.Stamp) *pb.HashedFile {
	f := s.lockFile(path)
	defer f.mutex.Unlock()
	file := f.files[path]
	if file.GetArtifact() == nil || stamp != (filestamp.Stamp{Device: file.Device, Inode: file.Inode, Mode: stamp.Mode, Size: file.Artifact.Size, ModifiedNs: file.ModifiedNs, ChangedNs: file.ChangedNs}) {
		return nil
	}
	f.usedPaths[path] = true
	return file
}

// rememberFile needs a stamp that is not racy.
func (s *stateFiles) rememberFile(path string, stamp filestamp.Stamp, proof []byte, ref *pb.ArtifactRef) {
	f := s.lockFile(path)
	defer f.mutex.Unlock()
	file := &pb.HashedFile{Path: path, Device: stamp.Device, Inode: stamp.Inode, ModifiedNs: stamp.ModifiedNs, ChangedNs: stamp.ChangedNs, Proof: proof, Artifact: ref}
	f.isModified = f.isModified || !file.EqualVT(f.files[path])
	f.files[path], f.usedPaths[path] = file, true
}

func (s *stateFiles) noteQuery(path string) {
	// Other directories belong to one project.
	f := s.project.lockContent()
	if userfilecache.IsSystemPath(path) {
		f.mutex.Unlock()
		f = s.lockFile(path)
	}
	defer f.mutex.Unlock()
	if len(f.queriedPaths) < maxQueriedPathCount {
		f.isModified = f.isModified || !f.queriedPaths[path] && !slices.Contains(f.earlierQueries, path)
		f.queriedPaths[path] = true
	}
}

// listQueriedPaths returns what the nodes of earlier builds have asked for.
func (s *stateFiles) listQueriedPaths() (paths []string) {
	for _, f := range []*stateFile{s.shared, s.project} {
		paths = append(paths, f.lockContent().earlierQueries...)
		f.mutex.Unlock()
	}
	return paths
}

func (s *stateFiles) saveFiles() error {
	_ = s.shared.saveContent() // An account need not have a writable home.
	return s.project.saveContent()
}

func (f *stateFile) saveContent() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isModified || f.path == "" {
		return nil
	}
	state := &pb.FileState{FormatVersion: stateFormatVersion, User: f.user, QueriedPaths: slices.Sorted(maps.Keys(f.queriedPaths))}
	for _, path := range f.earlierQueries {
		if !f.queriedPaths[path] && len(state.QueriedPaths) < maxQueriedPathCount {
			state.QueriedPaths = append(state.QueriedPaths, path)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(f.files)) {
		if len(f.files) <= f.maxFileCount || f.usedPaths[path] {
			state.Files = append(state.Files, f.files[path])
		}
	}
	if err := os.MkdirAll(filepath.Dir(f.path), 0o755); err != nil {
		return err
	}
	f.isModified = false
	return durablefile.ReplaceFile(f.path, userfilecache.EncodeMessage(state), 0o600)
}
