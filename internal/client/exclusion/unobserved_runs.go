package exclusion

import (
	"os"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/language/ninja"
)

// A command that no Tracker has seen, and that no depfile clears, may have written a copy anywhere. It therefore gets a period too.

// loggedRun is a line of Ninja's log.
type loggedRun struct {
	output string
	ninja.LogEntry
}

// getEntry returns the entry of kindLogged for the run. `ninja -t restat` and `-t recompact` keep those fields.
func (r loggedRun) getEntry(directory string) entry {
	return entry{kindLogged, numberPair{int64(r.StartMs)<<32 | int64(uint32(r.EndMs)), int64(r.CommandHash)}, ninja.ResolvePath(directory, r.output)}
}

// getDurationNs includes the lag of the file system's clock.
func (r loggedRun) getDurationNs() int64 {
	return int64(time.Duration(r.EndMs-r.StartMs)*time.Millisecond + filestamp.FineResolution)
}

// parseRuns returns all lines of the log text, also the superseded ones.
func parseRuns(text string) (runs []loggedRun) {
	header, lines, _ := strings.Cut(text, "\n")
	for line := range strings.Lines(lines) {
		log, _, _ := ninja.ParseBuildLog(header + "\n" + line) // An invalid log is empty.
		for output, logEntry := range log.Entries {
			runs = append(runs, loggedRun{output, logEntry})
		}
	}
	return runs
}

// acceptRuns records that the runs in Ninja's log, and the present manifest, need no further period.
func (s *taintSet) acceptRuns() {
	if s.ownLog == nil {
		return
	}
	text, _ := s.ownLog.readText(s.ownLog.logPath) // An absent log is empty.
	entries := []entry{s.ownLog.getManifestEntry()}
	for _, run := range parseRuns(text) {
		entries = append(entries, run.getEntry(s.record.directory))
	}
	for _, e := range entries {
		if !s.isAccepted[e] {
			s.isAccepted[e] = true
			s.record.addEntry(e)
		}
	}
	s.record.addEntry(entry{kind: kindAudited, numbers: numberPair{time.Now().Add(-filestamp.FineResolution).UnixNano()}})
}

// ninjaFiles has the absolute paths of a build directory, and of its manifest and log, which need not exist.
type ninjaFiles struct{ directory, manifestPath, logPath string }

func (f *ninjaFiles) readText(name string) (string, error) {
	content, err := os.ReadFile(ninja.ResolvePath(f.directory, name))
	return string(content), err
}

func (f *ninjaFiles) getManifestEntry() entry {
	return entry{kindLogged, getVersion(filestamp.ReadStamp(f.manifestPath)), f.manifestPath}
}

// dateRun returns a period that contains a.runs[index].
func (a *outputAudit) dateRun(index int) numberPair {
	run, logNs := a.runs[index], filestamp.ReadStamp(a.logPath).ModifiedNs
	stamp, durationNs := filestamp.ReadStamp(ninja.ResolvePath(a.directory, run.output)), run.getDurationNs()
	isLast := a.log.Entries[run.output] == run.LogEntry
	period := numberPair{a.earliestNs, logNs}
	switch {
	case isLast && stamp.ChangedNs >= max(a.earliestNs, run.TimeNs):
		// The run has written its output.
		period = numberPair{min(stamp.ModifiedNs, stamp.ChangedNs) - durationNs, stamp.ChangedNs + durationNs}
		if a.log.Version > ninja.OldestLogVersion && run.TimeNs < stamp.ModifiedNs {
			period[0] = run.TimeNs
		}
	case run.TimeNs >= a.earliestNs && run.TimeNs != 0:
		// For an unchanged output, the oldest version logs the time of an input instead of the start.
		if period[0] = run.TimeNs - durationNs; a.log.Version > ninja.OldestLogVersion || !isLast || !stamp.Exists() {
			period[1] = run.TimeNs + durationNs
		}
	case index == len(a.runs)-1:
		period[0] = logNs - durationNs
	default:
		// The run has ended between its neighbors, and the oldest version logs no time for it.
		for _, earlier := range slices.Backward(a.runs[:index]) {
			if earlier.TimeNs != 0 {
				period[0] = earlier.TimeNs - durationNs
				break
			}
		}
	}
	return numberPair{max(period[0], a.earliestNs), min(period[1], logNs+int64(filestamp.FineResolution))}
}

// addRunPeriods gives a period to each new run that is not cleared, and reports whether there was one.
func (a *outputAudit) addRunPeriods() (hasAdded bool) {
	for index, run := range a.runs {
		if a.knownRuns[run.getEntry(a.directory)] || a.isDated[index] {
			continue
		}
		name := a.walk.resolvePath(a.directory, run.output)
		// The log of a killed client has lines that it has not accepted.
		if stamp := filestamp.ReadStamp(name); a.isCleared[name] || a.isObserved(name, stamp) && stamp.ChangedNs >= max(a.earliestNs, run.TimeNs) {
			continue
		}
		a.isDated[index], hasAdded = true, true
		a.addNewPeriod(a.dateRun(index))
	}
	// Nothing dates the start of a configuration.
	if stamp := filestamp.ReadStamp(a.manifestPath); !a.hasTaintedConfiguration && a.generator != nil && !a.knownRuns[a.getManifestEntry()] &&
		!a.isObserved(a.manifestPath, stamp) && a.hasWithheldGeneratorInput() {
		a.hasTaintedConfiguration, hasAdded = true, true
		a.addNewPeriod(numberPair{a.earliestNs, stamp.ChangedNs})
	}
	return hasAdded
}

func (a *outputAudit) addNewPeriod(period numberPair) {
	if period[0] <= period[1] {
		a.newPeriods = a.newPeriods.addPeriod(period)
	}
}
