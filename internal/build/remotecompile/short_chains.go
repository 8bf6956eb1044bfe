package remotecompile

import (
	"sync"
	"time"

	"allstop/internal/build/ninjabuild"
)

const (
	// shortDuration is about what the pool adds to each edge, so a shorter command gains nothing there, even from the cache.
	shortDuration = 100 * time.Millisecond
	// minChainLength is the number of short commands in a row after which those additions have reached about remoteDelay.
	minChainLength = 4
)

// shortChains finds the edges that continue a chain of short commands. It is safe for concurrent use.
type shortChains struct {
	mutex sync.Mutex
	// lengths has, for each edge whose command was short, the number of short commands in a row that end with it.
	lengths map[*ninjabuild.PlannedEdge]int
}

func newShortChains() *shortChains { return &shortChains{lengths: map[*ninjabuild.PlannedEdge]int{}} }

// addRun must precede the start of the dependents of edge.
func (s *shortChains) addRun(edge *ninjabuild.PlannedEdge, result *ninjabuild.Result) {
	if result.IsCached || result.Duration >= shortDuration {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	length := 0
	for _, producer := range edge.Producers {
		length = max(length, s.lengths[producer])
	}
	s.lengths[edge] = length + 1
}

// isContinuedBy reports whether edge follows such a chain, and is expected to be short: by its last run, or else because
// the last edge of the chain has the same rule.
func (s *shortChains) isContinuedBy(edge *ninjabuild.PlannedEdge) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, producer := range edge.Producers {
		isShort := edge.HasHistory && edge.Duration < shortDuration || !edge.HasHistory && edge.Rule == producer.Rule
		if isShort && s.lengths[producer] >= minChainLength {
			return true
		}
	}
	return false
}
