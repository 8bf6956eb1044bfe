package actioncache

import (
	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/metrics"
)

var (
	hitCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_cache_hits_total", Help: "Commands of this node that the action cache answered.",
	})
	missCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_cache_misses_total", Help: "Lookups of this node that found no usable result.",
	})
	storedBytes = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "allstop_cache_stored_bytes", Help: "Size of this node's part of the action cache.",
	})
	evictedBytes = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_cache_evicted_bytes_total", Help: "Bytes that were evicted from this node's part of the action cache, by size or because the disk was nearly full.",
	})
)
