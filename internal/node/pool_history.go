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
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/membership"
)

const (
	historyFileName      = "pool.json"
	historyFormatVersion = 1
	// joinedSuffix names an empty file, which tells a directory whose file was deleted from that of an earlier release.
	joinedSuffix = ".joined"
	// historySaveInterval is the shortest time between two writes of the file.
	historySaveInterval = time.Second
)

// historyFile records the pool and the history to which the build ids in a node's data directory belong.
type historyFile struct {
	path string
	// saved is nil if the directory has no intact file.
	saved     *pb.StoredPoolHistory
	isMissing bool
}

// openHistoryFile ignores a file that is damaged or unreadable, so the directory then has no pool identity.
func openHistoryFile(directory string) (*historyFile, error) {
	file := &historyFile{path: filepath.Join(directory, historyFileName)}
	content, err := os.ReadFile(file.path)
	if file.isMissing = errors.Is(err, fs.ErrNotExist); file.isMissing {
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

func (f *historyFile) hasExisted() bool {
	_, err := os.Lstat(f.path + joinedSuffix)
	return !f.isMissing || err == nil
}

func computeHistoryChecksum(stored *pb.StoredPoolHistory) uint32 {
	covered := proto.CloneOf(stored)
	covered.Checksum = 0
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(covered) // It cannot fail for a message without strings.
	return crc32.ChecksumIEEE(encoded)
}

// findLastCommonBuild returns the highest build id that means the same in the data directory and in pool.
// lastBuild is the highest one that the directory has. It fails if the directory belongs to another pool.
// expectsUnidentified means that pool accepts the directory without an intact file.
func (f *historyFile) findLastCommonBuild(pool *pb.PoolHistory, lastBuild ids.Build, expectsUnidentified bool) (ids.Build, error) {
	err := poolhistory.CheckCompatible(f.saved.GetHistory(), pool)
	if divergence, hasDiverged := errors.AsType[*poolhistory.DivergenceError](err); hasDiverged {
		return min(divergence.LastCommonBuild, lastBuild), nil
	}
	if f.saved == nil && lastBuild > 0 && !expectsUnidentified {
		err = fmt.Errorf("%w: the directory has artifacts of builds, but no intact %s", poolhistory.ErrOtherPool, historyFileName)
	}
	if err != nil {
		return 0, fmt.Errorf("the data directory %s and the controllers do not match: %w; start the node with this pool's directory or an empty one", filepath.Dir(f.path), err)
	}
	return lastBuild, nil
}

// saveHistory writes the file if history has a new marker, command or build, or controllerCount has changed. A failure must not
// keep a node with a full disk from serving its artifacts, and the next call repeats the write.
func (f *historyFile) saveHistory(history *pb.PoolHistory, controllerCount int) {
	previous := f.saved.GetHistory()
	history.LastBuild = max(history.LastBuild, previous.GetLastBuild())
	stored := &pb.StoredPoolHistory{FormatVersion: historyFormatVersion, History: history, ControllerCount: uint32(controllerCount)}
	if previous != nil && stored.ControllerCount == f.saved.ControllerCount && history.Index <= previous.Index &&
		history.LastBuild == previous.LastBuild && poolhistory.HasSameMarkers(history.Markers, previous.Markers) {
		return
	}
	stored.Checksum = computeHistoryChecksum(stored)
	content, err := protojson.Marshal(stored)
	if err == nil && previous == nil {
		err = os.WriteFile(f.path+joinedSuffix, nil, 0o600)
	}
	if err == nil {
		err = durablefile.ReplaceFile(f.path, content, 0o600)
	}
	if err != nil {
		slog.Debug("cannot save the pool's history", "error", err)
		return
	}
	f.saved = stored
}

// joinPool returns true once the data directory is known to be that of the controllers' pool, and false if ctx ends first.
func (n *node) joinPool(ctx context.Context, file *historyFile) (hasJoined bool) {
	request := &pb.HistoryRequest{}
	if file.saved == nil {
		request.TraceSamples, request.HasLostIdentity = n.listTraceSamples(), file.hasExisted()
	}
	return n.agent.JoinPool(ctx, membership.JoinConfig{
		Saved: file.saved, Request: request, AcceptHistory: func(frame *pb.ControllerSessionFrame) error { return n.acceptHistory(file, frame) },
	})
}

// acceptHistory makes the data directory one of the pool in frame, or fails without a change.
func (n *node) acceptHistory(file *historyFile, frame *pb.ControllerSessionFrame) error {
	pool, lastBuild := frame.GetHistory(), n.record.LastBuild
	lastCommonBuild, err := file.findLastCommonBuild(pool, lastBuild, frame.ExpectsUnidentifiedDirectory)
	if err != nil {
		return err
	}
	if lastCommonBuild < lastBuild {
		slog.Warn("deleting the artifacts of builds that the controllers have lost", "first_build", lastCommonBuild+1, "last_build", lastBuild)
		if err := n.artifacts.DiscardBuildsAfter(lastCommonBuild); err != nil {
			return err
		}
	}
	if divergence, hasDiverged := errors.AsType[*poolhistory.DivergenceError](poolhistory.CheckCompatible(file.saved.GetHistory(), pool)); hasDiverged {
		n.record.LastCommonBuild = divergence.LastCommonBuild
	}
	n.record.LacksSavedHistory = file.saved == nil
	file.saveHistory(&pb.PoolHistory{Markers: pool.Markers, Index: pool.Index, LastBuild: lastBuild}, len(frame.ControllerAddresses))
	n.record.HasPoolIdentity = file.saved != nil
	return nil
}

// saveHistoryChanges keeps file up to date until ctx ends, and then once more.
func (n *node) saveHistoryChanges(ctx context.Context, file *historyFile) {
	for isRunning := true; isRunning; {
		isRunning = wakeup.SleepFor(ctx, historySaveInterval)
		file.saveHistory(n.agent.GetHistory(), n.agent.CountControllers())
	}
}
