package debugserver

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/metrics"
	"allstop/internal/base/pb"
)

var (
	stopDurationHistogram = metrics.Factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "allstop_stop_duration_seconds",
		Help:    "Time from the opening of an epoch to its publication, by whether every thread had stopped.",
		Buckets: []float64{.001, .0025, .005, .01, .025, .05, .075, .15, .225, .3, 1, 2.5},
	}, []string{"complete"})
	cutViolationCounter = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_cut_violations_total",
		Help: "Revisions that were not a consistent cut. Any value above 0 is a defect.",
	})
	queueOverflowCounter = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_debug_queue_overflows_total",
		Help: "Times that a debug session read too slowly and lost its queued events.",
	})
)

// A series that appears with its first sample has no increase, so an alert would miss that sample.
func init() {
	stopDurationHistogram.WithLabelValues("true")
	stopDurationHistogram.WithLabelValues("false")
}

func observeStop(stopped *pb.Snapshot) {
	stopDurationHistogram.WithLabelValues(strconv.FormatBool(stopped.Complete)).Observe(time.Duration(stopped.Timing.PublishNs).Seconds())
}
