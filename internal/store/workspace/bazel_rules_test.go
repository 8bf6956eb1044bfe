//go:build unix

package workspace

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRuleBelowAChainOfLinksIsFound(t *testing.T) {
	top, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	for _, name := range []string{"workspace", "vendor", "other/sdk"} {
		require.NoError(t, os.MkdirAll(top+"/"+name, 0o755))
	}
	for link, target := range map[string]string{"workspace/third_party": "../vendor", "vendor/other": "../other", "other/cycle": "../vendor"} {
		require.NoError(t, os.Symlink(target, top+"/"+link))
	}
	require.Empty(t, FindIgnoreFileThroughLinks(top+"/workspace"))
	require.NoError(t, os.WriteFile(top+"/other/sdk/.allstopignore", nil, 0o644))
	require.Equal(t, top+"/other/sdk", FindIgnoreFileThroughLinks(top+"/workspace"))
}
