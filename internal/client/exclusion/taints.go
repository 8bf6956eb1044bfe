package exclusion

import (
	"cmp"
	"io/fs"
	"math"
	"path"
	"path/filepath"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
)

const (
	derivedReason    = ignoredReason + " until `!path` releases it: "
	taintedReason    = derivedReason + "it changed while a local command may have read an excluded file"
	concurrentReason = "it has changed during a local command of another build, which may have read an excluded file"
	unobservedReason = derivedReason + "it was built unobserved, and may derive from an excluded file"
)

// taintSet holds the files that are withheld although no rule excludes their paths. It is not safe for concurrent use.
//
// Each file that it has found to be withheld has a watch, so that taint passes on to the commands that read it.
type taintSet struct {
	rules   *Rules
	record  *record
	running *commandSet
	watches watchSet
	// files has the last entry of kindTainted, kindBuilt or kindPublic for each path.
	files map[string]entry
	// previousPaths maps the numbers of the earlier invocations' entries of kindWatched to their paths.
	previousPaths  map[numberPair]string
	periods        periodList
	isUnobserved   map[string]bool
	hasTaintedFile bool
	// foreignCommands has the numbers of the other invocations' entries of kindRunning that have no kindIdle yet.
	foreignCommands map[numberPair]bool
	// foreignAddresses has the paths of those entries, and noReadAnswers the result of queryNoRead for each. A build sends no query.
	foreignAddresses map[numberPair]string
	noReadAnswers    map[string]bool
	// ownLog is nil until Ninja's log has been audited. isAccepted is the set of the entries of kindLogged that this invocation has written.
	ownLog     *ninjaFiles
	isAccepted map[entry]bool
	// excludedFiles maps each one to its change time when it got its watch.
	excludedFiles map[string]int64
	// startNs is that of this invocation, and observedPeriods are the earlier ones of all records.
	startNs         int64
	observedPeriods periodList
	// buildDirectoryCount is the number of Rules.buildDirectories whose records have been read, and unreadableRecords has their errors.
	buildDirectoryCount int
	unreadableRecords   map[string]error
}

func getVersion(stamp filestamp.Stamp) numberPair {
	return numberPair{int64(stamp.Inode), stamp.ChangedNs}
}

// getIdentity returns numbers that a rename or a hard link keeps.
func getIdentity(stamp filestamp.Stamp) numberPair {
	return numberPair{int64(stamp.Inode), stamp.ModifiedNs}
}

func loadTaintSet(rules *Rules, record *record, running *commandSet, manifest string) *taintSet {
	s := &taintSet{
		rules: rules, record: record, running: running, files: map[string]entry{}, previousPaths: map[numberPair]string{}, isUnobserved: map[string]bool{},
		foreignCommands: map[numberPair]bool{}, isAccepted: map[entry]bool{}, excludedFiles: map[string]int64{}, unreadableRecords: map[string]error{},
		foreignAddresses: map[numberPair]string{}, noReadAnswers: map[string]bool{},
		startNs: time.Now().Add(-filestamp.FineResolution).UnixNano(),
		watches: watchSet{notifier: newNotifier(), inodes: map[int]inodeID{}, descriptors: map[inodeID]int{}, listings: map[string]listing{}},
	}
	if directory := getSharedDirectory(); directory != "" {
		s.watches.sharedPath = rules.newWalk().resolvePath("/", directory)
	}
	histories := s.readOtherHistories()
	if !record.isReadOnly {
		histories = append([]*history{newHistory(record.directory, manifest, record.readEntries())}, histories...)
	}
	s.applyHistories(histories)
	record.addEntry(entry{kind: kindInvocation, numbers: numberPair{s.startNs}})
	record.openForAppending()
	return s
}

func (s *taintSet) setFile(e entry) {
	if s.files[e.path] != e {
		s.files[e.path], s.hasTaintedFile = e, s.hasTaintedFile || e.kind == kindTainted
		s.record.addEntry(e)
	}
	delete(s.isUnobserved, e.path)
}

func (s *taintSet) addPeriod(period numberPair) {
	if !s.periods.containsPeriod(period) {
		s.record.addEntry(entry{kind: kindPeriod, numbers: period})
		s.periods = s.periods.addPeriod(period)
	}
}

// mayHaveUnwatchedCopies reports whether a tainted file may be at a path that no walk covers.
func (s *taintSet) mayHaveUnwatchedCopies() bool {
	return len(s.periods) > 0 || len(s.foreignCommands) > 0
}

// hasWithheldFiles reports whether a command could find anything to copy.
func (s *taintSet) hasWithheldFiles() bool {
	return len(s.excludedFiles) > 0 || len(s.watches.inodes) > 0 || s.watches.isIncomplete || len(s.periods) > 0
}

func (s *taintSet) markUnobserved(name string, stamp filestamp.Stamp) {
	// A running command may have read the file before it had a watch.
	if s.isUnobserved[name] = true; s.watchFile(name, stamp) {
		s.running.markRead()
	}
}

