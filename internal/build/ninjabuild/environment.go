package ninjabuild

import (
	"maps"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"

	"allstop/internal/base/keyvalue"
	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// Local commands inherit the whole environment, so a change of --env may leave theirs as it was. Repeating a script can destroy edits.

// hashVariables returns pb.NinjaRun.EnvironmentHash for variables.
func hashVariables(variables map[string]string) (hash uint64) {
	for _, assignment := range keyvalue.FormatEntries(variables) {
		hash = mixHash(hash, xxhash.Sum64String(assignment))
	}
	return hash
}

// hashAssignment returns the element of pb.NinjaRun.VariableHashes for assignment, which is NAME=value.
func hashAssignment(assignment string) uint32 { return uint32(xxhash.Sum64String(assignment)) }

// recordEnvironment sets the fields of run that describe Options.Env.
func (b *build) recordEnvironment(run *pb.NinjaRun) {
	run.EnvironmentHash, run.EnvironmentNames = b.environmentHash, nil
	for _, name := range slices.Sorted(maps.Keys(b.Env)) {
		run.EnvironmentNames = append(run.EnvironmentNames, []byte(name))
	}
}

// acceptEnvironment updates run, the last of edge, if that is a local script whose variables keep their values under Options.Env.
// It reports whether it has.
func (s *scan) acceptEnvironment(edge *ninja.Edge, run *pb.NinjaRun) bool {
	if run.IsObserved || len(s.edges[edge.Index].discovered) > 0 {
		return false
	}
	variables := map[string]string{}
	for _, name := range run.EnvironmentNames {
		if value, isSet := s.Env[string(name)]; isSet {
			variables[string(name)] = value
		} else if value, isSet := os.LookupEnv(string(name)); isSet {
			variables[string(name)] = value
		}
	}
	if hashVariables(variables) != run.EnvironmentHash {
		return false
	}
	for name, value := range s.Env {
		_, isRecorded := variables[name]
		if !isRecorded && !slices.Contains(run.VariableHashes, hashAssignment(name+"="+value)) {
			return false
		}
	}
	s.recordEnvironment(run)
	s.acceptedRuns = append(s.acceptedRuns, run)
	return true
}
