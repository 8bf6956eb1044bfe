package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
	"allstop/internal/store/artifact"
)

// storeTimeout bounds one read or write of a stored message, which has a few MiB at most.
const storeTimeout = 30 * time.Second

// storedMessage is a part of a build's log, trace or outcome, which is saved as an artifact.
type storedMessage interface {
	transport.Message
	transport.DecodableMessage
	GetFormatVersion() uint32
}

// messageStore keeps the stored messages of one build on the pool's nodes.
type messageStore struct {
	artifacts *artifact.Remote
	build     ids.Build
}

// writeMessage returns once message is synced.
func (s messageStore) writeMessage(ctx context.Context, message storedMessage) (*pb.ArtifactRef, error) {
	content, err := transport.AppendMessage(nil, message)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return s.artifacts.WriteArtifact(ctx, s.build, content)
}

// readMessage decodes ref into message, and refuses a format version other than expectedVersion. formatName appears in that error.
func (s messageStore) readMessage(ctx context.Context, ref *pb.ArtifactRef, message storedMessage, formatName string, expectedVersion uint32) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	content, err := s.artifacts.ReadArtifact(ctx, s.build, ref)
	if err != nil {
		return err
	}
	if err := message.UnmarshalVT(content); err != nil {
		return err
	}
	if version := message.GetFormatVersion(); version != expectedVersion {
		return fmt.Errorf("%s has format version %d, expected %d", formatName, version, expectedVersion)
	}
	return nil
}

// getReadErrorCode lets a client repeat a read that has only timed out.
func getReadErrorCode(err error) codes.Code {
	if errors.Is(err, artifact.ErrUnreachable) {
		return codes.Unavailable
	}
	return codes.DataLoss
}
