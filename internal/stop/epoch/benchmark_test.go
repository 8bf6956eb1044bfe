package epoch_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

// newBusyReports spreads threads over the shards at random, with traffic on every link, 5 messages
// in flight from each shard, 20 distinct stacks and 200 hits.
func newBusyReports(shardCount, threadCount int) []*pb.Report {
	random := rand.New(rand.NewPCG(1, 2))
	reports := make([]*pb.Report, shardCount)
	for id := range reports {
		shard := &pb.ShardReport{Shard: uint32(id), Generation: 1, Sent: make([]uint64, shardCount), Accepted: make([]uint64, shardCount)}
		reports[id] = &pb.Report{Shards: []*pb.ShardReport{shard}}
	}
	for id := uint32(1); id <= uint32(threadCount); id++ {
		report := reports[random.IntN(shardCount)]
		report.Shards[0].Threads = append(report.Shards[0].Threads, &pb.ThreadReport{
			Info: &pb.ThreadInfo{Id: id, Name: fmt.Sprintf("src/unit_%d.c", id)}, State: stateStopped,
			Frames: []uint32{3, random.Uint32N(20), 2, 40, 1, 7}, MailboxCount: random.Uint32N(3),
		})
		if id <= 200 {
			report.Hits = append(report.Hits, newHit(uint64(id), id))
		}
	}
	for from, report := range reports {
		sender := report.Shards[0]
		for to := range reports {
			sender.Sent[to] = 1 + random.Uint64N(5000)
			reports[to].Shards[0].Accepted[from] = sender.Sent[to]
		}
		for range 5 {
			to := random.Uint32N(uint32(shardCount))
			sender.Sent[to]++
			sender.Unacknowledged = append(sender.Unacknowledged, &pb.EnvelopeHeader{
				ToShard: to, LinkSequence: sender.Sent[to], ToThread: 1 + random.Uint32N(uint32(threadCount)), MessageSequence: 1,
			})
		}
	}
	return reports
}

func transmitSnapshot(b *testing.B, sent *pb.Snapshot) *pb.Snapshot {
	encoded, err := sent.MarshalVT()
	require.NoError(b, err)
	received := &pb.Snapshot{}
	require.NoError(b, received.UnmarshalVT(encoded))
	return received
}

// BenchmarkStop reports the medians of the work for all reports but the last, of the time from the last
// report's bytes to a client's decoded stopped event, and of the further time to its decoded snapshot.
func BenchmarkStop(b *testing.B) {
	for _, size := range [][2]int{{300, 4000}, {1000, 40000}} {
		b.Run(fmt.Sprintf("shards=%d/threads=%d", size[0], size[1]), func(b *testing.B) {
			f, reports := newFixture(b, size[0]), newBusyReports(size[0], size[1])
			durations := map[string][]time.Duration{}
			for b.Loop() {
				f.HandleReservation(f.GetRequiredEpochLimit(), f.now)
				f.pauseBuild()
				var earlier time.Duration
				var start time.Time
				for node, template := range reports {
					for _, hit := range template.Hits {
						hit.Id += 1000
					}
					template.Sequence = f.getDirective(node).Sequence
					encoded, err := template.MarshalVT()
					require.NoError(b, err)
					report, name := &pb.Report{}, getNodeName(node)
					start = time.Now()
					require.NoError(b, report.UnmarshalVT(encoded))
					f.HandleReport(name, snapshot.PrepareReport(report), f.now)
					if node < len(reports)-1 {
						earlier += time.Since(start)
					}
				}
				shown := transmitSnapshot(b, f.TakeEffects().Events[0].GetStopped())
				stopped := time.Since(start)
				if shown.IsSummary {
					shown = transmitSnapshot(b, f.GetRevision().Snapshot)
				}
				for name, duration := range map[string]time.Duration{"earlier-reports": earlier, "stopped": stopped, "threads": time.Since(start) - stopped} {
					durations[name] = append(durations[name], duration)
				}
				require.True(b, shown.Complete && len(shown.Threads) == size[1] && len(shown.Hits) == 200 && shown.CutViolations == nil)
				f.resumeBuild()
			}
			for name, values := range durations {
				slices.Sort(values)
				b.ReportMetric(float64(values[len(values)/2].Microseconds()), name+"-µs")
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}
