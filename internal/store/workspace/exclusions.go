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

// RemoveTreeWildcards returns e without the rules, such as "a/**", that match directory and any path below it.
func (e Exclusions) RemoveTreeWildcards(directory string) Exclusions {
	// Only a wildcard matches the invalid name NUL.
	paths := []string{directory + "/\x00", directory + "/\x00/\x00", directory}
	return e.mapRuleLists(func(rules []ignoreRule) []ignoreRule {
		return slices.DeleteFunc(slices.Clone(rules), func(rule ignoreRule) bool {
			return !slices.ContainsFunc(paths, func(path string) bool {
				return len(path) >= len(rule.prefix) && !Exclusions{rules: []ignoreRule{rule}}.ExcludesPath(path, true)
			})
		})
	})
}

// RemoveInheritedRules returns e without the rules that match below linkPath only what they also match below its target targetPath.
func (e Exclusions) RemoveInheritedRules(linkPath, targetPath string) Exclusions {
	linkPrefix, targetPrefix := linkPath+"/", targetPath+"/"
	isInherited := func(rule ignoreRule) bool {
		coversTarget := !rule.isNegated && strings.HasPrefix(targetPrefix, rule.prefix)
		if !rule.isAnchored {
			return coversTarget
		}
		// A suffix does not depend on linkPath if a leading "**/" has matched all of that path.
		return !slices.ContainsFunc(rule.pattern.listSuffixes(linkPrefix[len(rule.prefix):]), func(suffix pattern) bool {
			return !coversTarget || rule.pattern[0].kind != tokenDirectories || len(suffix) < len(rule.pattern)-1
		})
	}
	return e.mapRuleLists(func(rules []ignoreRule) []ignoreRule { return slices.DeleteFunc(slices.Clone(rules), isInherited) })
}

// ExcludesPath reports whether a rule excludes an entry of the directory.
func (e Exclusions) ExcludesPath(entryPath string, isDirectory bool) bool {
	isExcluded := func(rules []ignoreRule) bool {
		rule, _ := findRules(rules, entryPath, isDirectory)
		return rule != nil && !rule.isNegated
	}
	return isExcluded(e.rules) || slices.ContainsFunc(e.mergedRules, isExcluded)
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
