//go:build linux

package security_test

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// writeConfig returns a client configuration that presents bundle to address.
func writeConfig(t *testing.T, address, bundle string) string {
	content, err := json.Marshal(map[string]any{"version": 1, "controllers": []string{address}, "credentials": bundle})
	require.NoError(t, err)
	return filepath.Join(writeFiles(t, map[string]string{"client.json": string(content)}), "client.json")
}

func readBundle(t *testing.T, configPath string) string {
	return harness.DecodeJSON[struct{ Credentials string }](t, harness.ReadFile(t, configPath)).Credentials
}

func getSerial(t *testing.T, path string) string {
	return harness.DecodeJSON[struct{ Serial string }](t, harness.RunAllstop(t, "credentials", "show", path, "--json").RequireSuccess(t)).Serial
}

func (p *pool) renewCredentials(path string) {
	harness.RunAllstop(p.t, "credentials", "renew", path, "--authority", p.getAuthorityPath()).RequireSuccess(p.t)
}

// followLog starts logs --follow, and returns once it is connected. wait returns its exit code.
func (p *pool) followLog(configPath, build string) (wait func() int) {
	command := harness.NewCommand(harness.NewContext(p.t), "--config", configPath, "logs", build, "--follow")
	stdout, err := command.StdoutPipe()
	require.NoError(p.t, err)
	require.NoError(p.t, command.Start())
	_, err = stdout.Read(make([]byte, 1))
	require.NoError(p.t, err)
	return func() int {
		_ = command.Wait()
		return command.ProcessState.ExitCode()
	}
}

func TestIdentity(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	alice := p.issueCredentials("user", "alice")
	build, _ := p.submitIdleBuild(alice)

	p.runSubtest("only its owner can read a private key", func(t *testing.T, p *pool) {
		p.renewCredentials(alice)
		var keyPaths []string
		for _, directory := range []string{p.Directory, p.directory} {
			require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
				if content, _ := os.ReadFile(path); strings.Contains(string(content), "PRIVATE KEY") {
					keyPaths = append(keyPaths, path)
				}
				return nil
			}))
		}
		require.Len(t, keyPaths, 7, "the authority, a controller, three nodes and two clients")
		for _, path := range keyPaths {
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.Equal(t, fs.FileMode(0o600), info.Mode(), path)
		}
	})

	p.runSubtest("a daemon refuses a key that all users can read", func(t *testing.T, p *pool) {
		path := p.issueCredentials("node", "exposed")
		require.NoError(t, os.Chmod(path, 0o644))
		requireRefusal(t, harness.RunAllstop(t, p.listNodeArguments("exposed", path)...), exitPermission, "mode 0644.*chmod 600")
	})

	p.runSubtest("credentials of another pool are refused", func(t *testing.T, p *pool) {
		authority, path := t.TempDir(), filepath.Join(t.TempDir(), "alice.json")
		harness.RunAllstop(t, "credentials", "create-authority", "--authority", authority).RequireSuccess(t)
		harness.RunAllstop(t, "credentials", "issue", "administrator", "alice", "--authority", authority, "--output", path, "--controllers", p.controllerAddress).RequireSuccess(t)
		requireRefusal(t, p.runAs(path, "ps"), exitPermission, "another pool")
	})

	p.runSubtest("credentials serve one role", func(t *testing.T, p *pool) {
		for _, member := range []string{"node-0", "controller-0"} {
			config := writeConfig(t, p.controllerAddress, harness.ReadFile(t, p.getMemberCredentialsPath(member)))
			requireRefusal(t, p.runAs(config, "kill", build), exitPermission, member+`" may not call`)
		}
		userBundle := filepath.Join(writeFiles(t, map[string]string{"alice.pem": readBundle(t, alice)}), "alice.pem")
		for _, path := range []string{userBundle, p.getMemberCredentialsPath("controller-0")} {
			requireRefusal(t, harness.RunAllstop(t, p.listNodeArguments("other", path)...), exitPermission, "expected node")
		}
		for _, path := range []string{userBundle, p.getMemberCredentialsPath("node-0")} {
			requireRefusal(t, harness.RunAllstop(t, "controller", "--listen", "127.0.0.1:0", "--controllers", "controller-0="+p.controllerAddress,
				"--credentials", path, "--data-directory", t.TempDir()), exitPermission, "expected those of a controller")
		}
		misdirected := writeConfig(t, p.GetMember("node-0").Address, readBundle(t, alice))
		requireRefusal(t, p.runAs(misdirected, "ps"), exitPermission, "expected role controller")
	})

	p.runSubtest("revocation ends open and new connections of a user", func(t *testing.T, p *pool) {
		bob := p.issueCredentials("user", "bob")
		p.RunAllstop("share", build, "bob").RequireSuccess(t)
		waitForFollower := p.followLog(bob, build)
		p.RunAllstop("credentials", "revoke", "user", "bob").RequireSuccess(t)
		require.Equal(t, exitPermission, waitForFollower())
		p.renewCredentials(bob)
		requireRefusal(t, p.runAs(bob, "ps"), exitPermission, "revoked")
	})

	p.runSubtest("expiry ends open and new connections of a user", func(t *testing.T, p *pool) {
		p.RunAllstop("share", build, "carol").RequireSuccess(t)
		carol := p.issueCredentials("user", "carol", "--validity", "5s")
		require.Equal(t, exitPermission, p.followLog(carol, build)())
		requireRefusal(t, p.runAs(carol, "ps"), exitUsage, `user "carol" expired at`)
	})

	p.runSubtest("a revoked or expired node leaves the pool", func(t *testing.T, p *pool) {
		expiring := p.issueCredentials("node", "expiring", "--validity", "5s")
		p.startNode("expiring", expiring)
		p.startNode("revoked", p.issueCredentials("node", "revoked"))
		p.RunAllstop("credentials", "revoke", "node", "revoked").RequireSuccess(t)
		p.waitForHealth("revoked", "dead")
		p.waitForHealth("expiring", "dead")
		requireRefusal(t, harness.RunAllstop(t, p.listNodeArguments("expiring", expiring)...), exitPermission, "expired at")
	})
}

