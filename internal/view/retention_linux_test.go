package view

import (
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/command"
)

func TestNextBuildCopiesOnlyChangedFiles(t *testing.T) {
	f := newFixture(t, command.Config{})
	var copyCount atomic.Int64
	f.beforeCopy = func(context.Context, string) error {
		copyCount.Add(1)
		return nil
	}
	for _, build := range []struct {
		sources           files
		expectedContent   string
		expectedCopyCount int64
	}{
		{files{"a": "1", "b": "2", "c/d": "3", "e": "4", "link": "-> a", "removed": "5"}, "a:1 b:2 c/d:3 e:4 link:1 removed:5", 5},
		{files{"a": "1", "b": "6", "c": "3", "e/f": "4", "link": "-> b"}, "a:1 b:6 c:3 e/f:4 link:6", 3},
		{files{"a": "1", "e/f": "4", "link/g": "7"}, "a:1 e/f:4 link/g:7", 1},
	} {
		r := f.startScript(f.newTree(build.sources), fmt.Sprintf(`test "$(grep -R . * | xargs)" = %q`, build.expectedContent))
		r.waitForSuccess()
		r.Close()
		require.Equal(t, build.expectedCopyCount, copyCount.Swap(0))
		f.beginBuild("alice")
	}
	f.ReclaimSpace()
	remaining, err := filepath.Glob(f.directory + "/*")
	require.NoError(t, err)
	require.Empty(t, remaining)
}
