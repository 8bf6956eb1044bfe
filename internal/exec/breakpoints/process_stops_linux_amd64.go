package breakpoints

import "allstop/internal/exec/command/tracing"

// processStop stops all threads of one process. The tracer asks again for each stopped thread after each event, so no
// request may cost a pass over all threads.
type processStop struct {
	// unsettled has the threads that run, or may have a trap that they have not reported.
	// uninterrupted has those of them that have had no request to stop since they were resumed.
	unsettled, uninterrupted map[*thread]bool
}

func newProcessStop() processStop {
	return processStop{unsettled: map[*thread]bool{}, uninterrupted: map[*thread]bool{}}
}

func (s processStop) recordResumption(t *thread) { s.unsettled[t], s.uninterrupted[t] = true, true }

func (s processStop) forgetThread(t *thread) {
	delete(s.unsettled, t)
	delete(s.uninterrupted, t)
}

// stopOtherThreads reports whether all threads but t are stopped, with no trap unreported. Otherwise it requests that.
func (s processStop) stopOtherThreads(t *thread, tracer *tracing.Tracer) (areStopped bool) {
	for other := range s.uninterrupted {
		// A thread in a transfer stops by itself, and an interruption would only make it begin again.
		if delete(s.uninterrupted, other); other.isRunning && other.trapSignal.transfer == nil {
			tracer.InterruptTracedThread(other.tid) // The thread may have been killed.
		}
	}
	for other := range s.unsettled {
		if other != t && (other.isRunning || other.hasUnreportedTrap()) {
			return false
		} else if other != t {
			delete(s.unsettled, other)
		}
	}
	return true
}
