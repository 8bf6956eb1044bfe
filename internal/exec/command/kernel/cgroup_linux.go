package kernel

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// Cgroup is the path of a cgroup v2 directory.
type Cgroup string

// GetFilePath returns the path of the interface file name.
func (c Cgroup) GetFilePath(name string) string {
	return string(c) + "/" + name
}

// WriteFile writes value to the interface file name.
func (c Cgroup) WriteFile(name, value string) error {
	return WriteFile(c.GetFilePath(name), value)
}

// RemoveTree kills the processes of the cgroup, and removes it with any cgroups that they created.
func (c Cgroup) RemoveTree() error {
	err := RetryWhile(unix.EBUSY, StaleRemovalTimeout, func() error {
		if err := c.WriteFile("cgroup.kill", "1"); err != nil {
			return err
		}
		var directories []string
		err := filepath.WalkDir(string(c), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() {
				directories = append(directories, path)
			}
			return err
		})
		for _, directory := range slices.Backward(directories) {
			err = errors.Join(err, unix.Rmdir(directory))
		}
		return err
	})
	// A supervisor and an agent may destroy the same cgroup at the same time.
	if err == nil || errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENODEV) {
		return nil
	}
	return fmt.Errorf("remove cgroup %s: %w", c, err)
}

// ReleaseProcesses moves the processes of the cgroup to its parent.
func (c Cgroup) ReleaseProcesses() error {
	parent := Cgroup(filepath.Dir(string(c)))
	for {
		pids, err := ReadIntegers(c.GetFilePath("cgroup.procs"))
		for _, pid := range pids {
			if moveErr := parent.WriteFile("cgroup.procs", strconv.Itoa(pid)); !isProcessGone(moveErr) {
				err = errors.Join(err, moveErr)
			}
		}
		if err != nil || len(pids) == 0 {
			return err
		}
	}
}
