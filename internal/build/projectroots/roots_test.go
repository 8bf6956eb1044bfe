//go:build unix

package projectroots

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHomeBehindALinkIsNoRoot(t *testing.T) {
	directory, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	home := directory + "/disk/alice"
	for _, name := range []string{"hello", "hello-build"} {
		require.NoError(t, os.MkdirAll(home+"/"+name, 0o755))
	}
	require.NoError(t, os.Symlink("disk", directory+"/home"))
	require.NoError(t, os.Symlink(home, directory+"/shortcut"))
	for _, variable := range []string{directory + "/home/alice", directory + "/shortcut", home} {
		t.Setenv("HOME", variable)
		roots, err := FindRoots(home+"/hello-build", map[string]bool{"../hello": true, directory + "/shortcut": true}, nil)
		require.NoError(t, err)
		require.Equal(t, []string{home + "/hello-build", home + "/hello"}, roots, variable)
	}
}
