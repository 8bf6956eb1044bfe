//go:build linux

package userfiles_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/client/userfiles"
	"allstop/test/harness"
)

// Each run leaves a result in the cache and a layer on its node, which the next mode must invalidate.
func TestEdgeSeesTheModeOfADirectory(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/shared/input": ""})
	const script = "stat --format=%a SRC/shared"
	for _, mode := range []string{"755", "1755", "2755", "2775", "7775", "750"} {
		runOnHost(t, p.directory, "chmod 00"+mode+" src/shared")
		require.Equal(t, mode+"\n", p.requireLocalResult(script).output)
		require.True(t, p.requireLocalResult(script).isCached, mode)
	}
}

func TestEdgeThatChangesSpecialBitsOfADirectoryRunsOnTheClient(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/unused": "", "build/sticky/input": "", "build/group/old/input": ""})
	runOnHost(t, p.getPath("build"), "chmod +t sticky; chmod g+s group")
	for _, script := range []string{
		"chmod -t sticky", "chmod g-s group", "chmod +t group", "rm -r sticky; mkdir sticky", "mkdir group/new; chmod g-s group/new",
		"mkdir new; mv new group", "mkdir group/new; mv group/new .", "rm -r group/old; mkdir group/old",
	} {
		require.Contains(t, p.runScript(script).FallbackReason, "which a node cannot send", script)
	}
}

func TestCommandsStayOnThePoolInDirectoriesWithSpecialBits(t *testing.T) {
	t.Parallel()
	clusters := []*harness.Cluster{startCluster(t)}
	if os.Geteuid() == 0 {
		clusters = append(clusters, harness.StartUnprivilegedCluster(t))
	}
	for _, cluster := range clusters {
		p := newProject(t, cluster, "alice", files{"src/unused": "", "build/sticky/input": "", "build/old/input": ""})
		runOnHost(t, p.directory, "find . -type d -exec chmod g+s {} +; chmod +t build/sticky")
		p.requireLocalResult("mkdir -p new/deep sticky/new; rm -r old; mkdir old; echo text >sticky/out; chmod o-rx sticky; stat --format=%a . new/deep old sticky sticky/new")
		// A known program reuses the layers of the others, but sees no such bits.
		for _, name := range []string{"a", "b", "c", "d"} {
			p.requireLocalResult("mkdir sticky/"+name, func(config *userfiles.JobConfig) { config.IsRelocatable = true })
			p.requireLocalResult("mkdir " + name + "; stat --format=%a sticky " + name)
		}
		// The bits of a directory that is not installed yet are those that it will have.
		o := p.runScript("mkdir pending; chmod o+rx sticky")
		require.Empty(t, o.FallbackReason)
		p.server.AddPendingOutputs(o.Verification)
		require.Equal(t, "2755\n3755\n", p.runScript("stat --format=%a pending sticky").output)
	}
}

func TestEdgeSeesThatADirectoryIsReadOnly(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/sdk/input": ""})
	runOnHost(t, p.directory, "chmod 555 src/sdk")
	t.Cleanup(func() { runOnHost(t, p.directory, "chmod -R u+w .") })
	require.Equal(t, "555\n555\n", p.requireLocalResult("cp -r SRC/sdk copy; stat --format=%a SRC/sdk copy").output)
}
