package reapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	maxChunkSize = 1 << 20
	// maxWindowSize bounds the memory of a decoder. It is the default limit of the zstd program.
	maxWindowSize = 128 << 20
	blobSyntax    = `(blobs|compressed-blobs/zstd)/([0-9a-f]{64})/([0-9]{1,18})`
)

var (
	downloadPattern = regexp.MustCompile(`^(?:.*?/)??` + blobSyntax + `$`)
	uploadPattern   = regexp.MustCompile(`^(?:.*?/)??uploads/[^/]+/` + blobSyntax + `(?:/.*)?$`)
)

// resource is what the name of a stream says. All instance names share the blobs.
type resource struct {
	digest
	isCompressed bool
}

func parseResource(pattern *regexp.Regexp, name string) (resource, error) {
	match := pattern.FindStringSubmatch(name)
	if match == nil {
		return resource{}, newInvalidArgument("resource_name is %.300q, expected a match of %s", name, pattern)
	}
	size, err := strconv.ParseInt(match[3], 10, 64)
	return resource{digest{match[2], size}, match[1] != "blobs"}, err
}

// getCompleteSize returns the committed_size of an upload whose blob exists already.
func (r resource) getCompleteSize() int64 {
	if r.isCompressed {
		return -1
	}
	return r.size
}

// chunkWriter sends the data of a download.
type chunkWriter struct {
	stream bytestream.ByteStream_ReadServer
}

func (w chunkWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, maxChunkSize) {
		if err := w.stream.Send(&bytestream.ReadResponse{Data: slices.Clone(chunk)}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (s *server) Read(request *bytestream.ReadRequest, stream bytestream.ByteStream_ReadServer) error {
	defer s.invocations.renewInvocation(stream.Context())()
	blob, err := parseResource(downloadPattern, request.ResourceName)
	switch {
	case err != nil:
		return err
	case request.ReadLimit < 0 || request.ReadLimit > 0 && blob.isCompressed:
		return newInvalidArgument("read_limit is %d, expected at least 0, and 0 for a compressed blob", request.ReadLimit)
	case request.ReadOffset < 0 || request.ReadOffset > blob.size:
		return status.Errorf(codes.OutOfRange, "read_offset is %d, expected 0 to %d", request.ReadOffset, blob.size)
	}
	// No byte of a damaged blob may be sent.
	if err := s.blobs.copyBlob(io.Discard, blob.digest); err != nil || blob.size == 0 {
		return err
	}
	file, err := os.Open(s.blobs.getPath(blob.digest))
	if errors.Is(err, fs.ErrNotExist) {
		return missingError{blob.digest}
	} else if err != nil {
		return err
	}
	defer file.Close()
	content := io.NewSectionReader(file, request.ReadOffset, min(cmp.Or(request.ReadLimit, math.MaxInt64), blob.size-request.ReadOffset))
	if !blob.isCompressed {
		_, err = io.Copy(chunkWriter{stream}, content)
		return err
	}
	encoder, err := zstd.NewWriter(chunkWriter{stream}, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	_, err = io.Copy(encoder, content)
	return cmp.Or(err, encoder.Close())
}

// chunkReader reads the data of an upload.
type chunkReader struct {
	stream       bytestream.ByteStream_WriteServer
	resourceName string
	data         []byte
	receivedSize int64
	// err follows data. It is io.EOF after finish_write.
	err error
}

func (r *chunkReader) acceptRequest(request *bytestream.WriteRequest) {
	switch {
	case request.ResourceName != "" && request.ResourceName != r.resourceName:
		r.err = newInvalidArgument("resource_name is %.300q, expected %.300q", request.ResourceName, r.resourceName)
	case request.WriteOffset != r.receivedSize:
		r.err = newInvalidArgument("write_offset is %d, expected %d", request.WriteOffset, r.receivedSize)
	default:
		if r.data, r.receivedSize = request.Data, r.receivedSize+int64(len(request.Data)); request.FinishWrite {
			r.err = io.EOF
		}
	}
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	for len(r.data) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		var request *bytestream.WriteRequest
		if request, r.err = r.stream.Recv(); errors.Is(r.err, io.EOF) {
			r.err = newInvalidArgument("the upload has ended without finish_write")
		} else if r.err == nil {
			r.acceptRequest(request)
		}
	}
	size := copy(buffer, r.data)
	r.data = r.data[size:]
	return size, nil
}

// decodingReader gives the errors of a decoder the code of a wrong argument.
type decodingReader struct{ decoder *zstd.Decoder }

func (r decodingReader) Read(buffer []byte) (int, error) {
	size, err := r.decoder.Read(buffer)
	if _, hasStatus := status.FromError(err); !hasStatus && !errors.Is(err, io.EOF) {
		err = newInvalidArgument("the data is no Zstandard stream: %v", err)
	}
	return size, err
}

func (s *server) Write(stream bytestream.ByteStream_WriteServer) error {
	defer s.invocations.renewInvocation(stream.Context())()
	first, err := stream.Recv()
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	blob, err := parseResource(uploadPattern, first.GetResourceName())
	if err != nil {
		return err
	}
	if s.blobs.renewBlob(blob.digest) {
		return stream.SendAndClose(&bytestream.WriteResponse{CommittedSize: blob.getCompleteSize()})
	}
	chunks := &chunkReader{stream: stream, resourceName: first.ResourceName}
	chunks.acceptRequest(first)
	var content io.Reader = chunks
	if blob.isCompressed {
		decoder, err := zstd.NewReader(chunks, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowSize))
		if err != nil {
			return err
		}
		defer decoder.Close()
		content = decodingReader{decoder}
	}
	if _, err := s.blobs.storeBlob(content, &blob.digest); err != nil {
		return err
	}
	return stream.SendAndClose(&bytestream.WriteResponse{CommittedSize: chunks.receivedSize})
}

// QueryWriteStatus makes an interrupted upload start again, which costs little on loopback.
func (s *server) QueryWriteStatus(_ context.Context, request *bytestream.QueryWriteStatusRequest) (*bytestream.QueryWriteStatusResponse, error) {
	blob, err := parseResource(uploadPattern, request.ResourceName)
	if err != nil {
		return nil, err
	}
	if !s.blobs.renewBlob(blob.digest) {
		return &bytestream.QueryWriteStatusResponse{}, nil
	}
	return &bytestream.QueryWriteStatusResponse{CommittedSize: blob.getCompleteSize(), Complete: true}, nil
}
