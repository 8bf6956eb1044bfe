package ninjabuild

import (
	"cmp"
	"context"
	"os"

	"allstop/internal/artifact"
	"allstop/internal/pb"
)

// concurrentDownloadCount hides the round trips of many outputs.
const concurrentDownloadCount = 32

// smallDownload is an artifact that is downloaded into memory, in a batch.
type smallDownload struct {
	description string
	useContent  func(content []byte) error
	result      chan<- error
}

// downloader fetches the artifacts of reports. One goroutine uses it.
type downloader struct {
	pool Pool
	// permits has an element for each request in flight.
	permits chan struct{}
	// refs is parallel to queue, which holds the downloads that startBatches has yet to start.
	refs  []*pb.ArtifactRef
	queue []smallDownload
}

// addReport starts or enqueues the downloads of r. startBatches must follow.
func (d *downloader) addReport(ctx context.Context, r *report) {
	r.downloadResults = make(chan error, 1+len(r.changes))
	enqueueDownload := func(ref *pb.ArtifactRef, description string, useContent func([]byte) error) {
		d.refs, d.queue = append(d.refs, ref), append(d.queue, smallDownload{description, useContent, r.downloadResults})
	}
	if r.accessRef == nil {
		r.downloadResults <- nil
	} else {
		enqueueDownload(r.accessRef, "the access list of "+r.edge.Outputs[0], r.decodeAccesses)
	}
	for index, change := range r.changes {
		switch ref, path := change.GetFile(), r.getStagingPath(index); {
		case ref == nil:
			r.downloadResults <- nil
		case artifact.IsSmall(ref) && !ref.Executable:
			enqueueDownload(ref, change.Path, func(content []byte) error {
				return cmp.Or(os.MkdirAll(getParent(path), 0o777), os.WriteFile(path, content, 0o644))
			})
		default:
			d.startRequest(func() { r.downloadResults <- d.pool.DownloadArtifact(ctx, ref, path) })
		}
	}
}

func (d *downloader) startRequest(request func()) {
	d.permits <- struct{}{}
	go func() {
		defer func() { <-d.permits }()
		request()
	}()
}

func (d *downloader) startBatches(ctx context.Context) {
	for len(d.refs) > 0 {
		count := max(artifact.CountBatch(d.refs), 1)
		refs, downloads := d.refs[:count], d.queue[:count]
		d.refs, d.queue = d.refs[count:], d.queue[count:]
		d.startRequest(func() {
			contents, err := d.pool.ReadArtifacts(ctx, refs, func(index int) string { return downloads[index].description })
			for index, download := range downloads {
				if err != nil {
					download.result <- err
				} else {
					download.result <- download.useContent(contents[index])
				}
			}
		})
	}
}
