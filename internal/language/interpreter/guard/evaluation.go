package guard

import (
	"runtime"
	"sync"
)

// evaluationMutex is held for reading by each execution under ProtectValues, from its first poll to EndEvaluation. Before that
// poll it has allocated little. Its steps are bounded and it waits for nothing, so a writer's wait is bounded too.
var evaluationMutex sync.RWMutex

// MeasureLiveSize collects garbage and returns GetLiveSize. It waits for the debugger's expressions in progress, so that the
// result excludes their memory, for which no thread or build may fail.
func MeasureLiveSize() int {
	evaluationMutex.Lock()
	defer evaluationMutex.Unlock()
	runtime.GC()
	return GetLiveSize()
}

// measureLiveSize is MeasureLiveSize, except that an expression is charged for its own memory.
func (m *Meter) measureLiveSize() int {
	if m.protection == nil {
		return MeasureLiveSize()
	}
	runtime.GC()
	return GetLiveSize()
}

// trackEvaluation is called at each poll.
func (m *Meter) trackEvaluation() {
	if m.protection != nil && !m.holdsEvaluationMutex {
		evaluationMutex.RLock()
		m.holdsEvaluationMutex = true
	}
}

// EndEvaluation must follow an execution under ProtectValues, once its result is no longer used. It drops the values of that execution.
func (m *Meter) EndEvaluation() {
	if m.ReleaseMemory(); m.protection != nil {
		*m.protection = protection{}
	}
	if m.memory = (memoryAudit{}); m.holdsEvaluationMutex {
		m.holdsEvaluationMutex = false
		evaluationMutex.RUnlock()
	}
}
