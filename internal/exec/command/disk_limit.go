package command

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"allstop/internal/base/wakeup"
)

// DiskUsage is the number of bytes and of files that are in use on a file system.
type DiskUsage struct {
	Size, FileCount int64
}

func (u *DiskUsage) addUsage(other DiskUsage) {
	u.Size, u.FileCount = u.Size+other.Size, u.FileCount+other.FileCount
}

// computeFraction returns u.Size/limit.Size or u.FileCount/limit.FileCount, whichever is larger.
func (u DiskUsage) computeFraction(limit DiskUsage) float64 {
	return max(float64(u.Size)/float64(limit.Size), float64(u.FileCount)/float64(limit.FileCount))
}

// EnforceDiskLimit measures the disk usage of all commands. Among the commands of the groups that exceed limit, it kills the
// largest and removes its files. It reports whether it has killed a command. Calls must not overlap.
func (r *Runner) EnforceDiskLimit(limit DiskUsage) bool {
	largestCommand, buildUsage := r.findExcessCommand(limit)
	if largestCommand != nil {
		largestCommand.discardFiles(fmt.Sprintf("the command was killed, because the node's disk is nearly full and the commands of its build take %d bytes "+
			"in %d files there; the limits are then %d bytes and %d files", buildUsage.Size, buildUsage.FileCount, limit.Size, limit.FileCount))
	}
	return largestCommand != nil
}

// IsDiskLimitExceeded reports whether EnforceDiskLimit would kill a command.
func (r *Runner) IsDiskLimitExceeded(limit DiskUsage) bool {
	largestCommand, _ := r.findExcessCommand(limit)
	return largestCommand != nil
}

// findExcessCommand returns the largest command of the groups that exceed limit, or nil, and the usage of its group.
func (r *Runner) findExcessCommand(limit DiskUsage) (largestCommand *Command, buildUsage DiskUsage) {
	var groups [][]*Command
	r.mutex.Lock()
	for group := range r.groups {
		groups = append(groups, slices.DeleteFunc(slices.Collect(maps.Keys(group.commands)), func(c *Command) bool {
			return c.tree == nil || c.volume != nil || c.diskNotice != ""
		}))
	}
	r.mutex.Unlock()
	var largestUsage DiskUsage
	for _, commands := range groups {
		usages, total := make([]DiskUsage, len(commands)), DiskUsage{}
		for index, c := range commands {
			usages[index] = c.measureWrittenFiles()
			total.addUsage(usages[index])
		}
		for index, usage := range usages {
			if total.computeFraction(limit) > 1 && usage.computeFraction(limit) > largestUsage.computeFraction(limit) {
				largestCommand, largestUsage, buildUsage = commands[index], usage, total
			}
		}
	}
	return largestCommand, buildUsage
}

func (c *Command) listWritablePaths() []string {
	if overlay := c.process.Overlay; overlay != nil {
		return []string{string(c.directory), overlay.UpperDirectory}
	}
	return []string{string(c.directory)}
}

func (c *Command) measureWrittenFiles() (usage DiskUsage) {
	if !wakeup.IsClosed(c.done) {
		usage = c.tree.measureUnlinkedFiles()
	}
	for _, path := range c.listWritablePaths() {
		usage.addUsage(c.group.runner.platform.measureTree(path))
	}
	return usage
}

// discardFiles returns once the command has ended and its files are gone.
func (c *Command) discardFiles(notice string) {
	slog.Warn("killing a command for its disk use", "group", c.group.name)
	c.group.runner.mutex.Lock()
	c.diskNotice = notice
	c.group.runner.mutex.Unlock()
	c.KillProcesses()
	<-c.done
	// RetainDirectory fails only after Close has removed the directory.
	if release, err := c.RetainDirectory(); err == nil {
		defer release()
		for _, path := range c.listWritablePaths() {
			_ = emptyDirectory(path) // Close tries again, and reports the error.
		}
	}
}

// GetDiskNotice returns why EnforceDiskLimit has removed the command's files, or ""
// if it has not. The removal may follow the end of the command.
func (c *Command) GetDiskNotice() string {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	return c.diskNotice
}
