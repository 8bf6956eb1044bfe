package poolhistory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// restartGroup returns history after a restart of all controllers at timeUnixMs, and one build.
func restartGroup(history *pb.PoolHistory, timeUnixMs uint64, isRestore bool) *pb.PoolHistory {
	markers := AppendMarker(history, &pb.HistoryMarker{Id: timeUnixMs, LastSkippedId: timeUnixMs, IsRestore: isRestore})
	return &pb.PoolHistory{Markers: markers, Index: history.Index + 2, LastBuild: ids.Build(timeUnixMs + 1)}
}

func TestAdmitNode(t *testing.T) {
	backup, other := restartGroup(&pb.PoolHistory{}, 100, false), restartGroup(&pb.PoolHistory{}, 150, false)
	lost, rolledBack := restartGroup(backup, 200, false), restartGroup(backup, 300, false)
	restored, restoredAgain := restartGroup(backup, 400, true), restartGroup(backup, 500, true)
	for name, test := range map[string]struct {
		node            NodeState
		pool            *pb.PoolHistory
		expectedBuild   ids.Build
		expectedRefusal string
	}{
		"empty directory":               {NodeState{}, lost, 0, ""},
		"old directory":                 {NodeState{History: backup, LastBuild: 101}, lost, 101, ""},
		"damaged history":               {NodeState{PoolID: 100, LastBuild: 201}, lost, 201, ""},
		"damaged foreign history":       {NodeState{PoolID: 150, LastBuild: 151}, lost, 0, "different pools"},
		"no record":                     {NodeState{LastBuild: 1}, lost, 0, "allstop node adopt"},
		"no record, but proof":          {NodeState{LastBuild: 1, HasPoolArtifact: true}, lost, 1, ""},
		"no record, but adopted":        {NodeState{LastBuild: 1, IsAdopted: true}, lost, 1, ""},
		"foreign and adopted":           {NodeState{History: other, IsAdopted: true}, lost, 0, "different pools"},
		"backup without an id":          {NodeState{PoolID: 100, LastBuild: 201}, restartGroup(&pb.PoolHistory{}, 600, true), 0, "allstop node adopt"},
		"backup without an id, history": {NodeState{History: lost, PoolID: 100, LastBuild: 201}, restartGroup(&pb.PoolHistory{}, 600, true), 0, "allstop node adopt"},
		"backup without an id, adopted": {NodeState{History: lost, PoolID: 100, LastBuild: 201, IsAdopted: true}, restartGroup(&pb.PoolHistory{}, 600, true), 201, ""},
		"undeclared loss":               {NodeState{History: lost, LastBuild: 201}, rolledBack, 0, "allstop controller restore"},
		"adopted loss":                  {NodeState{History: lost, LastBuild: 201, IsAdopted: true}, rolledBack, 101, ""},
		"declared loss":                 {NodeState{History: lost, LastBuild: 201}, restored, 101, ""},
		"declared loss, running":        {NodeState{History: lost, IsRunning: true}, restored, 0, "restart the node"},
		"second restore":                {NodeState{History: restored, LastBuild: 401}, restoredAgain, 101, ""},
		"rollback to a generation":      {NodeState{History: restoredAgain, LastBuild: 501}, restored, 0, "allstop controller restore"},
	} {
		t.Run(name, func(t *testing.T) {
			lastKeptBuild, err := AdmitNode(test.node, test.pool)
			require.Equal(t, test.expectedBuild, lastKeptBuild)
			if test.expectedRefusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedRefusal)
			}
		})
	}
}
