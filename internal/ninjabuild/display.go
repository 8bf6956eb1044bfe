package ninjabuild

import (
	"strings"

	"allstop/internal/pb"
)

// buildNamePrefix precedes the build directory in the name of a build.
const buildNamePrefix = "ninja -C "

// IsNinjaBuild reports whether status is that of a round.
func IsNinjaBuild(status *pb.BuildStatus) bool {
	return strings.HasPrefix(status.Name, buildNamePrefix)
}

// GetDependencies returns, for each edge of the round, the name of its thread and the indexes of the edges that it needs.
func (r *Round) GetDependencies() (names []string, producers [][]int) {
	producers = make([][]int, len(r.plan.Names))
	for _, lists := range r.plan.Dependencies {
		for index, list := range lists {
			producers[index] = append(producers[index], list...)
		}
	}
	return r.plan.Names, producers
}

// IsLoggedFailure reports whether reason is that of a failed command, which run_edge in ninja.star also logs in Ninja's format.
func IsLoggedFailure(reason string) bool { return strings.HasPrefix(reason, "the command ") }
