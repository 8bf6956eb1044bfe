package eventlog

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"allstop/internal/base/ids"
)

const (
	// groupInterval, divided by the number of CPUs, is the time between two group commits.
	groupInterval = 16 * time.Millisecond
	// A node groups its commits during a loadPeriod if, during the previous one, minBuildCount builds have together
	// scheduled minGroupSize flushes for each interval. One build alone therefore never waits, nor does a quiet node.
	loadPeriod    = 250 * time.Millisecond
	minBuildCount = 3
	minGroupSize  = 2
)

// groupCommitter flushes the logs of a busy node together, once in each interval. A link otherwise writes a packet in each
// round trip, and on a small machine those packets cost more CPU time than their entries. journal/group-commits.md has the figures.
// It is safe for concurrent use.
type groupCommitter struct {
	interval time.Duration
	// timer is armed while isArmed is set.
	timer *time.Timer

	mutex               sync.Mutex
	isGrouping, isArmed bool
	// secondary is the last backup that a commit has overtaken. The logs of a node have the same backups, and all groups avoid that one.
	secondary ids.Node
	// flushCount and builds describe the loadPeriod that ends at periodEnd. builds has at most minBuildCount elements.
	periodEnd  time.Duration
	flushCount int
	builds     []ids.Build
}

func getGroupInterval() time.Duration { return groupInterval / time.Duration(runtime.NumCPU()) }

// newGroupCommitter calls flushGroup, with no lock held, at the end of each interval in which deferFlush has returned true.
func newGroupCommitter(interval time.Duration, flushGroup func(secondary ids.Node)) *groupCommitter {
	g := &groupCommitter{interval: interval}
	g.timer = time.AfterFunc(never, func() {
		g.mutex.Lock()
		g.isArmed = false
		secondary := g.secondary
		g.mutex.Unlock()
		flushGroup(secondary)
	})
	return g
}

// deferFlush counts a flush of a log of build, and reports whether it is left to the next group.
func (g *groupCommitter) deferFlush(now time.Duration, build ids.Build) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if now >= g.periodEnd {
		elapsed := now - g.periodEnd + loadPeriod
		g.isGrouping = elapsed < 2*loadPeriod && len(g.builds) == minBuildCount && time.Duration(g.flushCount)*g.interval >= minGroupSize*elapsed
		g.periodEnd, g.flushCount, g.builds = now+loadPeriod, 0, g.builds[:0]
	}
	if g.flushCount++; len(g.builds) < minBuildCount && !slices.Contains(g.builds, build) {
		g.builds = append(g.builds, build)
	}
	if g.isGrouping && !g.isArmed {
		g.isArmed = true
		g.timer.Reset(g.interval - now%g.interval)
	}
	return g.isGrouping
}

func (g *groupCommitter) setSecondary(name ids.Node) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.secondary = name
}

// flushGroup sends the scheduled flushes in one packet for each primary.
func (s *Service) flushGroup(secondary ids.Node) {
	s.mesh.GroupFrames(s.groups.interval, func() {
		now := s.getTime()
		for _, w := range s.writers.Range {
			w.(*Writer).joinGroup(now, secondary)
		}
	})
}
