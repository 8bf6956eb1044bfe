package exclusion

import (
	"path"
	"runtime"
	"slices"

	"allstop/internal/base/filestamp"
)

// ListWithheldFiles returns those of the regular files at the real paths names that may not leave this machine. The directories of
// names, and furtherDirectories, may be build directories. Unlike a Tracker of a build, it creates no record, and without a rule walks nothing.
func ListWithheldFiles(root string, names, furtherDirectories []string) (withheld []string) {
	if runtime.GOOS != "linux" {
		return nil // Only there does Allstop run local commands.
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
		return nil
	}
	t.Refresh()
	w = t.newWalk()
	// Without any build there is no taint, and no need for a watch on each excluded file.
	hasBuilds := len(t.buildDirectories.listPaths()) > 0 || slices.ContainsFunc(t.ruleDirectories.listPaths(), hasSharedRecord)
	for _, name := range names {
		if t.isTracking() && (w.isExcludedFile(name) || hasBuilds && t.FindTaint(name, filestamp.ReadStamp(name)) != "") {
			withheld = append(withheld, name)
		}
	}
	return withheld
}
