package epoch_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/pb"
	"allstop/internal/snapshot"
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

// BenchmarkStop reports the medians of the time from the last report to the stopped event, of the
// work for all earlier reports, and of encoding the event. Reports are decoded afresh for each stop.
func BenchmarkStop(b *testing.B) {
	for _, size := range [][2]int{{300, 4000}, {1000, 40000}} {
		b.Run(fmt.Sprintf("shards=%d/threads=%d", size[0], size[1]), func(b *testing.B) {
			f, reports := newFixture(b, size[0]), newBusyReports(size[0], size[1])
			durations := map[string][]time.Duration{}
			for b.Loop() {
				f.HandleReservation(f.GetRequiredEpochLimit(), f.now)
				f.pauseBuild()
				var earlier, last time.Duration
				for node, template := range reports {
					for _, hit := range template.Hits {
						hit.Id += 1000
					}
					report, name := template.CloneVT(), getNodeName(node)
					report.Sequence = f.getDirective(node).Sequence
					start := time.Now()
					f.HandleReport(name, snapshot.PrepareReport(report), f.now)
					earlier, last = earlier+last, time.Since(start)
				}
				shown, start := f.GetRevision().Snapshot, time.Now()
				_, err := shown.MarshalVT()
				for name, duration := range map[string]time.Duration{"encode": time.Since(start), "last-report": last, "earlier-reports": earlier} {
					durations[name] = append(durations[name], duration)
				}
				require.NoError(b, err)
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
