package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"allstop/internal/base/pb"
)

const markerFormat = "marker-%d"

func (*commandList) EncodeMarkerCommand([]uint64, bool) ([]byte, error) {
	return fmt.Appendf(nil, markerFormat, rand.Uint64()), nil
}

func (*commandList) DecodeMarkerCommand(command []byte) (id uint64, isMarker bool) {
	_, err := fmt.Sscanf(string(command), markerFormat, &id)
	return id, err == nil
}

func (l *commandList) GetHistory() *pb.PoolHistory {
	for _, command := range l.listCommands() {
		if id, isMarker := l.DecodeMarkerCommand([]byte(command)); isMarker {
			return &pb.PoolHistory{Markers: []*pb.HistoryMarker{{Id: id}}}
		}
	}
	return &pb.PoolHistory{}
}

func enableHistory(config *Config) {
	config.History, config.SnapshotEntryCount = config.StateMachine.(*commandList), defaultSnapshotEntryCount
}

// startUpgradedNodes starts all members with a history, restarts each that sets its disk aside, and waits until all are ready.
func (g *testGroup) startUpgradedNodes() {
	for _, member := range g.members {
		member.maySetDiskAside = true
		member.startNode(enableHistory)
	}
	require.Eventually(g.t, func() bool {
		readyCount := 0
		for _, member := range g.members {
			if err := member.node.submitAction(context.Background(), func() {}); errors.Is(err, ErrStopped) {
				member.stop()
				member.startNode(enableHistory)
			} else if status, _ := member.node.GetStatus(); status.Ready {
				readyCount++
			}
		}
		return readyCount == len(g.members)
	}, testTimeout, tickInterval)
}

func (g *testGroup) stopNodes() {
	for _, member := range g.members {
		member.stop()
	}
}

// resetCommitIndex gives a stopped member the disk of one that has crashed before it learned that its entries are committed.
func (m *testMember) resetCommitIndex() {
	storage, err := openStorage(m.directory, false)
	require.NoError(m.group.t, err)
	defer storage.close()
	hardState := storage.getHardState()
	hardState.Commit = new(uint64(1))
	require.NoError(m.group.t, storage.updateFile(hardState, newLogUpdate(&raftpb.Snapshot{}, nil)))
}

func TestGroupRecoversFromCrashesAroundItsFirstMarker(t *testing.T) {
	t.Parallel()
	// A member has applied the marker (a), has it only in its log (l), or has not received it (n).
	for _, diskStates := range []string{"all", "aln", "aal", "lln", "allnn"} {
		t.Run(diskStates, func(t *testing.T) {
			t.Parallel()
			g := startTestGroup(t, len(diskStates))
			g.members[0].proposeCommands("retained")
			g.requireCommands("retained")
			g.stopNodes()
			var diskChanges []func()
			for index, member := range g.members {
				switch diskStates[index] {
				case 'l':
					diskChanges = append(diskChanges, member.resetCommitIndex)
				case 'n':
					diskChanges = append(diskChanges, member.backUpDisk())
				}
			}
			g.startUpgradedNodes()
			g.stopNodes()
			// A second start guarantees that each disk has the first marker and a commit index that covers it.
			g.startUpgradedNodes()
			g.stopNodes()
			for _, changeDisk := range diskChanges {
				changeDisk()
			}

			g.startUpgradedNodes()
			for _, member := range g.members {
				require.Contains(t, member.readCommands(), "retained")
			}
		})
	}
}

func TestOneForeignMemberReplacesNoUnidentifiedDisk(t *testing.T) {
	t.Parallel()
	foreignGroup := startTestGroup(t, 1)
	for range 2 {
		foreignGroup.stopNodes()
		foreignGroup.startUpgradedNodes()
	}
	foreignGroup.stopNodes()
	g := startTestGroup(t, 3)
	g.members[0].proposeCommands("retained")
	g.requireCommands("retained")
	g.members[0].stop()
	g.members[1].proposeCommands("on both disks")
	g.stopNodes()

	g.members[0].directory = foreignGroup.members[0].directory
	for _, member := range g.members {
		member.startNode(enableHistory)
	}
	for _, member := range g.members[1:] {
		member.waitForReason(errUnidentified.Error())
		require.NoFileExists(t, filepath.Join(member.directory, storageFileName+unidentifiedSuffix))
	}
}
