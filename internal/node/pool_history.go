package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
	"allstop/internal/base/wakeup"
)

const (
	historyFileName      = "pool.json"
	historyFormatVersion = 1
	// historySaveInterval is the shortest time between two writes of the file.
	historySaveInterval = time.Second
)

// historyFile records the pool and the history to which the build ids in a node's data directory belong.
type historyFile struct {
	path string
	// saved is nil if the directory has no intact file.
	saved     *pb.PoolHistory
	isMissing bool
}

// openHistoryFile ignores a damaged file, so the node then accepts any pool.
func openHistoryFile(directory string) (*historyFile, error) {
	file := &historyFile{path: filepath.Join(directory, historyFileName)}
	content, err := os.ReadFile(file.path)
	if file.isMissing = errors.Is(err, fs.ErrNotExist); file.isMissing {
		return file, nil
	} else if err != nil {
		return nil, err
	}
	stored := &pb.StoredPoolHistory{}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(content, stored); err != nil || stored.FormatVersion == 0 {
		slog.Warn("ignoring a damaged file", "path", file.path, "error", err)
		return file, nil
	}
	if stored.FormatVersion != historyFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", file.path, stored.FormatVersion, historyFormatVersion)
	}
	file.saved = stored.History
	return file, nil
}

// findLastCommonBuild returns the highest build id that means the same in the data directory and in pool.
// lastBuild is the highest one that the directory has. It fails if the directory belongs to another pool.
// expectsUnidentified means that pool has registered this node with a directory that lacks the file.
func (f *historyFile) findLastCommonBuild(pool *pb.PoolHistory, lastBuild ids.Build, expectsUnidentified bool) (ids.Build, error) {
	err := poolhistory.CheckCompatible(f.saved, pool)
	if divergence, hasDiverged := errors.AsType[*poolhistory.DivergenceError](err); hasDiverged {
		return min(divergence.LastCommonBuild, lastBuild), nil
	}
	// A directory without the file dates from before the first marker, which a pool without earlier builds rules out.
	if f.isMissing && lastBuild > 0 && len(pool.Markers) > 0 && (pool.Markers[0].LastBuild == 0 || !expectsUnidentified) {
		err = fmt.Errorf("%w: the directory has artifacts of builds, but no %s", poolhistory.ErrOtherPool, historyFileName)
	}
	if err != nil {
		return 0, fmt.Errorf("the data directory %s and the controllers do not match: %w; start the node with this pool's directory or an empty one", filepath.Dir(f.path), err)
	}
	return lastBuild, nil
}

// saveHistory writes the file if history has a new marker or build. A failure must not keep a node with a full
// disk from serving its artifacts, and the next call repeats the write.
func (f *historyFile) saveHistory(history *pb.PoolHistory) {
	history.LastBuild = max(history.LastBuild, f.saved.GetLastBuild())
	if f.saved != nil && history.LastBuild == f.saved.LastBuild && poolhistory.HasSameMarkers(history.Markers, f.saved.Markers) {
		return
	}
	content, err := protojson.Marshal(&pb.StoredPoolHistory{FormatVersion: historyFormatVersion, History: history})
	if err == nil {
		err = durablefile.ReplaceFile(f.path, content, 0o600)
	}
	if err != nil {
		slog.Debug("cannot save the pool's history", "error", err)
		return
	}
	f.saved = history
}

// acceptHistory makes the data directory one of pool, or fails without a change.
func (n *node) acceptHistory(file *historyFile, pool *pb.PoolHistory, expectsUnidentified bool) error {
	lastBuild := n.record.LastBuild
	lastCommonBuild, err := file.findLastCommonBuild(pool, lastBuild, expectsUnidentified)
	if err != nil {
		return err
	}
	if lastCommonBuild < lastBuild {
		slog.Warn("deleting the artifacts of builds that the controllers have lost", "first_build", lastCommonBuild+1, "last_build", lastBuild)
		if err := n.artifacts.DiscardBuildsAfter(lastCommonBuild); err != nil {
			return err
		}
	}
	file.saveHistory(&pb.PoolHistory{Markers: pool.Markers, Index: pool.Index, LastBuild: lastBuild})
	n.record.HasPoolIdentity = file.saved != nil
	return nil
}

// saveHistoryChanges keeps file up to date until ctx ends, and then once more.
func (n *node) saveHistoryChanges(ctx context.Context, file *historyFile) {
	for isRunning := true; isRunning; {
		isRunning = wakeup.SleepFor(ctx, historySaveInterval)
		file.saveHistory(n.agent.GetHistory())
	}
}
