package ninjabuild

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/language/ninja"
)

// The removal of a file that no prerequisite has created counts as the build's only if a node has reported it,
// or if a local command has spelled it out and was running at that time.

// removalPattern captures the arguments of rm, and those of its equivalents in `cmake -E`.
var removalPattern = regexp.MustCompile(`(?:(?:^|[;&|(\n])\s*(?:\S*/)?rm|\s-E\s+(?:rm|remove|remove_directory))\s([^;&|)\n]*)`)

// hasExplicitRemoval reports whether command spells out the removal of the path name or, if that is a listing, of the entries that match a glob.
// It compares only the last elements of paths, since command may change its working directory.
func hasExplicitRemoval(command, name string) bool {
	for _, match := range removalPattern.FindAllStringSubmatch(command, -1) {
		for argument := range strings.FieldsSeq(match[1]) {
			directory, pattern := path.Split(path.Clean(strings.Trim(argument, `'"`)))
			isMatch, _ := path.Match(pattern, path.Base(name)) // An invalid pattern matches nothing.
			if strings.ContainsAny(pattern, "*?[") {
				isMatch = (isMatch || isListing(name)) && path.Base(directory) == path.Base(path.Dir(name))
			}
			if isMatch {
				return true
			}
		}
	}
	return false
}

// isRemovedExplicitly reports whether a job that needs edge has removed the missing path name, or entries of the listing name.
func (a *attribution) isRemovedExplicitly(edge *ninja.Edge, name string) bool {
	isDependent, changeTime := map[*ninja.Edge]bool{edge: true}, a.files.findChangeTime(name, a.files.statLink(name))
	names := a.files.listMissingAncestors(name)
	if isListing(name) {
		for removedPath, remover := range a.remoteChanges.removedPaths {
			if path.Dir(removedPath) == path.Dir(name) && remover != edge && a.markDependents(remover, isDependent) {
				return true
			}
		}
	}
	return slices.ContainsFunc(names, func(name string) bool {
		if remover := a.remoteChanges.removedPaths[name]; remover != nil {
			return a.markDependents(remover, isDependent)
		}
		return slices.ContainsFunc(a.localJobs, func(job *task) bool {
			return job.wasRunningAt(changeTime) && hasExplicitRemoval(job.run.job.Command, name) && a.markDependents(job.Edge, isDependent)
		})
	})
}

// listMissingAncestors returns name, followed by the missing directories above it.
func (d *directory) listMissingAncestors(name string) []string {
	names := []string{name}
	for name = path.Dir(name); name != path.Dir(name) && !d.statLink(name).exists(); name = path.Dir(name) {
		names = append(names, name)
	}
	return names
}

// hasEntryChangedSince reports whether an entry of the listing name, which has kinds, may have been added or renamed at timeNs or later.
func (d *directory) hasEntryChangedSince(name string, kinds listing, timeNs int64) bool {
	for entry := range kinds {
		if d.statLink(name+entry).changeTime >= timeNs {
			return true
		}
	}
	return false
}
