package interpreter

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// blockingWorkspace answers once the thread has reached a safe point during the call.
type blockingWorkspace struct {
	started, yielded chan struct{}
}

func (w blockingWorkspace) waitForYield() error {
	close(w.started)
	select {
	case <-w.yielded:
		return nil
	case <-time.After(time.Minute):
		return errors.New("the thread has reached no safe point")
	}
}

func (w blockingWorkspace) GetSource(string) (*pb.ArtifactRef, error) {
	return newArtifactRef(""), w.waitForYield()
}

func (w blockingWorkspace) GlobSources([]string) ([]string, error) { return nil, w.waitForYield() }

func TestThreadReachesSafePointsWhileItReadsTheWorkspace(t *testing.T) {
	for _, call := range []string{`glob_sources("**/*.c")`, `get_source("main.c")`} {
		f, workspace := newFixture(t, "def main(): return sleep_ms(1), "+call), blockingWorkspace{make(chan struct{}), make(chan struct{})}
		f.program.workspace = workspace
		recordYield := sync.OnceFunc(func() { close(workspace.yielded) })
		f.onYield = func() {
			select {
			case <-workspace.started:
				if !f.thread.IsAssigningResult() {
					recordYield()
				}
			default:
			}
		}
		require.Empty(t, f.thread.RunEntry().Error, call)
	}
}
