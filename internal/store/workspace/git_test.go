package workspace

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const testKey = "-----BEGIN PRIVATE KEY-----\nAAAA\n-----END PRIVATE KEY-----\n"

// isolateGit gives Git an empty configuration, and returns the directory of its global files.
func isolateGit(t *testing.T) string {
	directory := t.TempDir()
	t.Setenv("XDG_CONFIG_HOME", directory)
	t.Setenv("GIT_CONFIG_GLOBAL", os.DevNull)
	t.Setenv("GIT_CONFIG_NOSYSTEM", "1")
	return filepath.Join(directory, "git")
}

func requireGit(t *testing.T, directory string, arguments ...string) string {
	t.Helper()
	settings := []string{"-C", directory, "-c", "user.name=test", "-c", "user.email=test@example.com", "-c", "protocol.file.allow=always"}
	var stderr strings.Builder
	command := exec.Command("git", append(settings, arguments...)...)
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, "git %v: %s", arguments, &stderr)
	return string(output)
}

// createCheckout commits all of contents, ignored or not.
func createCheckout(t *testing.T, contents map[string]string) string {
	directory := writeFiles(t, t.TempDir(), contents)
	requireGit(t, directory, "init")
	requireGit(t, directory, "add", "--force", ".")
	requireGit(t, directory, "commit", "-m", "first")
	return directory
}

// requireSelection checks all files, given as one string, and all omissions.
func requireSelection(t *testing.T, directory, expectedPaths string, expectedOmissions map[string]Reason) *FileSet {
	t.Helper()
	fileSet, paths := scanPaths(t, directory)
	require.Equal(t, expectedPaths, strings.Join(paths, " "))
	omissions := map[string]Reason{}
	for _, omission := range fileSet.ListOmissions() {
		omissions[omission.Path] = omission.Reason
	}
	require.Equal(t, expectedOmissions, omissions)
	return fileSet
}

func TestTrackedFilesAreUploadedWhateverTheyLookLike(t *testing.T) {
	writeFiles(t, isolateGit(t), map[string]string{"ignore": "*.swp\n.idea/\n"})
	directory := createCheckout(t, map[string]string{
		".gitignore": "*.o\nbuild/\n", "vendor.o": "", "build/tool": "", "key_test.go": testKey, ".env": "", ".aws/config": "", "deleted.c": "", "gone/a": "",
	})
	writeFiles(t, directory, map[string]string{
		"new.c": "", "main.o": "", "build/output": "", "a.swp": "", ".idea/a/b": "", "key.pem": testKey, ".aws/credentials": "", "private": "",
		".git/info/exclude": "private\n",
	})
	require.NoError(t, os.Remove(filepath.Join(directory, "deleted.c")))
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "gone")))
	t.Setenv("GIT_INDEX_FILE", filepath.Join(t.TempDir(), "index of another repository's hook"))
	requireSelection(t, directory, ".aws/config .env .gitignore build/tool key_test.go new.c vendor.o", map[string]Reason{
		"main.o": ReasonGitIgnore, "build/output": ReasonGitIgnore, "a.swp": ReasonGitIgnore, ".idea/": ReasonGitIgnore, "private": ReasonGitIgnore,
		"key.pem": ReasonCredential, ".aws/credentials": ReasonCredential, "deleted.c": ReasonDeleted, "gone/": ReasonDeleted,
	})
}

func TestAllstopIgnoreOverridesGit(t *testing.T) {
	isolateGit(t)
	directory := createCheckout(t, map[string]string{".gitignore": "*.o\n*.h\ngenerated/\n", "videos/a": "", "sub/.gitignore": "!*.iso\n", "sub/a.iso": ""})
	writeFiles(t, directory, map[string]string{
		".allstopignore": "videos/\n*.iso\n!generated/\n!include/config.h\n",
		"generated/a.c":  "", "generated/a.o": "", "include/config.h": "", "include/other.h": "",
	})
	requireSelection(t, directory, ".allstopignore .gitignore generated/a.c include/config.h sub/.gitignore", map[string]Reason{
		"videos/": ReasonAllstopIgnore, "sub/a.iso": ReasonAllstopIgnore, "generated/a.o": ReasonGitIgnore, "include/other.h": ReasonGitIgnore,
	})
}

