package exclusion

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"allstop/internal/base/filestamp"
)

// Tracker follows excluded content through the local commands of one invocation. It is safe for concurrent use.
//
// The kernel does not say which process has opened a file, and running commands can pass content on through files that have no watch yet.
// A read therefore taints each file that changes from the start of the running commands until none runs.
// Without an .allstopignore or a record, a Tracker watches and writes nothing.
type Tracker struct {
	Rules
	manifest  string
	hasRecord bool

	// mutex may be taken before the locks of Rules.
	mutex  sync.Mutex
	record record
	// taints is nil until there is something to track.
	taints  *taintSet
	running commandSet
	// runningEntry has the numbers of the entry of kindRunning that covers all of running, or is zero.
	runningEntry numberPair
	// untrackedStartNs is the start of the first command that has begun while taints was nil, or 0.
	untrackedStartNs atomic.Int64
}

// Command holds the declared paths of a local command. They may have links, or be relative to the build directory.
type Command struct{ Inputs, Outputs []string }

// commandSet holds the local commands that are running.
type commandSet struct {
	startTimes map[*Command]int64
	// taintStartNs is the start of the open period, or 0 if none of the commands may have read a withheld file.
	taintStartNs int64
}

func (s *commandSet) markRead() {
	for _, startNs := range s.startTimes {
		s.taintStartNs = min(cmp.Or(s.taintStartNs, startNs), startNs)
	}
}

// NewTracker returns a tracker without roots. manifest is the Ninja file of buildDirectory, and need not exist. Close must follow.
func NewTracker(buildDirectory, manifest string) *Tracker {
	t := &Tracker{manifest: manifest, running: commandSet{startTimes: map[*Command]int64{}}}
	t.walker.listings, t.record.directory = map[string]listing{}, t.newWalk().resolvePath("/", buildDirectory)
	t.hasRecord = filestamp.ReadStamp(t.record.getPath()).Exists()
	return t
}

// Close releases the descriptors. All files are withheld afterwards.
func (t *Tracker) Close() {
	if t.untrackedStartNs.Load() != 0 {
		// A command may have created the first rule.
		t.HasExclusions()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.taints != nil && !errors.Is(t.record.err, fs.ErrClosed) {
		_, _, _ = t.taints.watches.notifier.Close(), t.record.file.Close(), t.record.lock.Close()
		t.record.err = fs.ErrClosed
	}
}

// updateTaints calls update with all events applied, unless there is nothing to track. It returns the error of the record.
func (t *Tracker) updateTaints(update func()) error {
	if !t.HasRules() && !t.hasRecord {
		return nil
	}
	t.walkNewRules()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.taints == nil {
		t.taints = loadTaintSet(&t.Rules, &t.record, &t.running, t.manifest)
		// Earlier commands had no watches.
		if t.running.taintStartNs = t.untrackedStartNs.Load(); len(t.running.startTimes) == 0 {
			t.taints.closePeriod()
		}
	}
	if t.record.err == nil {
		t.pollReads()
		update()
		t.record.flushEntries(false)
	}
	return t.record.err
}

func (t *Tracker) pollReads() {
	if t.taints.watches.pollReads() {
		t.running.markRead()
	}
}

// HasExclusions reports whether a local command may have read an excluded or tainted file.
func (t *Tracker) HasExclusions() (hasExclusions bool) {
	if !t.HasRules() {
		t.Refresh()
	}
	err := t.updateTaints(func() { hasExclusions = t.HasRules() || t.taints.hasTaintedFile })
	return hasExclusions || err != nil
}

// FindTaint returns why the regular file at name is withheld although no rule excludes that path, or "". The caller must have read
// stamp before the call, and may send only what it reads from a descriptor that still has stamp.
func (t *Tracker) FindTaint(name string, stamp filestamp.Stamp) (reason string) {
	if err := t.updateTaints(func() { reason = t.taints.judgeFile(name, stamp) }); err != nil {
		return err.Error()
	}
	return reason
}

// MarkPublic declares that the pool has supplied the content of the regular file at name with stamp, or gets it as a part of a command.
func (t *Tracker) MarkPublic(name string, stamp filestamp.Stamp) {
	_ = t.updateTaints(func() { // FindTaint reports the error.
		if w := t.newWalk(); !w.isExcludedFile(w.resolvePath("/", name)) {
			t.taints.markPublic(w.resolvePath("/", name), stamp)
		}
	})
}

// BeginCommand must precede the start of a local command, and endCommand must follow its end, whatever its result.
func (t *Tracker) BeginCommand(command Command) (endCommand func(), err error) {
	t.refreshIfTracking()
	registerCommand := sync.OnceFunc(func() { t.running.startTimes[&command], _ = t.record.readClocks() })
	err = t.updateTaints(func() {
		t.watchExcludedFiles()
		if registerCommand(); t.runningEntry == (numberPair{}) {
			t.runningEntry = numberPair{t.running.startTimes[&command], int64(os.Getpid())}
			t.record.addEntry(entry{kind: kindRunning, numbers: t.runningEntry})
			t.record.flushEntries(true)
		}
		// The producer of a withheld input may have passed on its content by a path that nothing watches.
		w := t.newWalk()
		if slices.ContainsFunc(command.Inputs, func(name string) bool { return t.taints.isWithheld(w, w.resolvePath(t.record.directory, name)) }) {
			t.running.markRead()
		}
	})
	// A user who may not write the state cannot use the pool either, and builds as Ninja would.
	if err != nil && !errors.Is(err, fs.ErrPermission) {
		return nil, fmt.Errorf("track excluded files: %w", err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if registerCommand(); t.taints == nil {
		t.untrackedStartNs.CompareAndSwap(0, t.running.startTimes[&command])
	}
	return func() { t.endCommand(&command) }, nil
}

// refreshIfTracking saves the commands of a project without rules two walks each.
func (t *Tracker) refreshIfTracking() {
	if t.HasRules() || t.hasRecord {
		t.Refresh()
	}
}

// watchExcludedFiles counts a new excluded file as read, since it has existed without a watch.
func (t *Tracker) watchExcludedFiles() {
	t.taints.watchExcludedFiles(func(string, filestamp.Stamp) { t.running.markRead() })
	t.pollReads()
}

func (t *Tracker) endCommand(command *Command) {
	t.refreshIfTracking()
	_ = t.updateTaints(func() { // After an error, the record keeps its entry of kindRunning.
		t.watchExcludedFiles()
		t.taints.addOutputs(command.Outputs, t.running.startTimes[command])
		if delete(t.running.startTimes, command); len(t.running.startTimes) == 0 {
			t.taints.closePeriod()
			t.record.addEntry(entry{kind: kindIdle, numbers: t.runningEntry})
			t.runningEntry = numberPair{}
		}
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.running.startTimes, command)
}
