package workspace

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
)

// Exclusions holds the rules of the .allstopignore files in one directory and above it. The zero value has none.
// Its paths are absolute and clean.
type Exclusions struct{ rules []ignoreRule }

// EnterDirectory returns the exclusions of directory, given those of its parent.
func (e Exclusions) EnterDirectory(directory string) (Exclusions, error) {
	prefix := strings.TrimSuffix(directory, "/") + "/"
	rules, err := readIgnoreFile(prefix+allstopIgnoreName, ignoreFile{prefix: prefix, isAllstop: true})
	if errors.Is(err, fs.ErrNotExist) {
		return e, nil
	}
	return Exclusions{slices.Concat(e.rules, rules)}, err
}

// ExcludesPath reports whether a rule excludes an entry of the directory.
func (e Exclusions) ExcludesPath(entryPath string, isDirectory bool) bool {
	rule, _ := findRules(e.rules, entryPath, isDirectory)
	return rule != nil && !rule.isNegated
}
