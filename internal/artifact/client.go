package artifact

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"allstop/internal/pb"
)

const (
	// reuseBatchCount bounds the artifacts of one gateway request.
	reuseBatchCount = 4096
	// uploadBatchCount and uploadBatchSize end an UploadBatch request.
	uploadBatchCount = 1024
	uploadBatchSize  = 4 << 20
	// uploadConcurrency bounds the requests of one upload that are in flight.
	uploadConcurrency = 4
	// reuseSize is the largest upload that is sent without first asking what the pool has.
	reuseSize = 32 << 10
)

// DownloadFile writes the artifact with the digest of ref to path, through a gateway, and creates the parent
// directories. The file appears atomically, after verification. The error has the gRPC code
// NOT_FOUND if no build that the user may read has the artifact.
func DownloadFile(ctx context.Context, connection grpc.ClientConnInterface, ref *pb.ArtifactRef, path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	temporaryPath := filepath.Join(filepath.Dir(path), ".allstop-download-"+rand.Text())
	err := createFile(temporaryPath, ref.GetSize(), ref.GetExecutable(), func(file io.Writer) error { return DownloadToWriter(ctx, connection, ref, file) })
	if err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return nil
}

// DownloadContent is DownloadFile for content that is to stay in memory, of up to limits.ReadSize bytes.
func DownloadContent(ctx context.Context, connection grpc.ClientConnInterface, ref *pb.ArtifactRef) ([]byte, error) {
	_, buffer, err := prepareRead(ref)
	if err != nil {
		return nil, err
	}
	if err := DownloadToWriter(ctx, connection, ref, buffer); err != nil {
		return nil, err
	}
	return buffer.Bytes(), nil
}

// DownloadToWriter verifies the content once it has written all of it to output.
func DownloadToWriter(ctx context.Context, connection grpc.ClientConnInterface, ref *pb.ArtifactRef, output io.Writer) error {
	expected, err := parseDigest(ref.GetDigest())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewArtifactGatewayServiceClient(connection).Download(ctx, &pb.DownloadRequest{Digest: ref.GetDigest(), ReplicaGroup: ref.GetReplicaGroup()})
	if err != nil {
		return err
	}
	hashed := newHashingWriter(output)
	err = receiveChunks(stream, func(chunk *pb.ArtifactChunk) error {
		_, err := hashed.Write(chunk.GetContent())
		return err
	})
	actual, writeError := hashed.finishContent()
	if err = cmp.Or(err, writeError); err == nil && actual.digest != expected {
		err = fmt.Errorf("%w: download has digest %s, expected %s", ErrCorrupt, actual.digest, expected)
	}
	return err
}

// Source is content for UploadSources.
type Source struct {
	// Name identifies the source in errors.
	Name     string
	Artifact *pb.ArtifactRef
	Open     func() (io.ReadCloser, error)
}

// UploadSources syncs sources, through a gateway, for the build that uploadID reserves. It sends only
// what the pool lacks, so it may be repeated after the gRPC code UNAVAILABLE. It returns ErrCorrupt
// if the content of a source does not match its reference.
func UploadSources(ctx context.Context, connection grpc.ClientConnInterface, uploadID string, sources []Source) error {
	return (&uploader{client: pb.NewArtifactGatewayServiceClient(connection), uploadID: uploadID}).uploadSources(ctx, sources)
}

// UploadInputs is UploadSources for a running build, and returns a handle for each source.
func UploadInputs(ctx context.Context, connection grpc.ClientConnInterface, build uint64, sources []Source) (refs []*pb.ArtifactRef, err error) {
	for _, source := range sources {
		refs = append(refs, source.Artifact.CloneVT())
	}
	return refs, (&uploader{client: pb.NewArtifactGatewayServiceClient(connection), build: build}).uploadSources(ctx, sources)
}

