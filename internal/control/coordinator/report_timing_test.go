package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/eventloop"
	"allstop/internal/stop/epoch"
	"allstop/internal/stop/snapshot"
)

// queueingPool holds each control frame for queueDelay.
type queueingPool struct {
	emptyPool
	queueDelay time.Duration
}

func (p queueingPool) SendControlFrame(_ *pb.ControllerFrame, nodes []ids.Node, recordSend func(int)) {
	for index := range nodes {
		time.AfterFunc(p.queueDelay, func() { recordSend(index) })
	}
}

func TestTransitDividesTheTimeOfAReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		c := growBuild(t, newEncodingPool(2)).c
		c.loop.RunEvent(func() {
			c.pool = queueingPool{queueDelay: 7 * ms}
			c.debug.PauseBuild("ada", time.Now())
		})
		time.Sleep(30 * ms)
		c.loop.RunEvent(func() {
			directive, now := c.members["node-0"].stopDirective, time.Now()
			report := &receivedReport{snapshot.PrepareReport(&pb.Report{Sequence: directive.sequence, TotalNs: int64(11 * ms)}), now, now.Add(2 * ms)}
			c.recordTransit("node-0", directive, report, now.Add(epoch.StopTimeout))
			expected := &pb.ReportTransit{DirectiveQueueNs: int64(7 * ms), NetworkNs: int64(12 * ms), EventQueueNs: int64(2 * ms), LogWaitNs: int64(epoch.StopTimeout - 2*ms)}
			require.Equal(t, expected, report.Transit)
		})
	})
}

// startPrintingStop opens an epoch on two nodes. It returns the report of each, and the frame with the line that the first one counts.
func startPrintingStop(t *testing.T) (c *Coordinator, reports map[ids.Node]*pb.Report, lines *pb.NodeFrame) {
	c, reports = growBuild(t, newEncodingPool(2)).c, map[ids.Node]*pb.Report{}
	c.loop.RunEvent(func() {
		c.debug.HandleReservation(epoch.ReservationSize, time.Now())
		c.debug.PauseBuild("ada", time.Now())
	})
	c.loop.RunEvent(func() {
		for _, record := range c.shards {
			node := record.Current.Owner.Name
			shard := &pb.ShardReport{Shard: record.Id, Generation: 1}
			reports[node] = &pb.Report{Sequence: c.members[node].stopDirective.sequence, Shards: []*pb.ShardReport{shard}}
			if node == "node-0" {
				shard.LineCount = 1
				events := &pb.ShardEvents{Shard: record.Id, Generation: 1, Lines: []*pb.LogLine{{Shard: record.Id, Sequence: 1}}}
				lines = &pb.NodeFrame{Term: 1, Kind: &pb.NodeFrame_Events{Events: &pb.BuildEvents{Sequence: 1, Shards: []*pb.ShardEvents{events}}}}
			}
		}
	})
	return c, reports, lines
}

func sendReport(c *Coordinator, node ids.Node, report *pb.Report) {
	c.HandleFrame(node, &pb.NodeFrame{Term: 1, Kind: &pb.NodeFrame_Report{Report: report}})
}

func requireReportsShown(t *testing.T, c *Coordinator) {
	time.Sleep(time.Second)
	c.loop.RunEvent(func() {
		require.True(t, c.debug.IsStopped())
		for _, shard := range c.debug.GetRevision().Shards {
			require.NotNil(t, shard.Report)
		}
	})
}

func TestDeadlineDoesNotOvertakeQueuedLinesOfAHeldReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, reports, lines := startPrintingStop(t)
		for node, report := range reports {
			sendReport(c, node, report)
		}
		time.Sleep(epoch.StopTimeout - time.Millisecond)
		c.loop.PostEvent(eventloop.Control, func() { time.Sleep(10 * time.Millisecond) })
		synctest.Wait()
		go c.HandleFrame("node-0", lines)
		requireReportsShown(t, c)
	})
}

func TestOlderReportDoesNotReplaceAHeldOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, reports, lines := startPrintingStop(t)
		olderReport := reports["node-0"].CloneVT()
		olderReport.Sequence--
		for node, report := range reports {
			sendReport(c, node, report)
		}
		sendReport(c, "node-0", olderReport)
		c.HandleFrame("node-0", lines)
		requireReportsShown(t, c)
	})
}
