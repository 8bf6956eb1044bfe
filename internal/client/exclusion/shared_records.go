package exclusion

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"os"
	"path"
	"time"

	"allstop/internal/base/filestamp"
)

// Each directory with an .allstopignore has a shared record in the user's state directory. It passes periods, tainted paths and running
// commands to the other invocations that apply those rules, whatever their build directories, and outlasts the removal of these.

// getSharedDirectory returns the directory of the shared records, or "" if the user has no home directory.
func getSharedDirectory() string {
	state := os.Getenv("XDG_STATE_HOME")
	if home := os.Getenv("HOME"); !path.IsAbs(state) && path.IsAbs(home) {
		state = home + "/.local/state"
	} else if !path.IsAbs(state) {
		return ""
	}
	return path.Join(state, "allstop/exclusions")
}

func getSharedPath(sharedDirectory, ruleDirectory string) string {
	return fmt.Sprintf("%s/%x", sharedDirectory, sha256.Sum256([]byte(ruleDirectory)))
}

func hasSharedRecord(ruleDirectory string) bool {
	return filestamp.ReadStamp(getSharedPath(getSharedDirectory(), ruleDirectory)).Exists()
}

// importSharedEntries opens the shared records of new rules, and applies what other invocations have appended to all.
func (s *taintSet) importSharedEntries() {
	for _, directory := range s.rules.ruleDirectories.listPaths()[len(s.record.shared):] {
		s.openSharedRecord(directory)
	}
	for _, shared := range s.record.shared {
		s.applySharedEntries(shared.readNewEntries(), s.foreignCommands)
	}
}

func (s *taintSet) openSharedRecord(ruleDirectory string) {
	shared := &record{directory: "/", path: getSharedPath(s.watches.sharedPath, ruleDirectory)}
	// A tracker without a record creates none, but ends the period of a killed client, which would otherwise grow with each scan.
	shared.isReadOnly = s.record.isReadOnly && !hasSharedRecord(ruleDirectory)
	defer func() { s.record.shared = append(s.record.shared, shared) }()
	if s.watches.sharedPath == "" {
		// Without that directory, no invocation has used the pool or shared a record.
		if !shared.isReadOnly {
			shared.err = fmt.Errorf("neither XDG_STATE_HOME nor HOME is an absolute path")
		}
		return
	}
	unfinished := map[numberPair]bool{}
	// Each live invocation holds the lock, so the commands of an exclusive holder's record are those of killed clients.
	if s.applySharedEntries(shared.readEntries(), unfinished); shared.lock.Locked() {
		for numbers, isUnexposed := range unfinished {
			if !isUnexposed || s.hasWithheldFiles() {
				s.addPeriod(numberPair{numbers[0], time.Now().UnixNano()})
			}
		}
	}
	for _, period := range s.periods {
		shared.addEntry(entry{kind: kindPeriod, numbers: period})
	}
	for _, e := range s.files {
		if e.kind == kindTainted {
			shared.addEntry(e)
		}
	}
	if s.running.entryNumbers != (numberPair{}) {
		shared.addEntry(s.running.newRunningEntry())
	}
	shared.openForAppending()
}

// applySharedEntries fills unfinished as history.unfinished. It is idempotent, so an entry that the record passes back to the shared ones has no further effect.
func (s *taintSet) applySharedEntries(entries []entry, unfinished map[numberPair]bool) {
	for _, e := range entries {
		switch e.kind {
		case kindRunning, kindUnexposed:
			if e.numbers != s.running.entryNumbers {
				unfinished[e.numbers] = e.kind == kindUnexposed
			}
			if e.kind == kindRunning {
				s.foreignAddresses[e.numbers] = e.path
			}
		case kindIdle:
			delete(unfinished, e.numbers)
			delete(s.foreignAddresses, e.numbers)
		case kindPeriod:
			s.addPeriod(e.numbers)
		case kindTainted:
			if s.files[e.path] == e {
				continue
			}
			if stamp := filestamp.ReadStamp(e.path); stamp.IsRegular() && !s.isObserved(e.path, stamp) {
				s.setFile(e)
				s.judgeFile(e.path, stamp)
			}
		}
	}
}

// getForeignStartNs returns when the running commands of other invocations have started, or the largest time. It skips those that have read nothing.
func (s *taintSet) getForeignStartNs() int64 {
	startNs := int64(math.MaxInt64)
	for numbers := range s.foreignCommands {
		if !s.noReadAnswers[s.foreignAddresses[numbers]] {
			startNs = min(startNs, numbers[0])
		}
	}
	return startNs
}

// getSharedError returns the first error of a shared record.
func (r *record) getSharedError() (err error) {
	for _, shared := range r.shared {
		err = cmp.Or(err, shared.err)
	}
	if err != nil {
		return fmt.Errorf("the record of copies of excluded files in XDG_STATE_HOME is unusable: %w", err)
	}
	return nil
}
