//go:build linux

package ninjaparity_test

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
)

// fixedTime is a modification time that commands set, and that is compared exactly.
var fixedTime = time.Unix(1_000_000_000, 0)

// ignoredPaths are the tools' own files, the scripts of the test, and the temporary file that a killed ar leaves.
var ignoredPaths = regexp.MustCompile(`^(out/\.allstop|out/\.ninja_(log|deps|lock)$|tools)|/st\w{6}$`)

type treeEntry struct {
	// description has the type, the permissions, and the digest of a file or the target of a link.
	description      string
	isDirectory      bool
	modificationTime time.Time
}

// tree is the state of a project, by path.
type tree map[string]treeEntry

func readTree(p *project) tree {
	entries := tree{}
	require.NoError(p.t, fs.WalkDir(os.DirFS(p.directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if ignoredPaths.MatchString(path) {
			return nil
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		var content string
		if info.Mode().IsRegular() {
			content = fmt.Sprintf("%x", sha256.Sum256([]byte(p.readFile(path))))[:12]
		} else if !info.IsDir() {
			content, err = os.Readlink(filepath.Join(p.directory, path))
		}
		entries[path] = treeEntry{fmt.Sprint(info.Mode(), " ", content, " ", info.ModTime().Equal(fixedTime)), info.IsDir(), info.ModTime()}
		return err
	}))
	return entries
}

// listDifferences describes each path whose type, permissions or content differ between the reference t and subject.
func (t tree) listDifferences(subject tree) (differences []string) {
	union := maps.Clone(t)
	maps.Copy(union, subject)
	for _, path := range slices.Sorted(maps.Keys(union)) {
		if expected, actual := t[path].description, subject[path].description; expected != actual {
			differences = append(differences, fmt.Sprintf("%s is %q, expected %q", path, actual, expected))
		}
	}
	return differences
}

// listWrittenFiles returns the sorted paths, other than directories, that are new or have another time than in before.
func (t tree) listWrittenFiles(before tree) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t)), func(path string) bool {
		return t[path].isDirectory || t[path].modificationTime.Equal(before[path].modificationTime)
	})
}

// compareTimes is time.Time.Compare for two files, and 0 if one is absent.
func (t tree) compareTimes(first, second string) int {
	if t[first].description == "" || t[second].description == "" {
		return 0
	}
	return t[first].modificationTime.Compare(t[second].modificationTime)
}
