package ninjabuild

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"allstop/internal/language/ninja"
)

const (
	// checkpointName has the digest and the line count of .ninja_log at the last comparison of the runs, followed by the
	// hash of each entry, or planMarker.
	checkpointName = stateDirectory + "/checkpoint"
	// planMarker stays after a plan that was killed.
	planMarker = "building\n"
)

// period includes both ends, which are times of the file system in nanoseconds.
type period struct{ start, end int64 }

func newOpenPeriod(start int64) period { return period{start, math.MaxInt64} }

// activity is what has built in the directory since the runs were last compared with the files. Its changes make no run out of date,
// because a second run would see what later edges have left, and the build might never end. Nothing here asks who has written
// a file: the kernel dates a change, and a node or the filter reports what an observed command has written.
type activity struct {
	// startTime is that of the last comparison.
	startTime int64
	// unobservedPeriods are those in which a script or Ninja may have run.
	unobservedPeriods []period
	// writers has the observed jobs that have written or removed an absolute path, and descendantWriters those that have done so below it.
	writers, descendantWriters map[string][]*task
	// removals is as in removalLog. It is nil unless the activity is a plan of this invocation.
	removals map[pathVersion]removal
	// dependentEdges caches the results of needsEdge for each producer.
	dependentEdges map[*ninja.Edge]map[*ninja.Edge]bool
}

// getCheckpointName distinguishes the logs of manifests with different values of builddir, which share the state.
func (b *build) getCheckpointName() string {
	if b.graph.LogDirectory == "" {
		return checkpointName
	}
	return fmt.Sprintf("%s-%x", checkpointName, xxhash.Sum64String(b.graph.LogDirectory))
}

// hashLogEntry covers the fields that `ninja -t restat` and `-t recompact` keep, since CMake and Meson call those without building.
func hashLogEntry(output string, entry ninja.LogEntry) uint64 {
	return mixHash(xxhash.Sum64String(output), uint64(entry.StartMs), uint64(entry.EndMs), entry.CommandHash)
}

func (b *build) computeLogDigest() (digest uint64) {
	for output, entry := range b.logs.build.Entries {
		digest += hashLogEntry(output, entry)
	}
	return digest
}

// hasNewLogEntry reports whether the log has an entry whose hash is not in encodedHashes.
func (b *build) hasNewLogEntry(encodedHashes []byte) bool {
	const hashSize = 8
	isKnown := make(map[uint64]bool, len(encodedHashes)/hashSize)
	for ; len(encodedHashes) >= hashSize; encodedHashes = encodedHashes[hashSize:] {
		isKnown[binary.LittleEndian.Uint64(encodedHashes)] = true
	}
	for output, entry := range b.logs.build.Entries {
		if !isKnown[hashLogEntry(output, entry)] {
			return true
		}
	}
	return false
}

func (b *build) writeCheckpoint(content string) error {
	if b.files.isStateReadOnly || !b.files.statFile(stateDirectory).exists() {
		return nil
	}
	return os.WriteFile(b.files.resolvePath(b.getCheckpointName()), []byte(content), 0o666)
}

// recordComparison must follow the saving of the runs that a comparison has updated.
func (b *build) recordComparison() error {
	content := fmt.Appendf(nil, "%x %d\n", b.computeLogDigest(), b.logs.build.CountLines())
	for output, entry := range b.logs.build.Entries {
		content = binary.LittleEndian.AppendUint64(content, hashLogEntry(output, entry))
	}
	return b.writeCheckpoint(string(content))
}

// findForeignActivity returns nil unless a build was killed, or Ninja or an earlier release has logged an edge, since the last comparison.
func (b *build) findForeignActivity() *activity {
	content, _ := b.files.readText(b.getCheckpointName(), nil) // A missing checkpoint matches no log.
	startTime, endTime := b.files.statFile(b.getCheckpointName()).time, b.logs.buildFile.status.time
	var digest uint64
	var lineCount int
	firstLine, encodedHashes, _ := strings.Cut(content, "\n")
	_, _ = fmt.Sscanf(firstLine, "%x %d", &digest, &lineCount)
	switch log := b.logs.build; {
	case content == planMarker || b.files.statFile(b.getLockName()).time > startTime:
		// The commands of a killed build can outlive it.
		endTime = math.MaxInt64
	// A repeated edge can have the same line, so a log with the same digest must also have the same length, or be compacted.
	case digest == b.computeLogDigest() && (log.CountLines() == lineCount || log.CountLines() == len(log.Entries)):
		return nil
	// A compaction also drops the entries of removed edges.
	case encodedHashes != "" && log.CountLines() == len(log.Entries) && !b.hasNewLogEntry([]byte(encodedHashes)):
		return nil
	}
	return &activity{startTime: startTime, unobservedPeriods: []period{{startTime, endTime}}}
}

