package coordinator

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"allstop/internal/pb"
)

var (
	reassignmentCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "allstop_shard_reassignments_total", Help: "Times that a shard got another owner or other backups.",
	})
	endedBuildCount = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "allstop_builds_ended_total", Help: "Builds that this controller's coordinators have ended, by final state.",
	}, []string{"state"})
)

func countEndedBuild(state pb.BuildState) {
	endedBuildCount.WithLabelValues(strings.ToLower(strings.TrimPrefix(state.String(), "BUILD_STATE_"))).Inc()
}
