package ninjabuild

import (
	"io/fs"
	"path"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/build/commandclassifier"
	"allstop/internal/language/ninja"
)

// The runs are compared with the files before and after each plan. Afterwards, each run that is the last of its edge either
// matches the files, or has a Reason. A Reason stays until the edge runs, so no later activity can hide the change.

// The ends of reasons that begin with a path.
const (
	hasChanged = " changed"
	wasAdded   = " was added"
)

// versionState is what a scan knows about one of state.versions.
type versionState struct {
	status fileStatus
	// isUsed is set once the scan depends on status, and the next two are then valid.
	isUsed, isSearched, isChanged bool
	searchedDirectory
}

// comparison is that of one run.
type comparison struct {
	*scan
	// activity may be nil.
	activity *activity
	edge     *ninja.Edge
	run      *pb.NinjaRun
	// adoptedVersions replace the versions with replacedIndexes.
	adoptedVersions  []pathVersion
	replacedIndexes  []uint32
	hasAdoptedOutput bool
}

// compareRuns adopts the changes that recent covers, and gives a Reason to each run with another change. recent may be nil.
func (s *scan) compareRuns(recent *activity) error {
	s.versions, s.searchedFiles = make([]versionState, len(s.state.versions)), map[string][]searchedFile{}
	forEachChunk(len(s.versions), func(start, end int) {
		for index := start; index < end; index++ {
			s.versions[index].status = s.files.statLink(s.state.versions[index].path)
		}
	})
	var updatedRuns []*pb.NinjaRun
	for name, run := range s.state.runs {
		if !matchesEntry(run, s.logs.build.Entries[name]) || len(run.Reason) > 0 {
			continue
		}
		// The edge may be one of another manifest in the directory.
		c := comparison{scan: s, activity: recent, run: run}
		if node := s.graph.FindNode(name); node != nil {
			c.edge = node.Producer
		}
		if run.Reason = []byte(c.findReason()); len(c.adoptedVersions) > 0 {
			for index := range listVersionIndexes(run) {
				if _, isReplaced := slices.BinarySearch(c.replacedIndexes, index); !isReplaced {
					c.adoptedVersions = append(c.adoptedVersions, s.state.versions[index])
				}
			}
			s.state.setVersions(run, c.adoptedVersions)
		}
		if len(run.Reason) > 0 || len(c.adoptedVersions) > 0 || c.hasAdoptedOutput {
			updatedRuns = append(updatedRuns, run)
		}
	}
	// A snapshot would lack the paths that were adopted.
	s.isIncomplete = len(s.state.versions) > len(s.versions)
	if err := s.state.appendRuns(updatedRuns...); err != nil || recent == nil {
		return err
	}
	return s.recordComparison()
}

// findRecordedReason returns why edge, which Ninja would not run, is out of date, or "".
func (s *scan) findRecordedReason(edge *ninja.Edge) string {
	run := s.state.runs[edge.GetName()]
	if len(run.GetReason()) == 0 && !run.GetAwaitsObservation() || !matchesEntry(run, s.edges[edge.Index].history.firstEntry) {
		return ""
	}
	// The run may be that of an earlier release, or of a program that no pattern matches any more. A snapshot covers no patterns.
	role, _, err := s.findRole(edge)
	if s.isIncomplete, s.roleErr = true, err; role == commandclassifier.RoleScript {
		return ""
	}
	if len(run.Reason) == 0 && s.canObserveCommands() {
		return "its last run could not be observed"
	}
	return string(run.Reason)
}

func (c *comparison) findReason() string {
	if len(c.run.ChangedPath) > 0 {
		return string(c.run.ChangedPath) + hasChanged
	}
	var changedDirectories []uint32
	for index := range listVersionIndexes(c.run) {
		version, state := &c.state.versions[index], &c.versions[index]
		if !state.isUsed {
			state.isUsed, state.isSearched = true, strings.HasSuffix(version.path, searchedSuffix)
			state.isChanged = !state.isSearched && !c.matchesVersion(*version, state.status)
			c.sources.isRacy = c.sources.isRacy || version.signature == unreliableSignature
		}
		switch {
		case state.isSearched && c.mayHaveNewSources(index):
			changedDirectories = append(changedDirectories, index)
		case !state.isChanged:
		case c.adoptVersion(*version, state.status):
			c.replacedIndexes = append(c.replacedIndexes, index)
		case version.fingerprint == 0:
			return version.path + wasAdded
		default:
			return version.path + hasChanged
		}
	}
	for _, name := range c.listShadowingHeaders(changedDirectories) {
		if !c.adoptVersion(pathVersion{path: name}, c.files.statLink(name)) {
			return name + wasAdded
		}
	}
	return c.findAlteredOutput()
}

