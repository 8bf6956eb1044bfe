package exclusion

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/filestamp"
	"allstop/internal/language/ninja"
)

// These methods serve a build that learns its paths while it runs, and so may not learn them again in the next invocation.

// ruleLinkDirectory has a link to each .allstopignore that has applied to a build directory. The walk of any project that contains it follows them.
const ruleLinkDirectory = stateDirectory + "/rules"

// ReadRulesAbove reads the rules that apply to the absolute path name, which may have links, and to its real path. Those of a directory include its own.
func (r *Rules) ReadRulesAbove(name string) { r.newWalk().readRulesAbove(name) }

// ReadInputRules is ReadRulesAbove for those of names that are outside the project, once for each. They may be relative to the build directory.
func (t *Tracker) ReadInputRules(names []string) {
	w := t.newWalk()
	for _, name := range names {
		if _, isRead := t.readInputs.Load(name); isRead {
			continue
		}
		if absolutePath := ninja.ResolvePath(t.record.directory, name); !t.isInProject(absolutePath) {
			w.readRulesAbove(absolutePath)
			t.readInputs.Store(name, nil)
		}
	}
}

func (w *walk) readRulesAbove(name string) {
	if name = w.resolvePath("/", name); !filestamp.ReadStamp(name).IsDirectory() {
		name = path.Dir(name)
	}
	w.findScope(name)
}

// ReadDirectoryRules reads the rules in and above directory, and none below it.
func (r *Rules) ReadDirectoryRules(directory string) {
	w := r.newWalk()
	w.findScope(w.resolvePath("/", directory))
}

// SearchExternalPath is AddExternalPath and Refresh without a walk of the project, and without a record of name.
func (r *Rules) SearchExternalPath(name string) {
	if !r.isInProject(name) {
		r.walker.mutex.Lock()
		defer r.walker.mutex.Unlock()
		r.newWalk().visitExternalPath(name)
	}
}

// CountRules returns the number of directories in which an .allstopignore has been found.
func (r *Rules) CountRules() int { return int(r.ruleDirectoryCount.Load()) }

// LinkRules durably records the rules that have been found, for readLinkedRules.
func (t *Tracker) LinkRules() error {
	directory := path.Join(t.record.directory, ruleLinkDirectory)
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return err
	}
	for _, ruleDirectory := range t.ruleDirectories.listPaths() {
		link := fmt.Sprintf("%s/%.8x", directory, sha256.Sum256([]byte(ruleDirectory)))
		if err := os.Symlink(path.Join(ruleDirectory, ignoreFileName), link); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return errors.Join(durablefile.SyncDirectory(directory), durablefile.SyncDirectory(path.Dir(directory)), durablefile.SyncDirectory(t.record.directory))
}

// readLinkedRules reads the rules that LinkRules has recorded in directory.
func (r *Rules) readLinkedRules(directory string) {
	entries, _ := os.ReadDir(path.Join(directory, ruleLinkDirectory)) // Most directories have none.
	for _, entry := range entries {
		r.ReadRulesAbove(path.Join(directory, ruleLinkDirectory, entry.Name()))
	}
}
