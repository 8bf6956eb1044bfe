package artifact

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

const (
	// downloadWindowSize bounds the content that is requested and not yet written. A request counts for at least minRequestCost.
	downloadWindowSize = 64 << 20
	minRequestCost     = 512 << 10
)

// Downloader downloads the flushed outputs of one build from their holders. It divides large ones into ranges, requests small
// ones of one holder together, and spreads the requests over the gateways. It is safe for concurrent use.
type Downloader struct {
	ctx         context.Context
	callGateway GatewayCaller
	build       ids.Build

	mutex sync.Mutex
	// queue holds the downloads with ranges that have not been requested.
	queue downloadQueue
	// smallDownloads holds the small ones among them by holder, oldest first, and some that have left the queue.
	smallDownloads map[ids.Node][]*Download
	startedCount   uint64
	windowUsage    int64
}

// NewDownloader returns a downloader that works until ctx ends.
func NewDownloader(ctx context.Context, callGateway GatewayCaller, build ids.Build) *Downloader {
	return &Downloader{ctx: ctx, callGateway: callGateway, build: build, smallDownloads: map[ids.Node][]*Download{}}
}

// Download is the transfer of one artifact.
type Download struct {
	downloader *Downloader
	id         contentID
	holder     ids.Node
	// ranges receives each range when it is requested, and never blocks.
	ranges chan *requestedRange
	done   chan struct{}
	err    error // valid once done is closed

	// The downloader's mutex guards these fields. queueIndex is -1 outside the queue.
	priority, requestedSize, windowUsage int64
	sequence                             uint64
	queueIndex                           int
}

type requestedRange struct {
	// cost is its share of the window.
	cost   int64
	done   chan struct{}
	result *pb.RangeContent
	err    error
}

// StartDownload begins to write the content of ref to path, which must not exist, in a directory that does.
// The highest priority is served first, and equal ones in order. The end of ctx cancels the download.
func (d *Downloader) StartDownload(ctx context.Context, ref *pb.ArtifactRef, path string, priority int64) *Download {
	id, err := parseRef(ref)
	download := &Download{downloader: d, id: id, holder: ref.GetNode(), done: make(chan struct{}), err: err, priority: priority, queueIndex: -1}
	if err != nil {
		close(download.done)
		return download
	}
	download.ranges = make(chan *requestedRange, id.size/rangeSize+1)
	d.updateQueue(func() {
		d.startedCount++
		download.sequence = d.startedCount
		if heap.Push(&d.queue, download); id.size <= maxBatchedSize {
			d.smallDownloads[download.holder] = append(d.smallDownloads[download.holder], download)
		}
	})
	go func() {
		defer close(download.done)
		download.err = download.writeFile(ctx, path, ref.GetExecutable())
		d.updateQueue(func() {
			if d.windowUsage -= download.windowUsage; download.queueIndex >= 0 {
				heap.Remove(&d.queue, download.queueIndex)
			}
		})
	}()
	return download
}

// SetPriority applies to the ranges that have not been requested.
func (d *Download) SetPriority(priority int64) {
	d.downloader.updateQueue(func() {
		if d.priority = priority; d.queueIndex >= 0 {
			heap.Fix(&d.downloader.queue, d.queueIndex)
		}
	})
}

// Wait returns nil once the file is complete and verified. After an error the file is absent. The error is ErrLost
// if the holder is dead or has no intact copy, and ErrUnreachable if it is alive but has not answered for 20 s.
func (d *Download) Wait() error {
	<-d.done
	return d.err
}

// writeFile opens the file only when the first range has arrived, so the window also bounds the descriptors.
func (d *Download) writeFile(ctx context.Context, path string, isExecutable bool) error {
	next, err := d.waitForRange(ctx)
	if err != nil {
		return err
	}
	err = createFile(path, isExecutable, func(file io.Writer) (err error) {
		hashed := newHashingWriter(file)
		for endOffset := int64(rangeSize); err == nil; endOffset += rangeSize {
			if err = handleChunks(next.result.GetChunks(), newChunkDecoder(hashed)); err != nil || endOffset >= d.id.size {
				break
			}
			d.downloader.updateQueue(func() { d.addWindowUsage(-next.cost) })
			next, err = d.waitForRange(ctx)
		}
		actual, writeError := hashed.finishContent()
		return cmp.Or(err, writeError, d.id.checkMatch(actual))
	})
	if errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: the copy on %s is damaged: %w", ErrLost, d.holder, err)
	}
	return err
}

