package exclusion

import (
	"cmp"
	"maps"
	"math"
	"path"
	"slices"
	"time"

	"allstop/internal/base/filestamp"
)

// maxInvocationCount bounds the entries of kindInvocation that a record keeps. Older ones only make more files unobserved.
const maxInvocationCount = 64

// history is what the record of one build directory says.
type history struct {
	directory, manifest string
	// files is as in taintSet, and watched has the entries of kindWatched.
	files   map[string]entry
	watched []entry
	periods []numberPair
	// unfinished maps the numbers of each entry of kindRunning without a kindIdle to whether it has a kindUnexposed.
	unfinished map[numberPair]bool
	// invocations maps the start of each to its end, which is 0 if it has not ended.
	invocations map[int64]int64
	knownRuns   map[entry]bool
	auditedNs   int64
}

func newHistory(directory, manifest string, entries []entry) *history {
	h := &history{
		directory: directory, manifest: manifest, files: map[string]entry{}, unfinished: map[numberPair]bool{}, invocations: map[int64]int64{}, knownRuns: map[entry]bool{},
	}
	for _, e := range entries {
		switch e.kind {
		case kindRunning, kindUnexposed:
			h.unfinished[e.numbers] = e.kind == kindUnexposed
		case kindIdle:
			delete(h.unfinished, e.numbers)
		case kindInvocation:
			h.invocations[e.numbers[0]] = e.numbers[1]
		case kindPeriod:
			h.periods = append(h.periods, e.numbers)
		case kindLogged:
			h.knownRuns[e] = true
		case kindAudited:
			h.auditedNs = e.numbers[0]
		case kindWatched:
			h.watched = append(h.watched, e)
		default:
			h.files[e.path] = e
		}
	}
	return h
}

// readOtherHistories returns those of the build directories that have been found since the last call.
func (s *taintSet) readOtherHistories() (histories []*history) {
	directories := s.rules.buildDirectories.listPaths()
	for _, directory := range directories[s.buildDirectoryCount:] {
		if other := (&record{directory: directory, path: path.Join(directory, recordName), isReadOnly: true}); other.path != s.record.path {
			histories = append(histories, newHistory(directory, defaultManifest, other.readEntries()))
			if other.err != nil {
				s.unreadableRecords[directory] = other.err
			}
		}
	}
	s.buildDirectoryCount = len(directories)
	return histories
}

// applyHistories adds what the records say, and then judges what no record covers.
func (s *taintSet) applyHistories(histories []*history) {
	if len(histories) == 0 {
		return
	}
	for _, h := range histories {
		for _, period := range h.periods {
			s.addPeriod(period)
		}
		for _, e := range h.watched {
			s.previousPaths[e.numbers] = e.path
		}
	}
	s.watchExcludedFiles(func(string, filestamp.Stamp) { s.running.markRead() })
	for _, h := range histories {
		s.applyVerdicts(h)
	}
	s.importSharedEntries()
	s.judgeAllFiles()
	w := s.rules.newWalk()
	for _, h := range histories {
		// The build of an unrelated library has not read the project's excluded files.
		if s.rules.HasRules() && (h.directory == s.record.directory || len(h.watched) > 0 || w.hasRuleFor(h.directory) && !w.isSubordinateBuild(h.directory)) {
			s.auditUnobservedRuns(h)
		}
	}
}

// applyVerdicts adds the entries of h.files, and its invocations, as far as they still hold.
func (s *taintSet) applyVerdicts(h *history) {
	// A file that a new rule excludes had no watch, so any command since unwatchedNs may have read it.
	wasWatched, unwatchedNs, isOwn := map[string]bool{}, int64(math.MaxInt64), h.directory == s.record.directory
	for _, e := range h.watched {
		wasWatched[e.path] = true
	}
	for name, changedNs := range s.excludedFiles {
		if !wasWatched[name] {
			// A chmod or an edit advances the change time.
			unwatchedNs = min(unwatchedNs, changedNs, cmp.Or(readBirthNs(name), changedNs))
		}
	}
	for name, e := range h.files {
		if stamp := filestamp.ReadStamp(name); e.kind == kindTainted && stamp.IsRegular() && (isOwn || !s.isObserved(name, stamp)) {
			s.setFile(e)
			s.judgeFile(name, stamp)
		} else if e.numbers == getVersion(stamp) && (e.kind == kindPublic || e.kind == kindBuilt && stamp.ChangedNs < unwatchedNs) {
			s.setFile(e)
		}
	}
	if unwatchedNs < h.auditedNs {
		h.knownRuns, h.auditedNs = nil, unwatchedNs
	}
	for numbers, isUnexposed := range h.unfinished {
		// The shared records say whether the commands of another directory still run.
		if isOwn && (!isUnexposed || len(h.watched) > 0 || s.hasWithheldFiles()) {
			s.addPeriod(numberPair{numbers[0], time.Now().UnixNano()})
		}
	}
	starts := slices.Sorted(maps.Keys(h.invocations))
	for _, startNs := range starts[max(len(starts)-maxInvocationCount, 0):] {
		endNs := h.invocations[startNs]
		if endNs == 0 && isOwn && !s.record.lock.Locked() {
			// Another invocation has the lock too, and observes its own commands.
			endNs = time.Now().UnixNano()
		}
		if invocation := (numberPair{startNs, min(endNs, unwatchedNs)}); invocation[0] <= invocation[1] {
			if s.observedPeriods = s.observedPeriods.addPeriod(invocation); isOwn {
				s.record.addEntry(entry{kind: kindInvocation, numbers: invocation})
			}
		}
	}
}