// Revoking the old certificates proves that every member presents its new one.
func TestRenewalInterruptsNoBuild(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	signalPath := filepath.Join(t.TempDir(), "finish")
	build := p.SubmitProgram(fmt.Sprintf(`
def work(index):
    return run_command(["sh", "-c", 'echo >> "$0.started"; until [ -e "$0" ]; do sleep 0.05; done; echo $1', %q, str(index)]).stdout

def main():
    return "".join([join_thread(thread) for thread in [spawn_thread(work, index) for index in range(3)]])
`, signalPath))
	countStarts := func() int {
		content, _ := os.ReadFile(signalPath + ".started")
		return len(content)
	}
	harness.WaitUntil(t, "all commands have started", func() bool { return countStarts() == 3 })
	members := p.ListMembers()
	for _, member := range members {
		path := p.getMemberCredentialsPath(member.Name)
		oldSerial := getSerial(t, path)
		p.renewCredentials(path)
		harness.WaitUntil(t, member.Name+" presents its new certificate", func() bool { return p.getPresentedSerial(member) == getSerial(t, path) })
		p.RunAllstop("credentials", "revoke", member.Role, member.Name, "--serial", oldSerial).RequireSuccess(t)
	}
	require.NoError(t, os.WriteFile(signalPath, nil, 0o600))
	require.Equal(t, "0\n1\n2\n", getResult[string](t, p.RunAllstop("wait", build, "--json")))
	require.Equal(t, 3, countStarts(), "no command ran again")
	require.Equal(t, members, p.ListMembers(), "no member restarted")
}
