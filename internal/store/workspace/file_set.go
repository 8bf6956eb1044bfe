// Package workspace scans the directory of a build program, uploads the resulting file set, and answers
// get_source and glob_sources from its manifest.
//
// In a Git checkout, a file set holds the files that Git tracks or would add; elsewhere, those that no
// .gitignore excludes. .allstopignore overrides both. A file set never holds anything outside the
// directory, and it holds a credential only if Git tracks that file or .allstopignore names it. It
// records what it leaves out. Paths are relative, with forward slashes.
package workspace

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"syscall"

	"google.golang.org/grpc"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/store/artifact"
)

// FileSet lists the files of a workspace with their digests. The content stays on disk; an
// operation that finds it changed fails. A FileSet is immutable.
type FileSet struct {
	directory       string              // absolute, without symbolic links
	files           []*pb.WorkspaceFile // sorted by path
	encodedManifest []byte
	regularFiles    []*pb.WorkspaceFile // those of files whose path has no link
	omissions       []Omission
	warnings        []string
}

// Filter returns those of the absolute paths of files that must be left out. omittedDirectories are those that the scan of root has not entered.
type Filter func(root string, files, omittedDirectories []string) (withheld []string, err error)

// ScanDirectory lists and hashes the files below directory. It checks the limits before it hashes.
func ScanDirectory(directory string, filters ...Filter) (*FileSet, error) {
	fileSet, err := scanDirectory(directory, scanLimits{limits.WorkspaceFileCount, limits.WorkspaceSize}, filters...)
	if err != nil {
		return nil, fmt.Errorf("scan workspace %s: %w", directory, err)
	}
	return fileSet, nil
}

// ListPaths returns the sorted paths of the file set's files.
func (s *FileSet) ListPaths() []string {
	paths := make([]string, len(s.files))
	for index, file := range s.files {
		paths[index] = file.GetPath()
	}
	return paths
}

// GetIndex returns the index of the file set's files.
func (s *FileSet) GetIndex() *Index {
	return &Index{files: s.files}
}

// ReadFile returns the content of a program file inside the workspace. The file may be an ignored
// one, since program files travel with the program.
func (s *FileSet) ReadFile(path string) ([]byte, error) {
	cleaned, err := cleanPath(path)
	if err != nil {
		return nil, err
	}
	target, err := resolveLinks(s.directory, cleaned)
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(s.directory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	content, err := readRegularFile(root.OpenFile(target, readFlags, 0))
	if err != nil {
		return nil, err
	}
	if index, found := findFile(s.files, cleaned); found {
		if digest := sha256.Sum256(content); !bytes.Equal(digest[:], s.files[index].GetArtifact().GetDigest()) {
			return nil, newChangeError(cleaned)
		}
	}
	return content, nil
}

// UploadFiles syncs the files and the manifest for the build that uploadID reserves, and returns the
// manifest's artifact. It sends only what the pool lacks, and may be repeated.
func (s *FileSet) UploadFiles(ctx context.Context, connection grpc.ClientConnInterface, uploadID string) (*pb.ArtifactRef, error) {
	root, err := os.OpenRoot(s.directory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	manifest := artifact.NewContentSource("workspace manifest", s.encodedManifest)
	sources := []artifact.Source{manifest}
	// A path that leads through a link has the content of one of these.
	for _, file := range s.regularFiles {
		sources = append(sources, artifact.Source{
			Name:     fmt.Sprintf("workspace file %q", file.GetPath()),
			Artifact: file.GetArtifact(),
			Open: func() (io.ReadCloser, error) {
				opened, _, err := openRegularFile(root, file.GetPath())
				return opened, err
			},
		})
	}
	if err := artifact.UploadSources(ctx, connection, uploadID, sources); err != nil {
		return nil, err
	}
	return manifest.Artifact, nil
}

// readFlags do not block on a named pipe.
const readFlags = os.O_RDONLY | syscall.O_NONBLOCK

// openRegularFile refuses other files.
func openRegularFile(root *os.Root, path string) (*os.File, os.FileInfo, error) {
	return checkRegularFile(root.OpenFile(path, readFlags, 0))
}

// checkRegularFile takes the results of an open, and closes a file that it refuses.
func checkRegularFile(file *os.File, err error) (*os.File, os.FileInfo, error) {
	if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%q is not a regular file", file.Name())
	}
	if err != nil {
		_ = file.Close()
		return nil, nil, err
	}
	return file, info, nil
}

// readRegularFile takes the results of an open, and closes the file.
func readRegularFile(file *os.File, err error) ([]byte, error) {
	file, info, err := checkRegularFile(file, err)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if info.Size() > limits.ReadSize {
		return nil, fmt.Errorf("%q has %d bytes, the limit is %d", file.Name(), info.Size(), limits.ReadSize)
	}
	return io.ReadAll(file)
}

func newChangeError(path string) error {
	return fmt.Errorf("workspace file %q changed while it was being read", path)
}
