package coordinator

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/metrics"
	"allstop/internal/base/pb"
)

var (
	reassignmentCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_shard_reassignments_total", Help: "Times that a shard got another owner or other backups.",
	})
	endedBuildCount = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "allstop_builds_ended_total", Help: "Builds that this controller's coordinators have ended, by final state. Builds that were killed while queued are not counted.",
	}, []string{"state"})
)

// A series that appears with its first sample has no increase, so an alert would miss that sample.
func init() {
	for _, state := range []pb.BuildState{pb.BuildState_BUILD_STATE_SUCCEEDED, pb.BuildState_BUILD_STATE_FAILED, pb.BuildState_BUILD_STATE_CANCELLED} {
		getEndedBuildCounter(state)
	}
}

func getEndedBuildCounter(state pb.BuildState) prometheus.Counter {
	return endedBuildCount.WithLabelValues(strings.ToLower(strings.TrimPrefix(state.String(), "BUILD_STATE_")))
}
