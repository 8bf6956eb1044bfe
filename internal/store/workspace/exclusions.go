package workspace

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"allstop/internal/base/filestamp"
)

// Exclusions holds the rules of the .allstopignore files in one directory and above it. The zero value has none.
// Its paths are absolute and clean.
type Exclusions struct {
	rules []ignoreRule
	// mergedRules holds further rule lists. A negation affects only its own list.
	mergedRules [][]ignoreRule
}

// EnterDirectory returns the exclusions of directory, given those of its parent.
func (e Exclusions) EnterDirectory(directory string) (Exclusions, error) {
	prefix := strings.TrimSuffix(directory, "/") + "/"
	rules, err := readIgnoreFile(prefix+allstopIgnoreName, ignoreFile{prefix: prefix, isAllstop: true})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		// The rules of a dangling link are unknown.
		if _, err := os.Lstat(prefix + allstopIgnoreName); err != nil {
			return e, nil //nolint:nilerr // The directory has no such file.
		}
	}
	return e.mapRuleLists(func(outerRules []ignoreRule) []ignoreRule { return slices.Concat(outerRules, rules) }), err
}

func (e Exclusions) mapRuleLists(convert func([]ignoreRule) []ignoreRule) Exclusions {
	result := Exclusions{rules: convert(e.rules)}
	for _, rules := range e.mergedRules {
		result, _ = result.MergeRules(Exclusions{rules: convert(rules)})
	}
	return result
}

// RemoveWildcardFor returns e without a rule such as a/** that excludes directory. It stands for that directory, and names none of its links.
func (e Exclusions) RemoveWildcardFor(directory string) Exclusions {
	isWildcard := func(rule ignoreRule) bool {
		return rule.isAnchored && !rule.isNegated && len(rule.pattern) > 0 && rule.pattern[len(rule.pattern)-1].kind == tokenAnyText
	}
	if !slices.ContainsFunc(e.rules, isWildcard) && len(e.mergedRules) == 0 {
		return e
	}
	return e.mapRuleLists(func(rules []ignoreRule) []ignoreRule {
		if rule, _ := findRules(rules, directory, true); rule != nil && isWildcard(*rule) {
			return slices.DeleteFunc(slices.Clone(rules), func(other ignoreRule) bool { return isSameRule(other, *rule) })
		}
		return rules
	})
}

// ReadIgnoreStamp returns the stamp of the .allstopignore in directory, or that of its target if it is a link that has one.
func ReadIgnoreStamp(directory string) filestamp.Stamp {
	path := strings.TrimSuffix(directory, "/") + "/" + allstopIgnoreName
	info, err := os.Lstat(path)
	if err != nil {
		return filestamp.Stamp{}
	}
	if targetInfo, err := os.Stat(path); err == nil {
		info = targetInfo
	}
	return filestamp.NewStamp(info)
}

// HasIgnoreFileAbove reports whether the absolute path or one of its ancestors is a directory with an .allstopignore.
func HasIgnoreFileAbove(path string) bool {
	if _, err := os.Lstat(filepath.Join(path, allstopIgnoreName)); err == nil {
		return true
	}
	return path != filepath.Dir(path) && HasIgnoreFileAbove(filepath.Dir(path))
}

// IsEmpty reports whether there is no rule.
func (e Exclusions) IsEmpty() bool { return len(e.rules) == 0 && len(e.mergedRules) == 0 }

// MergeRules returns exclusions of all that e or other excludes, and whether other has a rule list that e lacks.
func (e Exclusions) MergeRules(other Exclusions) (merged Exclusions, isChanged bool) {
	for _, rules := range append(slices.Clip(other.mergedRules), other.rules) {
		isEqual := func(existing []ignoreRule) bool { return slices.EqualFunc(existing, rules, isSameRule) }
		if len(rules) > 0 && !isEqual(e.rules) && !slices.ContainsFunc(e.mergedRules, isEqual) {
			e.mergedRules, isChanged = append(slices.Clip(e.mergedRules), rules), true
		}
	}
	return e, isChanged
}

