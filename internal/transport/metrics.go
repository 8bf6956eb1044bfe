package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	relaySwitchCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "allstop_relay_switches_total", Help: "Times that the path to another node was silent, so that a third node was used.",
	})
	forwardedFrameCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "allstop_forwarded_frames_total", Help: "Frames that this node has passed on between two others of the grid.",
	})
	refusedConnectionCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "allstop_connections_refused_total", Help: "Connections refused for their certificate, role or protocol version.",
	})
)
