// Package report defines the output of the simulator.
package report

// Keys of Report.Counts.
const (
	// Schedules counts the scenarios that had at least one fault and at least one stop.
	Schedules      = "schedules"
	VirtualSeconds = "virtual seconds"
)

// Report is the outcome of one seed.
type Report struct {
	// Violation is empty if every check passed.
	Violation   string
	TraceDigest uint64
	// Counts says how often each fault, action and check occurred.
	Counts map[string]int
}