func isSameRule(a, b ignoreRule) bool {
	return *a.ignoreFile == *b.ignoreFile && a.isAnchored == b.isAnchored && a.isNegated == b.isNegated &&
		a.isDirectoryOnly == b.isDirectoryOnly && a.admitsCredential == b.admitsCredential && slices.Equal(a.pattern, b.pattern)
}

// CountRuleLists returns the number of rule lists that MergeRules has added.
func (e Exclusions) CountRuleLists() int { return len(e.mergedRules) }

// RebaseRules returns rules that exclude below targetPath what e excludes below linkPath, and reports whether one of them is anchored.
// The result does not depend on the parts of linkPath that no rule distinguishes. targetPath is empty for "/".
func (e Exclusions) RebaseRules(linkPath, targetPath string) (rebased Exclusions, hasAnchoredRule bool) {
	origin := &ignoreFile{prefix: targetPath + "/", isAllstop: true}
	rebased = e.mapRuleLists(func(rules []ignoreRule) (rebasedRules []ignoreRule) {
		for _, rule := range rules {
			linkPrefix := rule.prefix
			if rule.ignoreFile = origin; !rule.isAnchored {
				rebasedRules = append(rebasedRules, rule)
				continue
			}
			for _, suffix := range rule.pattern.listSuffixes((linkPath + "/")[len(linkPrefix):]) {
				// The last matching rule decides, so an earlier duplicate has no effect. A cycle of links would add them without bound.
				rebasedRules = slices.DeleteFunc(rebasedRules, func(other ignoreRule) bool {
					return other.isAnchored && other.isDirectoryOnly == rule.isDirectoryOnly && slices.Equal(other.pattern, suffix)
				})
				rule.pattern = suffix
				rebasedRules, hasAnchoredRule = append(rebasedRules, rule), true
			}
		}
		return rebasedRules
	})
	return rebased, hasAnchoredRule
}

// ReleasesFile reports whether the last rule that matches an entry of the directory is a negation without a wildcard.
func (e Exclusions) ReleasesFile(entryPath string) bool {
	rule, _ := findRules(e.rules, entryPath, false)
	return rule != nil && rule.admitsCredential
}

// ExcludesPath reports whether a rule excludes an entry of the directory.
func (e Exclusions) ExcludesPath(entryPath string, isDirectory bool) bool {
	isExcluded := func(rules []ignoreRule) bool {
		rule, _ := findRules(rules, entryPath, isDirectory)
		return rule != nil && !rule.isNegated
	}
	return isExcluded(e.rules) || slices.ContainsFunc(e.mergedRules, isExcluded)
}

// MayExcludeBelow reports whether a rule can match a path below directory, whose exclusions are e.
func (e Exclusions) MayExcludeBelow(directory string) bool {
	prefix := strings.TrimSuffix(directory, "/") + "/"
	hasMatch := func(rules []ignoreRule) bool {
		return slices.ContainsFunc(rules, func(rule ignoreRule) bool {
			return !rule.isNegated && (!rule.isAnchored || len(rule.pattern.listSuffixes(strings.TrimPrefix(prefix, rule.prefix))) > 0)
		})
	}
	return hasMatch(e.rules) || slices.ContainsFunc(e.mergedRules, hasMatch)
}

// readAncestorExclusions returns the rules of the .allstopignore files above the absolute path directory. It fails if they exclude it.
func readAncestorExclusions(directory string) (Exclusions, error) {
	parent := filepath.Dir(directory)
	if parent == directory {
		return Exclusions{}, nil
	}
	outer, err := readAncestorExclusions(parent)
	if err != nil {
		return outer, err
	}
	if outer, err = outer.EnterDirectory(filepath.ToSlash(parent)); err == nil && outer.ExcludesPath(filepath.ToSlash(directory), true) {
		err = fmt.Errorf("an %s above %s excludes that directory, so it cannot hold a workspace", allstopIgnoreName, directory)
	}
	return outer, err
}
