package artifact

import (
	"context"
	"io"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// ScanArtifact gives scan the content of ref, of any size. It calls scan again if a copy is damaged.
// The content of the last call is verified if the result is nil.
func (s *Service) ScanArtifact(ctx context.Context, build ids.Build, ref *pb.ArtifactRef, scan func(content io.Reader)) error {
	id, err := parseRef(ref)
	if err != nil {
		return err
	}
	return s.useContent(ctx, id, build, getHint(ref), func(write contentWriter) error {
		reader, writer := io.Pipe()
		written := make(chan error, 1)
		go func() {
			written <- write(writer)
			writer.Close()
		}()
		scan(reader)
		_, _ = io.Copy(io.Discard, reader) // The pipe has no errors.
		return <-written
	})
}
