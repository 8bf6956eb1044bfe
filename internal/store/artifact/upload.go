package artifact

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
)

const (
	// reuseBatchCount bounds the artifacts of one gateway request.
	reuseBatchCount = 4096
	// uploadBatchCount and uploadBatchSize end a request with content.
	uploadBatchCount = 1024
	uploadBatchSize  = 4 << 20
	// uploadConcurrency bounds the requests of one upload that are in flight.
	uploadConcurrency = 4
	// reuseSize is the largest upload that is sent without first asking what the pool has.
	reuseSize = 32 << 10
	// maxPlacementCount bounds how often an upload of inputs turns to other nodes.
	maxPlacementCount = 8
)

// Source is content to upload.
type Source struct {
	// Name identifies the source in errors.
	Name     string
	Artifact *pb.ArtifactRef
	Open     func() (io.ReadCloser, error)
}

// NewContentSource returns the source of content, which must not change.
func NewContentSource(name string, content []byte) Source {
	digest := sha256.Sum256(content)
	return Source{
		Name: name, Artifact: &pb.ArtifactRef{Digest: digest[:], Size: int64(len(content))},
		Open: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil },
	}
}

// GatewayCaller runs call, which is idempotent, on a controller, and again on another after the gRPC code
// UNAVAILABLE. Calls with different affinities are spread over the controllers.
type GatewayCaller = func(ctx context.Context, affinity uint64, call func(context.Context, grpc.ClientConnInterface) error) error

// UploadSources syncs sources, through a gateway, for the build that uploadID reserves. It sends only
// what the pool lacks, so it may be repeated after the gRPC code UNAVAILABLE. It returns ErrCorrupt
// if the content of a source does not match its reference.
func UploadSources(ctx context.Context, connection grpc.ClientConnInterface, uploadID string, sources []Source) error {
	u := &uploader{pb.NewArtifactGatewayServiceClient(connection), uploadID}
	missing, err := removeDuplicates(sources)
	if err == nil && sumSizes(listRefs(missing)) > reuseSize {
		missing, err = selectMissing(ctx, missing, u.reuseSources)
	}
	if err != nil {
		return err
	}
	var small []Source
	var batches [][]Source
	for _, source := range missing {
		if source.Artifact.GetSize() > inlineSize {
			batches = append(batches, []Source{source})
		} else {
			small = append(small, source)
		}
	}
	return forEachBatch(ctx, append(batches, splitSources(small)...), func(ctx context.Context, batch []Source) error {
		if batch[0].Artifact.GetSize() > inlineSize {
			return u.sendStream(ctx, batch[0])
		}
		return u.sendBatch(ctx, batch)
	})
}

type uploader struct {
	client   pb.ArtifactGatewayServiceClient
	uploadID string
}

func (u *uploader) reuseSources(ctx context.Context, sources []Source) (missingIndexes []uint32, err error) {
	request := &pb.UploadRequest{UploadId: u.uploadID}
	for _, source := range sources {
		request.Artifacts = append(request.Artifacts, &pb.UploadedArtifact{Artifact: source.Artifact})
	}
	response, err := u.client.Reuse(ctx, request)
	return response.GetMissingIndexes(), err
}

func (u *uploader) sendBatch(ctx context.Context, sources []Source) error {
	request := &pb.UploadRequest{UploadId: u.uploadID}
	for _, source := range sources {
		uploaded := &pb.UploadedArtifact{Artifact: source.Artifact}
		err := encodeSources([]Source{source}, func(chunk *pb.ArtifactChunk) error {
			uploaded.Chunks = appendChunk(uploaded.Chunks, chunk)
			return nil
		})
		if err != nil {
			return err
		}
		request.Artifacts = append(request.Artifacts, uploaded)
	}
	_, err := u.client.UploadBatch(ctx, request)
	return err
}

func (u *uploader) sendStream(ctx context.Context, source Source) error {
	return streamSources(ctx, u.client.UploadStream, &pb.WriteArtifactRequest{UploadId: u.uploadID}, []Source{source})
}

func streamSources(ctx context.Context, open func(context.Context, ...grpc.CallOption) (uploadSender, error), header *pb.WriteArtifactRequest, sources []Source) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := open(ctx)
	if err != nil {
		return err
	}
	header.Artifacts = listRefs(sources)
	return sendUpload(stream, header, func(handle chunkHandler) error { return encodeSources(sources, handle) })
}

