package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

// The node starts that shard only after such a directive.
func TestMemberGetsADirectiveAfterTheAssignmentOfAShard(t *testing.T) {
	for name, assignShard := range map[string]func(*fixture){
		"recovered": func(f *fixture) { f.reassignShard(1, 0) },
		"new": func(f *fixture) {
			f.shards = append(f.shards, &pb.Shard{Id: uint32(len(f.shards)), Current: f.shards[0].Current})
			f.applyTopology()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			f.pauseBuild()
			f.confirmNodes(1, 2)
			f.advanceTime(epoch.StopTimeout)
			sequence := f.GetSequence()
			assignShard(f)
			require.Equal(t, []ids.Node{getNodeName(0)}, f.directedNodes)
			require.Greater(t, f.getDirective(0).Sequence, sequence)
			require.Equal(t, pb.Mode_MODE_STOP, f.getDirective(0).Mode)
		})
	}
}
