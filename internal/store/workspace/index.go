package workspace

import (
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/bmatcuk/doublestar/v4"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
)

// Index answers a build program's queries about the files of a file set.
// It is safe for concurrent use.
type Index struct {
	mutex sync.Mutex
	// readManifest is nil once files is set.
	readManifest func() ([]byte, error)
	files        []*pb.WorkspaceFile
	// memorySize is read without mutex, which a download holds.
	memorySize atomic.Int64
}

// fileOverhead approximates the memory of a decoded file, in addition to its encoding.
const fileOverhead = 224

// EstimateMemory returns the size of the files that the index has loaded. It never blocks, and i may be nil.
func (i *Index) EstimateMemory() int {
	if i == nil {
		return 0
	}
	return int(i.memorySize.Load())
}

// NewIndex returns an Index that calls readManifest on first use, and again after a failure.
func NewIndex(readManifest func() ([]byte, error)) *Index {
	return &Index{readManifest: readManifest}
}

// GetSource returns the artifact of the file with a workspace-relative path. The caller must not
// modify it. The error wraps fs.ErrNotExist if the file set has no such file.
func (i *Index) GetSource(sourcePath string) (*pb.ArtifactRef, error) {
	cleaned, err := cleanPath(sourcePath)
	if err != nil {
		return nil, err
	}
	files, err := i.ListFiles()
	if err != nil {
		return nil, err
	}
	index, found := findFile(files, cleaned)
	if !found {
		return nil, fmt.Errorf("%q: %w in the workspace; `allstop workspace` lists the files that are not uploaded",
			sourcePath, fs.ErrNotExist)
	}
	return files[index].GetArtifact(), nil
}

// GlobSources returns the sorted paths that match any of patterns. "**" matches any number of
// directories.
func (i *Index) GlobSources(patterns []string) ([]string, error) {
	files, err := i.ListFiles()
	if err != nil {
		return nil, err
	}
	var matches []string
	for _, pattern := range patterns {
		cleaned, err := cleanPath(pattern)
		if err != nil {
			return nil, err
		}
		if !doublestar.ValidatePattern(cleaned) {
			return nil, fmt.Errorf("%q: %w", pattern, doublestar.ErrBadPattern)
		}
		prefix := cleaned
		if index := strings.IndexAny(cleaned, `*?[{\`); index >= 0 {
			prefix = cleaned[:index]
		}
		for _, file := range selectFiles(files, prefix) {
			if doublestar.MatchUnvalidated(cleaned, file.GetPath()) {
				matches = append(matches, file.GetPath())
			}
		}
	}
	slices.Sort(matches)
	return slices.Compact(matches), nil
}

// ListFiles returns all files, sorted by path. The caller must not modify them.
func (i *Index) ListFiles() ([]*pb.WorkspaceFile, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.readManifest != nil {
		encoded, err := i.readManifest()
		if err != nil {
			return nil, fmt.Errorf("read workspace manifest: %w", err)
		}
		if i.files, err = filetree.ParseWorkspaceManifest(encoded); err != nil {
			return nil, fmt.Errorf("decode workspace manifest: %w", err)
		}
		i.readManifest = nil
		i.memorySize.Store(int64(len(encoded) + len(i.files)*fileOverhead))
	}
	return i.files, nil
}

// findFile is a binary search in files, which are sorted by path.
func findFile(files []*pb.WorkspaceFile, filePath string) (index int, found bool) {
	return slices.BinarySearchFunc(files, filePath, func(file *pb.WorkspaceFile, target string) int {
		return strings.Compare(file.GetPath(), target)
	})
}

// selectFiles returns the files whose path starts with prefix.
func selectFiles(files []*pb.WorkspaceFile, prefix string) []*pb.WorkspaceFile {
	start, _ := findFile(files, prefix)
	end := start
	for end < len(files) && strings.HasPrefix(files[end].GetPath(), prefix) {
		end++
	}
	return files[start:end]
}

// cleanPath normalizes a slash-separated path, and refuses one that leaves the workspace.
func cleanPath(relativePath string) (string, error) {
	cleaned := path.Clean(relativePath)
	if !fs.ValidPath(cleaned) {
		return "", fmt.Errorf("path %q is outside the workspace or not valid UTF-8", relativePath)
	}
	return cleaned, nil
}
