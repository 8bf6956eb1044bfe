package remotecompile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/build/ninjabuild"
	"allstop/internal/language/ninja"
	"allstop/internal/threads/trace"
)

func TestCriticalPathFollowsDependenciesAndNotTheSchedule(t *testing.T) {
	s, plan := newStatistics(), &ninjabuild.Plan{}
	addEdge := func(name string, duration time.Duration, producers ...*ninjabuild.PlannedEdge) *ninjabuild.PlannedEdge {
		edge := &ninjabuild.PlannedEdge{Edge: &ninja.Edge{}, Producers: producers}
		if plan.Edges = append(plan.Edges, edge); duration > 0 {
			s.commands[edge.Edge] = trace.Command{ThreadName: name, RunDuration: duration}
		}
		return edge
	}
	addEdge("independent", 7)
	addEdge("link", 3, addEdge("short", 1), addEdge("phony", 0, addEdge("long", 5)))
	require.Equal(t, []trace.Command{{ThreadName: "long", RunDuration: 5}, {ThreadName: "link", RunDuration: 3}}, s.summarizePlan(plan).CriticalPath)
}
