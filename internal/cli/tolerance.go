package cli

import (
	"fmt"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

// toleranceListing is the field tolerance of `nodes --json`.
type toleranceListing struct {
	NodeCount       uint32 `json:"nodes"`
	ControllerCount uint32 `json:"controllers"`
	Zone            bool   `json:"zone"`
	ZoneProblem     string `json:"zone_problem,omitempty"`
	Spot            bool   `json:"spot"`
	SpotProblem     string `json:"spot_problem,omitempty"`
}

func newToleranceListing(tolerance *pb.Tolerance) toleranceListing {
	return toleranceListing{
		NodeCount: tolerance.GetNodeCount(), ControllerCount: tolerance.GetControllerCount(),
		Zone: tolerance.GetZoneProblem() == "", ZoneProblem: tolerance.GetZoneProblem(),
		Spot: tolerance.GetSpotProblem() == "", SpotProblem: tolerance.GetSpotProblem(),
	}
}

// formatText mentions spot nodes only if nodes has any.
func (t toleranceListing) formatText(nodes []nodeListing) string {
	formatGroup := func(problem string) string {
		if problem == "" {
			return "yes"
		}
		return "no, because " + problem
	}
	text := fmt.Sprintf("\nTolerated failures:\n  nodes: %d\n  controllers: %d\n  one zone: %s", t.NodeCount, t.ControllerCount, formatGroup(t.ZoneProblem))
	if slices.ContainsFunc(nodes, func(node nodeListing) bool { return node.Labels[membership.SpotLabel] == "true" }) {
		text += "\n  all spot nodes: " + formatGroup(t.SpotProblem)
	}
	return text
}
