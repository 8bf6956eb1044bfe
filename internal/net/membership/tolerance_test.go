package membership

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// Each word of nodes and controllers is a zone, or "_" for none, followed by flags.
func TestToleranceFollowsTheMembersInService(t *testing.T) {
	const noZones = "no node in service has the label zone"
	for _, test := range []struct {
		nodes, controllers         string
		nodeCount, controllerCount uint32
		zoneProblem, spotProblem   string
	}{
		{"_ _", "_", 0, 0, noZones, ""},
		{"_ _ _", "_ _ _", 1, 1, noZones, ""},
		{"_ _ _ _ _:spot", "_ _ _ _ _", 2, 2, noZones, ""},
		{"_ _ _ _:dead _:full _:router", "_ _ _:down _:learner", 1, 0, noZones, ""},
		{"_ _:spot _:spot _:spot", "_", 2, 0, noZones, "fewer than 2 nodes in service run without --spot"},
		{"a b c", "a b c", 1, 1, "", ""},
		{"a a b b a:router b:router", "a a b b c", 2, 2, "", ""},
		{"a a a b", "a b c", 2, 1, "fewer than 2 nodes in service are outside zone a", ""},
		{"a a b b", "a b _", 2, 1, "controller _ has no --zone", ""},
		{"a a b b", "a b b", 2, 1, "the ready controllers outside zone b are no majority", ""},
		{"a a b b", "a b c:down", 2, 0, "the ready controllers outside zone a are no majority", ""},
		{"a a b b d:router:spot a:router:dead", "a b c", 2, 1, "all dedicated routers are in zone d", "all dedicated routers run with --spot"},
	} {
		var nodes []*pb.NodeStatus
		for word := range strings.FieldsSeq(test.nodes) {
			isRouter := strings.Contains(word, "router")
			node := &pb.NodeStatus{Record: &pb.NodeRecord{Labels: map[string]string{ZoneLabel: strings.Trim(word[:1], "_")}, Router: isRouter, Draining: isRouter}}
			if strings.Contains(word, "spot") {
				node.Record.Labels[SpotLabel] = "true"
			}
			if strings.Contains(word, "dead") {
				node.Health = pb.NodeHealth_NODE_HEALTH_DEAD
			}
			if strings.Contains(word, "full") {
				node.Impairment = &pb.Impairment{Kind: pb.ImpairmentKind_IMPAIRMENT_KIND_DISK}
			}
			nodes = append(nodes, node)
		}
		var controllers []*pb.ControllerStatus
		for word := range strings.FieldsSeq(test.controllers) {
			controllers = append(controllers, &pb.ControllerStatus{Name: word, Zone: strings.Trim(word[:1], "_"), Ready: !strings.Contains(word, "down"), Learner: strings.Contains(word, "learner")})
		}
		actual := ComputeTolerance(nodes, controllers)
		require.Equal(t, []any{test.nodeCount, test.controllerCount, test.zoneProblem, test.spotProblem},
			[]any{actual.NodeCount, actual.ControllerCount, actual.ZoneProblem, actual.SpotProblem}, "nodes %q, controllers %q", test.nodes, test.controllers)
	}
}