// adoptVersion reports whether the run stays valid although the path of version now has status. It then adds to adoptedVersions.
func (c *comparison) adoptVersion(version pathVersion, status fileStatus) bool {
	name := ninja.ResolvePath(c.files.path, path.Clean(version.path))
	present := pathVersion{path: version.path, fingerprint: computeFingerprint(status)}
	switch {
	case isListing(version.path) && status.kind == kindDirectory:
		return (!c.hasEndedOutsideScripts(version) || c.activity.hasWriter(name, newOpenPeriod(c.getEarliestChangeTime()), c.getListingEligibility(name))) && c.adoptListing(name)
	case c.isGenerated(name):
		// The manifest alone says who depends on a generated file. Meson, for example, avoids relinking that way.
	case version.fingerprint == changedFingerprint:
		return false
	case version.fingerprint == 0 && status.kind == kindDirectory:
		// A node reports only the first missing component of a path, so the command may have sought any name below it.
		isAdopted := true
		c.files.walkFiles(name, func(name string, entry fs.DirEntry) {
			isAdopted = isAdopted && (!entry.IsDir() || c.adoptListing(name))
		})
		return isAdopted
	case !c.isVersionCovered(version, name, status):
		return false
	default:
		present = new(versionCache).computeVersion(c.files, version.path, status)
	}
	c.adoptedVersions = append(c.adoptedVersions, present)
	return true
}

// adoptListing is adoptVersion for the entries of the absolute path directory.
func (c *comparison) adoptListing(directory string) bool {
	isEligible := c.getListingEligibility(directory)
	if c.activity == nil || !c.activity.coversChange(directory, c.activity.findEntryPeriod(c.files, directory, c.getEarliestChangeTime()), isEligible) {
		return false
	}
	kinds := c.files.readListing(directory)
	for entry := range kinds {
		name := path.Join(directory, entry)
		if created, isExact := c.files.findChangePeriod(name, true, c.getEarliestChangeTime()); isExact && c.isListedEntry(name) && !c.activity.coversChange(name, created, isEligible) {
			return false
		}
	}
	c.adoptedVersions = append(c.adoptedVersions, pathVersion{path: directory + "/", fingerprint: c.hashListing(directory+"/", kinds)})
	return true
}

// getListingEligibility selects the jobs whose changes of the entries of directory are adopted.
func (c *comparison) getListingEligibility(directory string) func(*task) bool {
	// Every edge adds entries to the build directory, in any order.
	return func(t *task) bool { return c.files.containsPath(directory+"/") || c.isDependent(t) }
}

// getEarliestChangeTime returns when the run was last known to match the files.
func (c *comparison) getEarliestChangeTime() int64 {
	return max(c.activity.startTime, c.run.InputTimeNs)
}

// isCovered is activity.coversChange for the absolute path name, which differs from what the run has recorded.
func (c *comparison) isCovered(name string, isEligible func(*task) bool) bool {
	if c.activity == nil {
		return false
	}
	changePeriod, _ := c.files.findChangePeriod(name, false, c.getEarliestChangeTime())
	return c.activity.coversChange(name, changePeriod, isEligible)
}

// isVersionCovered is isCovered for version, whose absolute path name now has status.
func (c *comparison) isVersionCovered(version pathVersion, name string, status fileStatus) bool {
	if c.activity == nil {
		return false
	}
	changePeriod, isExact := c.files.findChangePeriod(name, false, c.getEarliestChangeTime())
	if !status.exists() {
		changePeriod = c.activity.findEntryPeriod(c.files, path.Dir(name), c.getEarliestChangeTime())
	}
	if !isExact && c.hasEndedOutsideScripts(version) {
		return c.activity.hasWriter(name, changePeriod, c.isDependent)
	}
	return c.activity.coversChange(name, changePeriod, c.isDependent)
}

func (c *comparison) hasEndedOutsideScripts(version pathVersion) bool {
	return c.activity != nil && c.activity.removals[version].appliesToRun(c.run)
}

// isDependent reports whether t would follow another run of the edge, and so repeat its change.
func (c *comparison) isDependent(t *task) bool { return c.activity.needsEdge(c.scan, t.Edge, c.edge) }
