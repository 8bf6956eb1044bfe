package consensus

import "testing"

func TestTrustDiskDoesNotVouchForAnEmptyDisk(t *testing.T) {
	t.Parallel()
	group := startTestGroup(t, 3)
	gone, lagging, emptied := group.members[0], group.members[1], group.members[2]
	lagging.stop()
	gone.proposeCommands("first")
	gone.stop()
	emptied.stop()
	emptied.eraseDisk()
	for _, member := range []*testMember{lagging, emptied} {
		member.startNode(func(config *Config) { config.TrustDisk = true })
	}
	lagging.requireNoProgress()
	emptied.waitForReason("empty or its content was discarded")
	gone.startNode()
	group.requireCommands("first")
}
