package fileview

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/exec/command"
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

func TestKeptFilesStayWithinTheCapacity(t *testing.T) {
	f := newFixture(t, command.Config{})
	f.capacity = 1 << 20
	for index := range 20 {
		content := strings.Repeat(fmt.Sprint(index%10), 200<<10)
		r := f.startScript(f.newTree(files{fmt.Sprint(index): content}), "cat *")
		require.Equal(t, content, r.waitForSuccess())
		r.command.Close()
		usage, err := exec.Command("du", "-sk", f.directory).Output()
		require.NoError(t, err)
		size, err := strconv.ParseInt(strings.Fields(string(usage))[0], 10, 64)
		require.NoError(t, err)
		require.Less(t, size<<10, f.capacity+300<<10)
	}
}

func TestLayerOfOneUserIsNeverThatOfAnother(t *testing.T) {
	f := newFixture(t, command.Config{})
	getLayer := func(owner string) *layer {
		f.beginBuild(owner)
		r := f.startScript(f.newTree(files{"data": owner}), "cat data")
		defer r.command.Close()
		require.Equal(t, owner, r.waitForSuccess())
		return r.layer
	}
	first := getLayer("alice")
	require.NotSame(t, first, getLayer("bob"))
	require.Same(t, first, getLayer("alice"))
}

func TestLaterBuildReplacesADamagedFile(t *testing.T) {
	f := newFixture(t, command.Config{})
	tree := f.newTree(files{"data": "intact"})
	for range 2 {
		r := f.startScript(tree, "cat data")
		require.Equal(t, "intact", r.waitForSuccess())
		path := r.findEntry(sourceRoot + "/data").diskPath
		r.command.Close()
		require.NoError(t, os.WriteFile(path, []byte("damage"), 0o644))
		f.beginBuild("alice")
	}
}
