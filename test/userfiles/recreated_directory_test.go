//go:build linux

package userfiles_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestDirectoryThatPendingJobsRemoveAndRecreateHasNoOldFiles(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/empty": "", "build/stage/obsolete": "old\n"})
	for _, script := range []string{"rm -rf stage", "mkdir stage; echo new > stage/current"} {
		o := p.runScript(script)
		require.Empty(t, o.FallbackReason, script)
		p.server.AddPendingOutputs(o.Verification)
	}
	o := p.runScript("ls stage")
	require.Empty(t, o.FallbackReason)
	require.Equal(t, "current\n", o.output)
}
