package exclusion

import (
	"fmt"
	"path"
	"runtime"
	"slices"

	"allstop/internal/base/filestamp"
)

// ListWithheldFiles returns those of the regular files at the real paths names that may not leave this machine. The directories of
// names, and furtherDirectories, may be build directories. Unlike a Tracker of a build, it creates no record, and without a rule walks nothing.
// The caller may send only content that it has hashed before the call. It fails for a file that a running command may or may not have written.
func ListWithheldFiles(root string, names, furtherDirectories []string) (withheld []string, err error) {
	if runtime.GOOS != "linux" {
		return nil, nil // Only there does Allstop run local commands.
	}
	t := &Tracker{}
	t.initialize(record{isReadOnly: true})
	defer t.Close()
	t.roots.addPath(root)
	w := t.newWalk()
	// A mount may have been left out because it does not respond.
	furtherDirectories = slices.DeleteFunc(slices.Clone(furtherDirectories), isMountPoint)
	for _, name := range names {
		furtherDirectories = append(furtherDirectories, path.Dir(name))
	}
	for _, directory := range furtherDirectories {
		w.findScope(directory)
		w.findBuildDirectories(directory)
	}
	if !t.isTracking() && len(t.externalPaths.listPaths()) == 0 {
		return nil, nil
	}
	t.Refresh()
	w = t.newWalk()
	// Without any build there is no taint, and no need for a watch on each excluded file.
	hasBuilds := len(t.buildDirectories.listPaths()) > 0 || slices.ContainsFunc(t.ruleDirectories.listPaths(), hasSharedRecord)
	for _, name := range names {
		if !t.isTracking() {
			break
		}
		isWithheld := w.isExcludedFile(name)
		if !isWithheld && hasBuilds {
			if isWithheld, err = t.isTaintedInScan(name); err != nil {
				return nil, err
			}
		}
		if isWithheld {
			withheld = append(withheld, name)
		}
	}
	return withheld, nil
}

// isTaintedInScan is FindTaint for a caller that has no equal result without the file, whereas a build runs the command on the client.
func (t *Tracker) isTaintedInScan(name string) (bool, error) {
	for {
		if reason := t.FindTaint(name, filestamp.ReadStamp(name)); reason != concurrentReason {
			return reason != "", nil
		} else if !t.queryForeignInvocations() {
			return false, fmt.Errorf("cannot tell an edit of %q from a copy of an excluded file: it has changed during a local command of another build, "+
				"which has read an excluded file or does not answer; add `!path` to %s to upload it, or a rule to leave it out", name, ignoreFileName)
		}
	}
}
