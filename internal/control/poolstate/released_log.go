package poolstate

import (
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// The release 814fc310 derived the next build id from the reports of nodes. Its log does not record the ids, so a replay
// must repeat those effects. They change nothing for later commands: no node sends those reports, and an unconfirmed
// history already has a build id above the Unix time in seconds.

// replayNodeReport precedes the registration of record.
func (s *State) replayNodeReport(record *pb.NodeRecord, timeUnixMs int64) {
	if previous := s.nodes[record.Peer.Name]; previous.GetHasPoolIdentity() && record.LacksSavedHistory && previous.Peer.Incarnation != record.Peer.Incarnation {
		s.replayNodeLoss()
	}
	lastCommonBuild := record.LastCommonBuild
	if s.isHistoryUnconfirmed && record.LastBuild > s.lastBuild {
		lastCommonBuild = s.lastBuild
	}
	s.failRestoredQueuedBuilds(lastCommonBuild, timeUnixMs)
	s.lastBuild = max(s.lastBuild, record.LastBuild)
}

func (s *State) replayNodeLoss() { s.hasLostNodeHistory = s.isHistoryUnconfirmed }

// replayConfirmation precedes confirmHistory.
func (s *State) replayConfirmation(hasAllNodes bool, timeUnixMs int64) {
	if s.isHistoryUnconfirmed && (!hasAllNodes || s.hasLostNodeHistory) {
		s.lastBuild = max(s.lastBuild, ids.Build(time.UnixMilli(timeUnixMs).Unix()))
	}
}
