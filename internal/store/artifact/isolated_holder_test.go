package artifact

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestStalledReadGivesUpOnlyOnASingleIsolatedHolder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	ref, reader := c.nodes[0].putContent([]byte("output")), c.nodes[3].remote
	findHolder := func(isolated *testNode) error {
		isolated.updateStatus(func(status *pb.NodeStatus) {
			status.Impairment = &pb.Impairment{Kind: pb.ImpairmentKind_IMPAIRMENT_KIND_NETWORK}
		})
		_, err := reader.findHolder(c.ctx, computeID([]byte("output")), readOptions{hint: getHint(ref), failedHolder: reader.getView().findIsolatedNode()})
		return err
	}
	require.ErrorIs(t, findHolder(c.nodes[0]), ErrLost)
	require.NoError(t, findHolder(c.nodes[1]))
}
