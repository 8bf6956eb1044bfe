package localcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/wakeup"
)

const (
	formatVersion          = 1
	minimumNodeCount       = 3
	defaultControllerCount = 3
	// pollInterval is the time between two checks of a lock, a process or a controller.
	pollInterval = 5 * time.Millisecond
)

// cluster is the content of cluster.json.
type cluster struct {
	directory string

	Version         int   `json:"version"`
	ControllerPorts []int `json:"controller_ports"`
	NodePorts       []int `json:"node_ports"`
	// Slots is 0 for the default, which depends on the machine.
	Slots   int    `json:"slots,omitempty"`
	Freezer string `json:"freezer,omitempty"`
	// Bootstrapped is set once the controllers have formed a quorum. From then on, an erased controller
	// must rejoin that pool and never found another.
	Bootstrapped bool `json:"bootstrapped"`
	// HasPoolRecords is set once migrateNodeDirectories has run.
	HasPoolRecords bool `json:"has_pool_records"`
}

func getClusterPath(directory string) string { return filepath.Join(directory, "cluster.json") }
func getConfigPath(directory string) string  { return filepath.Join(directory, "client.json") }

// loadCluster returns an error that wraps fs.ErrNotExist if directory holds no cluster.
func loadCluster(directory string) (*cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	path := getClusterPath(directory)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("found no cluster in %s: %w", directory, err)
	}
	c := &cluster{directory: directory}
	if err := json.Unmarshal(content, c); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if c.Version != formatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, c.Version, formatVersion)
	}
	return c, nil
}

// saveSettings atomically replaces cluster.json. It requires the lock of the directory.
func (c *cluster) saveSettings() error {
	content, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return durablefile.ReplaceFile(getClusterPath(c.directory), append(content, '\n'), 0o644)
}

// configureCluster applies options to the cluster in options.Directory, or to a new one, and saves it.
// The ports of new members stay in ports until the caller releases them.
func configureCluster(options Options, ports *portReservation) (*cluster, error) {
	c, err := loadCluster(options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		c = &cluster{directory: options.Directory, Version: formatVersion}
	} else if err != nil {
		return nil, err
	}
	nodeCount := cmp.Or(options.NodeCount, len(c.NodePorts))
	controllerCount := cmp.Or(options.ControllerCount, len(c.ControllerPorts), defaultControllerCount)
	switch {
	case nodeCount < minimumNodeCount:
		return nil, fmt.Errorf("node count is %d, expected at least %d", nodeCount, minimumNodeCount)
	case nodeCount < len(c.NodePorts):
		return nil, fmt.Errorf("%w: node count is %d, but the cluster in %s has %d nodes and cannot shrink",
			ErrConflict, nodeCount, c.directory, len(c.NodePorts))
	case !slices.Contains([]int{1, 3, 5}, controllerCount):
		return nil, fmt.Errorf("controller count is %d, expected 1, 3 or 5", controllerCount)
	case len(c.ControllerPorts) > 0 && controllerCount != len(c.ControllerPorts):
		return nil, fmt.Errorf("%w: controller count is %d, but the cluster in %s has %d, which cannot change",
			ErrConflict, controllerCount, c.directory, len(c.ControllerPorts))
	case options.Slots < 0:
		return nil, fmt.Errorf("slot count is %d, expected at least 1", options.Slots)
	}
	c.Slots, c.Freezer = cmp.Or(options.Slots, c.Slots), cmp.Or(options.Freezer, c.Freezer)

	newControllerCount := controllerCount - len(c.ControllerPorts)
	newPorts, err := ports.reservePorts(newControllerCount+nodeCount-len(c.NodePorts), slices.Concat(c.ControllerPorts, c.NodePorts))
	if err != nil {
		return nil, err
	}
	c.ControllerPorts = append(c.ControllerPorts, newPorts[:newControllerCount]...)
	c.NodePorts = append(c.NodePorts, newPorts[newControllerCount:]...)
	for _, name := range []string{"data", "logs", "processes"} {
		if err := durablefile.CreateDirectory(filepath.Join(c.directory, name), 0o755); err != nil {
			return nil, err
		}
	}
	if err := c.migrateNodeDirectories(); err != nil {
		return nil, err
	}
	return c, c.saveSettings()
}

// tryLockDirectory fails with unix.EWOULDBLOCK if another holds the lock. Closing the file releases it.
func tryLockDirectory(directory string) (*os.File, error) {
	file, err := os.OpenFile(directory, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func lockDirectory(ctx context.Context, directory string) (*os.File, error) {
	for {
		file, err := tryLockDirectory(directory)
		if errors.Is(err, unix.EWOULDBLOCK) {
			if wakeup.SleepFor(ctx, pollInterval) {
				continue
			}
			err = context.Cause(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("lock cluster directory %s: %w", directory, err)
		}
		return file, nil
	}
}

// GetStatus lists the members of the cluster in directory. The error wraps fs.ErrNotExist if there is none.
func GetStatus(directory string) (*Status, error) {
	c, err := loadCluster(directory)
	if err != nil {
		return nil, err
	}
	status := &Status{}
	for _, m := range c.listMembers() {
		process, err := m.loadProcess()
		if err != nil {
			return nil, err
		}
		status.Members = append(status.Members, MemberStatus{
			Name:          m.name,
			Role:          m.role,
			PID:           process.PID,
			Running:       process.getState().isAlive(),
			Address:       m.address,
			DataDirectory: m.getDataPath(),
			Labels:        m.labels,
		})
	}
	return status, nil
}
