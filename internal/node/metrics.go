package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/metrics"
	"allstop/internal/threads/shard"
)

var (
	sentMessageCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_node_messages_sent_total", Help: "Calls of send_message.",
	})
	receivedMessageCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_node_messages_received_total", Help: "Messages returned by receive_message.",
	})
	spilledByteCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_node_spilled_bytes_total", Help: "Compressed histories, results and lineage records that were moved to the artifact store.",
	})
	memoryFailureCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_node_memory_failures_total", Help: "Threads and builds that were failed because the agent's heap was over its limit.",
	})
	recoveredShardCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_node_shards_recovered_total", Help: "Shards that this node has restored from their event logs.",
	})
)

// listGauges returns the gauges that are computed for each scrape.
func (n *node) listGauges() []prometheus.Collector {
	newGauge := func(name, help string, read func() int) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	return []prometheus.Collector{
		newGauge("allstop_node_slots_free", "CPU slots that no command holds.", n.runner.GetFreeSlots),
		newGauge("allstop_node_slots_yielded", "CPU slots that frozen commands of low priority have given up.", func() (count int) {
			for _, b := range n.listBuilds() {
				count += b.commands.GetSlotUse().YieldedCount
			}
			return count
		}),
		newGauge("allstop_node_threads", "Threads on this node that have not ended.", func() int { return int(n.getLoad().ThreadCount) }),
		newGauge("allstop_node_messages_pending", "Messages in the mailboxes of this node's threads.", func() int {
			return n.sumShards(func(host *shardHost) (count int) {
				for image := range host.shard.IterateThreads() {
					count += shard.CountUnreceivedMessages(image)
				}
				return count
			})
		}),
		newGauge("allstop_node_event_log_backlog_bytes", "Event log entries that no backup has acknowledged.", func() int {
			return n.sumShards(func(host *shardHost) int { return host.writer.GetBacklogSize() })
		}),
	}
}

// sumShards adds up measure over the running shards of all builds.
func (n *node) sumShards(measure func(*shardHost) int) (sum int) {
	for _, b := range n.listBuilds() {
		b.runLocked(func() {
			for host := range b.shards.iterateRunningHosts {
				sum += measure(host)
			}
		})
	}
	return sum
}
