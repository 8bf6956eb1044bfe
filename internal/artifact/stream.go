package artifact

import (
	"errors"
	"io"

	"google.golang.org/grpc"

	"allstop/internal/pb"
)

// receiveChunks calls handle for each chunk until the stream ends.
func receiveChunks(stream grpc.ServerStreamingClient[pb.ArtifactChunk], handle func(*pb.ArtifactChunk) error) error {
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = handle(chunk)
		}
		if err != nil {
			return err
		}
	}
}

// sendArtifact sends header and content, and waits for the receiver's result.
func sendArtifact(stream grpc.ClientStreamingClient[pb.WriteArtifactRequest, pb.Empty], header *pb.WriteArtifactRequest, content io.Reader) error {
	err := stream.Send(header)
	if err == nil {
		err = copyChunks(writerFunc(func(chunk []byte) error { return stream.Send(&pb.WriteArtifactRequest{Content: chunk}) }), content)
	}
	// Send reports io.EOF if the receiver has ended the call; CloseAndRecv has the reason.
	if err == nil || errors.Is(err, io.EOF) {
		_, err = stream.CloseAndRecv()
	}
	return err
}

// receiveArtifact is the counterpart of sendArtifact. The content ends at most one byte after the
// announced size, which is enough to fail verification.
func receiveArtifact(stream grpc.ClientStreamingServer[pb.WriteArtifactRequest, pb.Empty]) (*pb.WriteArtifactRequest, contentID, io.Reader, error) {
	header, err := stream.Recv()
	if err != nil {
		return nil, contentID{}, nil, err
	}
	id, err := parseRef(header.GetArtifact())
	remainder := header.GetContent()
	content := readerFunc(func(buffer []byte) (int, error) {
		for len(remainder) == 0 {
			request, err := stream.Recv()
			if err != nil {
				return 0, err
			}
			remainder = request.GetContent()
		}
		size := copy(buffer, remainder)
		remainder = remainder[size:]
		return size, nil
	})
	return header, id, io.LimitReader(content, id.size+1), err
}
