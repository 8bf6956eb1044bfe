package testsuite

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// checkingExecutor takes Test.Duration for each test, and checks what runs beside it.
type checkingExecutor struct {
	LocalExecutor
	t        assert.TestingT
	capacity int

	mutex          sync.Mutex
	running, ended []*Test
}

func (e *checkingExecutor) GetCapacity() (slotCount, queuedCount int) { return e.capacity, 0 }

func (e *checkingExecutor) RunTest(_ context.Context, test *Test, decide func(*Run) Decision) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	assert.Subset(e.t, e.ended, test.predecessors)
	cpuCount := test.CPUCount
	for _, other := range e.running {
		cpuCount += other.CPUCount
		assert.False(e.t, test.isSerial || other.isSerial || slices.ContainsFunc(test.locks, func(lock string) bool { return slices.Contains(other.locks, lock) }))
		assert.LessOrEqual(e.t, cpuCount, e.capacity)
	}
	e.running = append(e.running, test)
	e.mutex.Unlock()
	time.Sleep(test.Duration)
	e.mutex.Lock()
	e.running, e.ended = slices.DeleteFunc(e.running, func(other *Test) bool { return other == test }), append(e.ended, test)
	decide(&Run{Duration: test.Duration})
	return nil
}

func newPassingTest(name string, duration time.Duration) *Test {
	return &Test{Name: name, Argv: []string{"true"}, CPUCount: 1, Duration: duration, evaluateRun: func(*Run) Outcome { return Outcome{Status: StatusPassed} }}
}

func runCheckedSuite(t assert.TestingT, suite *Suite, capacity int) ([]*Result, error) {
	suite.sortTests()
	return RunSuite(context.Background(), suite, &checkingExecutor{t: t, capacity: capacity}, Options{HandleResult: func(*Result) {}})
}

func TestScheduleHonoursPredecessorsLocksSerialMarksAndCapacity(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		suite := &Suite{Directory: directory}
		for index := range rapid.IntRange(1, 20).Draw(t, "count") {
			test := newPassingTest(fmt.Sprint(index), time.Duration(rapid.IntRange(1, 9).Draw(t, "seconds"))*time.Second)
			test.CPUCount, test.isSerial = rapid.IntRange(1, 5).Draw(t, "cpus"), rapid.IntRange(0, 5).Draw(t, "serial") == 5
			test.locks = rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "c"}), 0, 2).Draw(t, "locks")
			for _, other := range suite.Tests {
				if rapid.IntRange(0, 9).Draw(t, "depends") == 9 {
					test.predecessors = append(test.predecessors, other)
				}
			}
			suite.Tests = append(suite.Tests, test)
		}
		rapid.SyncTest(t, func(t *rapid.T) {
			results, err := runCheckedSuite(t, suite, 4)
			require.NoError(t, err)
			require.Len(t, results, len(suite.Tests))
		})
	})
}

func TestLongestChainStartsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		suite := &Suite{Directory: t.TempDir()}
		for index, seconds := range []time.Duration{3, 3, 3, 1, 8} {
			suite.Tests = append(suite.Tests, newPassingTest(fmt.Sprint(index), seconds*time.Second))
		}
		suite.Tests[4].predecessors = suite.Tests[3:4:4]
		suite.Tests = slices.Clone(suite.Tests)
		start := time.Now()
		_, err := runCheckedSuite(t, suite, 2)
		require.NoError(t, err)
		require.Equal(t, 9*time.Second, time.Since(start))
	})
}

// queueingExecutor has two slots and a queue of two, and records when it is given each test.
type queueingExecutor struct {
	LocalExecutor
	startTimes []time.Time
}

func (*queueingExecutor) GetCapacity() (slotCount, queuedCount int) { return 2, 2 }

func (e *queueingExecutor) RunTest(_ context.Context, test *Test, decide func(*Run) Decision) error {
	e.startTimes[test.Index] = time.Now()
	time.Sleep(test.Duration)
	decide(&Run{Duration: test.Duration})
	return nil
}

func TestOnlyShortTestsAreQueuedAndNotBeforeALongOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		suite, start := &Suite{Directory: t.TempDir()}, time.Now()
		for index, seconds := range []time.Duration{9, 5, 4, 1, 1, 1} {
			suite.Tests = append(suite.Tests, newPassingTest(fmt.Sprint(index), seconds*time.Second))
		}
		suite.sortTests()
		executor := &queueingExecutor{startTimes: make([]time.Time, len(suite.Tests))}
		_, err := RunSuite(context.Background(), suite, executor, Options{HandleResult: func(*Result) {}})
		require.NoError(t, err)
		for index, expectedSeconds := range []time.Duration{0, 0, 5, 5, 5, 6} {
			require.Equal(t, expectedSeconds*time.Second, executor.startTimes[index].Sub(start), index)
		}
	})
}

func TestCycleOfTestsIsAnError(t *testing.T) {
	test := newPassingTest("loop", 0)
	test.predecessors = []*Test{test}
	_, err := runCheckedSuite(t, &Suite{Directory: t.TempDir(), Tests: []*Test{test}}, 1)
	require.ErrorContains(t, err, "the dependencies of test loop have a cycle")
}
