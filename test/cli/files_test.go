//go:build linux

package cli_test

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// nestedOutputsProgram also returns the files that it sees.
const nestedOutputsProgram = `
def make_report():
    return write_artifact("c")

def main():
    report = join_thread(spawn_thread(make_report))
    library = {get_param("key", "x.so"): write_artifact("b")}
    return {"app": write_artifact("a"), "lib": library, "reports": [report], "sources": glob_sources("**")}
`

var nestedOutputs = map[string]string{"app": "a", "lib/x.so": "b", "reports/0": "c"}

const (
	expectedLinkNotice    = `Not uploaded (link that leads outside the workspace): "vendor"`
	expectedIgnoredNotice = `Not uploaded (ignored by Git's rules): "main.o", "secret1.txt"`
)

// createCheckout returns the path of nestedOutputsProgram in a Git checkout.
func createCheckout(t *testing.T) string {
	program := harness.WriteProgram(t, nestedOutputsProgram)
	script := `git init; printf '*.o\nsecret[[:digit:]].txt\n' > .gitignore; touch main.o vendor.o secret1.txt; ln -s .. vendor
		printf '%s\n' '-----BEGIN PRIVATE KEY-----' > key_test.go; git add --force vendor.o key_test.go`
	command := exec.Command("sh", "-ec", script)
	command.Dir = filepath.Dir(program)
	harness.RunCommand(t, command).RequireSuccess(t)
	return program
}

func readFiles(t *testing.T, directory string) map[string]string {
	contents := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			contents[path] = harness.ReadFile(t, filepath.Join(directory, path))
		}
		return err
	}))
	return contents
}

// readKeptFiles returns the files of the directory that output announces.
func readKeptFiles(t *testing.T, output string) map[string]string {
	match := regexp.MustCompile(`artifacts were saved in (.*)`).FindStringSubmatch(output)
	require.NotNil(t, match, output)
	return readFiles(t, match[1])
}

func TestRunUploadsWhatGitListsAndWritesEveryOutput(t *testing.T) {
	program, directory := createCheckout(t), t.TempDir()
	result := harness.RunAllstop(t, "run", program, "--nodes", "3", "--output-directory", directory)
	require.Contains(t, result.RequireSuccess(t), `"sources": [".gitignore", "build.star", "key_test.go", "vendor.o"]`)
	requireInOrder(t, result.Stderr, expectedLinkNotice, expectedIgnoredNotice, "started", "Wrote 3 outputs")
	require.Equal(t, nestedOutputs, readFiles(t, directory))

	require.Equal(t, `+ .gitignore
+ build.star
+ key_test.go
+ vendor.o
- main.o (ignored by Git's rules)
- secret1.txt (ignored by Git's rules)
- vendor (link that leads outside the workspace)
`, harness.RunAllstop(t, "workspace", filepath.Dir(program)).RequireSuccess(t))
}

func TestTemporaryClusterLeavesItsOutputs(t *testing.T) {
	program := createCheckout(t)
	t.Run("run", func(t *testing.T) {
		result := harness.RunAllstop(t, "run", program, "--nodes", "3")
		result.RequireSuccess(t)
		require.Equal(t, nestedOutputs, readKeptFiles(t, result.Stderr))
	})
	t.Run("run with an unusable key", func(t *testing.T) {
		directory := t.TempDir()
		result := harness.RunAllstop(t, "run", program, "--nodes", "3", "--param", "key=/x.so", "--output-directory", directory)
		requireFailure(t, result, 2, `result["lib"]["/x.so"]`)
		require.Empty(t, readFiles(t, directory))
		expected := map[string]string{}
		for _, content := range nestedOutputs {
			expected[fmt.Sprintf("%x", sha256.Sum256([]byte(content)))] = content
		}
		require.Equal(t, expected, readKeptFiles(t, result.Stderr))
	})
	t.Run("debug", func(t *testing.T) {
		command := harness.NewCommand(harness.NewContext(t), "debug", program, "--nodes", "3")
		command.Stdin = strings.NewReader("run\n")
		result := harness.RunCommand(t, command)
		require.Equal(t, nestedOutputs, readKeptFiles(t, result.RequireSuccess(t)))
		require.Equal(t, 1, strings.Count(result.Stderr, expectedLinkNotice), result.Stderr)
	})
	t.Run("dap", func(t *testing.T) {
		adapter, ctx := harness.StartAdapter(t), harness.NewContext(t)
		require.NoError(t, adapter.BeginSession(ctx, "launch", dapclient.Object{"program": program, "nodes": 3}, func() error { return nil }))
		_, err := adapter.WaitForEnd(ctx)
		require.NoError(t, err)
		var console string
		for _, event := range adapter.TakeEvents("output") {
			console += harness.DecodeJSON[struct{ Output string }](t, event.Body).Output
		}
		requireInOrder(t, console, expectedLinkNotice, expectedIgnoredNotice)
		require.Equal(t, nestedOutputs, readKeptFiles(t, console))
	})
}
