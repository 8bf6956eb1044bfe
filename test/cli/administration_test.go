//go:build linux

package cli_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// manualPool is a pool that is set up as an operator would: from credentials and the daemons' flags.
type manualPool struct {
	t         *testing.T
	directory string
}

func (p manualPool) getPath(name string) string { return filepath.Join(p.directory, name) }

func (p manualPool) issueCredentials(role, name string, arguments ...string) harness.Result {
	return harness.RunAllstop(p.t, append([]string{"credentials", "issue", role, name, "--authority", p.getPath("authority"), "--output", p.getPath(name)}, arguments...)...)
}

func (p manualPool) runAs(user string, arguments ...string) harness.Result {
	return harness.RunAllstop(p.t, append(arguments, "--config", p.getPath(user))...)
}

func (p manualPool) startDaemon(role, name string, arguments ...string) *exec.Cmd {
	p.issueCredentials(role, name).RequireSuccess(p.t)
	command := harness.NewCommand(harness.NewContext(p.t),
		append([]string{role, "--credentials", p.getPath(name), "--data-directory", p.getPath(name + "-data")}, arguments...)...)
	_, log := startCommand(p.t, command)
	p.t.Cleanup(func() {
		stopDaemon(p.t, command)
		for line := range strings.Lines(log.String()) {
			require.Contains(p.t, harness.DecodeJSON[map[string]any](p.t, line), "msg")
		}
	})
	return command
}

func stopDaemon(t *testing.T, command *exec.Cmd) {
	if command.ProcessState == nil {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.Zero(t, waitForExitCode(command), command.Stderr)
	}
}

func reserveAddress(t *testing.T) string {
	return harness.ReserveSubnet(t) + ".1:17400"
}

func TestOperatorSetsUpAndAdministersAPool(t *testing.T) {
	t.Parallel()
	pool := manualPool{t, harness.CreateSearchableDirectory(t)}
	harness.RunAllstop(t, "credentials", "create-authority", "--authority", pool.getPath("authority")).RequireSuccess(t)
	requireFailure(t, harness.RunAllstop(t, "credentials", "create-authority", "--authority", pool.getPath("authority")), 2, "already holds")
	address := reserveAddress(t)
	pool.startDaemon("controller", "c0", "--listen", address, "--controllers", "c0="+address, "--bootstrap")
	var nodes []*exec.Cmd
	for index := range 4 {
		nodes = append(nodes, pool.startDaemon("node", fmt.Sprint("n", index), "--listen", "127.0.0.1:0", "--controllers", address, "--label", "os=linux"))
	}
	requireFailure(t, pool.issueCredentials("user", "alice"), 2, "--controllers is required")
	for name, role := range map[string]string{"operator": "administrator", "alice": "user", "bob": "user"} {
		pool.issueCredentials(role, name, "--controllers", address).RequireSuccess(t)
	}
	requireFailure(t, pool.issueCredentials("user", "alice", "--controllers", address), 2, "already exists")
	info, err := os.Stat(pool.getPath("alice"))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	harness.WaitUntil(t, "all nodes are alive", func() bool { return strings.Count(pool.runAs("alice", "nodes").Stdout, "alive") == len(nodes) })
	build := harness.DecodeJSON[dapclient.Build](t, pool.runAs("alice", "run", harness.WriteProgram(t, idleProgram), "--detach").RequireSuccess(t)).Build
	harness.WaitUntil(t, "the build is ready", func() bool { return strings.Contains(pool.runAs("alice", "logs", build).Stdout, "ready") })

	t.Run("share", func(t *testing.T) {
		requireFailure(t, pool.runAs("bob", "pause", build), 3, "bob")
		requireFailure(t, pool.runAs("bob", "share", build, "bob"), 3, "bob")
		require.Equal(t, build+": shared with bob\n", pool.runAs("alice", "share", build, "bob").RequireSuccess(t))
		pool.runAs("bob", "pause", build).RequireSuccess(t)
		pool.runAs("alice", "resume", build).RequireSuccess(t)
		require.JSONEq(t, `{"build": "`+build+`", "shared_with": []}`, pool.runAs("alice", "share", build, "bob", "--remove", "--json").RequireSuccess(t))
		requireFailure(t, pool.runAs("bob", "logs", build), 3, "bob")
		harness.WaitUntil(t, "the resume is recorded", func() bool { return strings.Contains(pool.runAs("alice", "audit", build).Stdout, "resume") })
		require.Regexp(t, `(?s)bob +pause.*alice +resume`, pool.runAs("alice", "audit", build).RequireSuccess(t))
	})

	t.Run("drain and remove a node", func(t *testing.T) {
		requireFailure(t, pool.runAs("alice", "drain", "n0"), 3, "administrator")
		requireFailure(t, pool.runAs("operator", "nodes", "remove", "n0"), 2, "n0")
		require.Equal(t, "n0: drained\n", pool.runAs("operator", "drain", "n0").RequireSuccess(t))
		stopDaemon(t, nodes[0])
		harness.WaitUntil(t, "the node is removed", func() bool { return pool.runAs("operator", "nodes", "remove", "n0").ExitCode == 0 })
		require.Len(t, harness.DecodeJSON[struct{ Nodes []any }](t, pool.runAs("alice", "nodes", "--json").RequireSuccess(t)).Nodes, 3)
		require.Contains(t, pool.runAs("alice", "ps").RequireSuccess(t), "running")
	})

	t.Run("add and remove a controller", func(t *testing.T) {
		newAddress := reserveAddress(t)
		pool.startDaemon("controller", "c1", "--listen", newAddress, "--controllers", "c0="+address+",c1="+newAddress)
		require.Regexp(t, `c1 +\S+ +follower`, pool.runAs("operator", "controllers", "add", "c1", newAddress).RequireSuccess(t))
		require.NotContains(t, pool.runAs("operator", "controllers", "remove", "c1").RequireSuccess(t), "c1")
		requireFailure(t, pool.runAs("operator", "controllers", "remove", "c9"), 2, `controller "c9" not found`)
	})

	t.Run("renew and revoke", func(t *testing.T) {
		getSerial := func(arguments ...string) string {
			return harness.DecodeJSON[struct{ Serial string }](t, harness.RunAllstop(t, append(arguments, "--json")...).RequireSuccess(t)).Serial
		}
		require.NoError(t, os.WriteFile(pool.getPath("old-bob"), []byte(harness.ReadFile(t, pool.getPath("bob"))), 0o600))
		harness.RunAllstop(t, "credentials", "create-authority", "--authority", pool.getPath("other")).RequireSuccess(t)
		requireFailure(t, harness.RunAllstop(t, "credentials", "renew", pool.getPath("bob"), "--authority", pool.getPath("other")), 2, "not from the authority")
		oldSerial := getSerial("credentials", "show", pool.getPath("bob"))
		require.NotEqual(t, oldSerial, getSerial("credentials", "renew", pool.getPath("bob"), "--authority", pool.getPath("authority")))
		requireFailure(t, pool.runAs("bob", "credentials", "revoke", "user", "alice"), 3, "administrator")
		pool.runAs("operator", "credentials", "revoke", "user", "bob", "--serial", oldSerial).RequireSuccess(t)
		requireFailure(t, pool.runAs("old-bob", "ps"), 3, "revoked")
		pool.runAs("bob", "ps").RequireSuccess(t)
		pool.runAs("operator", "credentials", "revoke", "user", "bob").RequireSuccess(t)
		requireFailure(t, pool.runAs("bob", "ps"), 3, "revoked")
	})
}
