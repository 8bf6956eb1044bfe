//go:build race

package epoch_test

// The simulation has one goroutine, so the race detector only slows it.
const defaultScheduleCount = 200
