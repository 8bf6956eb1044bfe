package heaplimit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/language/interpreter/guard"
)

// fakeBuild holds heldSize bytes in one thread, while the heap is beyond its capacity.
type fakeBuild struct{ heldSize, failureCount int }

func (*fakeBuild) SuspendThreads() func()      { return func() {} }
func (*fakeBuild) HasUnsuspendedThreads() bool { return false }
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
