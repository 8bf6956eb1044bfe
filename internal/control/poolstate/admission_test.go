package poolstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// testQueue submits builds under one limit of running builds.
type testQueue struct {
	*testState
	limit       uint32
	uploadCount int
}

func (q *testQueue) trySubmission(owner string, isLow bool) Result {
	q.uploadCount++
	command := buildSubmission(owner, fmt.Sprint(q.uploadCount), q.limit)
	command.GetSubmitBuild().HasFairAdmission = true
	command.GetSubmitBuild().Request.Options = &pb.BuildOptions{IsLowPriority: isLow}
	return q.applyCommand(command)
}

func (q *testQueue) submitBuilds(owner string, isLow bool, count int) {
	for range count {
		require.NoError(q.t, q.trySubmission(owner, isLow).Err)
	}
}

func (q *testQueue) listRunningBuilds() (builds []ids.Build) {
	for _, record := range q.ListUnendedBuilds() {
		if !record.Queued {
			builds = append(builds, record.Id)
		}
	}
	return builds
}

// endBuilds ends the oldest running build count times, each time after a restore from a snapshot, and returns their owners.
func (q *testQueue) endBuilds(count int) (owners []string) {
	for range count {
		require.NoError(q.t, q.RestoreSnapshot(q.encodeSnapshot()))
		owners = append(owners, q.applyCommand(buildEnd(q.listRunningBuilds()[0])).Record.Owner)
	}
	return owners
}

func TestUsersTakeTurnsInTheQueue(t *testing.T) {
	q := &testQueue{testState: newTestState(t), limit: 1}
	q.submitBuilds("ada", false, 4)
	q.submitBuilds("bob", false, 2)
	q.submitBuilds("cy", false, 1)
	var order []ids.Build
	for _, record := range q.ListQueuedBuilds() {
		order = append(order, record.Id)
	}
	require.Equal(t, []ids.Build{5, 7}, order[:2])
	require.Len(t, order, 6)
	require.Equal(t, []string{"ada", "bob", "cy", "ada", "bob", "ada", "ada"}, q.endBuilds(7))
	require.Empty(t, q.decodeSnapshot().Admission.Users)
}

func TestUserWithFewestRunningBuildsGoesFirst(t *testing.T) {
	q := &testQueue{testState: newTestState(t), limit: 4}
	q.submitBuilds("ada", false, 6)
	q.submitBuilds("bob", false, 3)
	q.endBuilds(2)
	require.Equal(t, []ids.Build{3, 4, 7, 8}, q.listRunningBuilds())
}

func TestLowBuildsNeverDelayTheAdmissionOfOthers(t *testing.T) {
	q := &testQueue{testState: newTestState(t), limit: 2}
	q.submitBuilds("ci", true, 2+limits.QueuedBuildCount)
	require.ErrorIs(t, q.trySubmission("ci", true).Err, ErrLimit)
	q.submitBuilds("ada", false, 3)
	const first = limits.QueuedBuildCount + 3
	require.Equal(t, []ids.Build{1, 2, first, first + 1}, q.listRunningBuilds())
	require.Equal(t, "ada", q.ListQueuedBuilds()[0].Owner)
	q.endBuilds(2)
	require.Equal(t, []ids.Build{first, first + 1}, q.listRunningBuilds())
}

func TestLowBuildIsOvertakenOnlySoOften(t *testing.T) {
	q := &testQueue{testState: newTestState(t), limit: 1}
	q.submitBuilds("ada", false, 3*maxOvertakingCount)
	q.submitBuilds("ci", true, 1)
	q.endBuilds(maxOvertakingCount - 1)
	require.Len(t, q.listRunningBuilds(), 1)
	q.endBuilds(1)
	require.Equal(t, []ids.Build{maxOvertakingCount + 1, 3*maxOvertakingCount + 1}, q.listRunningBuilds())
}

func TestLogOfEarlierReleaseAdmitsInOrderOfIDs(t *testing.T) {
	q := &testQueue{testState: newTestState(t), limit: 1}
	for index, owner := range []string{"ada", "ada", "ada", "ada", "bob", "cy"} {
		q.applyCommand(buildSubmission(owner, fmt.Sprint("old", index), 1))
	}
	require.Equal(t, []string{"ada", "ada"}, q.endBuilds(2))

	// Another controller begins with a snapshot of that release.
	restored, snapshot := &testQueue{testState: newTestState(t), limit: 1}, q.decodeSnapshot()
	snapshot.Admission = nil
	restored.loadSnapshot(snapshot)
	for _, queue := range []*testQueue{q, restored} {
		queue.submitBuilds("dan", false, 1)
		require.Equal(t, []string{"ada", "bob", "cy", "dan", "ada"}, queue.endBuilds(5))
	}
}

func TestQuotaBoundsOnlyTheBuildsThatWouldBeQueued(t *testing.T) {
	q := &testQueue{testState: newTestState(t), limit: 1}
	setQuota := func(quota *pb.Quota) {
		q.applyCommand(&pb.PoolCommand{Kind: &pb.PoolCommand_SetQuota{SetQuota: quota}})
	}
	setQuota(&pb.Quota{QueuedBuildCount: new(int64(0))})
	setQuota(&pb.Quota{User: "ci", QueuedBuildCount: new(int64(2))})
	setQuota(&pb.Quota{User: "ci", StoredSize: new(int64(5))})
	require.NoError(t, q.RestoreSnapshot(q.encodeSnapshot()))

	q.submitBuilds("ci", true, 3)
	require.ErrorContains(t, q.trySubmission("ci", true).Err, "user ci has 2 queued builds and a quota of 2")
	q.submitBuilds("ada", false, 1)
	require.ErrorIs(t, q.trySubmission("ada", false).Err, ErrLimit)
	setQuota(&pb.Quota{User: "ada", QueuedBuildCount: new(int64(-1))})
	q.submitBuilds("ada", false, 1)
	setQuota(&pb.Quota{User: "ada"})
	require.ErrorIs(t, q.trySubmission("ada", false).Err, ErrLimit)
	require.Equal(t, []int64{5, -1}, []int64{q.GetQuota("ci").GetStoredSize(), q.GetQuota("ada").GetStoredSize()})
}
