//go:build linux

package isolation_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestReplacedPathStaysHidden(t *testing.T) {
	t.Parallel()
	cluster, markers, secrets := harness.StartCluster(t, 3, "--controllers", "1"), createSharedDirectory(t), harness.CreateSearchableDirectory(t)
	writeSecrets := func(suffix string) {
		require.NoError(t, errors.Join(os.WriteFile(secrets+"/new", []byte("secret"), 0o644), os.Rename(secrets+"/new", secrets+"/token"),
			os.RemoveAll(secrets+"/keys"), os.Mkdir(secrets+"/keys", 0o755), os.WriteFile(secrets+"/keys/key", []byte("secret"), 0o644),
			os.RemoveAll(secrets+"/open/a"), os.MkdirAll(secrets+"/open/a/b", 0o755), os.Chmod(secrets+"/open", 0o777), os.Chmod(secrets+"/open/a", 0o777),
			os.WriteFile(secrets+"/open/a/b/key", []byte("secret"), 0o644),
			os.WriteFile(secrets+"/target"+suffix, []byte("secret"), 0o644), os.Symlink("target"+suffix, secrets+"/new"), os.Rename(secrets+"/new", secrets+"/link")))
	}
	writeSecrets("1")
	require.NoError(t, os.WriteFile(secrets+"/public", []byte("public"), 0o644))
	arguments, _ := prepareNode(t, cluster)
	startNode(t, cluster, append(arguments, "--hide", secrets+"/token", "--hide", secrets+"/keys", "--hide", secrets+"/link", "--hide", secrets+"/open/a/b/key"), nil)
	const program = shellFunction + `
def read():
    script = "echo > $MARKERS/started; until [ -e $MARKERS/released ]; do sleep 0.02; done; cat $SECRETS/* $SECRETS/keys/key $SECRETS/open/a/b/key; true"
    return run_shell(script, env = {"SECRETS": get_param("secrets"), "MARKERS": get_param("markers")})

def main():
    return join_thread(spawn_thread(read, labels = {"name": "added"}))
`
	build := cluster.SubmitProgram(program, "markers="+markers, "secrets="+secrets)
	e2e.WaitForFile(t, filepath.Join(markers, "started"))
	writeSecrets("2")
	e2e.CreateFile(t, filepath.Join(markers, "released"))
	e2e.RequireResult(t, `"public"`, cluster.WaitForBuild(build))
	e2e.RequireResult(t, `"public"`, cluster.WaitForBuild(cluster.SubmitProgram(program, "markers="+markers, "secrets="+secrets)))
}

func TestCacheDoesNotMixNodesThatHideDifferentPaths(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, 3, "--controllers", "1"), harness.CreateSearchableDirectory(t)
	require.NoError(t, errors.Join(os.Mkdir(directory+"/plugins", 0o755), os.WriteFile(directory+"/plugins/codec", nil, 0o644)))
	arguments, _ := prepareNode(t, cluster)
	if arguments = append(arguments, "--hide", directory+"/plugins"); os.Geteuid() == 0 {
		arguments = append(arguments, "--command-user", "root")
	}
	startNode(t, cluster, arguments, nil)
	e2e.RequireResult(t, `["","codec\n",""]`, cluster.WaitForBuild(cluster.SubmitProgram(`
def list_directory():
    return run_command(["ls", get_param("directory")], cache = True).stdout

def main():
    return [join_thread(spawn_thread(list_directory, labels = labels)) for labels in [{"name": "added"}, {"os": "windows"}, {"name": "added"}]]
`, "directory="+directory+"/plugins")))
}
