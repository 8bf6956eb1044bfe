package operations_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestNodeThatCannotWriteIsImpaired(t *testing.T) {
	t.Parallel()
	pool := harness.StartPool(t, nil, make([][]string, 3))
	isImpaired := func() bool {
		return strings.Contains(pool.Client.RunAllstop("nodes", "--json").RequireSuccess(t), "cannot write to the data directory")
	}
	// A write through a link to a directory fails, although statfs reports a healthy disk.
	path := filepath.Join(pool.Nodes[0].DataDirectory, "disk_probe")
	require.NoError(t, os.Symlink(t.TempDir(), path+".new"))
	require.NoError(t, os.Rename(path+".new", path))
	harness.WaitUntil(t, "the node is impaired", isImpaired)
	require.NoError(t, os.Remove(path))
	harness.WaitUntil(t, "the node takes work again", func() bool { return !isImpaired() })
}
