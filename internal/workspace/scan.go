package workspace

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"allstop/internal/limits"
	"allstop/internal/pb"
)

const (
	// hashBufferSize is the size of reads. The first read of a file is checked for credentials.
	hashBufferSize = 64 << 10
	// hashBatchSize is the number of files that share a goroutine and a buffer.
	hashBatchSize = 16
)

type scanLimits struct {
	fileCount int
	size      int64
}

// candidate is a regular file that is in the snapshot unless its content is a credential.
type candidate struct {
	path             string
	admitsCredential bool
}

// scanner holds the state of one walk.
type scanner struct {
	root   *os.Root
	limits scanLimits

	candidates []candidate
	links      []string
	fileCount  int
	totalSize  int64
}

func scanDirectory(directory string, bounds scanLimits) (*Snapshot, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if directory, err = filepath.EvalSymlinks(directory); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	s := &scanner{root: root, limits: bounds}
	if err := s.walkDirectory(".", nil); err != nil {
		return nil, err
	}
	snapshot := &Snapshot{directory: directory, manifest: &pb.WorkspaceManifest{FormatVersion: manifestVersion}}
	if snapshot.regularFiles, err = s.hashCandidates(); err != nil {
		return nil, err
	}
	if snapshot.manifest.Files, err = s.addLinks(snapshot.regularFiles); err != nil {
		return nil, err
	}
	if size := snapshot.manifest.SizeVT(); size > limits.ReadSize {
		return nil, fmt.Errorf("the list of files has %d bytes, the limit is %d", size, limits.ReadSize)
	}
	snapshot.encodedManifest, err = snapshot.manifest.MarshalVT()
	return snapshot, err
}

// walkDirectory collects the entries of directory that rules and its own ignore files admit.
func (s *scanner) walkDirectory(directory string, rules []ignoreRule) error {
	entries, err := fs.ReadDir(s.root.FS(), directory)
	if err != nil {
		return err
	}
	entries = removeClusterData(entries)
	for _, name := range []string{gitIgnoreName, allstopIgnoreName} {
		if hasRegularFile(entries, name) {
			content, err := readRegularFile(s.root, path.Join(directory, name))
			if err != nil {
				return err
			}
			rules = slices.Concat(rules, parseIgnoreFile(path.Join(directory, name), string(content)))
		}
	}
	for _, entry := range entries {
		if err := s.visitEntry(path.Join(directory, entry.Name()), entry, rules); err != nil {
			return err
		}
	}
	return nil
}

func hasRegularFile(entries []fs.DirEntry, name string) bool {
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == name && entry.Type().IsRegular() })
}

func (s *scanner) visitEntry(entryPath string, entry fs.DirEntry, rules []ignoreRule) error {
	rule := findRule(rules, entryPath, entry.IsDir())
	admitsCredential := rule != nil && rule.admitsCredential
	switch {
	case rule != nil && !rule.isNegated, isMetadataName(entry.Name()), isCredentialName(entry.Name()) && !admitsCredential:
		return nil
	case !utf8.ValidString(entryPath):
		return fmt.Errorf("file name %q is not valid UTF-8; rename it or list it in %s", entryPath, allstopIgnoreName)
	case entry.IsDir():
		return s.walkDirectory(entryPath, rules)
	case entry.Type() == fs.ModeSymlink:
		s.links = append(s.links, entryPath)
	case entry.Type().IsRegular():
		info, err := entry.Info()
		if err != nil {
			return ignoreDeletion(err)
		}
		s.candidates = append(s.candidates, candidate{entryPath, admitsCredential})
		return s.countFile(entryPath, info.Size())
	}
	return nil
}

