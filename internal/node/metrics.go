package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	stopDuration = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    "allstop_node_stop_duration_seconds",
		Help:    "Time from a stop directive to the node's report.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 11),
	})
	liveThreadCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "allstop_node_threads", Help: "Threads on this node that have not ended.",
	})
	sentMessageCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "allstop_node_messages_sent_total", Help: "Calls of send_message.",
	})
	receivedMessageCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "allstop_node_messages_received_total", Help: "Messages returned by receive_message.",
	})
	queuedCommandCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "allstop_node_commands_queued", Help: "Commands that wait for CPU slots.",
	})
	recoveredShardCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "allstop_node_shards_recovered_total", Help: "Shards that this node has restored from their event logs.",
	})
)