// UploadInputs stores one unsynced copy of each source for build, which the user owns, and returns their handles. It sends
// only what the pool lacks. If the reference of a source is an earlier handle, the copy that it names is reused.
// The error is ErrCorrupt if the content of a source does not match its reference.
func UploadInputs(ctx context.Context, callGateway GatewayCaller, build ids.Build, sources []Source) ([]*pb.ArtifactRef, error) {
	distinct, err := removeDuplicates(sources)
	if err != nil {
		return nil, err
	}
	u := &inputUploader{callGateway: callGateway, build: build, hints: map[digest]locationHint{}}
	// A repetition includes all sources, because a node that has failed may have taken some of them before.
	for count := 1; ; count++ {
		if err = u.uploadSources(ctx, distinct); status.Code(err) != codes.Aborted || count == maxPlacementCount || !wakeup.SleepFor(ctx, retryInterval) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	refs := make([]*pb.ArtifactRef, len(sources))
	for index, source := range sources {
		refs[index] = u.newHandle(source.Artifact)
	}
	return refs, nil
}

type inputUploader struct {
	callGateway GatewayCaller
	build       ids.Build

	mutex       sync.Mutex
	hints       map[digest]locationHint
	failedNodes []ids.Node
}

func (u *inputUploader) newHandle(ref *pb.ArtifactRef) *pb.ArtifactRef {
	hint, handle := u.hints[digest(ref.GetDigest())], ref.CloneVT()
	handle.Node, handle.ReplicaGroup, handle.Producer = hint.node, uint64(hint.group), nil
	return handle
}

func (u *inputUploader) uploadSources(ctx context.Context, sources []Source) error {
	missing, err := selectMissing(ctx, sources, u.placeSources)
	if err != nil {
		return err
	}
	sourcesByNode := map[ids.Node][]Source{}
	for _, source := range missing {
		source.Artifact = u.newHandle(source.Artifact)
		sourcesByNode[source.Artifact.Node] = append(sourcesByNode[source.Artifact.Node], source)
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, node := range slices.Sorted(maps.Keys(sourcesByNode)) {
		group.Go(func() error {
			return forEachBatch(ctx, splitSources(sourcesByNode[node]), func(ctx context.Context, batch []Source) error {
				return u.sendSources(ctx, uint64(index), batch)
			})
		})
	}
	return group.Wait()
}

func (u *inputUploader) placeSources(ctx context.Context, sources []Source) (missingIndexes []uint32, err error) {
	request := &pb.PlaceInputsRequest{Build: u.build, Artifacts: listRefs(sources), AvoidedNodes: u.failedNodes}
	var response *pb.PlaceInputsResponse
	err = u.callGateway(ctx, 0, func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		response, err = pb.NewArtifactGatewayServiceClient(connection).PlaceInputs(ctx, request)
		return err
	})
	if count := len(response.GetHandles()); err == nil && count != len(sources) {
		err = fmt.Errorf("gateway placed %d artifacts, expected %d", count, len(sources))
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for index := 0; index < len(sources) && err == nil; index++ {
		u.hints[digest(sources[index].Artifact.GetDigest())] = getHint(response.Handles[index])
	}
	return response.GetMissingIndexes(), err
}

// sendSources uploads sources to the one node that their references name.
func (u *inputUploader) sendSources(ctx context.Context, affinity uint64, sources []Source) error {
	err := u.callGateway(ctx, affinity, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		return streamSources(ctx, pb.NewArtifactGatewayServiceClient(connection).UploadInputs, &pb.WriteArtifactRequest{Build: u.build}, sources)
	})
	if status.Code(err) == codes.Aborted {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.failedNodes = append(u.failedNodes, sources[0].Artifact.Node)
	}
	return err
}

func removeDuplicates(sources []Source) (distinct []Source, err error) {
	seen := map[contentID]bool{}
	for _, source := range sources {
		id, err := parseRef(source.Artifact)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", source.Name, err)
		}
		if !seen[id] {
			seen[id], distinct = true, append(distinct, source)
		}
	}
	return distinct, nil
}

func listRefs(sources []Source) (refs []*pb.ArtifactRef) {
	for _, source := range sources {
		refs = append(refs, source.Artifact)
	}
	return refs
}

// selectMissing returns the sources that findMissing reports, which it calls with batches of them.
func selectMissing(ctx context.Context, sources []Source, findMissing func(context.Context, []Source) ([]uint32, error)) (missing []Source, err error) {
	var mutex sync.Mutex
	err = forEachBatch(ctx, slices.Collect(slices.Chunk(sources, reuseBatchCount)), func(ctx context.Context, batch []Source) error {
		indexes, err := findMissing(ctx, batch)
		mutex.Lock()
		defer mutex.Unlock()
		for _, index := range indexes {
			if int(index) >= len(batch) {
				return fmt.Errorf("gateway reported artifact %d of %d as missing", index, len(batch))
			}
			missing = append(missing, batch[index])
		}
		return err
	})
	return missing, err
}

func splitSources(sources []Source) [][]Source {
	return splitBySize(sources, uploadBatchCount, uploadBatchSize, func(source Source) int64 { return source.Artifact.GetSize() })
}

// splitBySize divides elements into batches of up to maxCount elements and maxSize bytes. A larger element is a batch of its own.
func splitBySize[Element any](elements []Element, maxCount int, maxSize int64, getSize func(Element) int64) (batches [][]Element) {
	for len(elements) > 0 {
		count := 1
		for size := getSize(elements[0]); count < min(len(elements), maxCount); count++ {
			if size += getSize(elements[count]); size > maxSize {
				break
			}
		}
		batches, elements = append(batches, elements[:count:count]), elements[count:]
	}
	return batches
}

func forEachBatch(ctx context.Context, batches [][]Source, send func(context.Context, []Source) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(uploadConcurrency)
	for _, batch := range batches {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return send(ctx, batch)
		})
	}
	return group.Wait()
}

// readSource writes the content of source to destination. It fails with ErrCorrupt if that does not match the
// source's reference, and never exceeds the announced size.
func readSource(source Source, destination io.Writer) error {
	file, err := source.Open()
	if err != nil {
		return err
	}
	defer file.Close()
	id := contentID{digest(source.Artifact.GetDigest()), source.Artifact.GetSize()}
	hashed := newHashingWriter()
	err = copyChunks(io.MultiWriter(hashed, destination), io.LimitReader(file, id.size))
	if err == nil {
		if _, err = io.CopyN(hashed, file, 1); errors.Is(err, io.EOF) {
			err = nil
		}
	}
	actual, _ := hashed.finishContent() // a hash does not fail
	if mismatch := id.checkMatch(actual); err == nil && mismatch != nil {
		return fmt.Errorf("%s changed during the upload: %w", source.Name, mismatch)
	}
	return err
}
