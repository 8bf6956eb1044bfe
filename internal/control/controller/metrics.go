package controller

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/metrics"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/membership"
)

const gaugeInterval = time.Second

var (
	readyGauge = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "allstop_controller_ready",
		Help: "1 if this controller is in contact with a quorum.",
	})
	leaderGauge = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "allstop_controller_leader",
		Help: "1 if this controller is the Raft leader.",
	})
	nodeGauge = metrics.Factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "allstop_nodes",
		Help: "Registered nodes, by their health as this controller sees it.",
	}, []string{"health"})
	toleranceGauge = metrics.Factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "allstop_tolerated_failures",
		Help: "How many nodes or controllers may fail at once now; 1 if a zone or all spot nodes may.",
	}, []string{"kind"})
	buildGauge = metrics.Factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "allstop_builds",
		Help: "Builds of this controller that are queued, running or stopped.",
	}, []string{"state"})
	termCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_coordinator_terms_total",
		Help: "Coordinators that this controller has started, for new builds and after failovers.",
	})
)

// runGauges samples the gauges until ctx ends.
func (c *controller) runGauges(ctx context.Context) {
	for {
		c.sampleGauges()
		c.sampleDemand(gaugeInterval)
		if !wakeup.SleepFor(ctx, gaugeInterval) {
			return
		}
	}
}

func (c *controller) sampleGauges() {
	toNumber := map[bool]float64{true: 1}
	status, _ := c.raft.GetStatus()
	readyGauge.Set(toNumber[status.Ready])
	leaderGauge.Set(toNumber[status.Leader == c.name])

	for _, health := range []pb.NodeHealth{pb.NodeHealth_NODE_HEALTH_ALIVE, pb.NodeHealth_NODE_HEALTH_UNREACHABLE, pb.NodeHealth_NODE_HEALTH_DEAD} {
		count := countNodes(c.ListNodes(), func(node *pb.NodeStatus) bool { return node.Health == health })
		nodeGauge.WithLabelValues(membership.FormatHealth(health)).Set(float64(count))
	}

	tolerance := membership.ComputeTolerance(c.registry.ListPoolNodes(), c.listControllers().Controllers)
	toleranceGauge.WithLabelValues("nodes").Set(float64(tolerance.NodeCount))
	toleranceGauge.WithLabelValues("controllers").Set(float64(tolerance.ControllerCount))
	toleranceGauge.WithLabelValues("zone").Set(toNumber[tolerance.ZoneProblem == ""])
	toleranceGauge.WithLabelValues("spot").Set(toNumber[tolerance.SpotProblem == ""])

	buildCounts := map[string]float64{"queued": 0, "running": 0, "stopped": 0}
	for _, record := range c.state.ListUnendedBuilds() {
		switch coordinator := c.coordinators.findCoordinator(record); {
		case record.Coordinator != c.name:
		case record.Queued:
			buildCounts["queued"]++
		case coordinator != nil && coordinator.IsStopped():
			buildCounts["stopped"]++
		default:
			buildCounts["running"]++
		}
	}
	for state, count := range buildCounts {
		buildGauge.WithLabelValues(state).Set(count)
	}
}
