package main

import "time"

// outageMeter measures for how long one session gets no complete stop. The fault began after the last
// complete stop, so each duration is an upper bound that includes up to two stop intervals.
type outageMeter struct {
	lastCompleteTime time.Time
	hasMissed        bool
}

func (m *outageMeter) recordMiss() { m.hasMissed = true }

// recordCompleteStop returns the time since the previous complete stop, if a miss lies between the two.
func (m *outageMeter) recordCompleteStop(stopTime time.Time) (duration time.Duration, hasEndedOutage bool) {
	duration, hasEndedOutage = stopTime.Sub(m.lastCompleteTime), m.hasMissed && !m.lastCompleteTime.IsZero()
	*m = outageMeter{lastCompleteTime: stopTime}
	return duration, hasEndedOutage
}
