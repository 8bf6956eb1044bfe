package command

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command/supervisor"
)

// A full disk never changes the result of a command, in one of two ways. Either the command has a volume, which is
// a private tmpfs in which no write fails. Or its files are on the disk, and the agent reads the result of each of its
// system calls: see shortageWatch. journal/command-volumes.md has the alternatives.

// VolumeLimits bound the files that a command keeps in memory.
type VolumeLimits = supervisor.VolumeLimits

// ErrVolumeOutgrown reports that a command was killed for exceeding its VolumeLimits.
var ErrVolumeOutgrown = errors.New("the files of the command do not fit into its memory")

// volume is the agent's handle on a volume. Its methods are safe for concurrent use.
type volume interface {
	// getPath returns the path of the top directory. It is valid only in the agent's process, and only until close.
	getPath() string
	// moveToDisk copies the files to the disk, makes getPath lead there, and frees their memory.
	moveToDisk() error
	close()
}

// CreateVolume can replace CreateDirectory, and puts the command's files into memory. It returns false if the host cannot do that.
// Paths of the command's files must not be used after Close, except between RetainDirectory and its release.
func (c *Command) CreateVolume(limits VolumeLimits) (isCreated bool, err error) {
	c.directoryMutex.Lock()
	defer c.directoryMutex.Unlock()
	if wakeup.IsClosed(c.killed) {
		return false, ErrKilled
	}
	created, err := c.group.runner.platform.createVolume(limits)
	if created == nil {
		return false, err
	}
	// The path of a closed volume is reused, so the name of the directory is not.
	c.volume, c.unlockDirectory = created, created.close
	c.directory = supervisor.Directory(fmt.Sprintf("%s/%x", created.getPath(), rand.Uint64()))
	return true, errors.Join(os.Mkdir(string(c.directory), 0o700), c.directory.CreateChildren())
}

// GetLayerDirectory returns the value for Process.LayerDirectory.
func (c *Command) GetLayerDirectory() string {
	if c.volume == nil {
		return ""
	}
	return string(c.directory) + "-layers"
}

// MoveFilesToDisk frees the memory of the files of an ended command whose directory is retained. Their paths stay the same.
func (c *Command) MoveFilesToDisk() error {
	if c.volume == nil {
		return nil
	}
	return c.volume.moveToDisk()
}
