package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// If main or the thread of a local command failed without running, the whole Ninja or test build would.
func TestCrashesKeepOnlyTheThreadsOfAUsersProgramFromRunning(t *testing.T) {
	getStartError := func(program *pb.Program) string {
		return (&thread{build: &build{source: program}, image: &pb.ThreadImage{CrashCount: maxCrashCount}}).getStartError()
	}
	require.Contains(t, getStartError(&pb.Program{}), "5 nodes in a row failed")
	require.Empty(t, getStartError(&pb.Program{TargetMap: &pb.TargetMap{}}))
}
