package coordinator

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/test/harness/randommessage"
)

// generateFrame often gives a frame the numbers without which the coordinator would ignore it.
func generateFrame(random *rand.Rand, c *Coordinator, sequence uint64) *pb.NodeFrame {
	frame := randommessage.Generate(random, &pb.NodeFrame{})
	frame.Term = c.record.Term
	if events := frame.GetEvents(); events != nil && random.IntN(8) > 0 {
		events.Sequence, events.FatalError = sequence, ""
		for _, shardEvents := range events.Shards {
			shardEvents.Shard, shardEvents.Generation, shardEvents.RecoveryError = random.Uint32N(3), 1, ""
		}
	}
	if report := frame.GetReport(); report != nil && random.IntN(8) > 0 {
		report.Sequence = math.MaxUint32 + sequence
	}
	if request := frame.GetHitCountRequest(); request != nil && random.IntN(2) == 0 {
		request.Shard = uint32(ids.ClientShard)
	}
	return frame
}

// sendGeneratedRequest sends one request of the session "a".
func sendGeneratedRequest(ctx context.Context, random *rand.Rand, c *Coordinator) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	// Any error is a valid answer.
	switch random.IntN(9) {
	case 0, 1:
		_, _ = c.debug.Pause(ctx, "ada", &pb.SessionRequest{Session: "a"})
	case 2:
		request := randommessage.Generate(random, &pb.ResumeRequest{})
		request.Session, request.Epoch = "a", 0
		_ = c.debug.Resume(ctx, "ada", request)
	case 3:
		request := randommessage.Generate(random, &pb.SetBreakpointsRequest{})
		request.Session = "a"
		_, _ = c.debug.SetBreakpoints(ctx, "ada", request)
	case 4:
		_, _ = c.debug.QueryThread(ctx, "ada", randommessage.Generate(random, &pb.QueryThreadRequest{}))
	case 5:
		_ = c.debug.ListMessages(ctx, "ada", randommessage.Generate(random, &pb.ListMessagesRequest{}), func(*pb.MessageList) error { return nil })
	case 6:
		_, _ = c.debug.GetNodeDump(ctx, "ada", randommessage.Generate(random, &pb.GetNodeDumpRequest{}))
	case 7:
		_ = c.debug.RestartThread(ctx, "ada", randommessage.Generate(random, &pb.RestartThreadRequest{}))
	default:
		_, _ = c.debug.Refresh(ctx)
	}
}

// A panic ends the test, and so does a loop up to one of the generated numbers, at the timeout of go test.
func TestGeneratedFramesNeitherCrashNorHangTheCoordinator(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for seed := range uint64(150) {
		synctest.Test(t, func(t *testing.T) {
			random, pool := rand.New(rand.NewPCG(seed, 0)), newEncodingPool(3)
			pool.nodes[1].Record.Slots = []uint32{1, math.MaxUint32}[seed%2]
			p := growBuild(t, pool)
			c := p.c
			c.loop.RunEvent(func() {
				c.client = newClientLink(&pb.BuildRecord{Options: &pb.BuildOptions{ClientKeyDigest: []byte{1}}})
				c.updateTopology()
			})
			go func() { _ = c.debug.RunStateSaver(c.done, c.updateBuild) }() // The pool accepts every update.
			go func() {
				_ = c.debug.Attach(c.done, "ada", &pb.AttachRequest{Session: "a", Logs: true}, func(*pb.DebugEvent) error { return nil })
			}()
			synctest.Wait()
			_, err := c.debug.SetBreakpoints(t.Context(), "ada", &pb.SetBreakpointsRequest{Session: "a", Breakpoints: []*pb.Breakpoint{{Function: "main", HitCondition: "% 2"}}})
			require.NoError(t, err)
			for sequence := range uint64(300) {
				switch frame := generateFrame(random, c, sequence+1); {
				case sequence%20 == 0:
					go sendGeneratedRequest(c.done, rand.New(rand.NewPCG(seed, sequence)), c)
					require.NoError(t, p.runRound(t.Context()))
				case sequence%4 == 0 && validateClientFrame(frame) == nil:
					c.handleClientFrame(frame)
				default:
					c.HandleFrame(pool.nodes[random.IntN(len(pool.nodes))].Record.Peer.Name, frame)
				}
				time.Sleep(10 * time.Millisecond)
			}
			c.loop.RunEvent(func() { c.describeStatus() })
		})
	}
}

func TestInvalidFrameOfAClientFailsOnlyItsBuild(t *testing.T) {
	c := growBuild(t, newEncodingPool(3)).c
	c.handleClientFrame(&pb.NodeFrame{Term: 1, Kind: &pb.NodeFrame_HitCountRequest{HitCountRequest: &pb.HitCountRequest{Shard: 7}}})
	<-c.running.Done()
	c.loop.RunEvent(func() { require.Contains(t, c.pendingEnd.Error, "invalid frame") })
}
