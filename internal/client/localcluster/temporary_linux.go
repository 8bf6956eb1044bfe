package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"allstop/internal/base/removal"
)

// temporaryPrefix starts the name of every temporary cluster's directory.
const temporaryPrefix = "allstop-temporary-cluster-"

// StartTemporary starts a cluster of one controller and nodeCount nodes, whose members die with this
// process. stop ends it and removes its data, and may be called more than once. recordDirectory
// receives the argument for RemoveTemporary before any member starts.
func StartTemporary(ctx context.Context, nodeCount int, recordDirectory func(string)) (configPath string, stop func(), err error) {
	removeAbandonedClusters()
	directory, err := os.MkdirTemp("", temporaryPrefix)
	if err != nil {
		return "", nil, fmt.Errorf("create cluster directory: %w", err)
	}
	recordDirectory(directory)
	// The lock is held until stop, and shows removeAbandonedClusters that the cluster has an owner.
	lock, err := lockDirectory(ctx, directory)
	if err != nil {
		return "", nil, errors.Join(err, os.Remove(directory))
	}
	stop = sync.OnceFunc(func() {
		defer lock.Close()
		removeCluster(directory)
	})
	if err := startLocked(ctx, Options{Directory: directory, NodeCount: nodeCount, ControllerCount: 1, Temporary: true}, lock); err != nil {
		stop()
		return "", nil, err
	}
	return getConfigPath(directory), stop, nil
}

// RemoveTemporary removes the temporary cluster in directory once its owner has exited.
func RemoveTemporary(ctx context.Context, directory string) error {
	lock, err := lockDirectory(ctx, directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	removeCluster(directory)
	return nil
}

// removeCluster kills the members and removes directory, whose lock the caller holds.
func removeCluster(directory string) {
	c, err := loadCluster(directory)
	if err == nil {
		err = c.stopMembers(context.Background(), 0)
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = removal.RemoveTree(directory)
	}
	if err != nil {
		slog.Warn("cannot remove a temporary cluster", "directory", directory, "error", err)
	}
}

// removeAbandonedClusters removes this user's temporary clusters whose owner died together with its
// watchdog, as in a power loss.
func removeAbandonedClusters() {
	// If the directory is unusable, the creation of the new cluster reports it.
	entries, _ := os.ReadDir(os.TempDir())
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), temporaryPrefix) {
			continue
		}
		if info, err := entry.Info(); err != nil || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
			continue
		}
		// An owner takes the lock before it writes cluster.json.
		directory := filepath.Join(os.TempDir(), entry.Name())
		if _, err := os.Stat(getClusterPath(directory)); err != nil {
			continue
		}
		if lock, err := tryLockDirectory(directory); err == nil {
			removeCluster(directory)
			lock.Close()
		}
	}
}
