//go:build linux

package security_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestCommandsOfRootAgent(t *testing.T) {
	requireRoot(t)
	p := startPool(t)
	credentialsPath := p.issueCredentials("node", "default")
	pid := p.startNode("default", credentialsPath)
	const getUser = `    return run_command(["id", "-un"]).stdout`

	p.runSubtest("run as nobody", func(t *testing.T, p *pool) {
		require.Equal(t, "nobody\n", evaluateOnNode[string](p, "default", getUser))
	})

	p.runSubtest("cannot reach the agent's key, store or process", func(t *testing.T, p *pool) {
		digest := evaluateOnNode[string](p, "default", `    return sync_artifact(write_artifact("stored")).digest`)
		store := filepath.Join(p.getDataPath("default"), "artifacts")
		object := filepath.Join(store, "objects", digest)
		for _, script := range []string{
			"cat " + credentialsPath, "cat " + object, "echo >> " + object, "rm " + object, "ls " + store, "mv " + store + " " + store + "-moved",
			"ls " + filepath.Join(p.getDataPath("default"), "logs"), fmt.Sprintf("cat /proc/%d/environ", pid), fmt.Sprint("kill -0 ", pid),
		} {
			stderr := evaluateOnNode[string](p, "default", fmt.Sprintf(`    return run_command(["sh", "-c", %q], check = False).stderr`, script))
			require.Regexp(t, "No such (file|process)|Directory nonexistent|Permission denied", stderr, script)
		}
		require.Equal(t, "stored", harness.ReadFile(t, object))
	})

	p.runSubtest("own their nested inputs and outputs, which are copies", func(t *testing.T, p *pool) {
		require.Equal(t, []string{"input\nchanged\n", "input\n"}, evaluateOnNode[[]string](p, "default", `
    source = write_artifact("input\n")
    script = 'echo changed >> a/b/in && mkdir a/b/c out/deep/new && touch "$HOME/x" "$TMPDIR/x" && mv a/b/in out/deep/result'
    result = run_command(["sh", "-c", script], inputs = {"a/b/in": source}, outputs = ["out/deep/result"])
    return [read_artifact(result.outputs["out/deep/result"]), read_artifact(source)]`))
	})

	p.runSubtest("run as root only on request, or in root's local cluster", func(t *testing.T, p *pool) {
		p.startNode("privileged", p.issueCredentials("node", "privileged"), "--command-user", "root")
		require.Equal(t, "root\n", evaluateOnNode[string](p, "privileged", getUser))
		program := harness.WriteProgram(t, "def main():\n"+getUser)
		require.Equal(t, "root\n", getResult[string](t, harness.RunAllstop(t, "run", program, "--nodes", "3", "--json")))
	})

	p.runSubtest("never fall back to root", func(t *testing.T, p *pool) {
		arguments := p.listNodeArguments("refused", p.issueCredentials("node", "refused"))
		requireRefusal(t, harness.RunAllstop(t, append(arguments, "--command-user", "no-such-user")...), exitPermission, "no-such-user")
	})
}

func TestCommandsInheritNoEnvironment(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	p.startNode("agent", p.issueCredentials("node", "agent"))
	var names []string
	for line := range strings.Lines(evaluateOnNode[string](p, "agent", `    return run_command(["env"], env = {"GIVEN": "1"}).stdout`)) {
		name, _, _ := strings.Cut(line, "=")
		names = append(names, name)
	}
	require.ElementsMatch(t, []string{"GIVEN", "HOME", "PATH", "TMPDIR"}, names)
}

func TestPathsCannotEscape(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	outside := writeFiles(t, map[string]string{"secret.star": "secret = 'confidential'\n"})
	secretPath := filepath.Join(outside, "secret.star")
	relativePath := "../" + filepath.Base(outside) + "/secret.star"
	workspace := t.TempDir()
	require.NoError(t, os.Symlink(secretPath, filepath.Join(workspace, "file-link")))
	require.NoError(t, os.Symlink(outside, filepath.Join(workspace, "directory-link")))
	require.FileExists(t, filepath.Join(workspace, relativePath))
	requireRefused := func(source string, exitCode int, pattern string, arguments ...string) {
		t.Helper()
		path := filepath.Join(workspace, "build.star")
		require.NoError(t, os.WriteFile(path, []byte(source), 0o600))
		result := p.RunAllstop(append([]string{"run", path}, arguments...)...)
		requireRefusal(t, result, exitCode, pattern)
		require.NotContains(t, result.Stdout+result.Stderr, "confidential")
	}

	for _, path := range []string{relativePath, "a/../" + relativePath, secretPath} {
		const pattern = "stays inside its directory"
		requireRefused(fmt.Sprintf("load(%q, 'secret')\ndef main(): return secret", path), exitUsage, pattern)
		requireRefused(fmt.Sprintf("def main(): return read_artifact(get_source(%q))", path), exitBuildFailed, pattern)
		requireRefused(fmt.Sprintf("def main(): run_command(['true'], inputs = {%q: write_artifact('')})", path), exitBuildFailed, pattern)
		requireRefused(fmt.Sprintf("def main(): run_command(['true'], outputs = [%q])", path), exitBuildFailed, pattern)
	}
	for _, path := range []string{"file-link", "directory-link/secret.star"} {
		requireRefused(fmt.Sprintf("load(%q, 'secret')\ndef main(): return secret", path), exitUsage, "outside the workspace")
		requireRefused(fmt.Sprintf("def main(): return read_artifact(get_source(%q))", path), exitBuildFailed, "get_source.*"+path)
	}
	for output, script := range map[string]string{
		"link":             "ln -s " + secretPath + " link",
		"link/secret.star": "rmdir link && ln -s " + outside + " link",
	} {
		source := fmt.Sprintf("def main(): return read_artifact(run_command(['sh', '-c', %q], outputs = [%q]).outputs[%[2]q])", script, output)
		requireRefused(source, exitBuildFailed, "escapes|the artifact is a link")
	}
	for _, key := range []string{relativePath, secretPath, "directory-link/secret.star"} {
		requireRefused(fmt.Sprintf("def main(): return {%q: write_artifact('')}", key), exitUsage, "stays inside its directory|escapes", "--output-directory", workspace)
	}
	require.Contains(t, harness.ReadFile(t, secretPath), "confidential")
}