// describeActivity returns that of a plan that began at startTime, once all its jobs have returned.
func (s *scan) describeActivity(startTime int64, removals map[pathVersion]removal) *activity {
	a := &activity{
		startTime: startTime, removals: removals,
		writers: map[string][]*task{}, descendantWriters: map[string][]*task{}, dependentEdges: map[*ninja.Edge]map[*ninja.Edge]bool{},
	}
	for _, t := range s.tasks {
		if t.run == nil {
			continue
		} else if t.run.isScript {
			a.unobservedPeriods = append(a.unobservedPeriods, period{t.run.job.StartTime.UnixNano(), t.run.endFileTime})
		}
		for _, name := range t.run.writtenPaths {
			for a.writers[name] = append(a.writers[name], t); name != "/"; {
				name = path.Dir(name)
				if writers := a.descendantWriters[name]; len(writers) > 0 && writers[len(writers)-1] == t {
					break
				}
				a.descendantWriters[name] = append(a.descendantWriters[name], t)
			}
		}
	}
	return a
}

// findChangePeriod returns when the path name has got its present state, which it did not have at earliestTime.
// If isEntry is set, only the existence of name is of interest, and not its content.
func (d *directory) findChangePeriod(name string, isEntry bool, earliestTime int64) (_ period, isExact bool) {
	status := d.statLink(name)
	if !status.exists() {
		return newOpenPeriod(earliestTime), false
	}
	if isEntry || status.kind == kindDirectory {
		if birthTime := readBirthTime(d.descriptor, name); birthTime >= earliestTime {
			return period{birthTime, birthTime}, true
		}
	} else if status.changeTime >= earliestTime {
		return period{status.changeTime, status.changeTime}, true
	}
	// A rename has put it there. Like a removal, that leaves only the times of a directory, which any later entry replaces.
	return newOpenPeriod(earliestTime), false
}

// findEntryPeriod returns when an entry of the absolute path directory, or directory itself, may have been removed after earliestTime.
// Only the last change of a directory has a time. If that follows the activity of another tool, so may the removal, and the edge runs.
func (a *activity) findEntryPeriod(files *directory, directory string, earliestTime int64) period {
	if a.removals != nil {
		return newOpenPeriod(earliestTime)
	}
	status := files.statFile(directory)
	for ; !status.exists() && directory != "/"; status = files.statFile(directory) {
		directory = path.Dir(directory)
	}
	if status.changeTime < earliestTime {
		// A rename of an ancestor has brought the directory there.
		return newOpenPeriod(earliestTime)
	}
	return period{status.changeTime, status.changeTime}
}

// coversChange reports whether a change of the absolute path name in changePeriod belongs to the activity, which may be nil.
// isEligible selects among the observed jobs that have written name.
func (a *activity) coversChange(name string, changePeriod period, isEligible func(*task) bool) bool {
	return a != nil && (a.hasWriter(name, changePeriod, isEligible) ||
		slices.ContainsFunc(a.unobservedPeriods, func(p period) bool { return p.start <= changePeriod.end && changePeriod.start <= p.end }))
}

// hasWriter is coversChange for the observed jobs alone.
func (a *activity) hasWriter(name string, changePeriod period, isEligible func(*task) bool) bool {
	isWriter := func(t *task) bool { return changePeriod.start <= t.run.endFileTime && isEligible(t) }
	for ancestor := name; ancestor != "/"; ancestor = path.Dir(ancestor) {
		if slices.ContainsFunc(a.writers[ancestor], isWriter) {
			return true
		}
	}
	return slices.ContainsFunc(a.descendantWriters[name], isWriter)
}

// needsEdge reports whether edge is producer, or needs it directly or not.
func (a *activity) needsEdge(s *scan, edge, producer *ninja.Edge) bool {
	if a.dependentEdges[producer] == nil {
		a.dependentEdges[producer] = map[*ninja.Edge]bool{producer: true}
	}
	isDependent := a.dependentEdges[producer]
	if _, isKnown := isDependent[edge]; !isKnown {
		isDependent[edge] = false
		inputs := slices.Concat(edge.Inputs, edge.ImplicitInputs, edge.OrderOnlyInputs, s.edges[edge.Index].history.loggedInputs)
		isDependent[edge] = slices.ContainsFunc(inputs, func(input *ninja.Node) bool { return input.Producer != nil && a.needsEdge(s, input.Producer, producer) })
	}
	return isDependent[edge]
}
