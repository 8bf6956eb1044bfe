//go:build linux

package userfiles_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestEdgeSeesTheGroupOfAFile(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file any group")
	}
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/input": ""})
	require.NoError(t, os.Chown(p.getPath("src/input"), -1, 50))
	o := p.runScript("stat --format=%g SRC/input")
	knownbug.ExpectFailure(t, "remote-program-has-node-owner", true, o.FallbackReason != "" || o.output == "50\n")
}

func TestShellOnAnEdgeHasItsIDs(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can run the client and the nodes under two accounts")
	}
	t.Parallel()
	p := newProject(t, harness.StartUnprivilegedCluster(t), "alice", files{"src/check": "#!/bin/sh\nid -u; false\n", "src/build.ninja": "rule check\n  command = ./check\nbuild result: check\n"})
	result := p.cluster.RunAllstop("ninja", "-C", p.getPath("src"), "--json", "--remote", "check", "--label", "os=linux")
	build := harness.DecodeJSON[struct{ Build string }](t, result.Stdout).Build
	knownbug.ExpectFailure(t, "remote-program-has-node-owner", "0\n", p.cluster.RunAllstop("shell", build, "result", "--", "id", "-u").RequireSuccess(t))
}
