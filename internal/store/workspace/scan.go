package workspace

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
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

// candidate is a regular file that is in the file set unless its content is a credential.
type candidate struct {
	path             string
	admitsCredential bool
}

// scanner holds the state of one walk.
type scanner struct {
	root   *os.Root
	limits scanLimits
	// outerExclusions come from above the workspace. They restore nothing, and a rule within the workspace prevails.
	outerExclusions Exclusions

	candidates []candidate
	links      []string
	omissions  []Omission
	warnings   []string
	fileCount  int
	totalSize  int64
}

func scanDirectory(directory string, bounds scanLimits, filters ...Filter) (*FileSet, error) {
	directory, err := filetree.ResolveRealPath(directory)
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	s := &scanner{root: root, limits: bounds}
	if err := s.walkWorkspace(); err != nil {
		return nil, err
	}
	fileSet := &FileSet{directory: directory}
	if fileSet.regularFiles, err = s.hashCandidates(); err != nil {
		return nil, err
	}
	for _, filter := range filters {
		if fileSet.regularFiles, err = s.applyFilter(filter, fileSet.regularFiles); err != nil {
			return nil, err
		}
	}
	if fileSet.files, err = s.addLinks(fileSet.regularFiles); err != nil {
		return nil, err
	}
	slices.SortFunc(s.omissions, func(a, b Omission) int { return strings.Compare(a.Path, b.Path) })
	fileSet.omissions, fileSet.warnings = s.omissions, s.warnings
	fileSet.encodedManifest, err = filetree.EncodeWorkspaceManifest(fileSet.files)
	return fileSet, err
}

// applyFilter follows the hashing, so its verdict is never older than the content that can be uploaded.
func (s *scanner) applyFilter(filter Filter, files []*pb.WorkspaceFile) ([]*pb.WorkspaceFile, error) {
	var names, omittedDirectories []string
	for _, file := range files {
		names = append(names, s.getAbsolutePath(file.Path))
	}
	for _, omission := range s.omissions {
		if strings.HasSuffix(omission.Path, "/") {
			omittedDirectories = append(omittedDirectories, s.getAbsolutePath(omission.Path))
		}
	}
	withheld, err := filter(s.root.Name(), names, omittedDirectories)
	if err != nil {
		return nil, err
	}
	isWithheld := map[string]bool{}
	for _, name := range withheld {
		isWithheld[name] = true
	}
	return slices.DeleteFunc(files, func(file *pb.WorkspaceFile) bool {
		isOmitted := isWithheld[s.getAbsolutePath(file.Path)]
		if isOmitted {
			s.omitPath(file.Path, false, ReasonDerived)
		}
		return isOmitted
	}), nil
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
	reasons := make([]Reason, len(s.candidates))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for start := 0; start < len(files); start += hashBatchSize {
		group.Go(func() (err error) {
			buffer := make([]byte, hashBufferSize)
			for index := start; index < min(start+hashBatchSize, len(files)) && err == nil; index++ {
				files[index], reasons[index], err = hashFile(s.root, s.candidates[index], buffer)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, reason := range reasons {
		if reason != reasonNone {
			s.omitPath(s.candidates[index].path, false, reason)
		}
	}
	return filetree.SortFiles(slices.DeleteFunc(files, func(file *pb.WorkspaceFile) bool { return file == nil })), nil
}

// hashFile returns nil for a credential, with that reason, and for a file that is gone.
func hashFile(root *os.Root, source candidate, buffer []byte) (*pb.WorkspaceFile, Reason, error) {
	file, before, err := openRegularFile(root, source.path)
	if err != nil {
		return nil, reasonNone, ignoreDeletion(err)
	}
	defer file.Close()
	content := io.LimitReader(file, before.Size())
	headSize, err := io.ReadFull(content, buffer)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, reasonNone, err
	}
	if !source.admitsCredential && IsCredentialContent(buffer[:headSize]) {
		return nil, ReasonCredential, nil
	}
	hash := sha256.New()
	hash.Write(buffer[:headSize])
	tailSize, err := io.CopyBuffer(hash, content, buffer)
	if err != nil {
		return nil, reasonNone, err
	}
	after, err := file.Stat()
	if err != nil {
		return nil, reasonNone, err
	}
	if int64(headSize)+tailSize != after.Size() || !after.ModTime().Equal(before.ModTime()) {
		return nil, reasonNone, newChangeError(source.path)
	}
	ref := &pb.ArtifactRef{Digest: hash.Sum(nil), Size: after.Size(), Executable: after.Mode()&0o100 != 0}
	return &pb.WorkspaceFile{Path: source.path, Artifact: ref}, reasonNone, nil
}
