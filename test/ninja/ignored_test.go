//go:build linux

package ninja_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestIgnoredFilesAreUploadedOnlyIfNeeded(t *testing.T) {
	t.Parallel()
	files := map[string]string{".gitignore": "out/\n*.yaml\n*.h\nvault/\nassets/\nvendor/\n", "module/.gitignore": "token\n"}
	secrets := []string{"src/secret.yaml", "vault/password", "module/token"}
	inputs := []string{"src/declared.yaml", "src/tracked.yaml", "src/config.h", "vendor/include/vector", "src/needed.yaml", "assets/deep/image"}
	for _, name := range slices.Concat(secrets, inputs) {
		files[name] = "content of " + name
	}
	p := newProject(t, harness.StartCluster(t, 3), `
build known: run ../src/declared.yaml
  script = cat ../src/declared.yaml ../src/tracked.yaml ../src/config.h ../vendor/include/vector > known; true -I../vendor/include
build listing: run
  script = ls ../src > listing
build file: run
  script = cat ../src/needed.yaml > file
build directory: run
  script = cat ../assets/deep/image > directory
build copy: run file
  script = cp file copy
`, files)
	for _, arguments := range [][]string{{"init"}, {"add", "--force", "src/tracked.yaml"}, {"init", "module"}} {
		harness.RunCommand(t, exec.Command("git", append([]string{"-C", p.directory}, arguments...)...)).RequireSuccess(t)
	}
	require.NotContains(t, p.requireEdges([]string{"known", "listing"}, "known", "listing"), "Git ignores")
	p.requireFile("out/listing", "config.h\ndeclared.yaml\nneeded.yaml\nsecret.yaml\ntracked.yaml\n")

	result := p.runNinja()
	result.RequireSuccess(t)
	require.Contains(t, result.Stderr, "src/needed.yaml, which Git ignores")
	p.requireFile("out/copy", files["src/needed.yaml"])
	p.requireFile("out/directory", files["assets/deep/image"])
	p.requireEdges(nil)
	for _, name := range slices.Concat(secrets, inputs) {
		require.Equal(t, slices.Contains(inputs, name), isStored(t, p.cluster, files[name]), name)
	}

	p.writeFile("src/needed.yaml", "edited")
	require.NotContains(t, p.requireEdges([]string{"file", "copy"}), "Git ignores")
	p.requireFile("out/copy", "edited")
}

func TestIgnoreFilesApplyWithoutGit(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.StartCluster(t, 3), "build copy: run ../src/input\n  script = /bin/cp ../src/input copy\n", map[string]string{
		".git/info/exclude": "token\n", ".gitignore": "/src/*.yaml\n", "token": "private text", "src/secret.yaml": "private text", "src/input": "public text",
	})
	command := p.cluster.NewCommand("ninja", "-C", p.getPath("out"))
	command.Env = append(command.Environ(), "PATH=/nonexistent")
	harness.RunCommand(t, command).RequireSuccess(t)
	require.True(t, isStored(t, p.cluster, "public text"))
	require.False(t, isStored(t, p.cluster, "private text"))
}

// isStored reports whether an artifact on any node contains text.
func isStored(t *testing.T, cluster *harness.Cluster, text string) bool {
	paths, err := filepath.Glob(filepath.Join(cluster.Directory, "data/*/artifacts/objects/*"))
	require.NoError(t, err)
	return slices.ContainsFunc(paths, func(path string) bool {
		content, _ := os.ReadFile(path) // A collected artifact has none.
		return bytes.Contains(content, []byte(text))
	})
}
