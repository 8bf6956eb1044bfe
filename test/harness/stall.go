package harness

import "time"

// MeasureStall calls action, and returns the longest delay of a timer of this process meanwhile.
// That shows a stall of the whole host, but not a process that is starved alone.
func MeasureStall(action func()) time.Duration {
	const interval = time.Millisecond
	done, result := make(chan struct{}), make(chan time.Duration, 1)
	go func(previous time.Time) {
		var longest time.Duration
		for isDone := false; !isDone; {
			select {
			case <-done:
				isDone = true
			case <-time.After(interval):
			}
			now := time.Now()
			longest, previous = max(longest, now.Sub(previous)-interval), now
		}
		result <- longest
	}(time.Now())
	func() {
		defer close(done) // action may end the test.
		action()
	}()
	return <-result
}
