package transport_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/internal/net/transport/transporttest"
)

// contentServer answers each request with as many bytes as it asks for, after beforeResponse.
type contentServer struct {
	*transporttest.Member
	streams sync.Map // *transport.Stream -> true
}

func startContentServer(member *transporttest.Member, beforeResponse func()) *contentServer {
	server := &contentServer{Member: member}
	member.Server.HandleStreams(nodeRoles, func(stream *transport.Stream) error {
		request := &pb.ArtifactRef{}
		if err := stream.ReceiveMessage(request); err != nil {
			return err
		}
		server.streams.Store(stream, true)
		beforeResponse()
		return stream.SendMessage(request, generatePattern(request.Size))
	})
	member.StartServer()
	return server
}

func (s *contentServer) countStreams() (count int) {
	for range s.streams.Range {
		count++
	}
	return count
}

func generatePattern(size int64) []byte {
	return bytes.Repeat([]byte("pattern"), int(size)/7+1)[:size]
}

func requestContent(ctx context.Context, streams *transport.StreamPool, target transport.Target, size int64) (content []byte, err error) {
	err = streams.CallPeer(ctx, target, &pb.ArtifactRef{Size: size}, func(stream *transport.Stream) error {
		response := &pb.ArtifactRef{}
		if err := stream.ReceiveMessage(response); err != nil {
			return err
		}
		content = make([]byte, response.Size)
		return stream.ReceiveContent(content)
	})
	return content, err
}

func TestSuccessiveCallsShareStreamAndSurviveRestart(t *testing.T) {
	pool := transporttest.NewPool(t)
	server := startContentServer(pool.NewMember(identity.RoleNode, "server"), func() {})
	streams := transport.NewStreamPool(pool.NewDialer(identity.RoleNode, "client"))
	for range 2 {
		for _, size := range []int64{0, 1, 16<<10 - 7, 16 << 10, 3 << 20} {
			content, err := requestContent(t.Context(), streams, server.Target, size)
			require.NoError(t, err)
			require.True(t, bytes.Equal(generatePattern(size), content), "content of %d bytes differs", size)
		}
		require.Equal(t, 1, server.countStreams())
		server.StopServer()
		server = startContentServer(pool.NewMemberAt(identity.RoleNode, "server", server.Target.Address), func() {})
	}
}

func TestLongCallsDoNotBlockEachOther(t *testing.T) {
	const callCount = 40
	var arrivals sync.WaitGroup
	arrivals.Add(callCount)
	pool := transporttest.NewPool(t)
	server := startContentServer(pool.NewMember(identity.RoleNode, "server"), func() { arrivals.Done(); arrivals.Wait() })
	streams := transport.NewStreamPool(pool.NewDialer(identity.RoleNode, "client"))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var group errgroup.Group
	for range callCount {
		group.Go(func() error {
			_, err := requestContent(ctx, streams, server.Target, 1)
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func TestResponseOfCancelledCallReachesNoOtherCall(t *testing.T) {
	pool, gate := transporttest.NewPool(t), make(chan struct{})
	server := startContentServer(pool.NewMember(identity.RoleNode, "server"), func() { <-gate })
	streams := transport.NewStreamPool(pool.NewDialer(identity.RoleNode, "client"))
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := requestContent(ctx, streams, server.Target, 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	close(gate)
	content, err := requestContent(t.Context(), streams, server.Target, 2)
	require.NoError(t, err)
	require.Len(t, content, 2)
}