// ignoreDeletion accepts that a file which was listed is gone, as editors' temporary files often are.
func ignoreDeletion(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (s *scanner) countFile(filePath string, size int64) error {
	s.fileCount++
	s.totalSize += size
	if s.fileCount > s.limits.fileCount {
		return fmt.Errorf("%q is file number %d, the limit is %d files; exclude files in %s", filePath, s.fileCount, s.limits.fileCount, allstopIgnoreName)
	}
	if s.totalSize > s.limits.size {
		return fmt.Errorf("%q brings the total size to %d bytes, the limit is %d; exclude files in %s", filePath, s.totalSize, s.limits.size, allstopIgnoreName)
	}
	return nil
}

// hashCandidates returns the candidates that are not credentials, sorted by path.
func (s *scanner) hashCandidates() ([]*pb.WorkspaceFile, error) {
	files := make([]*pb.WorkspaceFile, len(s.candidates))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for start := 0; start < len(files); start += hashBatchSize {
		group.Go(func() (err error) {
			buffer := make([]byte, hashBufferSize)
			for index := start; index < min(start+hashBatchSize, len(files)) && err == nil; index++ {
				files[index], err = hashFile(s.root, s.candidates[index], buffer)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return sortFiles(slices.DeleteFunc(files, func(file *pb.WorkspaceFile) bool { return file == nil })), nil
}

// hashFile returns nil for a credential or a file that is gone.
func hashFile(root *os.Root, source candidate, buffer []byte) (*pb.WorkspaceFile, error) {
	file, before, err := openRegularFile(root, source.path)
	if err != nil {
		return nil, ignoreDeletion(err)
	}
	defer file.Close()
	content := io.LimitReader(file, before.Size())
	headSize, err := io.ReadFull(content, buffer)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	}
	if !source.admitsCredential && isCredentialContent(buffer[:headSize]) {
		return nil, nil
	}
	hash := sha256.New()
	hash.Write(buffer[:headSize])
	tailSize, err := io.CopyBuffer(hash, content, buffer)
	if err != nil {
		return nil, err
	}
	after, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if int64(headSize)+tailSize != after.Size() || !after.ModTime().Equal(before.ModTime()) {
		return nil, newChangeError(source.path)
	}
	ref := &pb.ArtifactRef{Digest: hash.Sum(nil), Size: after.Size(), Executable: after.Mode()&0o100 != 0}
	return &pb.WorkspaceFile{Path: source.path, Artifact: ref}, nil
}

// addLinks returns regularFiles and the paths that lead to them through links. A link adds only
// what the snapshot already holds, so it exposes nothing that is excluded. A link to a directory
// is not followed from within another linked directory, which rules out cycles.
func (s *scanner) addLinks(regularFiles []*pb.WorkspaceFile) ([]*pb.WorkspaceFile, error) {
	files := slices.Clone(regularFiles)
	addAlias := func(aliasPath string, target *pb.WorkspaceFile) error {
		files = append(files, &pb.WorkspaceFile{Path: aliasPath, Artifact: target.GetArtifact()})
		return s.countFile(aliasPath, 0)
	}
	directoryTargets := map[string]string{}
	for _, link := range s.links {
		target, err := resolveLinks(s.root.Name(), link)
		if err != nil {
			continue // dangling, cyclic or escaping
		}
		if index, found := findFile(regularFiles, target); !found {
			directoryTargets[link] = strings.TrimPrefix(target+"/", "./")
		} else if err := addAlias(link, regularFiles[index]); err != nil {
			return nil, err
		}
	}
	direct := sortFiles(files)
	for link, prefix := range directoryTargets {
		for _, file := range selectFiles(direct, prefix) {
			if err := addAlias(path.Join(link, file.GetPath()[len(prefix):]), file); err != nil {
				return nil, err
			}
		}
	}
	return sortFiles(files), nil
}

func sortFiles(files []*pb.WorkspaceFile) []*pb.WorkspaceFile {
	slices.SortFunc(files, func(a, b *pb.WorkspaceFile) int { return strings.Compare(a.GetPath(), b.GetPath()) })
	return files
}
