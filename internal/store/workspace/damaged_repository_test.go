package workspace

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepositoryThatGitCannotOpenFailsTheScan(t *testing.T) {
	isolateGit(t)
	requireFailure := func(directory string) {
		t.Helper()
		_, err := ScanDirectory(directory)
		require.ErrorContains(t, err, "repair or remove its .git")
	}
	outer := createCheckout(t, map[string]string{"a.c": ""})
	inner := filepath.Join(outer, "inner")
	requireGit(t, outer, "init", "inner")
	writeFiles(t, inner, map[string]string{".git/info/exclude": "private\n", "private": "", "sub/b.c": "", ".git/HEAD": ""})
	requireFailure(inner)
	requireFailure(filepath.Join(inner, "sub"))
	requireFailure(outer)
	writeFiles(t, outer, map[string]string{".allstopignore": "inner/\n"})
	requireSelection(t, outer, ".allstopignore a.c", map[string]Reason{"inner/": ReasonAllstopIgnore})

	worktree := filepath.Join(t.TempDir(), "worktree")
	requireGit(t, outer, "worktree", "add", "--detach", worktree)
	require.NoError(t, os.Rename(outer, filepath.Join(t.TempDir(), "moved")))
	requireFailure(worktree)
}
