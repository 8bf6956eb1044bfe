package userfiles

import (
	"os"
	"path/filepath"

	"allstop/internal/store/workspace"
)

// excludedTreeRules computes the rules for the links in excluded directories, which lookups do not enter. It serves one pass of scanLinks.
type excludedTreeRules struct {
	isRuleDirectory map[string]bool
	directories     map[*pathNode]workspace.Exclusions
}

func newExcludedTreeRules(ruleDirectories []string) excludedTreeRules {
	r := excludedTreeRules{map[string]bool{}, map[*pathNode]workspace.Exclusions{}}
	for _, directory := range ruleDirectories {
		r.isRuleDirectory[directory] = true
	}
	return r
}

// findLinkAccess returns the argument parent of addLinkAliases, or nil unless link is in an excluded directory and rules may apply to it.
func (r excludedTreeRules) findLinkAccess(link *pathNode) *directoryAccess {
	if access := link.parent.getAccess(); access != nil && !access.isExcluded() {
		return nil
	}
	rules := r.readRules(link.parent)
	if info, err := os.Stat(link.path); err == nil && !rules.ExcludesPath(link.path, info.IsDir()) {
		// Most links lead to a file and match no rule, so that addLinkAliases need not resolve them.
		if !info.IsDir() {
			return nil
		}
		// In an alias, such rules would only override the negations for the own path of the target.
		if targetPath, err := filepath.EvalSymlinks(link.path); err == nil {
			if rules = rules.RemoveInheritedRules(link.path, targetPath); rules.IsEmpty() {
				return nil
			}
		}
	}
	// maxAliasCount applies to all spellings but the first.
	return &directoryAccess{spellings: []spelling{{reason: ignoredReason}, {exclusions: rules}}, isPrivateName: func(string) bool { return false }}
}

func (r excludedTreeRules) readRules(directory *pathNode) workspace.Exclusions {
	rules, isKnown := r.directories[directory]
	if isKnown || directory == nil {
		return rules
	}
	mergeSpellings := func(spellings []spelling) {
		for _, spelled := range spellings {
			rules, _ = rules.MergeRules(spelled.exclusions)
		}
	}
	if access := directory.getAccess(); access != nil && !access.isExcluded() {
		mergeSpellings(access.spellings)
	} else {
		rules = r.readRules(directory.parent)
		mergeSpellings(directory.listAliases())
		// Such a wildcard repeats the exclusion of the directory, and selects no link.
		rules = rules.RemoveTreeWildcards(directory.path)
		if r.isRuleDirectory[directory.path] {
			// An .allstopignore that cannot be read would exclude only its directory.
			rules, _ = rules.EnterDirectory(directory.path)
		}
	}
	r.directories[directory] = rules
	return rules
}
