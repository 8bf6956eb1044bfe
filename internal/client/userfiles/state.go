package userfiles

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/exec/userfilecache"
	"allstop/internal/store/workspace"
)

const (
	stateFormatVersion = 2
	// maxQueriedPathCount bounds what the first answer to each node has from one file.
	maxQueriedPathCount = 1024
	// Beyond these numbers of files, a state keeps only those that the build has used.
	maxSharedFileCount  = 20_000
	maxProjectFileCount = 500_000
)

var errPrivateKey = errors.New("it holds a private key")

// stateFiles remembers digests and queries between builds. It is a cache: a file that cannot be read counts as empty.
type stateFiles struct {
	roots           []string
	project, shared *stateFile
}

type stateFile struct {
	path, user   string
	maxFileCount int
	loadOnce     sync.Once
	files        filestamp.Cache[*pb.HashedFile]

	mutex sync.Mutex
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

// selectFile returns the loaded file that covers path.
func (s *stateFiles) selectFile(path string) *stateFile {
	if slices.ContainsFunc(s.roots, func(root string) bool { return filetree.IsWithin(path, root) }) {
		return s.project.loadContent()
	}
	return s.shared.loadContent()
}

func (f *stateFile) loadContent() *stateFile {
	f.loadOnce.Do(func() {
		f.usedPaths, f.queriedPaths = map[string]bool{}, map[string]bool{}
		state := &pb.FileState{}
		content, err := os.ReadFile(f.path)
		if err != nil || userfilecache.DecodeMessage(content, state) != nil || state.FormatVersion != stateFormatVersion || state.User != f.user {
			return
		}
		for _, file := range state.Files {
			stamp := filestamp.Stamp{Device: file.Device, Inode: file.Inode, Size: file.Artifact.GetSize(), ModifiedNs: file.ModifiedNs, ChangedNs: file.ChangedNs}
			if file.Artifact != nil && stamp.IsUnique() {
				f.files.AddValue(file.Path, stamp, file)
			}
		}
		f.earlierQueries = state.QueriedPaths
	})
	return f
}

func (f *stateFile) recordUse(path string, isModified bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.usedPaths[path], f.isModified = true, f.isModified || isModified
}

func newHashedFile(path string, stamp filestamp.Stamp, proof []byte, ref *pb.ArtifactRef) *pb.HashedFile {
	return &pb.HashedFile{Path: path, Device: stamp.Device, Inode: stamp.Inode, ModifiedNs: stamp.ModifiedNs, ChangedNs: stamp.ChangedNs, Proof: proof, Artifact: ref}
}

// hashFile returns the digest and proof of the regular file at path, which had stamp. The error may be errPrivateKey or filestamp.ErrChanged.
func (s *stateFiles) hashFile(path string, stamp filestamp.Stamp) (*pb.HashedFile, error) {
	f, isRead := s.selectFile(path), false
	hashed, err := f.files.ComputeValue(path, stamp, func(file *os.File) (*pb.HashedFile, error) {
		isRead = true
		hasher := userfilecache.NewHasher()
		// A procfs at another path has files of size 0 that do not end.
		hasKey, err := workspace.ContainsCredential(io.TeeReader(io.LimitReader(file, stamp.Size+1), hasher))
		if hasKey {
			err = errPrivateKey
		}
		digest, secret := hasher.FinishContent()
		return newHashedFile(path, stamp, secret.ComputeProof(f.user), &pb.ArtifactRef{Digest: digest, Size: stamp.Size}), err
	})
	f.recordUse(path, isRead && err == nil)
	return hashed, err
}

// findFile returns nil unless the file at path had stamp when it was hashed.
func (s *stateFiles) findFile(path string, stamp filestamp.Stamp) *pb.HashedFile {
	file, _ := s.selectFile(path).files.FindValue(path, stamp)
	return file
}

// rememberFile records the handle of a file's content. Any later write must give the file another stamp.
func (s *stateFiles) rememberFile(path string, stamp filestamp.Stamp, proof []byte, ref *pb.ArtifactRef) {
	f, file := s.selectFile(path), newHashedFile(path, stamp, proof, ref)
	f.recordUse(path, !file.EqualVT(s.findFile(path, stamp)))
	f.files.AddValue(path, stamp, file)
}

func (s *stateFiles) recordQuery(path string) {
	// Other directories belong to one project.
	f := s.project.loadContent()
	if userfilecache.IsSystemPath(path) {
		f = s.selectFile(path)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.queriedPaths) < maxQueriedPathCount {
		f.isModified = f.isModified || !f.queriedPaths[path] && !slices.Contains(f.earlierQueries, path)
		f.queriedPaths[path] = true
	}
}

// listQueriedPaths returns what the nodes of earlier builds have asked for.
func (s *stateFiles) listQueriedPaths() (paths []string) {
	for _, f := range []*stateFile{s.shared, s.project} {
		paths = append(paths, f.loadContent().earlierQueries...)
	}
	return paths
}

func (s *stateFiles) saveFiles() error {
	// An account need not have a writable home.
	if s.shared.path != "" && os.MkdirAll(filepath.Dir(s.shared.path), 0o755) == nil {
		_ = s.shared.saveContent()
	}
	// The build may have removed its directory, as distclean does.
	if err := s.project.saveContent(); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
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
	if state.Files = f.files.ListValues(); len(state.Files) > f.maxFileCount {
		state.Files = slices.DeleteFunc(state.Files, func(file *pb.HashedFile) bool { return !f.usedPaths[file.Path] })
	}
	slices.SortFunc(state.Files, func(a, b *pb.HashedFile) int { return strings.Compare(a.Path, b.Path) })
	f.isModified = false
	return durablefile.ReplaceFile(f.path, userfilecache.EncodeMessage(state), 0o600)
}
