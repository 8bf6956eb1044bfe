package mesh

import (
	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/metrics"
)

var (
	sentPacketCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_mesh_packets_total", Help: "Packets of messages and event logs written to nodes and routers.",
	})
	delayedPacketCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_router_delayed_packets_total", Help: "Packets that waited for the router's packet budget.",
	})
	droppedFrameCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_mesh_dropped_frames_total", Help: "Frames dropped for lack of a path or of queue space. Their senders repeat them.",
	})
	bypassedFrameCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_mesh_bypassed_frames_total", Help: "Frames sent through a router because the direct link to a backup was down.",
	})
)
