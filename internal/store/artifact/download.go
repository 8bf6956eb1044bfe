package artifact

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"google.golang.org/grpc"

	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

// DownloadFile writes the artifact with the digest of ref to path, through a gateway, and creates the parent
// directories. The file appears atomically, after verification. The error has the gRPC code
// NOT_FOUND if no build that the user may read has published the artifact.
func DownloadFile(ctx context.Context, connection grpc.ClientConnInterface, ref *pb.ArtifactRef, path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	temporaryPath := filepath.Join(filepath.Dir(path), ".allstop-download-"+rand.Text())
	err := createFile(temporaryPath, ref.GetExecutable(), func(file io.Writer) error {
		if err := restrictMode(temporaryPath, path); err != nil {
			return err
		}
		return receiveDownload(ctx, connection, &pb.DownloadRequest{Digest: ref.GetDigest(), ReplicaGroup: ref.GetReplicaGroup()}, file)
	})
	if err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return nil
}

// restrictMode denies the file at path to its group and to others, if they cannot read the file at replacedPath.
func restrictMode(path, replacedPath string) error {
	replaced, replacedErr := os.Stat(replacedPath)
	if errors.Is(replacedErr, os.ErrNotExist) {
		return nil
	}
	info, err := os.Stat(path)
	if err = errors.Join(replacedErr, err); err != nil {
		return err
	}
	readBits := replaced.Mode() & 0o044
	// With another group, each class has members of both earlier classes.
	if readBits != 0o044 && getGroupID(info) != getGroupID(replaced) {
		readBits = 0
	}
	if mode := info.Mode() & (0o700 | readBits | readBits>>1 | readBits>>2); mode != info.Mode() {
		return os.Chmod(path, mode)
	}
	return nil
}

// DownloadContent is DownloadToWriter for content that is to stay in memory, of up to limits.ReadSize bytes.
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

// DownloadToWriter downloads ref, a handle that its build has given to the client, whether or not it is synced.
func DownloadToWriter(ctx context.Context, connection grpc.ClientConnInterface, ref *pb.ArtifactRef, output io.Writer) error {
	return receiveDownload(ctx, connection, &pb.DownloadRequest{Digest: ref.GetDigest(), ReplicaGroup: ref.GetReplicaGroup(), HasHandle: true}, output)
}

// receiveDownload verifies the content once it has written all of it to output.
func receiveDownload(ctx context.Context, connection grpc.ClientConnInterface, request *pb.DownloadRequest, output io.Writer) error {
	expected, err := parseDigest(request.GetDigest())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewArtifactGatewayServiceClient(connection).Download(ctx, request)
	if err != nil {
		return err
	}
	hashed := newHashingWriter(output)
	err = transport.ForwardStream(stream.Recv, newChunkDecoder(hashed))
	actual, writeError := hashed.finishContent()
	if err = cmp.Or(err, writeError); err == nil && actual.digest != expected {
		err = fmt.Errorf("%w: download has digest %s, expected %s", ErrCorrupt, actual.digest, expected)
	}
	return err
}
