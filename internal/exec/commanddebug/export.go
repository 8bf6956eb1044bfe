package commanddebug

import (
	"bufio"
	"context"
	"errors"
	"os"
	"path/filepath"

	"allstop/internal/base/pb"
	"allstop/internal/base/removal"
	"allstop/internal/store/archive"
)

// sendExport writes the archive of the subject's export to the session's stdout.
func (s *session) sendExport(ctx context.Context, parent string) (err error) {
	directory, err := os.MkdirTemp(parent, "export-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, removal.RemoveTree(directory)) }()
	if err := s.subject.Command.ReadStableFiles(func() error { return s.subject.WriteExport(ctx, directory) }); err != nil {
		return err
	}
	if err := s.sendOutput(&pb.SessionOutput{}); err != nil {
		return err
	}
	output := bufio.NewWriterSize(outputWriter{session: s}, outputChunkSize)
	root, err := os.OpenRoot(parent)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := archive.WriteDirectoryWithMetadata(output, archive.RootFS{Root: root}, filepath.Base(directory), root.Open); err != nil {
		return err
	}
	return output.Flush()
}
