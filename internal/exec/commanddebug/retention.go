package commanddebug

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/wakeup"
)

const (
	// RetentionDuration lets an engineer open the failures of the previous night.
	RetentionDuration      = 24 * time.Hour
	retentionCheckInterval = time.Second
)

// retention holds the commands of threads that have failed, oldest first.
type retention struct {
	mutex    sync.Mutex
	commands []retainedCommand
}

type retainedCommand struct {
	build      ids.Build
	hasTree    bool
	size       int64
	expiryTime time.Time
	release    func()
	// saveReport, unless nil, precedes the release of a command that exceeds the limits.
	saveReport func()
}

// RetainSubject keeps an added subject and its files after the Close of its command, within the node's limits.
func (s *Service) RetainSubject(subject *Subject) {
	releaseDirectory, err := subject.Command.RetainDirectory()
	removeSubject := func() {
		subject.isReleased.Store(true)
		s.RemoveSubject(subject)
	}
	if err != nil {
		removeSubject()
		return
	}
	release := func() {
		removeSubject()
		releaseDirectory()
	}
	go func() {
		<-subject.Command.Done()
		if err := subject.Command.MoveFilesToDisk(); err != nil {
			slog.Warn("cannot keep all files of a failed command", "build", subject.Build, "thread", subject.Thread, "error", err)
		}
		expiryTime := time.Now().Add(RetentionDuration)
		s.retention.addCommand(retainedCommand{subject.Build, subject.HasTree, subject.Command.MeasureDiskUsage(), expiryTime, release, func() { s.saveReport(subject, expiryTime) }})
	}()
}

// RestoreSubject adds a retained subject again that has been removed or replaced, unless it has been released since.
func (s *Service) RestoreSubject(subject *Subject) {
	if s.AddSubject(subject); subject.isReleased.Load() {
		s.RemoveSubject(subject)
	}
}

// ExpireSubjects releases retained subjects when they expire or the disk is full, and all of them when ctx ends.
func (s *Service) ExpireSubjects(ctx context.Context) {
	for wakeup.SleepFor(ctx, retentionCheckInterval) {
		s.savedReports.removeReports(func(saved savedReport) bool { return time.Now().After(saved.expiryTime) })
		isDiskFull := sync.OnceValue(s.IsDiskFull)
		s.retention.removeCommands(func(commands []retainedCommand) int {
			return slices.IndexFunc(commands, func(c retainedCommand) bool { return isDiskFull() || time.Now().After(c.expiryTime) })
		})
	}
	s.retention.removeCommands(func(commands []retainedCommand) int { return len(commands) - 1 })
}

func (r *retention) addCommand(added retainedCommand) {
	r.mutex.Lock()
	r.commands = append(r.commands, added)
	r.mutex.Unlock()
	for _, command := range r.takeCommands(findExcessCommand) {
		if command.saveReport != nil {
			command.saveReport()
		}
		command.release()
	}
}

// removeCommands releases the command at the index that selectCommand returns, until that is negative.
func (r *retention) removeCommands(selectCommand func([]retainedCommand) int) {
	for _, command := range r.takeCommands(selectCommand) {
		command.release()
	}
}

// takeCommands is removeCommands, but returns the commands instead of releasing them.
func (r *retention) takeCommands(selectCommand func([]retainedCommand) int) (removed []retainedCommand) {
	r.mutex.Lock()
	for index := selectCommand(r.commands); index >= 0; index = selectCommand(r.commands) {
		removed = append(removed, r.commands[index])
		r.commands = slices.Delete(r.commands, index, index+1)
	}
	r.mutex.Unlock()
	return removed
}

// findExcessCommand returns -1 if commands are within the limits. Otherwise it selects the oldest command of the build
// that has the most, so that one build with many failures does not displace the only failure of another.
func findExcessCommand(commands []retainedCommand) int {
	var totalSize int64
	counts, maxCount, treeBuilds := map[ids.Build]int{}, 0, map[ids.Build]bool{}
	for index, command := range commands {
		if command.size > limits.RetainedSize {
			return index
		}
		if counts[command.build]++; command.hasTree {
			treeBuilds[command.build] = true
		}
		totalSize, maxCount = totalSize+command.size, max(maxCount, counts[command.build])
	}
	if len(treeBuilds) > limits.RetainedTreeCount {
		return slices.IndexFunc(commands, func(command retainedCommand) bool { return command.hasTree })
	}
	if len(commands) <= limits.RetainedCommandCount && totalSize <= limits.RetainedSize {
		return -1
	}
	return slices.IndexFunc(commands, func(command retainedCommand) bool { return counts[command.build] == maxCount })
}