func (u *uploader) uploadSources(ctx context.Context, sources []Source) error {
	var distinct []Source
	var totalSize int64
	seen := map[contentID]bool{}
	for _, source := range sources {
		id, err := parseRef(source.Artifact)
		if err != nil {
			return fmt.Errorf("%s: %w", source.Name, err)
		}
		if !seen[id] {
			seen[id] = true
			distinct = append(distinct, source)
			totalSize += id.size
		}
	}
	if totalSize <= reuseSize {
		return u.sendSources(ctx, distinct)
	}
	missing, err := u.reuseSources(ctx, distinct)
	if err != nil {
		return err
	}
	return u.sendSources(ctx, missing)
}

type uploader struct {
	client   pb.ArtifactGatewayServiceClient
	uploadID string
	build    uint64
}

// reuseSources returns the sources that the pool could not reuse.
func (u *uploader) reuseSources(ctx context.Context, sources []Source) ([]Source, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(uploadConcurrency)
	batches := slices.Collect(slices.Chunk(sources, reuseBatchCount))
	missing := make([][]Source, len(batches))
	for batchIndex, batch := range batches {
		group.Go(func() error {
			request := &pb.UploadRequest{UploadId: u.uploadID, Build: u.build}
			for _, source := range batch {
				request.Artifacts = append(request.Artifacts, &pb.UploadedArtifact{Artifact: source.Artifact})
			}
			response, err := u.client.Reuse(ctx, request)
			for _, index := range response.GetMissingIndexes() {
				if int(index) >= len(batch) {
					return fmt.Errorf("gateway reported artifact %d of %d as missing", index, len(batch))
				}
				missing[batchIndex] = append(missing[batchIndex], batch[index])
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(missing...), err
}

func (u *uploader) sendSources(ctx context.Context, sources []Source) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(uploadConcurrency)
	var batch []Source
	var batchSize int64
	for index, source := range sources {
		if ctx.Err() != nil {
			return cmp.Or(group.Wait(), ctx.Err())
		}
		if size := source.Artifact.GetSize(); size > inlineSize {
			group.Go(func() error { return u.sendStream(ctx, source) })
		} else {
			batch, batchSize = append(batch, source), batchSize+size
		}
		if len(batch) == uploadBatchCount || batchSize >= uploadBatchSize || len(batch) > 0 && index == len(sources)-1 {
			fullBatch := batch
			group.Go(func() error { return u.sendBatch(ctx, fullBatch) })
			batch, batchSize = nil, 0
		}
	}
	return group.Wait()
}

func (u *uploader) sendBatch(ctx context.Context, sources []Source) error {
	request := &pb.UploadRequest{UploadId: u.uploadID, Build: u.build}
	for _, source := range sources {
		uploaded := &pb.UploadedArtifact{Artifact: source.Artifact}
		err := readSource(source, func(content io.Reader) error {
			buffer := bytes.NewBuffer(make([]byte, 0, source.Artifact.GetSize()))
			err := copyChunks(buffer, content)
			uploaded.Content = buffer.Bytes()
			return err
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
	return readSource(source, func(content io.Reader) error {
		stream, err := u.client.UploadStream(ctx)
		if err != nil {
			return err
		}
		return sendArtifact(stream, &pb.WriteArtifactRequest{Artifact: source.Artifact, UploadId: u.uploadID, Build: u.build}, content)
	})
}

// readSource calls use with a reader that fails with ErrCorrupt, instead of ending or exceeding the
// announced size, if the content does not match the source's reference.
func readSource(source Source, use func(content io.Reader) error) error {
	file, err := source.Open()
	if err != nil {
		return err
	}
	defer file.Close()
	id := contentID{digest(source.Artifact.GetDigest()), source.Artifact.GetSize()}
	hashed := newHashingWriter(io.Discard)
	content := io.TeeReader(file, hashed)
	return use(readerFunc(func(buffer []byte) (int, error) {
		size, err := content.Read(buffer)
		if errors.Is(err, io.EOF) || hashed.size > id.size {
			actual, _ := hashed.finishContent() // a hash does not fail
			if mismatch := id.checkMatch(actual); mismatch != nil {
				return 0, fmt.Errorf("%s changed during the upload: %w", source.Name, mismatch)
			}
		}
		return size, err
	}))
}
