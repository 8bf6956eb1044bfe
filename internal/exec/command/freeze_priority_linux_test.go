package command

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/tracing"
)

// recordingFreezer keeps the nice values that the threads of a freeze have during its last poll.
type recordingFreezer struct {
	freezer
	niceValues map[int]int
}

func (f *recordingFreezer) advanceFreeze(t *tracing.Tracer) (bool, []int, error) {
	f.niceValues = map[int]int{unix.Gettid(): kernel.ReadNice(unix.Gettid()), t.GetThreadID(): kernel.ReadNice(t.GetThreadID())}
	return f.freezer.advanceFreeze(t)
}

// This is not parallel, because the freeze of another test could boost the same thread afterwards.
func TestFreezeRunsAheadOfTheOtherWorkOfTheAgent(t *testing.T) {
	restore := kernel.BoostGoroutine()
	isPermitted := kernel.ReadNice(unix.Gettid()) == kernel.BoostNice
	restore()
	if !isPermitted {
		t.Skip("this process may not raise priorities")
	}
	group := newTestRunner(t, Config{Freezer: FreezerSignal, Slots: 1}).NewGroup("build")
	tree := startScript(t, group, "while :; do :; done").tree.(*supervisedTree)
	<-tree.tracer.SubmitOperation(func() {})
	recorder := &recordingFreezer{freezer: tree.supervisor.freezer}
	tree.supervisor.freezer = recorder

	waitForClose(t, group.FreezeCommands(), "the freeze")
	require.Len(t, recorder.niceValues, 2)
	for tid, nice := range recorder.niceValues {
		require.Equal(t, kernel.BoostNice, nice)
		waitUntil(t, "the end of the boost", func() bool { return kernel.ReadNice(tid) == kernel.AgentNice })
	}
}
