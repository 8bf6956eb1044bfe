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
// fault to victim, which must be stopped.
func runWithDiskFaults(t *testing.T, memberCount int, test func(t *testing.T, group *testGroup, victim *testMember, damage func())) {
	t.Parallel()
	for name, prepareFault := range diskFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			group := startTestGroup(t, memberCount)
			victim := group.members[0]
			victim.propose("first")
			victim.stop()
			damage := prepareFault(victim)
			victim.start()
			group.requireCommands("first")
			test(t, group, victim, damage)
		})
	}
}

// The leader's record of the victim's log is ahead of the disk, which plain Raft answers with a panic.
func TestMemberWithDamagedDiskCatchesUp(t *testing.T) {
	runWithDiskFaults(t, 3, func(t *testing.T, group *testGroup, victim *testMember, damage func()) {
		commands := append([]string{"first"}, generateCommands("command", 50)...)
		victim.propose(commands[1:]...)
		victim.stop()
		damage()
		victim.start(enableBootstrap)
		require.Equal(t, commands, victim.readCommands())
		victim.propose("last")
		group.requireCommands(append(commands, "last")...)
	})
}

// Only the holder and the victim have a committed command. Without the holder, the victim and the
// lagging member are a majority that lacks it.
func TestMajorityWithoutCommittedCommandWaits(t *testing.T) {
	runWithDiskFaults(t, 3, func(_ *testing.T, group *testGroup, victim *testMember, damage func()) {
		holder, lagging := group.members[1], group.members[2]
		lagging.refusePeers(holder, victim)
		holder.propose("second")
		victim.stop()
		damage()
		holder.refusePeers(victim, lagging)
		lagging.refusePeers()
		victim.start(enableBootstrap)

		victim.waitForReason("waiting for an answer from " + holder.name)
		victim.requireNoProgress()
		holder.refusePeers()
		group.requireCommands("first", "second")
	})
}

// As above, but the holder answers as a witness, and is cut off before it can win an election.
func TestMemberVotesOnlyForLogThatReachesWatermark(t *testing.T) {
	runWithDiskFaults(t, 3, func(_ *testing.T, group *testGroup, victim *testMember, damage func()) {
		holder, lagging := group.members[1], group.members[2]
		lagging.refusePeers(holder, victim)
		holder.propose("second")
		victim.stop()
		holder.stop()
		damage()
		// The holder cannot reach the lagging member, so it stays in recovery and never campaigns.
		lagging.refusePeers(holder)
		holder.start()
		victim.start()

		victim.waitForReason("catching up")
		victim.requireNoProgress()
		lagging.refusePeers()
		group.requireCommands("first", "second")
	})
}

func TestWholeGroupRestartsWithOneDamagedDisk(t *testing.T) {
	runWithDiskFaults(t, 3, func(_ *testing.T, group *testGroup, victim *testMember, damage func()) {
		group.members[2].stop()
		victim.propose("second")
		victim.stop()
		group.members[1].stop()
		damage()
		for _, member := range group.members {
			member.start()
		}
		group.requireCommands("first", "second")
	})
}

func TestFiveMembersRecoverOneWhileAnotherIsDown(t *testing.T) {
	runWithDiskFaults(t, 5, func(t *testing.T, group *testGroup, victim *testMember, damage func()) {
		group.members[4].stop()
		victim.propose("second")
		victim.stop()
		damage()
		victim.start()
		require.Equal(t, []string{"first", "second"}, victim.readCommands())
	})
}

func TestTrustDiskStartsWithBareQuorum(t *testing.T) {
	t.Parallel()
	group := startTestGroup(t, 3)
	restarted, gone := group.members[0], group.members[2]
	restarted.propose("first")
	gone.stop()
	restarted.stop()
	restarted.start()
	restarted.waitForReason("--trust-disk")
	restarted.stop()
	restarted.start(func(config *Config) { config.TrustDisk = true })
	restarted.propose("second")
	require.Equal(t, []string{"first", "second"}, group.members[1].readCommands())
}

func TestEmptyGroupWaitsForBootstrap(t *testing.T) {
	t.Parallel()
	group := newTestGroup(t, 3)
	for _, member := range group.members {
		member.start()
	}
	first := group.members[0]
	first.waitForReason("--bootstrap")
	first.stop()
	first.start(enableBootstrap)
	first.propose("first")
	group.requireCommands("first")
}

func TestDiskFromTimeAsSoleVoterDoesNotFormOwnGroup(t *testing.T) {
	t.Parallel()
	group := startTestGroup(t, 1)
	first := group.members[0]
	first.stop()
	restoreDisk := first.backUpDisk()
	first.start()
	first.waitUntilReady()
	second := group.addMember()
	second.start()
	require.NoError(t, first.node.AddMember(t.Context(), second.name, second.proxy.GetAddress()))
	second.propose("first")
	first.stop()
	second.stop()

	restoreDisk()
	group.addresses[second.name] = second.proxy.GetAddress()
	first.start()
	first.waitForReason("waiting for an answer from " + second.name)
	second.start()
	group.requireCommands("first")
}