func (s *taintSet) watchExcludedFiles(handleNewFile func(string, filestamp.Stamp)) {
	for top := range s.rules.excludedPaths.Range {
		s.watches.addTree(top.(string), func(name string, stamp filestamp.Stamp) {
			s.record.addEntry(entry{kindWatched, getIdentity(stamp), name})
			s.excludedFiles[name] = stamp.ChangedNs
			handleNewFile(name, stamp)
		})
	}
}

func (s *taintSet) watchFile(name string, stamp filestamp.Stamp) (isNew bool) {
	if isNew = !s.watches.isClientFile(name) && s.watches.addFile(name, stamp); isNew {
		s.record.addEntry(entry{kindWatched, getIdentity(stamp), name})
	}
	return isNew
}

// isObserved reports whether the file is as the pool, or a local command that has read no withheld file, has left it.
func (s *taintSet) isObserved(name string, stamp filestamp.Stamp) bool {
	return s.files[name].numbers == getVersion(stamp) && !s.watches.isWatched(stamp)
}

func (s *taintSet) isReleased(name string) bool {
	return s.rules.newWalk().findScope(path.Dir(name)).own.ReleasesFile(name)
}

func (s *taintSet) isWithheld(w *walk, name string) bool {
	stamp := filestamp.ReadStamp(name)
	return stamp.IsRegular() && (w.isExcludedFile(name) || s.judgeFile(name, stamp) != "")
}

// judgeFile implements Tracker.FindTaint, and records what it finds.
func (s *taintSet) judgeFile(name string, stamp filestamp.Stamp) string {
	if !stamp.IsRegular() || s.isObserved(name, stamp) {
		return ""
	}
	latestNs := getLatestChangeNs(stamp)
	isTainted := s.files[name].kind == kindTainted || s.watches.isWatched(stamp) || cmp.Or(s.previousPaths[getIdentity(stamp)], name) != name ||
		s.periods.containsChange(stamp) || cmp.Or(s.running.taintStartNs, math.MaxInt64) <= latestNs
	for directory, err := range s.unreadableRecords {
		if filetree.IsWithin(name, directory) {
			return err.Error()
		}
	}
	switch {
	case isStatePath(name):
		return "the client's state may hold a copy of an excluded file"
	case s.isUnobserved[name]:
		return unobservedReason
	case !isTainted && latestNs < s.getForeignStartNs() || s.isReleased(name):
		return ""
	case !isTainted:
		return concurrentReason
	case !s.watches.isClientFile(name):
		s.setFile(entry{kind: kindTainted, path: name})
		// A running command may have read the file before it had a watch.
		if s.watchFile(name, stamp) {
			s.running.markRead()
		}
	}
	return taintedReason
}

func (s *taintSet) judgeAllFiles() {
	w := s.rules.newWalk()
	judgePath := func(name string) { s.judgeFile(name, filestamp.ReadStamp(name)) }
	for _, root := range s.rules.roots.listPaths() {
		if !s.rules.isInProject(path.Dir(root)) {
			w.walkTree(root, false, judgePath)
		}
	}
	for _, name := range s.rules.externalPaths.listPaths() {
		w.walkTree(w.resolvePath("/", name), true, judgePath)
	}
}

func (s *taintSet) markPublic(name string, stamp filestamp.Stamp) {
	s.watches.removeWatch(s.watches.descriptors[inodeID{stamp.Device, stamp.Inode}])
	s.setFile(entry{kindPublic, getVersion(stamp), name})
}

// addOutputs records the declared outputs of a command that has run from startNs until now.
func (s *taintSet) addOutputs(outputs []string, startNs int64) {
	w := s.rules.newWalk()
	for _, output := range outputs {
		w.visitOutput(s.record.directory, output, func(name string, stamp filestamp.Stamp) {
			switch hasRead := s.running.taintStartNs != 0; {
			case !hasRead && !s.watches.isWatched(stamp) && stamp.ChangedNs >= startNs:
				s.setFile(entry{kindBuilt, getVersion(stamp), name})
			case hasRead && !s.isObserved(name, stamp):
				// This does not depend on the clock of the output's file system.
				s.setFile(entry{kind: kindTainted, path: name})
				s.judgeFile(name, stamp)
			}
		})
	}
}

// closePeriod must follow the end of the last running command.
func (s *taintSet) closePeriod() {
	if s.running.taintStartNs != 0 {
		_, endNs := s.record.readClocks()
		s.addPeriod(numberPair{s.running.taintStartNs, endNs})
		s.running.taintStartNs = 0
		s.judgeAllFiles()
	}
}

// visitOutput calls visit for the regular files at or below output, which is as name in resolvePath. It does not follow a final link.
func (w *walk) visitOutput(directory, output string, visit func(string, filestamp.Stamp)) {
	output = path.Join(w.resolvePath(directory, path.Dir(output)), path.Base(output))
	_ = filepath.WalkDir(output, func(name string, _ fs.DirEntry, _ error) error { // The function returns no error.
		if stamp := filestamp.ReadStamp(name); stamp.IsRegular() {
			visit(name, stamp)
		}
		return nil
	})
}
