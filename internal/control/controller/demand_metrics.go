package controller

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/ids"
	"allstop/internal/base/metrics"
	"allstop/internal/base/pb"
	"allstop/internal/base/priority"
)

var (
	slotGauge = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "allstop_slots", Help: "CPU slots of the live nodes that are not draining.",
	})
	slotDemandGauge = metrics.Factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "allstop_slot_demand", Help: "CPU slots that commands use, wait for or have yielded, on all nodes.",
	}, []string{"priority"})
	userSlotTime = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "allstop_user_slot_seconds_total", Help: "Time for which a user's commands have held CPU slots, sampled once a second. Each controller counts the whole pool.",
	}, []string{"user"})
	queueAgeGauge = metrics.Factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "allstop_build_queue_age_seconds", Help: "How long the pool's oldest queued build has waited.",
	}, []string{"priority"})
	admissionWaitTime = metrics.Factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "allstop_build_wait_seconds", Help: "Time from the submission of a build to its start on this controller.",
		Buckets: prometheus.ExponentialBuckets(0.25, 4, 8),
	}, []string{"priority"})
)

// sampleDemand takes the demand from the heartbeats of the nodes, elapsed after the previous sample.
func (c *controller) sampleDemand(elapsed time.Duration) {
	owners, queueAges := map[ids.Build]prometheus.Counter{}, map[bool]time.Duration{}
	for _, record := range c.state.ListUnendedBuilds() {
		owners[record.Id] = userSlotTime.WithLabelValues(record.Owner)
		if isLow := record.Options.GetIsLowPriority(); record.Queued {
			queueAges[isLow] = max(queueAges[isLow], time.Since(time.UnixMilli(record.SubmitTimeUnixMs)))
		}
	}
	var slotCount uint32
	demands := map[bool]uint32{}
	for _, node := range c.ListNodes() {
		if !isConnected(node) {
			continue
		}
		if !node.Record.Draining {
			slotCount += node.Record.Slots
		}
		demands[false] += node.Load.SlotDemand - node.Load.LowSlotDemand
		demands[true] += node.Load.LowSlotDemand
		for _, use := range node.Load.SlotUses {
			if counter := owners[use.Build]; counter != nil {
				counter.Add(float64(use.RunningCount) * elapsed.Seconds())
			}
		}
	}
	slotGauge.Set(float64(slotCount))
	for _, isLow := range []bool{false, true} {
		name := priority.FormatPriority(isLow)
		slotDemandGauge.WithLabelValues(name).Set(float64(demands[isLow]))
		queueAgeGauge.WithLabelValues(name).Set(queueAges[isLow].Seconds())
		admissionWaitTime.WithLabelValues(name) // The series exists before its first sample.
	}
}

// recordAdmission precedes each term of a build, and counts only one before which the build has not run.
func recordAdmission(record *pb.BuildRecord) {
	if len(record.Shards) == 0 {
		wait := max(time.Since(time.UnixMilli(record.SubmitTimeUnixMs)), 0)
		admissionWaitTime.WithLabelValues(priority.FormatPriority(record.Options.GetIsLowPriority())).Observe(wait.Seconds())
	}
}