func (d *Download) waitForRange(ctx context.Context) (next *requestedRange, err error) {
	select {
	case next = <-d.ranges:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case <-next.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if next.result.GetIsLost() {
		return nil, newUnpinnedError(claimKey{build: d.downloader.build, id: d.id, hint: locationHint{node: d.holder}})
	}
	return next, next.err
}

func (d *Download) addWindowUsage(size int64) {
	d.windowUsage += size
	d.downloader.windowUsage += size
}

// updateQueue calls update with the mutex held, and then sends the requests that fit into the window.
func (d *Downloader) updateQueue(update func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for update(); len(d.queue) > 0 && d.windowUsage < downloadWindowSize; {
		d.startRequestLocked(d.queue[0])
	}
}

// startRequestLocked requests the next range of first, and the small downloads of its holder that fit beside it.
func (d *Downloader) startRequestLocked(first *Download) {
	request := &pb.ReadRangesRequest{Build: d.build, Holder: first.holder}
	// A holder has one gateway, except that the ranges of a large artifact use all of them.
	affinity := membership.HashName(first.holder) + uint64(first.requestedSize/rangeSize)
	var ranges []*requestedRange
	var totalLength int64
	addRange := func(download *Download, minCost int64) {
		length := min(download.id.size-download.requestedSize, rangeSize)
		request.Ranges = append(request.Ranges, &pb.ArtifactRange{
			Digest: download.id.digest[:], Size: download.id.size, Offset: download.requestedSize, Length: uint32(length),
		})
		requested := &requestedRange{cost: max(length, minCost), done: make(chan struct{})}
		ranges, totalLength = append(ranges, requested), totalLength+length
		download.addWindowUsage(requested.cost)
		download.ranges <- requested
		if download.requestedSize += length; download.requestedSize == download.id.size {
			heap.Remove(&d.queue, download.queueIndex)
		}
	}
	addRange(first, minRequestCost)
	small := d.smallDownloads[first.holder]
	for ; len(small) > 0 && len(ranges) < maxBatchCount && totalLength < maxBatchSize; small = small[1:] {
		if small[0].queueIndex >= 0 {
			addRange(small[0], minRequestCost/16)
		}
	}
	d.smallDownloads[first.holder] = small
	go func() {
		response, err := d.sendRequest(affinity, request)
		for index, requested := range ranges {
			if requested.err = err; err == nil {
				requested.result = response.Ranges[index]
			}
			close(requested.done)
		}
	}()
}

func (d *Downloader) sendRequest(affinity uint64, request *pb.ReadRangesRequest) (response *pb.ReadRangesResponse, err error) {
	err = d.callGateway(d.ctx, affinity, func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		response, err = pb.NewArtifactGatewayServiceClient(connection).DownloadRanges(ctx, request)
		return err
	})
	switch status.Code(err) {
	case codes.OK:
		return response, checkRanges(request, response)
	case codes.NotFound:
		return nil, newDeadHolderError(request.Holder)
	case codes.Aborted:
		return nil, newSilentHolderError(request.Holder, controllerWaitTimeout)
	}
	return nil, err
}

// downloadQueue implements heap.Interface.
type downloadQueue []*Download

func (q downloadQueue) Len() int { return len(q) }

func (q downloadQueue) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(q[j].priority, q[i].priority), cmp.Compare(q[i].sequence, q[j].sequence)) < 0
}

func (q downloadQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].queueIndex, q[j].queueIndex = i, j
}

func (q *downloadQueue) Push(element any) {
	download := element.(*Download)
	download.queueIndex, *q = len(*q), append(*q, download)
}

func (q *downloadQueue) Pop() any {
	last := (*q)[len(*q)-1]
	last.queueIndex, *q = -1, (*q)[:len(*q)-1]
	return last
}
