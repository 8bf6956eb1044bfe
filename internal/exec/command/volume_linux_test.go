package command

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func newVolumeCommand(t testing.TB, group *Group, sizeLimit int64) *Command {
	command, err := group.NewCommand()
	require.NoError(t, err)
	isCreated, err := command.CreateVolume(VolumeLimits{FileSize: sizeLimit, TotalSize: 1 << 40})
	require.NoError(t, err)
	if !isCreated {
		t.Skip("this host has no volumes")
	}
	return command
}

func TestCommandThatOutgrowsItsVolumeIsKilled(t *testing.T) {
	group := newTestRunner(t, Config{Slots: 1}).NewGroup("build")
	for _, script := range []string{"fallocate -l 16M file", "exec 3>/tmp/file; rm /tmp/file; head -c 16M /dev/zero >&3", "seq 4000 | xargs touch"} {
		command := newVolumeCommand(t, group, 8<<20)
		require.NoError(t, command.StartProcess(t.Context(), Process{Argv: []string{"sh", "-c", script + " && sleep 600"}}))
		<-command.Done()
		require.True(t, command.GetExit().HasOutgrownVolume, script)
	}
}

func TestFilesKeepTheirPathsOnTheDisk(t *testing.T) {
	runner := newTestRunner(t, Config{Slots: 1})
	command := newVolumeCommand(t, runner.NewGroup("build"), 8<<20)
	require.NoError(t, command.StartProcess(t.Context(), Process{Argv: []string{"sh", "-c", "echo content >file"}}))
	<-command.Done()
	require.Zero(t, runner.platform.measureTree(runner.directory))
	require.NoError(t, command.MoveFilesToDisk())
	require.NotZero(t, runner.platform.measureTree(runner.directory))
	content, err := os.ReadFile(command.GetDirectory() + "/file")
	require.NoError(t, err)
	require.Equal(t, "content\n", string(content))
	command.Close()
	require.Zero(t, runner.platform.measureTree(runner.directory))
}
