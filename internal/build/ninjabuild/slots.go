package ninjabuild

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// localSlots limits the commands on this machine as Ninja does: by -j or its default, by -l, and by the jobserver of a parent make.
type localSlots struct {
	limit, usedCount int
	// maxLoad is 0 for no limit.
	maxLoad float64
	// burstCount is the number of slots taken since the last release, which the load average does not reflect yet.
	burstCount int
	// jobserver, if set, replaces limit. The first slot needs no token.
	jobserver *jobserver
}

func (b *build) openLocalSlots() *localSlots {
	slots := &localSlots{limit: b.getLocalJobCount(), maxLoad: b.MaxLoad}
	if b.JobCount == 0 {
		var err error
		if slots.jobserver, err = openJobserver(os.Getenv("MAKEFLAGS")); err != nil {
			b.printer.printWarning(fmt.Sprintf("Ignoring jobserver: %v", err))
		}
	}
	return slots
}

// tryAcquire always succeeds while no slot is taken.
func (s *localSlots) tryAcquire() bool {
	switch {
	case s.usedCount == 0:
	case s.maxLoad > 0 && int(s.maxLoad-readLoadAverage()) <= s.burstCount:
		return false
	case s.jobserver == nil && s.usedCount >= s.limit, s.jobserver != nil && !s.jobserver.acquireToken():
		return false
	}
	s.usedCount++
	s.burstCount++
	return true
}

func (s *localSlots) releaseSlot() {
	if s.usedCount, s.burstCount = s.usedCount-1, 0; s.jobserver != nil {
		s.jobserver.releaseToken()
	}
}

// Close returns all tokens.
func (s *localSlots) Close() {
	for s.usedCount > 0 {
		s.releaseSlot()
	}
	if s.jobserver != nil {
		_ = s.jobserver.fifo.Close()
	}
}

// readLoadAverage returns that of the last minute, or 0 if it is unknown.
func readLoadAverage() float64 {
	content, _ := os.ReadFile("/proc/loadavg")
	field, _, _ := strings.Cut(string(content), " ")
	load, _ := strconv.ParseFloat(field, 64)
	return load
}
