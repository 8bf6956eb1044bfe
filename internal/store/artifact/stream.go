package artifact

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/grpc"

	"allstop/internal/base/pb"
)

type (
	uploadSender   = grpc.ClientStreamingClient[pb.WriteArtifactRequest, pb.Empty]
	uploadReceiver = grpc.ClientStreamingServer[pb.WriteArtifactRequest, pb.Empty]
)

// sendUpload sends header and the chunks that produceChunks passes to its handler, and waits for the receiver's result.
func sendUpload(stream uploadSender, header *pb.WriteArtifactRequest, produceChunks func(chunkHandler) error) error {
	err := stream.Send(header)
	if err == nil {
		err = produceChunks(func(chunk *pb.ArtifactChunk) error { return stream.Send(&pb.WriteArtifactRequest{Chunk: chunk}) })
	}
	// Send reports io.EOF if the receiver has ended the call; CloseAndRecv has the reason.
	if err == nil || errors.Is(err, io.EOF) {
		_, err = stream.CloseAndRecv()
	}
	return err
}

// encodeSources passes the concatenated content of sources to handle. Small files share chunks, and so compress better.
func encodeSources(sources []Source, handle chunkHandler) error {
	size := min(sumSizes(listRefs(sources)), chunkSize)
	chunker := bufio.NewWriterSize(writerFunc(func(content []byte) (err error) {
		for part := range slices.Chunk(content, chunkSize) {
			if err == nil {
				err = handle(encodeChunk(part, clientCodec))
			}
		}
		return err
	}), int(size))
	for _, source := range sources {
		if err := readSource(source, chunker); err != nil {
			return err
		}
	}
	return chunker.Flush()
}

// receiveHeader returns the first message of an upload, whose references are valid.
func receiveHeader(stream uploadReceiver) (*pb.WriteArtifactRequest, error) {
	header, err := stream.Recv()
	if err != nil {
		return nil, err
	}
	if count := len(header.GetArtifacts()); count == 0 || count > uploadBatchCount {
		return nil, fmt.Errorf("%w: upload lists %d artifacts, expected 1 to %d", errInvalid, count, uploadBatchCount)
	}
	_, err = parseRefs(header.GetArtifacts())
	return header, err
}

// newUploadReader returns the content that follows the header.
func newUploadReader(stream uploadReceiver) io.Reader {
	buffer := new([chunkSize]byte)
	var remainder []byte
	return readerFunc(func(destination []byte) (int, error) {
		for len(remainder) == 0 {
			request, err := stream.Recv()
			if err == nil {
				remainder, err = decodeChunk(request.GetChunk(), buffer)
			}
			if err != nil {
				return 0, err
			}
		}
		size := copy(destination, remainder)
		remainder = remainder[size:]
		return size, nil
	})
}

func sumSizes(refs []*pb.ArtifactRef) (size int64) {
	for _, ref := range refs {
		size += ref.GetSize()
	}
	return size
}
