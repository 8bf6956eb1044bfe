package fileview

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// maxTemporaryFactSize bounds the encoding of pb.FileReport.TemporaryFiles.
const maxTemporaryFactSize = limits.ValueSize / 8

// StoreTemporaryFiles returns pb.FileReport.TemporaryFiles for a test that has ended, and whose TMPDIR is at diskPath.
// It passes each regular file to storeFile. With an error, the result is incomplete.
func (s *Session) StoreTemporaryFiles(diskPath string, storeFile func(*os.File) (*pb.ArtifactRef, error)) (files []*pb.FileFact, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.usedNetwork {
		return nil, nil
	}
	// The command may have replaced diskPath itself with a link.
	root, err := os.OpenRoot(filepath.Dir(diskPath))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	var contentSize int64
	var sizeErr error
	scanner := &changeScanner{upper: root, skipsUnreadable: true, handleFile: func(change *pb.FileFact, file *os.File) (err error) {
		if change.Size > limits.TemporaryCopySize-contentSize {
			sizeErr = fmt.Errorf("%q exceeds the total limit of %d bytes", change.Path[1:], limits.TemporaryCopySize)
			return nil
		}
		contentSize += change.Size
		change.Artifact, err = storeFile(file)
		return err
	}}
	err = scanner.scanDirectory(filepath.Base(diskPath), "", nil, false)
	factSize := 0
	for _, change := range scanner.changes {
		if factSize += change.SizeVT(); factSize > maxTemporaryFactSize {
			return files, fmt.Errorf("the list of %d files exceeds the limit of %d bytes", len(scanner.changes), maxTemporaryFactSize)
		}
		if !isRegular(change) || change.Artifact != nil {
			files = append(files, change)
		}
	}
	return files, cmp.Or(err, sizeErr, scanner.permissionErr)
}
