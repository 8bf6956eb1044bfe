package userfiles

import (
	"path"
	"strings"

	"allstop/internal/client/exclusion"
)

// RuleSearch is ReadRules for paths that become known one at a time. It is not safe for concurrent use.
type RuleSearch struct {
	tracker *exclusion.Tracker
	policy  *policy
	// isRead is the set of the directories that FindBuildDirectories has had.
	isRead map[string]bool
}

// NewRuleSearch takes a tracker that has been passed to ReadRules.
func NewRuleSearch(tracker *exclusion.Tracker) *RuleSearch {
	namedPolicy := newPolicy(tracker.SearchExternalPath)
	namedPolicy.handleSkippedDirectory = tracker.ReadDirectoryRules
	return &RuleSearch{tracker, namedPolicy, map[string]bool{}}
}

// SearchPath reads the rules above the absolute path name, and those that earlier builds in its ancestors have found.
// With includesNested, it also reads those below name or beside it, as for a path in a command line.
func (s *RuleSearch) SearchPath(name string, includesNested bool) {
	if s.tracker.ReadRulesAbove(name); includesNested {
		s.policy.revealNamedPath(name, false)
	}
	for directory := path.Clean(resolveDirectory(name) + "/"); !s.isRead[directory]; directory = path.Dir(directory) {
		s.isRead[directory] = true
		s.tracker.FindBuildDirectories(directory)
	}
}

// ListWordPaths returns the paths that word, an argument or a variable, may name.
// Unless includesLocal is set, it omits the relative ones that stay below the working directory.
func ListWordPaths(word string, includesLocal bool) []string {
	paths := listNamedPaths(word)
	if includesLocal {
		for part := range strings.FieldsFuncSeq(word, func(character rune) bool { return strings.ContainsRune(`=,:@"`, character) }) {
			paths = append(paths, part)
		}
	}
	return paths
}
