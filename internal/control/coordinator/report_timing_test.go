package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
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