func TestSubmodulesHaveTheirOwnRules(t *testing.T) {
	isolateGit(t)
	library := createCheckout(t, map[string]string{".gitignore": "*.tmp\n", "table.dat": "", "kept.tmp": ""})
	directory := createCheckout(t, map[string]string{".gitignore": "*.dat\n"})
	requireGit(t, directory, "submodule", "add", library, "library")
	requireGit(t, directory, "submodule", "add", library, "absent")
	requireGit(t, directory, "submodule", "deinit", "--force", "absent")
	requireGit(t, directory, "clone", library, "nested")
	writeFiles(t, directory, map[string]string{"library/new.dat": "", "library/new.tmp": "", "top.dat": ""})
	requireSelection(t, directory,
		".gitignore .gitmodules library/.gitignore library/kept.tmp library/new.dat library/table.dat nested/.gitignore nested/kept.tmp nested/table.dat",
		map[string]Reason{"absent/": ReasonSubmodule, "library/new.tmp": ReasonGitIgnore, "top.dat": ReasonGitIgnore})

	writeFiles(t, directory, map[string]string{".allstopignore": "/*\n!/absent\n", "absent/copied.dat": ""})
	_, paths := scanPaths(t, directory)
	require.Equal(t, []string{"absent/copied.dat"}, paths)

	parent := t.TempDir()
	requireGit(t, parent, "clone", library, "clone")
	requireSelection(t, parent, "clone/.gitignore clone/kept.tmp clone/table.dat", map[string]Reason{})
}

func TestWorkspaceMayBeAnyPartOfACheckout(t *testing.T) {
	isolateGit(t)
	directory := createCheckout(t, map[string]string{".gitignore": "*.o\n/src/secret\nscratch/\n", "src/kept.o": "", "docs/a": ""})
	writeFiles(t, directory, map[string]string{
		"src/secret": "", "src/new.c": "", "scratch/a/build.star": "", "scratch/a/.gitignore": "local\n", "scratch/a/local": "", "objects/a.o": "",
	})
	requireSelection(t, filepath.Join(directory, "src"), "kept.o new.c", map[string]Reason{"secret": ReasonGitIgnore})
	requireSelection(t, filepath.Join(directory, "scratch/a"), ".gitignore build.star", map[string]Reason{"local": ReasonGitIgnore})
	requireSelection(t, filepath.Join(directory, "scratch"), "a/.gitignore a/build.star", map[string]Reason{"a/local": ReasonGitIgnore})
	requireSelection(t, filepath.Join(directory, "objects"), "", map[string]Reason{"a.o": ReasonGitIgnore})

	worktree := filepath.Join(t.TempDir(), "work tree é")
	requireGit(t, directory, "worktree", "add", "--detach", worktree)
	requireSelection(t, worktree, ".gitignore docs/a src/kept.o", map[string]Reason{})
	requireGit(t, worktree, "sparse-checkout", "set", "src")
	requireSelection(t, worktree, ".gitignore src/kept.o", map[string]Reason{"docs/": ReasonSparse})
}

func TestCheckoutThatGitCannotRead(t *testing.T) {
	isolateGit(t)
	directory := createCheckout(t, map[string]string{".gitignore": "*.o\n/src/secret\n", "src/kept.o": "", "src/a.c": ""})
	writeFiles(t, directory, map[string]string{"src/secret": "", "src/private": "", ".git/info/exclude": "src/private\n", ".git/index": "damaged"})
	_, err := ScanDirectory(directory)
	require.ErrorContains(t, err, "index")

	t.Setenv("PATH", t.TempDir())
	fileSet := requireSelection(t, filepath.Join(directory, "src"), "a.c",
		map[string]Reason{"secret": ReasonGitIgnore, "private": ReasonGitIgnore, "kept.o": ReasonGitIgnore})
	require.Contains(t, fileSet.DescribeOmissions(), "git is not installed")
}

func TestGitIgnoreThatGitCannotReadStillApplies(t *testing.T) {
	isolateGit(t)
	for _, content := range []string{"\xff\xfes\x00*\x00\r\x00\n\x00", "# comment\rs*\r"} {
		directory := createCheckout(t, map[string]string{".gitignore": content, "src/a.c": "", "setup": ""})
		writeFiles(t, directory, map[string]string{"secret": "", "src/new.c": ""})
		requireSelection(t, directory, ".gitignore setup src/a.c", map[string]Reason{"secret": ReasonGitIgnore, "src/new.c": ReasonGitIgnore})
	}
}

func TestCheckoutOfAnotherUserIsNotTrusted(t *testing.T) {
	isolateGit(t)
	directory := createCheckout(t, map[string]string{".gitignore": "*.o\n", "kept.o": ""})
	t.Setenv("GIT_TEST_ASSUME_DIFFERENT_OWNER", "1")
	fileSet := requireSelection(t, directory, ".gitignore", map[string]Reason{"kept.o": ReasonGitIgnore})
	require.Contains(t, fileSet.DescribeOmissions(), "safe.directory")
}
