package ninjabuild

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// A temporary path is one that an edge has used, and that the edge or one of its prerequisites has created without declaring it.
// Once a later command has removed or overwritten it, the edge gives the result of a clean build only after those creators.

// pathOrigin is the part of a pathVersion that pb.NinjaPathVersion describes from creator_edges on.
type pathOrigin struct {
	creatorEdges, createdEntries, otherEntries string
	isConsumed                                 bool
}

func (o pathOrigin) listCreatorEdges() []string { return splitNames(o.creatorEdges) }

func splitNames(encoded string) []string {
	if encoded == "" {
		return nil
	}
	return strings.Split(encoded, "\x00")
}

func joinNames(names []string) string {
	slices.Sort(names)
	return strings.Join(slices.Compact(names), "\x00")
}

// creatorFinder dates the paths that the finished job of edge has used.
type creatorFinder struct {
	*scan
	edge *ninja.Edge
	// commands is nil, or has those of edge and its prerequisites.
	commands []commandInterval
}

// findEarliestStart returns the earliest start of the last commands of edge and its prerequisites, all of which must have ended.
func (s *scan) findEarliestStart(edge *ninja.Edge) int64 {
	state := &s.edges[edge.Index]
	if state.earliestStart == 0 {
		state.earliestStart = cmp.Or(s.findLastInterval(edge).startTime, math.MaxInt64)
		for _, inputs := range s.listInputs(edge) {
			for _, input := range inputs {
				if input.Producer != nil {
					state.earliestStart = min(state.earliestStart, s.findEarliestStart(input.Producer))
				}
			}
		}
	}
	return state.earliestStart
}

// listCreators returns the names of those edges among commands that were running when the path name got status.
func (f *creatorFinder) listCreators(name string, status fileStatus) (names []string) {
	timeNs, earliestStart := status.changeTime, f.findEarliestStart(f.edge)
	if timeNs >= earliestStart && status.kind == kindDirectory {
		timeNs = cmp.Or(readBirthTime(f.files.descriptor, name), timeNs)
	}
	if timeNs < earliestStart || f.isGenerated(name) {
		return nil
	}
	if f.commands == nil {
		isNeeded := map[*ninja.Edge]bool{f.edge: true}
		f.addNeededEdges(f.edge, isNeeded)
		for edge := range isNeeded {
			f.commands = append(f.commands, f.findLastInterval(edge))
		}
	}
	for _, command := range f.commands {
		if command.containsTime(timeNs) {
			names = append(names, command.edge.GetName())
		}
	}
	return names
}

// findListingOrigin returns the origin of the listing name with kinds.
func (f *creatorFinder) findListingOrigin(name string, kinds listing) pathOrigin {
	creators := f.listCreators(name, f.files.statLink(name))
	created, other := listing{}, listing{}
	for entry, kind := range kinds {
		if names := f.listCreators(name+entry, f.files.statLink(name+entry)); len(names) > 0 {
			creators, created[entry] = append(creators, names...), kind
		} else if !f.files.containsListing(name) {
			other[entry] = kind
		}
	}
	return pathOrigin{creatorEdges: joinNames(creators), createdEntries: encodeListing(created), otherEntries: encodeListing(other)}
}

// listRunVersions returns the versions of all that the finished job t has used, listed or missed, with their origins.
func (r *scheduler) listRunVersions(t *task) []pathVersion {
	finder := creatorFinder{scan: r.scan, edge: t.Edge}
	versions := slices.Concat(t.run.versions, finder.listListingVersions(t.run))
	if !t.run.isObserved() {
		return versions
	}
	// Another run of mkdir -p keeps the birth time of a directory.
	directoryCreators := map[string]string{}
	if previousRun := r.edges[t.Index].history.run; previousRun != nil {
		for index := range listVersionIndexes(previousRun) {
			if version := &r.state.versions[index]; version.isDirectory() && version.creatorEdges != "" {
				directoryCreators[version.path] = version.creatorEdges
			}
		}
	}
	for index := range versions {
		version := &versions[index]
		if version.fingerprint > changedFingerprint && !isListing(version.path) && !strings.HasSuffix(version.path, searchedSuffix) {
			version.creatorEdges = joinNames(finder.listCreators(version.path, r.versions.statLink(r.files, version.path, t.run)))
		}
		if version.creatorEdges == "" && version.isDirectory() {
			version.creatorEdges = directoryCreators[version.path]
		}
	}
	return versions
}

func (r *jobRun) isObserved() bool { return r.result.IsRemote || len(r.inheritedPaths) > 0 }

// hasConsumedPaths reports whether a later command has consumed a temporary path of run, which may be nil.
func (s *state) hasConsumedPaths(run *pb.NinjaRun) bool {
	if run.GetIsObserved() {
		for index := range listVersionIndexes(run) {
			if s.versions[index].isConsumed {
				return true
			}
		}
	}
	return false
}

// addRequiredCreators extends requiredCreators by those of the edges that must run although Ninja would not run them. It reports whether there are new ones.
func (s *scan) addRequiredCreators() bool {
	oldCount := len(s.requiredCreators)
	for _, t := range s.tasks {
		state := &s.edges[t.Index]
		if !state.hasAdditionalReason || !s.state.hasConsumedPaths(state.history.run) {
			continue
		}
		// Another run of a creator would destroy the user's edit of one of its files.
		isRequired, isExcluded := map[string]bool{}, map[string]bool{t.GetName(): true}
		for index := range listVersionIndexes(state.history.run) {
			version, status := s.state.versions[index], s.versions[index].status
			isEdited := version.creatorEdges != "" && s.hasEditedFile(version, status, state.history.run)
			for _, name := range version.listCreatorEdges() {
				if isEdited {
					isExcluded[name] = true
				} else if version.isConsumed {
					isRequired[name] = true
				}
			}
		}
		maps.DeleteFunc(isRequired, func(name string, _ bool) bool { return isExcluded[name] })
		for name := range isRequired {
			s.requiredCreators[name] = t.GetName()
		}
	}
	return len(s.requiredCreators) > oldCount
}

// hasEditedFile reports whether the temporary file of version, which has status, or one in its listing was written after run,
// and no command explains that.
func (s *scan) hasEditedFile(version pathVersion, status fileStatus, run *pb.NinjaRun) bool {
	for entry := range decodeListing(version.createdEntries) {
		if status := s.files.statLink(version.path + entry); status.kind == kindRegular && status.time > run.EndTimeNs &&
			!slices.ContainsFunc(s.graph.Edges, func(edge *ninja.Edge) bool { return s.findLastInterval(edge).containsTime(status.changeTime) }) {
			return true
		}
	}
	return status.kind == kindRegular && version.fingerprint != changedFingerprint && !s.matchesVersion(version, status)
}

// planTargets is addTargets, followed by further scans until the plan has all required creators. It returns the last scan.
func (s *scan) planTargets(targets []*ninja.Node) (*scan, error) {
	err := s.addTargets(targets)
	for err == nil && s.addRequiredCreators() {
		next := s.newScan()
		next.requiredCreators, next.acceptedRuns = s.requiredCreators, append(s.acceptedRuns, next.acceptedRuns...)
		s, err = next, next.addTargets(targets)
	}
	return s, err
}
