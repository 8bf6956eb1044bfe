package pages

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

func TestLargeSnapshotIsSentInBoundedPages(t *testing.T) {
	snapshot, text := &pb.Snapshot{Epoch: 7, Complete: true, Nodes: []*pb.SnapshotNode{{Name: "node"}}}, strings.Repeat("x", limits.ThreadDescriptionSize)
	for id := range uint32(1000) {
		snapshot.Threads = append(snapshot.Threads, &pb.SnapshotThread{Info: &pb.ThreadInfo{Id: id, Name: text}, Stack: id})
		snapshot.Stacks = append(snapshot.Stacks, &pb.Stack{Frames: slices.Repeat([]uint32{id}, 4*int(id))})
		snapshot.Hits = append(snapshot.Hits, &pb.Hit{Id: uint64(id), Text: text})
	}
	event := &pb.DebugEvent{Kind: &pb.DebugEvent_Stopped{Stopped: snapshot}, LineCounts: map[uint32]uint64{1: 2}}
	expected, sent := proto.CloneOf(event), []*pb.DebugEvent{}
	require.NoError(t, SendEvent(event, func(page *pb.DebugEvent) error {
		require.Less(t, page.SizeVT(), maxPageSize*11/10)
		sent = append(sent, page)
		return nil
	}))
	receivePages := func(remaining []*pb.DebugEvent) (*pb.DebugEvent, error) {
		return ReceiveEvent(func() (page *pb.DebugEvent, _ error) {
			if len(remaining) == 0 {
				return nil, io.ErrUnexpectedEOF
			}
			page, remaining = proto.CloneOf(remaining[0]), remaining[1:]
			return page, nil
		})
	}
	actual, err := receivePages(sent)
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, actual))
	require.True(t, proto.Equal(expected, event), "SendEvent has modified its argument")

	_, err = receivePages(sent[:len(sent)-1])
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestOversizedElementHasItsOwnPage(t *testing.T) {
	small, large := &pb.Hit{Id: 1}, &pb.Hit{Text: strings.Repeat("x", maxPageSize)}
	require.Equal(t, [][]*pb.Hit{{small, small}, {large}, {small}}, SplitList([]*pb.Hit{small, small, large, small}))
}
