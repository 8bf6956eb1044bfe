package artifact

import (
	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/metrics"
)

var (
	storedBytes       = newGauge("stored_bytes", "Size of the artifacts on this node's disk.")
	storedFiles       = newGauge("stored_files", "Number of artifacts on this node's disk.")
	pendingRepairs    = newGauge("pending_repairs", "Artifacts of this node whose replicas are not confirmed.")
	queuedReads       = newGauge("queued_reads", "Reads of other members that wait for a transfer permit.")
	stalledOperations = newCounter("stalls_total", "Reads, searches and syncs that made no progress for 5 s.")
	collectedBytes    = newCounter("collected_bytes_total", "Bytes deleted by garbage collection.")
	reclaimedBytes    = newCounter("reclaimed_bytes_total", "Bytes of unsynced copies deleted to keep disk space free.")
	corruptCopies     = newCounter("corrupt_copies_total", "Copies that were found corrupt, truncated or missing.")
	servedBytes       = newCounter("served_bytes_total", "Bytes sent to other members, before compression.")
	lostArtifacts     = newCounter("lost_total", "Reads that found no copy on any node.")
	syncDuration      = metrics.Factory.NewHistogram(prometheus.HistogramOpts{
		Name:    "allstop_artifact_sync_duration_seconds",
		Help:    "Time until a synced batch of artifacts had its required copies.",
		Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
	})
)

func newGauge(name, help string) prometheus.Gauge {
	return metrics.Factory.NewGauge(prometheus.GaugeOpts{Name: "allstop_artifact_" + name, Help: help})
}

func newCounter(name, help string) prometheus.Counter {
	return metrics.Factory.NewCounter(prometheus.CounterOpts{Name: "allstop_artifact_" + name, Help: help})
}
