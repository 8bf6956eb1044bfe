package actioncache

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	hitCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "allstop_cache_hits_total", Help: "Commands of this node that the action cache answered.",
	})
	missCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "allstop_cache_misses_total", Help: "Lookups of this node that found no usable result.",
	})
	storedBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "allstop_cache_stored_bytes", Help: "Size of this node's part of the action cache.",
	})
	evictedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "allstop_cache_evicted_bytes_total", Help: "Bytes that were evicted from this node's part of the action cache.",
	})
)
