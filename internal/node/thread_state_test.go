package node

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/node/scheduler"
)

func TestOnlyAnUninterruptedReplayRunsInAStop(t *testing.T) {
	for state := stateQueued; state <= stateClosed; state++ {
		for _, image := range []*pb.ThreadImage{{}, {Cancelled: true}, {IsRestartRequested: true}} {
			tasks := scheduler.New(&sync.Mutex{}, scheduler.NewPool(1), 0)
			subject := &thread{build: &build{}, image: image, task: tasks.NewTask(nil, nil)}
			subject.task.LeaveSafePoint(true)
			subject.setState(state)
			if subject.bypassesGate() {
				require.True(t, subject.isAtLoggedPosition(), "state %d would show a stack that changes", state)
				require.False(t, stateRules[state].hasVariables, "state %d would show variables that change", state)
				require.Zero(t, image.SizeVT(), "state %d would carry out %v behind a closed gate", state, image)
			}
			require.Equal(t, state == stateCatchingUp, tasks.CountForegroundTasks() == 0, "state %d", state)
			subject.setState(stateClosed)
			subject.setState(stateCatchingUp)
			require.Equal(t, stateClosed, subject.storedState)
			require.Equal(t, 1, tasks.CountForegroundTasks())
		}
	}
}
