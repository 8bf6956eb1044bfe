package artifact

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/net/identity"
)

func TestDownloadGivesNoOtherGroupAccessToAReplacedFile(t *testing.T) {
	const groupID = 4242
	path := filepath.Join(t.TempDir(), "shared")
	require.NoError(t, os.WriteFile(path, nil, 0o640))
	if err := os.Chown(path, -1, groupID); err != nil {
		t.Skipf("the test needs CAP_CHOWN: %v", err)
	}
	c := startCluster(t, 3)
	alice := c.connectAs(identity.RoleUser, "alice", c.startGateway())
	require.NoError(t, DownloadFile(c.ctx, alice, c.nodes[0].syncContent([]byte("content")), path))
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(path, &status))
	require.False(t, status.Gid != groupID && status.Mode&0o040 != 0)
}
