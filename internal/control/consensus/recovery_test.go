package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// diskFaults maps a name to a function that is called on a stopped member, and returns the fault to
// apply to its disk later.
var diskFaults = map[string]func(*testMember) func(){
	"empty": func(member *testMember) func() { return member.eraseDisk },
	"old":   (*testMember).backUpDisk,
}

// runWithDiskFaults runs test for each fault, on a group with the command "first". damage applies the
// fault to target, which must be stopped.
func runWithDiskFaults(t *testing.T, memberCount int, test func(t *testing.T, group *testGroup, target *testMember, damage func())) {
	t.Parallel()
	for name, prepareFault := range diskFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			group := startTestGroup(t, memberCount)
			target := group.members[0]
			target.proposeCommands("first")
			target.stop()
			damage := prepareFault(target)
			target.startNode()
			group.requireCommands("first")
			test(t, group, target, damage)
		})
	}
}

// The leader's record of the target's log is ahead of the disk, which plain Raft answers with a panic.
func TestMemberWithDamagedDiskCatchesUp(t *testing.T) {
	runWithDiskFaults(t, 3, func(t *testing.T, group *testGroup, target *testMember, damage func()) {
		commands := append([]string{"first"}, generateCommands("command", 50)...)
		target.proposeCommands(commands[1:]...)
		target.stop()
		damage()
		target.startNode(enableBootstrap)
		require.Equal(t, commands, target.readCommands())
		target.proposeCommands("last")
		group.requireCommands(append(commands, "last")...)
	})
}

// Only the holder and the target have a committed command. Without the holder, the target and the
// lagging member are a majority that lacks it.
func TestMajorityWithoutCommittedCommandWaits(t *testing.T) {
	runWithDiskFaults(t, 3, func(_ *testing.T, group *testGroup, target *testMember, damage func()) {
		holder, lagging := group.members[1], group.members[2]
		lagging.refusePeers(holder, target)
		holder.proposeCommands("second")
		target.stop()
		damage()
		holder.refusePeers(target, lagging)
		lagging.refusePeers()
		target.startNode(enableBootstrap)

		target.waitForReason("waiting for an answer from " + holder.name)
		target.requireNoProgress()
		holder.refusePeers()
		group.requireCommands("first", "second")
	})
}

// As above, but the holder answers as a fence peer, and is cut off before it can win an election.
func TestMemberVotesOnlyForLogThatReachesWatermark(t *testing.T) {
	runWithDiskFaults(t, 3, func(_ *testing.T, group *testGroup, target *testMember, damage func()) {
		holder, lagging := group.members[1], group.members[2]
		lagging.refusePeers(holder, target)
		holder.proposeCommands("second")
		target.stop()
		holder.stop()
		damage()
		// The holder cannot reach the lagging member, so it stays in recovery and never campaigns.
		lagging.refusePeers(holder)
		holder.startNode()
		target.startNode()

		target.waitForReason("catching up")
		target.requireNoProgress()
		lagging.refusePeers()
		group.requireCommands("first", "second")
	})
}

func TestWholeGroupRestartsWithOneDamagedDisk(t *testing.T) {
	runWithDiskFaults(t, 3, func(_ *testing.T, group *testGroup, target *testMember, damage func()) {
		group.members[2].stop()
		target.proposeCommands("second")
		target.stop()
		group.members[1].stop()
		damage()
		for _, member := range group.members {
			member.startNode()
		}
		group.requireCommands("first", "second")
	})
}

func TestFiveMembersRecoverOneWhileAnotherIsDown(t *testing.T) {
	runWithDiskFaults(t, 5, func(t *testing.T, group *testGroup, target *testMember, damage func()) {
		group.members[4].stop()
		target.proposeCommands("second")
		target.stop()
		damage()
		target.startNode()
		require.Equal(t, []string{"first", "second"}, target.readCommands())
	})
}

func TestTrustDiskStartsWithBareQuorum(t *testing.T) {
	t.Parallel()
	group := startTestGroup(t, 3)
	restarted, gone := group.members[0], group.members[2]
	restarted.proposeCommands("first")
	gone.stop()
	restarted.stop()
	restarted.startNode()
	restarted.waitForReason("--trust-disk")
	restarted.stop()
	restarted.startNode(func(config *Config) { config.TrustDisk = true })
	restarted.proposeCommands("second")
	require.Equal(t, []string{"first", "second"}, group.members[1].readCommands())
}

func TestEmptyGroupWaitsForBootstrap(t *testing.T) {
	t.Parallel()
	group := newTestGroup(t, 3)
	for _, member := range group.members {
		member.startNode()
	}
	first := group.members[0]
	first.waitForReason("--bootstrap")
	first.stop()
	first.startNode(enableBootstrap)
	first.proposeCommands("first")
	group.requireCommands("first")
}

func TestDiskFromTimeAsSoleVoterDoesNotFormOwnGroup(t *testing.T) {
	t.Parallel()
	group := startTestGroup(t, 1)
	first := group.members[0]
	first.stop()
	restoreDisk := first.backUpDisk()
	first.startNode()
	first.waitUntilReady()
	second := group.addMember()
	second.startNode()
	require.NoError(t, first.node.AddMember(t.Context(), second.name, second.proxy.GetAddress(), nil))
	second.proposeCommands("first")
	first.stop()
	second.stop()

	restoreDisk()
	group.addresses[second.name] = second.proxy.GetAddress()
	first.startNode()
	first.waitForReason("waiting for an answer from " + second.name)
	second.startNode()
	group.requireCommands("first")
}
