package heaplimit

import (
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/language/interpreter/guard"
)

// fakeBuild holds heldSize bytes in one thread, while the heap is beyond its capacity.
type fakeBuild struct {
	heldSize, failureCount int
	isClosing              bool
}

func (*fakeBuild) SuspendThreads() func()      { return func() {} }
func (*fakeBuild) HasUnsuspendedThreads() bool { return false }
func (b *fakeBuild) IsClosing() bool           { return b.isClosing }
func (*fakeBuild) HasFailed() bool             { return false }
func (*fakeBuild) GetRequestedSize() int       { return guard.GetHeapCapacity() }

func (b *fakeBuild) MeasureMemory(int) *BuildCharge {
	charge := &BuildCharge{}
	charge.AddThread(ThreadCharge{Size: b.heldSize, Fail: func(int, int) { b.failureCount++ }})
	return charge
}

func TestMemoryOfAnEndedBuildFailsNoOtherBuild(t *testing.T) {
	for name, test := range map[string]struct {
		heldSize      int
		isCollected   bool
		expectedCount int
	}{
		"small build beside an ended one": {2 * minFailedThreadSize, false, 0},
		"small build alone":               {2 * minFailedThreadSize, true, 1},
		"build that is over the limit":    {guard.GetHeapCapacity(), false, 1},
	} {
		b := &fakeBuild{heldSize: test.heldSize}
		enforcer := NewEnforcer(func() []Build { return []Build{b} })
		enforcer.AddEndedBuild(func() bool { return test.isCollected })
		enforcer.reclaimMemory()
		require.Equal(t, test.expectedCount, b.failureCount, name)
	}
}

// A slow disk delays the removal of an ended build's files. Other builds could meanwhile take the whole limit a second time.
func TestThreadsStaySuspendedWhileAClosingBuildFillsTheHeap(t *testing.T) {
	previousLimit := debug.SetMemoryLimit(64 << 20)
	defer debug.SetMemoryLimit(previousLimit)
	synctest.Test(t, func(t *testing.T) {
		memory, closeTime := make([]byte, guard.GetHeapLimit()), time.Now().Add(collectionTimeout+time.Second)
		running, closing := &fakeBuild{}, &fakeBuild{isClosing: true}
		enforcer := NewEnforcer(func() []Build {
			if time.Now().Before(closeTime) {
				runtime.KeepAlive(memory)
				return []Build{running, closing}
			}
			memory = nil
			return []Build{running}
		})
		enforcer.AddEndedBuild(func() bool { return memory == nil })

		builds, liveSize := enforcer.collectGarbage(suspendedBuilds{})
		require.LessOrEqual(t, liveSize, guard.GetHeapLimit())
		require.Equal(t, []Build{running}, builds)
	})
}

// failingBuild fails as a whole, and closes at closeTime.
type failingBuild struct {
	fakeBuild
	hasFailed bool
	closeTime time.Time
}

func (b *failingBuild) HasFailed() bool { return b.hasFailed }

func (b *failingBuild) MeasureMemory(int) *BuildCharge {
	return &BuildCharge{Size: guard.GetHeapCapacity(), Fail: func(int, int) { b.hasFailed = true }}
}

// neighborBuild records when it was last resumed.
type neighborBuild struct {
	fakeBuild
	resumeTime time.Time
}

func (b *neighborBuild) SuspendThreads() func() { return func() { b.resumeTime = time.Now() } }

func TestThreadsStaySuspendedUntilAFailedBuildHasEnded(t *testing.T) {
	for closeDelay, expectedDelay := range map[time.Duration]time.Duration{time.Second: time.Second, time.Hour: endTimeout} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			neighbor, failing := &neighborBuild{}, &failingBuild{closeTime: startTime.Add(closeDelay)}
			enforcer := NewEnforcer(func() []Build {
				if time.Now().Before(failing.closeTime) {
					return []Build{neighbor, failing}
				}
				return []Build{neighbor}
			})
			enforcer.reclaimMemory()
			require.True(t, failing.hasFailed)
			require.Equal(t, expectedDelay, neighbor.resumeTime.Sub(startTime))

			enforcer.reclaimMemory()
			require.Equal(t, expectedDelay, neighbor.resumeTime.Sub(startTime), "after a second scan")
		})
	}
}
