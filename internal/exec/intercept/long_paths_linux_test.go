//go:build amd64 || arm64

package intercept

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEachLongPathIsSearchedOnceUntilARename(t *testing.T) {
	const depth = 60
	name := strings.Repeat("d", 200)
	top, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(top+"/old", 0o755))
	var cache longPathCache
	link := top + "/old"
	requirePath := func(expected string) {
		path, err := cache.findPath(os.Getpid(), link)
		require.NoError(t, err)
		require.Equal(t, expected, path)
	}
	for level := 1; level <= depth; level++ {
		require.NoError(t, os.Mkdir(link+"/"+name, 0o755))
		directory, err := os.OpenFile(link+"/"+name, unix.O_PATH, 0)
		require.NoError(t, err)
		defer directory.Close()
		link = fmt.Sprint("/proc/self/fd/", directory.Fd())
		for range 2 {
			requirePath(top + "/old" + strings.Repeat("/"+name, level))
		}
	}
	// A search in one parent allocates about 20 objects, and the last 40 levels exceed PATH_MAX.
	require.Less(t, testing.AllocsPerRun(1, func() { _, _ = cache.findPath(os.Getpid(), link) }), 40.0)

	require.NoError(t, os.Rename(top+"/old", top+"/new"))
	require.NoError(t, os.Symlink("new", top+"/old"))
	requirePath(top + "/new" + strings.Repeat("/"+name, depth))
}
