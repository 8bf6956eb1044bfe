package ninjabuild

import (
	"maps"
	"path"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// A later edge may remove or change a path that an earlier one has used, which does not make the earlier one out of date.

// changeCause says who has changed a path. The values are in the order of increasing evidence for a command.
type changeCause uint8

const (
	causeUser changeCause = iota
	// causeUnknown makes the creators of a temporary path and its edge run again, which gives the right output for either cause.
	causeUnknown
	causeCommand
)

// changeReview attributes the changes of used paths to commands.
type changeReview struct {
	*attribution
	// commands are those that no node has observed.
	commands []commandInterval
	// removalPatterns caches listRemovalPatterns, and listings readListing.
	removalPatterns map[*ninja.Edge][]string
	listings        map[string]listing
	// run is under review. It is the last of edge.
	edge *ninja.Edge
	run  *pb.NinjaRun
}

// hasReviewableChange reports whether a command may explain why the path of version now has status.
func (s *scan) hasReviewableChange(version pathVersion, status fileStatus) bool {
	switch {
	case version.fingerprint <= changedFingerprint:
		return false
	case !status.exists():
		return true
	}
	return (isListing(version.path) || version.creatorEdges != "") && !s.matchesVersion(version, status)
}

// markEarlierChanges precedes a plan, whose jobs cannot explain these changes.
func (s *scan) markEarlierChanges() {
	for index := range s.versions {
		s.versions[index].isChangedBeforePlan = s.hasReviewableChange(s.state.versions[index], s.versions[index].status)
	}
}

// acceptPathChanges updates the last runs of all edges for what commands and the remote jobs of the plan have done to their paths.
func (a *attribution) acceptPathChanges(commands []commandInterval) {
	isChanged := make([]bool, len(a.state.versions))
	for index, version := range a.state.versions {
		if !a.hasBegun {
			isChanged[index] = a.hasReviewableChange(version, a.versions[index].status)
		} else if version.fingerprint != 0 {
			isChanged[index] = a.hasReviewableChange(version, a.files.statLink(version.path))
		}
	}
	if !slices.Contains(isChanged, true) {
		return
	}
	c := changeReview{attribution: a, commands: commands, removalPatterns: map[*ninja.Edge][]string{}, listings: map[string]listing{}}
	for _, c.edge = range a.graph.Edges {
		if c.run = a.findLastRun(c.edge); c.run == nil {
			continue
		}
		replacements, isEarlierRun := map[uint32][]pathVersion{}, c.run == a.edges[c.edge.Index].history.run
		for index := range listVersionIndexes(c.run) {
			if !isChanged[index] || isEarlierRun && int(index) < len(a.versions) && a.versions[index].isChangedBeforePlan {
				continue
			}
			if replacement := c.reviewVersion(a.state.versions[index]); !slices.Contains(replacement, a.state.versions[index]) {
				replacements[index] = replacement
			}
		}
		a.replaceVersions(c.run, replacements)
	}
}

// reviewVersion returns what replaces version, whose path has changed: itself, another version or none.
func (c *changeReview) reviewVersion(version pathVersion) []pathVersion {
	name, status, isTemporary := path.Clean(version.path), c.files.statLink(version.path), version.creatorEdges != ""
	present, cause := pathVersion{path: version.path}, causeUser
	switch {
	case version.isDirectory() && !status.exists() && c.isRemovedByJob(c.edge, name):
		cause = causeCommand
	case !c.run.IsObserved && !version.isDirectory() || c.isGenerated(name):
	case !status.exists():
		cause = c.findRemovalCause(name, version.listCreatorEdges())
	case isListing(version.path):
		return []pathVersion{c.reviewListing(version)}
	default:
		present = new(versionCache).computeVersion(c.files, name, status)
		cause = c.findWriteCause(present, status)
	}
	switch {
	case cause == causeUser:
		return []pathVersion{version}
	case cause == causeUnknown:
		present.fingerprint = changedFingerprint
	case !isTemporary && (version.isDirectory() || strings.HasSuffix(version.path, searchedSuffix)):
		return nil
	}
	present.creatorEdges, present.isConsumed = version.creatorEdges, isTemporary
	return []pathVersion{present}
}

// listCandidates returns the commands that may have changed a path after run, and until changeTime.
func (c *changeReview) listCandidates(changeTime int64) (candidates []commandInterval) {
	for _, command := range c.commands {
		if command.edge != c.edge && command.startTime <= changeTime && command.endTime >= c.run.InputTimeNs && !c.needsEdge(c.edge, command.edge) {
			candidates = append(candidates, command)
		}
	}
	return candidates
}

// isLaterEdge reports whether other, which may be nil, needs the edge under review.
func (c *changeReview) isLaterEdge(other *ninja.Edge) bool {
	return other != nil && c.needsEdge(other, c.edge)
}

// mayConsumePath reports whether a change by other leaves the edge up to date. That by a prerequisite never does.
func (c *changeReview) mayConsumePath(other *ninja.Edge, isTemporary bool) bool {
	return other != nil && (isTemporary && !c.needsEdge(c.edge, other) || c.isLaterEdge(other))
}

// findRemovalCause is for the missing path name. creators is empty unless that is temporary.
func (c *changeReview) findRemovalCause(name string, creators []string) changeCause {
	isTemporary := len(creators) > 0
	if name = ninja.ResolvePath(c.files.path, name); c.mayConsumePath(c.findRemoteWriter(name, fileStatus{}), isTemporary) {
		return causeCommand
	}
	candidates := c.listCandidates(c.files.findChangeTime(name, fileStatus{}))
	for _, command := range candidates {
		if _, isKnown := c.removalPatterns[command.edge]; !isKnown && command.edge != nil {
			c.removalPatterns[command.edge] = listRemovalPatterns(c.files.path, command.edge.GetVariable("command"))
		}
		if matchesAncestor(c.removalPatterns[command.edge], name) && c.mayConsumePath(command.edge, isTemporary) {
			return causeCommand
		}
	}
	switch isRecreated := slices.ContainsFunc(creators, c.hasRunAgain); {
	case !isTemporary, isRecreated && len(candidates) == 0:
		return causeUser
	case c.run.FollowsConsumedPaths && !isRecreated && len(candidates) > 0:
		return causeCommand
	}
	// Even without candidates a command may be the cause, since Ninja logs none that fails or is interrupted.
	return causeUnknown
}

// hasRunAgain reports whether the edge with the first output name has started after run.
func (c *changeReview) hasRunAgain(name string) bool {
	node := c.graph.FindNode(name)
	return node != nil && node.Producer != nil && node.Producer != c.edge && c.findLastInterval(node.Producer).startTime > c.run.InputTimeNs
}

// findWriteCause is for a temporary file that now has the version present and status.
func (c *changeReview) findWriteCause(present pathVersion, status fileStatus) changeCause {
	if c.isLaterEdge(c.findRemoteWriter(present.path, status)) {
		return causeCommand
	}
	cause := causeUser
	for _, command := range c.listCandidates(status.changeTime) {
		if command.containsTime(status.changeTime) && c.isLaterEdge(command.edge) {
			if cause = causeUnknown; hasExplicitWrite(command.edge.GetVariable("command"), path.Base(present.path)) || c.isRecurringWrite(present) {
				return causeCommand
			}
		}
	}
	return cause
}

// isRecurringWrite reports whether the file was overwritten with the content of present after the previous run too.
func (c *changeReview) isRecurringWrite(present pathVersion) bool {
	previousRun := c.edges[c.edge.Index].history.run
	return previousRun != nil && present.contentHash != 0 && slices.ContainsFunc(listVersions(previousRun, c.state.versions), func(previous pathVersion) bool {
		return previous.isConsumed && previous.path == present.path && previous.contentHash == present.contentHash
	})
}

// reviewListing returns what replaces version, the listing of a directory that still exists.
func (c *changeReview) reviewListing(version pathVersion) pathVersion {
	if c.listings[version.path] == nil {
		c.listings[version.path] = c.files.readListing(version.path)
	}
	kinds, present := c.listings[version.path], version
	if present.fingerprint = c.hashListing(version.path, kinds); kinds == nil {
		return version
	}
	created, other := decodeListing(version.createdEntries), decodeListing(version.otherEntries)
	recorded := maps.Clone(other)
	maps.Copy(recorded, created)
	// restored is the present listing without the changes that commands may have made.
	restored, cause := maps.Clone(kinds), causeCommand
	for entry, kind := range recorded {
		if kinds[entry] != kindMissing {
			continue
		}
		var creators []string
		if created[entry] != kindMissing {
			creators = version.listCreatorEdges()
		}
		if entryCause := c.findRemovalCause(version.path+entry, creators); entryCause != causeUser {
			restored[entry], cause, present.isConsumed = kind, min(cause, entryCause), present.isConsumed || len(creators) > 0
			delete(other, entry)
		}
	}
	if present.otherEntries = encodeListing(other); c.files.containsListing(version.path) {
		if !c.mayHaveChangedEntries(version.path, kinds) {
			present.fingerprint = changedFingerprint
		}
		return present
	}
	if len(restored) == len(kinds) {
		return version
	}
	// A later edge that removes entries may also add some, as by a rename.
	maps.DeleteFunc(restored, func(entry string, _ fileKind) bool {
		return recorded[entry] == kindMissing && c.mayBeAddedByLaterEdge(version.path+entry)
	})
	if cause == causeUnknown || c.hashListing(version.path, restored) != c.hashListing(version.path, recorded) {
		present.fingerprint = changedFingerprint
	}
	return present
}

// mayBeAddedByLaterEdge reports whether a later edge has reported the path name, or names it and was running at its last change.
func (c *changeReview) mayBeAddedByLaterEdge(name string) bool {
	status := c.files.statLink(name)
	return c.isLaterEdge(c.findRemoteWriter(name, status)) || slices.ContainsFunc(c.commands, func(command commandInterval) bool {
		return command.containsTime(status.changeTime) && c.isLaterEdge(command.edge) && containsWord(command.edge.GetVariable("command"), path.Base(name))
	})
}

// mayHaveChangedEntries reports whether commands explain the listing name, which is in the build directory and now has kinds.
// Commands leave undeclared files there so often that each change during one counts as its own.
func (c *changeReview) mayHaveChangedEntries(name string, kinds listing) bool {
	isDuringCommand := func(timeNs int64) bool {
		return slices.ContainsFunc(c.commands, func(command commandInterval) bool { return command.containsTime(timeNs) })
	}
	for entry, kind := range kinds {
		// The directories of outputs are created before their commands start.
		if kind != kindRegular || !c.isCountedEntry(name, entry) {
			continue
		}
		if birthTime := readBirthTime(c.files.descriptor, name+entry); birthTime > max(c.stateTime, c.run.InputTimeNs) && !isDuringCommand(birthTime) {
			if status := c.files.statLink(name + entry); !isDuringCommand(status.changeTime) && !c.isChangedByRemoteJob(name+entry, status) {
				return false
			}
		}
	}
	// Ninja's own files also set the time of the top level.
	changeTime, isTopLevel := c.files.statLink(name).changeTime, name == c.files.path+"/"
	return c.hasBegun || slices.ContainsFunc(c.commands, func(command commandInterval) bool { return isTopLevel || changeTime <= command.endTime })
}
