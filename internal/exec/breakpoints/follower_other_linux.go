//go:build !amd64

package breakpoints

import "runtime"

// Follower only reports that this architecture has no native breakpoints.
type Follower struct{ table *Table }

// NewFollower traces nothing.
func NewFollower(config Config) *Follower { return &Follower{config.Table} }

// FollowLauncher is AttachThreads.
func (f *Follower) FollowLauncher(int) { f.AttachThreads(nil) }

// AttachThreads reports the refusal. A step ends after the command.
func (f *Follower) AttachThreads(step *Step) {
	if step != nil {
		go step.HandleWait()
	}
	f.table.current.Load().reportProblem("breakpoints in native code need amd64, and this machine is " + runtime.GOARCH)
}

// AwaitConcurrentHits returns at once.
func (f *Follower) AwaitConcurrentHits(<-chan struct{}, func([]int)) {}

// IsTracingLauncher is always false.
func (f *Follower) IsTracingLauncher() bool { return false }
