package node

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/membership"
)

const (
	historyFileName = poolhistory.HistoryFileName
	// Format 1 lacks only fields, so it needs no conversion.
	historyFormatVersion = 2
	// historySaveInterval is the shortest time between two writes of the file.
	historySaveInterval = time.Second
)

// historyFile records the pool and the history to which the build ids in a node's data directory belong.
type historyFile struct {
	path string
	// saved is nil if the directory has no intact file.
	saved *pb.StoredPoolHistory
}

// openHistoryFile ignores a file that is damaged or unreadable, so the directory then has no history.
func openHistoryFile(directory string) (*historyFile, error) {
	file := &historyFile{path: filepath.Join(directory, historyFileName)}
	content, err := os.ReadFile(file.path)
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	}
	stored := &pb.StoredPoolHistory{}
	if err == nil {
		err = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(content, stored)
	}
	if err == nil && stored.FormatVersion > historyFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", file.path, stored.FormatVersion, historyFormatVersion)
	}
	if err == nil && (stored.History == nil || stored.Checksum != computeHistoryChecksum(stored)) {
		err = errors.New("the content does not match its checksum")
	}
	if err != nil {
		slog.Warn("ignoring a damaged file", "path", file.path, "error", err)
		return file, nil
	}
	file.saved = stored
	return file, nil
}

func computeHistoryChecksum(stored *pb.StoredPoolHistory) uint32 {
	covered := proto.CloneOf(stored)
	covered.Checksum = 0
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(covered) // It cannot fail for a message without strings.
	return crc32.ChecksumIEEE(encoded)
}

// saveHistory writes the file if history has a new marker or command. A failure must not
// keep a node with a full disk from serving its artifacts, and the next call repeats the write.
func (f *historyFile) saveHistory(history *pb.PoolHistory) {
	if previous := f.saved.GetHistory(); previous != nil && history.Index <= previous.Index && poolhistory.HasSameMarkers(history.Markers, previous.Markers) {
		return
	}
	stored := &pb.StoredPoolHistory{FormatVersion: historyFormatVersion, History: history}
	stored.Checksum = computeHistoryChecksum(stored)
	content, err := protojson.Marshal(stored)
	if err == nil && f.saved == nil {
		err = poolhistory.WritePoolID(filepath.Dir(f.path), poolhistory.GetPoolID(history))
	}
	if err == nil {
		err = durablefile.ReplaceFile(f.path, content, 0o600)
	}
	if err == nil && f.saved == nil {
		err = poolhistory.Adopted.RemoveFile(filepath.Dir(f.path))
	}
	if err != nil {
		slog.Debug("cannot save the pool's history", "error", err)
		return
	}
	f.saved = stored
}

// AdoptDirectory declares that directory belongs to the pool that its node joins next.
func AdoptDirectory(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, "artifacts", "format_version")); err != nil {
		return fmt.Errorf("%s is not the data directory of a node: %w", directory, err)
	}
	unlock, err := lockDataDirectory(directory)
	if err != nil {
		return err
	}
	defer unlock()
	return poolhistory.Adopted.WriteFile(directory)
}

// joinPool returns true once the data directory is known to be that of the controllers' pool, and false if ctx ends first.
func (n *node) joinPool(ctx context.Context, file *historyFile) (hasJoined bool) {
	state := poolhistory.NodeState{
		History: file.saved.GetHistory(), PoolID: poolhistory.ReadPoolID(filepath.Dir(file.path)), LastBuild: n.artifacts.GetLastBuild(),
		IsAdopted: poolhistory.Adopted.IsPresent(filepath.Dir(file.path)),
	}
	return n.agent.JoinPool(ctx, membership.JoinConfig{
		Request:       &pb.HistoryRequest{History: state.History, IsAdopted: state.IsAdopted, NeedsTraceDigests: state.History == nil && state.LastBuild > 0},
		AcceptHistory: func(frame *pb.ControllerSessionFrame) error { return n.acceptHistory(file, state, frame) },
	})
}

// acceptHistory makes the data directory one of the pool in frame, or fails without a change.
func (n *node) acceptHistory(file *historyFile, state poolhistory.NodeState, frame *pb.ControllerSessionFrame) error {
	state.HasPoolArtifact = n.artifacts.HasAnyArtifact(frame.TraceDigests)
	lastKeptBuild, err := poolhistory.AdmitNode(state, frame.GetHistory())
	if err != nil {
		return fmt.Errorf("%s: %w", filepath.Dir(file.path), err)
	}
	if lastKeptBuild < state.LastBuild {
		slog.Warn("deleting the artifacts of builds that the controllers have lost", "first_build", lastKeptBuild+1, "last_build", state.LastBuild)
		if err := n.artifacts.DiscardBuildsAfter(lastKeptBuild); err != nil {
			return err
		}
	}
	file.saved = nil // The first write of a process also records the pool id, and ends an adoption.
	file.saveHistory(frame.GetHistory())
	return nil
}

// saveHistoryChanges keeps file up to date until ctx ends, and then once more.
func (n *node) saveHistoryChanges(ctx context.Context, file *historyFile) {
	for isRunning := true; isRunning; {
		isRunning = wakeup.SleepFor(ctx, historySaveInterval)
		file.saveHistory(n.agent.GetHistory())
	}
}
