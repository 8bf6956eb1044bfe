package workspace

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"

	"allstop/internal/base/filestamp"
)

// Exclusions holds the rules of the .allstopignore files in one directory and above it. The zero value has none.
// Its paths are absolute and clean.
type Exclusions struct{ rules []ignoreRule }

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
	return Exclusions{slices.Concat(e.rules, rules)}, err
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
func (e Exclusions) IsEmpty() bool { return len(e.rules) == 0 }

// HasSameRules reports whether e and other have equal rules from the same directories.
func (e Exclusions) HasSameRules(other Exclusions) bool {
	return reflect.DeepEqual(e.rules, other.rules)
}

// ExcludesPath reports whether a rule excludes an entry of the directory.
func (e Exclusions) ExcludesPath(entryPath string, isDirectory bool) bool {
	rule, _ := findRules(e.rules, entryPath, isDirectory)
	return rule != nil && !rule.isNegated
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
