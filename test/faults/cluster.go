package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"allstop/test/harness/ports"
)

type member struct {
	Name, Role    string
	Address       string
	PID           int
	Running       bool
	DataDirectory string `json:"data_directory"`
	// zone and isSpot are set only for group faults.
	zone   string
	isSpot bool
}

// memberSet starts and stops the processes of a cluster.
type memberSet interface {
	// startMembers starts those that are down, and returns once the cluster is ready.
	startMembers(ctx context.Context) error
	stopMembers() error
	listMembers(ctx context.Context) ([]member, error)
}

// loopbackSet is the members of allstop cluster up.
type loopbackSet struct {
	client    client
	directory string
	flags     []string
}

// localCluster is a cluster of processes that this suite started, and the only target of its faults.
type localCluster struct {
	memberSet
	client    client
	directory string
	// members is fixed once the cluster has started, so its PIDs are stale.
	members []member
}

// startCluster also saves each member's disk, so that an old one always exists.
func startCluster(ctx context.Context, binary, directory string, nodeCount int, freezer string, holder *ports.Holder) (*localCluster, error) {
	c := &localCluster{client: client{binary: binary, configPath: filepath.Join(directory, "client.json")}, directory: directory}
	flags := []string{"--nodes", strconv.Itoa(nodeCount), "--controllers", strconv.Itoa(controllerCount), "--slots", "8", "--freezer", freezer}
	c.memberSet = loopbackSet{client: c.client, directory: directory, flags: flags}
	err := c.startMembers(ctx)
	if err == nil {
		c.members, err = c.listMembers(ctx)
	}
	for _, member := range c.members {
		err = errors.Join(err, holder.HoldPort(member.Address))
	}
	if err = errors.Join(err, c.stopMembers()); err != nil {
		return nil, err
	}
	for _, member := range c.members {
		if err := c.saveDisk(member); err != nil {
			return nil, err
		}
	}
	if err := c.startMembers(ctx); err != nil {
		return nil, errors.Join(err, c.stopMembers())
	}
	return c, nil
}

func (c loopbackSet) startMembers(ctx context.Context) error {
	if _, err := c.client.runCommand(ctx, hangTimeout, append([]string{"cluster", "up", "--directory", c.directory}, c.flags...)...); err != nil {
		return fmt.Errorf("cluster up: %w", err)
	}
	return nil
}

func (c loopbackSet) stopMembers() error {
	if _, err := c.client.runCommand(context.Background(), hangTimeout, "cluster", "down", "--directory", c.directory); err != nil {
		return fmt.Errorf("cluster down: %w", err)
	}
	return nil
}

func (c loopbackSet) listMembers(ctx context.Context) ([]member, error) {
	var status struct{ Members []member }
	err := c.client.queryJSON(ctx, &status, "cluster", "status", "--directory", c.directory)
	return status.Members, err
}

// haltProcess sends SIGKILL or SIGSTOP, and returns once no thread of the process can run.
func haltProcess(pid int, signal syscall.Signal) error {
	if err := syscall.Kill(pid, signal); err != nil {
		return fmt.Errorf("send %v to process %d: %w", signal, pid, err)
	}
	for deadline := time.Now().Add(hangTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
		isHalted := true
		for _, path := range paths {
			if content, err := os.ReadFile(path); err == nil {
				state := string(content[strings.LastIndexByte(string(content), ')')+1:])
				isHalted = isHalted && strings.ContainsAny(state[:min(2, len(state))], "TZX")
			}
		}
		if isHalted {
			return nil
		}
	}
	return fmt.Errorf("process %d still runs %v after %v", pid, hangTimeout, signal)
}

func (c *localCluster) getBackupDirectory(member member) string {
	return filepath.Join(c.directory, "backups", member.Name)
}

// saveDisk replaces the backup of a member that is down.
func (c *localCluster) saveDisk(member member) error {
	return replaceDirectory(c.getBackupDirectory(member), member.DataDirectory)
}

func (c *localCluster) restoreDisk(member member) error {
	return replaceDirectory(member.DataDirectory, c.getBackupDirectory(member))
}

// wipeDirectory renames path first, because commands of a killed node may still be writing in it.
func wipeDirectory(path string) error {
	removed := fmt.Sprintf("%s.removed-%d", path, time.Now().UnixNano())
	if err := os.Rename(path, removed); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_ = os.RemoveAll(removed)
	return os.MkdirAll(path, 0o700)
}

func replaceDirectory(destination, source string) error {
	if err := wipeDirectory(destination); err != nil {
		return err
	}
	return filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			err = copyEntry(filepath.Join(destination, strings.TrimPrefix(path, source)), path, entry)
		}
		if errors.Is(err, fs.ErrNotExist) { // A command has removed it.
			return nil
		}
		return err
	})
}

func copyEntry(destination, source string, entry fs.DirEntry) error {
	info, err := entry.Info()
	switch {
	case err != nil:
		return err
	case info.IsDir():
		return os.MkdirAll(destination, info.Mode().Perm())
	case !info.Mode().IsRegular():
		return nil
	}
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return os.WriteFile(destination, content, info.Mode().Perm())
}
