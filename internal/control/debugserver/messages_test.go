package debugserver_test

import (
	"context"
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"allstop/internal/base/pb"
)

func (h *harness) pauseWithBacklog(messageCount uint64) {
	h.modifyState(func() { h.nodes[0].messageCount, h.nodes[1].messageCount = messageCount, messageCount })
	h.pauseBuild()
}

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestListingRetainsNoBacklog(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		const messageCount = 100_000
		h.pauseWithBacklog(messageCount)
		heapSize := measureLiveHeap()
		messages, err := h.listMessages(1)
		require.NoError(t, err)
		require.Len(t, messages, 2*messageCount)
		require.Less(t, measureLiveHeap()-heapSize, 4<<20)
	})
}

func TestStalledListingsShareAPageBudgetAndBlockNoOther(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		const messageCount, listingCount = 20_000, 64
		h.pauseWithBacklog(messageCount)
		measurePageSize := func() uint32 {
			messages, err := h.listMessages(1)
			require.NoError(t, err)
			require.Len(t, messages, 2*messageCount)
			return h.nodes[1].pageMemorySize
		}
		initialPageSize := measurePageSize()
		ctx, cancel := context.WithCancel(t.Context())
		for index := range listingCount {
			startCall(func() error {
				return h.server.ListMessages(ctx, fmt.Sprint("user-", index), &pb.ListMessagesRequest{}, func(*pb.MessageList) error {
					<-ctx.Done()
					return ctx.Err()
				})
			})
		}
		require.Less(t, measurePageSize(), initialPageSize/16)
		cancel()
		synctest.Wait()
		require.Equal(t, initialPageSize, measurePageSize())
	})
}

func TestListingHoldsOneLargeValueAtATime(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		const messageCount, valueSize = 4, 4 << 20
		h.modifyState(func() { h.nodes[0].valueSize, h.nodes[1].valueSize = valueSize, valueSize })
		h.pauseWithBacklog(messageCount)
		heapSize, listedSize := measureLiveHeap(), 0
		require.NoError(t, h.server.ListMessages(t.Context(), "user", &pb.ListMessagesRequest{}, func(list *pb.MessageList) error {
			require.Less(t, measureLiveHeap()-heapSize, 3*valueSize)
			for _, message := range list.Messages {
				listedSize += len(message.Value.Data)
			}
			return nil
		}))
		require.Equal(t, 2*messageCount*valueSize, listedSize)
	})
}

func TestAnswerOfANodeThatHasHandedItsShardOverIsNotUsed(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.pauseWithBacklog(2)
		h.modifyState(func() { h.nodes[0].silent, h.nodes[1].ignoresRequests = true, true })
		listed := startCall(func() error {
			_, err := h.listMessages(1)
			return err
		})
		h.modifyState(func() { h.nodes[0].silent = false })
		h.startNodeSession("node-0")

		// node-0 takes the shard, and has yet to report it when node-1 answers without its messages.
		h.modifyState(func() { h.nodes[1].ignoresRequests, h.nodes[1].messageCount = false, 0 })
		log := &pb.LogConfiguration{Generation: 2, Owner: h.statuses[0].Record.Peer, FollowsHandover: true}
		h.record.Shards[1] = &pb.Shard{Id: 1, Current: log, Active: log}
		h.applyTopology()
		h.startNodeSession("node-1")
		requireCode(t, codes.Aborted, <-listed)
	})
}
