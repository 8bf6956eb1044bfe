package userfiles

import "allstop/internal/store/workspace"

// excludedTreeRules computes the rules for the links in excluded directories, which lookups do not enter. It serves one pass of scanLinks.
type excludedTreeRules struct {
	isRuleDirectory map[string]bool
	directories     map[*pathNode]directoryRules
}

type directoryRules struct {
	exclusions workspace.Exclusions
	// hasInnerRules is set if one of the .allstopignore files is itself in an excluded directory.
	hasInnerRules bool
}

func newExcludedTreeRules(ruleDirectories []string) excludedTreeRules {
	r := excludedTreeRules{map[string]bool{}, map[*pathNode]directoryRules{}}
	for _, directory := range ruleDirectories {
		r.isRuleDirectory[directory] = true
	}
	return r
}

// findLinkAccess returns the argument parent of addLinkAliases, or nil unless link is in an excluded directory and has rules there.
func (r excludedTreeRules) findLinkAccess(link *pathNode) *directoryAccess {
	if access := link.parent.getAccess(); access != nil && !access.isExcluded() {
		return nil
	}
	rules := r.readRules(link.parent)
	if !rules.hasInnerRules && !rules.excludesAnyType(link.path) {
		return nil
	}
	return &directoryAccess{spellings: []spelling{{exclusions: rules.exclusions}}, isPrivateName: func(string) bool { return false }}
}

func (d directoryRules) excludesAnyType(path string) bool {
	return d.exclusions.ExcludesPath(path, true) || d.exclusions.ExcludesPath(path, false)
}

func (r excludedTreeRules) readRules(directory *pathNode) directoryRules {
	rules, isKnown := r.directories[directory]
	if isKnown || directory == nil {
		return rules
	}
	mergeSpellings := func(spellings []spelling) {
		for _, spelled := range spellings {
			rules.exclusions, _ = rules.exclusions.MergeRules(spelled.exclusions)
		}
	}
	if access := directory.getAccess(); access != nil && !access.isExcluded() {
		mergeSpellings(access.spellings)
	} else {
		rules = r.readRules(directory.parent)
		mergeSpellings(directory.listAliases())
		// Only a wildcard matches this invalid name. It repeats the exclusion of the directory, and selects no link.
		if rules.excludesAnyType(directory.path + "/\x00") {
			rules = directoryRules{}
		}
		if r.isRuleDirectory[directory.path] {
			// An .allstopignore that cannot be read would exclude only its directory.
			rules.exclusions, _ = rules.exclusions.EnterDirectory(directory.path)
			rules.hasInnerRules = true
		}
	}
	r.directories[directory] = rules
	return rules
}
