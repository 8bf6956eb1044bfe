//go:build linux

package isolation_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/pb"
	"allstop/test/dapclient"
	"allstop/test/harness"
)

// writeTreeProgram returns the path of a program whose variable TREE holds files below /project.
func writeTreeProgram(t *testing.T, files map[string]string, source string) string {
	path := harness.WriteProgram(t, `TREE = get_source("tree")`+source)
	manifest := &pb.TreeManifest{FormatVersion: 1, Roots: []string{"/project"}}
	for name, content := range files {
		digest := sha256.Sum256([]byte(content))
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), fmt.Sprintf("%x", digest)), []byte(content), 0o644))
		ref := &pb.ArtifactRef{Digest: digest[:], Size: int64(len(content))}
		manifest.Entries = append(manifest.Entries, &pb.TreeEntry{Path: "/project/" + name, Kind: &pb.TreeEntry_File{File: ref}})
	}
	encoded, err := manifest.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "tree"), encoded, 0o644))
	return path
}

func runBuild(t *testing.T, cluster *harness.Cluster, arguments ...string) dapclient.Build {
	return harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop(append([]string{"run", "--json"}, arguments...)...).RequireSuccess(t))
}

type cachedRun struct {
	Output, Reason string
	Cached         bool
}

func TestCompilationInATreeIsCachedUntilItsInputsChange(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "cc")
	const source = `
def compile():
    return run_in_tree(["cc", "-I../first", "-I../second", "/project/main.c", "-o", "app"], TREE, "/project/out", changes = {"/project/out/app": None})
def main():
    result = join_thread(spawn_thread(compile))
    output = run_in_tree(["out/app"], write_tree(TREE, result.changes), "/project", cache = False).stdout
    return {"output": output, "cached": result.cached, "reason": result.reason}
`
	runForAccounts(t, func(t *testing.T, cluster *harness.Cluster) {
		files := map[string]string{"main.c": "#include <stdio.h>\n#include <n.h>\nint main() { printf(\"%s %d\", __FILE__, N); }", "first/other.h": ""}
		for _, step := range []struct {
			name, content string
			expected      cachedRun
		}{
			{"second/n.h", "#define N 1", cachedRun{"/project/main.c 1", "the cache has no run of this command with this environment", false}},
			{"first/other.h", "unused", cachedRun{"/project/main.c 1", "", true}},
			{"second/n.h", "#define N 2", cachedRun{"/project/main.c 2", `"/project/second/n.h" changed`, false}},
			{"second/n.h", "#define N 1", cachedRun{"/project/main.c 1", "", true}},
			{"first/n.h", "#define N 3", cachedRun{"/project/main.c 3", `"/project/first/n.h" was added`, false}},
		} {
			files[step.name] = step.content
			require.Equal(t, step.expected, getResult[cachedRun](t, runBuild(t, cluster, writeTreeProgram(t, files, source))))
		}
	})
}
