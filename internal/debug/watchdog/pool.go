package watchdog

import (
	"context"
	"fmt"
	"os"

	"allstop/internal/client"
	"allstop/internal/client/localcluster"
)

// Pool is a client with a watchdog. If this process dies before ReleasePool, the build that it submitted
// is killed, its debug session on any other is detached, and its temporary cluster and files are removed.
type Pool struct {
	*client.Client
	watchdog *watchdog
	// stopCluster is nil unless the cluster is temporary.
	stopCluster func()
}

// ConnectPool returns a client of the pool that the configuration at configPath describes.
func ConnectPool(configPath string) (*Pool, error) {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	return NewPool(config)
}

// NewPool is ConnectPool for a configuration that has been loaded.
func NewPool(config *client.Config) (pool *Pool, err error) {
	pool = &Pool{}
	if pool.Client, err = client.New(config); err != nil {
		return nil, err
	}
	if pool.watchdog, err = startWatchdog(config); err != nil {
		pool.Close()
		return nil, err
	}
	pool.ObserveCleanups(pool.watchdog.recordCleanup)
	return pool, nil
}

// StartTemporaryPool starts a temporary cluster of nodeCount nodes, and returns a client of it.
func StartTemporaryPool(ctx context.Context, nodeCount int) (*Pool, error) {
	started, err := startWatchdog(nil)
	if err != nil {
		return nil, err
	}
	configPath, stopCluster, err := localcluster.StartTemporary(ctx, nodeCount, func(directory string) {
		started.updateTasks(func(t *tasks) { t.ClusterDirectory = directory })
	})
	pool := &Pool{watchdog: started, stopCluster: stopCluster}
	var config *client.Config
	if err == nil {
		config, err = client.LoadConfig(configPath)
	}
	if err == nil {
		config.IsTemporary = true
		pool.Client, err = client.New(config)
	}
	if err != nil {
		pool.ReleasePool()
		return nil, fmt.Errorf("start a temporary cluster: %w", err)
	}
	started.updateTasks(func(t *tasks) { t.Config = config })
	pool.ObserveCleanups(started.recordCleanup)
	return pool, nil
}

// IsTemporary reports whether the cluster ends with ReleasePool.
func (p *Pool) IsTemporary() bool { return p.stopCluster != nil }

// CreateTemporaryDirectory is os.MkdirTemp for a directory that the caller removes, or else the watchdog.
func (p *Pool) CreateTemporaryDirectory(prefix string) (string, error) {
	directory, err := os.MkdirTemp("", prefix)
	if err == nil {
		p.watchdog.updateTasks(func(t *tasks) { t.TemporaryDirectories = append(t.TemporaryDirectories, directory) })
	}
	return directory, err
}

// ReleasePool closes the client, removes a temporary cluster, and ends the watchdog.
func (p *Pool) ReleasePool() {
	if p.Client != nil {
		p.Close()
	}
	if p.IsTemporary() {
		p.stopCluster()
	}
	p.watchdog.stopProcess()
}
