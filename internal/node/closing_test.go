package node

import (
	"context"
	"os"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/fileview"
	"allstop/internal/node/executor"
	"allstop/internal/node/heaplimit"
	"allstop/internal/node/scheduler"
)

func TestMain(m *testing.M) {
	command.RunHelperIfRequested()
	os.Exit(m.Run())
}

// A heap scan keeps all threads of the node suspended while a closing build holds the heap over its limit.
func TestEndedBuildLeavesTheHeapWhileTheRemovalOfItsFilesStalls(t *testing.T) {
	const id = 1
	runner, err := command.NewRunner(command.Config{Directory: t.TempDir(), Slots: 1})
	require.NoError(t, err)
	defer runner.Close()
	n := &node{
		ctx: context.Background(), record: &pb.NodeRecord{Peer: &pb.Peer{}}, runner: runner, shared: &executor.Shared{Views: &fileview.Service{}},
		interpreterPool: scheduler.NewPool(1), memory: newSharedMemory(), heap: heaplimit.NewEnforcer(nil),
		closingBuilds: map[ids.Build]*closingBuild{},
	}
	n.builds = map[ids.Build]*build{id: newBuild(n, id)}
	reference := weak.Make(n.builds[id])

	stalled, resumed, removed := make(chan struct{}), make(chan struct{}), make(chan struct{})
	n.builds[id].commands.ThawCommands()
	process, err := n.builds[id].commands.NewCommand()
	require.NoError(t, err)
	require.NoError(t, process.AcquireSlots(t.Context(), 1, 0))
	require.NoError(t, process.CreateDirectory(func() []byte { return nil }))
	require.NoError(t, process.StartProcess(t.Context(), command.Process{Argv: []string{"/bin/sh", "-c", ":"}, HandleClose: func() {
		close(stalled)
		<-resumed
	}}))
	go func() {
		defer close(removed)
		n.removeBuild(id)
	}()
	defer func() {
		close(resumed)
		<-removed
	}()
	<-stalled

	require.Eventually(t, func() bool {
		runtime.GC()
		return reference.Value() == nil
	}, 30*time.Second, 10*time.Millisecond)
	require.Empty(t, n.listHeapBuilds())
}
