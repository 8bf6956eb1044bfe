package exclusion

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/exec/intercept"
)

// Tracker follows excluded content through the local commands of one invocation. It is safe for concurrent use.
//
// The kernel does not say which process has opened a file, and running commands can pass content on through files that have no watch yet.
// A read therefore taints each file that changes from the start of the running commands until none runs.
// Without an .allstopignore or a record, a Tracker watches and writes nothing.
type Tracker struct {
	Rules
	manifest string
	// readInputs is the set of the paths whose rules ReadInputRules has read.
	readInputs sync.Map

	// mutex may be taken before the locks of Rules.
	mutex  sync.Mutex
	record record
	// taints is nil until there is something to track.
	taints  *taintSet
	running commandSet
	// untrackedStartNs is the start of the first command that has begun while taints was nil, or 0.
	untrackedStartNs atomic.Int64
}

// Command describes a local command.
type Command struct {
	// Inputs and Outputs are its declared paths. They may have links, or be relative to the build directory.
	Inputs, Outputs []string
	// Observer is its own observer, or nil. AllowsObserver is clear if a filter could change its result, as for sudo or a test.
	Observer       intercept.Handler
	AllowsObserver bool
}

// commandSet holds the local commands that are running.
type commandSet struct {
	startTimes map[*Command]int64
	// taintStartNs is the start of the open period, or 0 if none of the commands may have read a withheld file.
	taintStartNs int64
	// hasOutsideRead is set once a withheld file has been read while no command ran. The invocation then accounts for no unobserved file.
	hasOutsideRead bool
	// entryNumbers are those of the entry of kindRunning that covers all the commands, or zero.
	entryNumbers numberPair
	// queryServer is nil before the first such entry.
	queryServer *readQueryServer
}

func (s *commandSet) newRunningEntry() entry {
	return entry{kindRunning, s.entryNumbers, s.queryServer.address}
}

func (s *commandSet) markRead() {
	for _, startNs := range s.startTimes {
		s.taintStartNs = min(cmp.Or(s.taintStartNs, startNs), startNs)
	}
}

// NewTracker returns a tracker without roots. manifest is the Ninja file of buildDirectory, and need not exist. Close must follow.
func NewTracker(buildDirectory, manifest string) *Tracker {
	t := &Tracker{manifest: manifest}
	t.creations = &creationWatcher{rules: &t.Rules}
	directory := t.newWalk().resolvePath("/", buildDirectory)
	t.initialize(record{directory: directory, path: path.Join(directory, recordName)})
	t.hasRecord.Store(filestamp.ReadStamp(t.record.path).Exists())
	return t
}

func (t *Tracker) initialize(own record) {
	t.record, t.walker.listings, t.running.startTimes = own, map[string]listing{}, map[*Command]int64{}
}

// isTracking reports whether a rule or a record has been found.
func (t *Tracker) isTracking() bool { return t.HasRules() || t.hasRecord.Load() }

// Close releases the descriptors. All files are withheld afterwards.
func (t *Tracker) Close() {
	if t.untrackedStartNs.Load() != 0 {
		// A command may have created the first rule.
		t.HasExclusions()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer t.creations.close()
	if t.taints != nil && !errors.Is(t.record.err, fs.ErrClosed) {
		endNs := time.Now().UnixNano()
		if t.pollReads(); t.running.hasOutsideRead {
			endNs = t.taints.startNs
		}
		_ = t.taints.watches.notifier.Close()
		t.running.queryServer.close()
		t.record.addEntry(entry{kind: kindInvocation, numbers: numberPair{t.taints.startNs, endNs}})
		t.record.flushEntries(false)
		t.record.closeFiles()
	}
}

// AcceptLog declares that this invocation has written all new lines of Ninja's log. It must follow the last of them.
func (t *Tracker) AcceptLog() {
	_ = t.updateTaints(func() { t.taints.acceptRuns() }) // After an error, the next invocation takes them for Ninja's.
}

// updateTaints calls update with all events applied, unless there is nothing to track. It returns the error of the record.
func (t *Tracker) updateTaints(update func()) error {
	if !t.isTracking() {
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
		t.taints.applyHistories(t.taints.readOtherHistories())
		t.taints.importSharedEntries()
		t.pollReads()
		update()
		t.record.flushEntries(false)
	}
	return t.record.err
}

func (t *Tracker) pollReads() {
	// A new excluded file has no watch yet.
	if t.creations.pollExcludedEntries() {
		t.running.markRead()
	}
	if t.taints.watches.pollReads() {
		t.running.markRead()
		t.running.hasOutsideRead = t.running.hasOutsideRead || len(t.running.startTimes) == 0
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
	var sharedErr error
	t.FindBuildDirectories(path.Dir(name))
	t.walkNewRules()
	err := t.updateTaints(func() { reason, sharedErr = t.taints.judgeFile(name, stamp), t.record.getSharedError() })
	if err = cmp.Or(err, sharedErr); err != nil {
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
// The command must run with observer instead of its own.
func (t *Tracker) BeginCommand(command Command) (observer intercept.Handler, endCommand func(), err error) {
	observer = command.Observer
	t.refreshIfTracking()
	registerCommand := sync.OnceFunc(func() { t.running.startTimes[&command], _ = t.record.readClocks() })
	err = t.updateTaints(func() {
		t.watchExcludedFiles()
		if registerCommand(); t.running.entryNumbers == (numberPair{}) {
			t.running.entryNumbers = numberPair{t.running.startTimes[&command], int64(os.Getpid())}
			if t.running.queryServer == nil {
				t.running.queryServer = startReadQueryServer(t.hasNoRead)
			}
			t.record.addEntry(t.running.newRunningEntry())
			if !t.taints.hasWithheldFiles() {
				t.record.addEntry(entry{kind: kindUnexposed, numbers: t.running.entryNumbers})
			}
			t.record.flushEntries(true)
		}
		// The producer of a withheld input may have passed on its content by a path that nothing watches.
		w := t.newWalk()
		if slices.ContainsFunc(command.Inputs, func(name string) bool { return t.taints.isWithheld(w, w.resolvePath(t.record.directory, name)) }) {
			t.running.markRead()
		}
		if t.taints.mayHaveUnwatchedCopies() && command.AllowsObserver {
			observer = &readObserver{t, command.Observer, map[string]bool{}}
		} else if t.taints.mayHaveUnwatchedCopies() {
			t.running.markRead()
		}
	})
	// A user who may not write the state cannot use the pool either, and builds as Ninja would.
	if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS) {
		return nil, nil, fmt.Errorf("track excluded files: %w", err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if registerCommand(); t.taints == nil {
		t.untrackedStartNs.CompareAndSwap(0, t.running.startTimes[&command])
	}
	return observer, func() { t.endCommand(&command) }, nil
}

// refreshIfTracking saves the commands of a project without rules two walks each.
func (t *Tracker) refreshIfTracking() {
	if t.isTracking() {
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
			t.record.addEntry(entry{kind: kindIdle, numbers: t.running.entryNumbers})
			t.running.entryNumbers = numberPair{}
		}
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.running.startTimes, command)
}
