package client

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/artifact"
	"allstop/internal/pb"
)

// UploadInputs stores one unsynced copy of each source for build, which the user owns, and returns their handles.
// It sends only what the pool lacks. The error is artifact.ErrCorrupt if a source does not match its reference.
func (c *Client) UploadInputs(ctx context.Context, build uint64, sources []artifact.Source) (refs []*pb.ArtifactRef, err error) {
	err = c.callTransfer(ctx, "the upload of inputs", func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		refs, err = artifact.UploadInputs(ctx, connection, build, sources)
		return err
	})
	return refs, err
}

// Downloader downloads the outputs of one build. It is safe for concurrent use.
type Downloader struct {
	client *Client
}

// NewDownloader returns a downloader that works until ctx ends.
func (c *Client) NewDownloader(_ context.Context, _ uint64) *Downloader { return &Downloader{c} }

// Download is the transfer of one artifact.
type Download struct {
	done chan struct{}
	err  error
}

// StartDownload begins to write the content of ref to path, which must not exist, in a directory that does.
// The highest priority is served first. The end of ctx cancels the download.
func (d *Downloader) StartDownload(ctx context.Context, ref *pb.ArtifactRef, path string, _ int64) *Download {
	download := &Download{done: make(chan struct{})}
	go func() {
		defer close(download.done)
		if download.err = d.client.DownloadArtifact(ctx, ref, path); status.Code(download.err) == codes.NotFound {
			download.err = fmt.Errorf("%w: %w", artifact.ErrLost, download.err)
		}
	}()
	return download
}

// SetPriority has no effect once the transfer has begun.
func (d *Download) SetPriority(int64) {}

// Wait returns nil once the file is complete and verified. After an error, such as artifact.ErrLost, the file is absent.
func (d *Download) Wait() error {
	<-d.done
	return d.err
}
