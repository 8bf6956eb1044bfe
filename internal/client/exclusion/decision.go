package exclusion

import (
	"path"
	"runtime"

	"allstop/internal/base/filestamp"
)

// ListWithheldFiles returns those of the regular files at the real paths names that may not leave this machine. The directories of
// names, and furtherDirectories, may be build directories. Unlike a Tracker of a build, it writes nothing, and without a rule walks nothing.
func ListWithheldFiles(root string, names, furtherDirectories []string) (withheld []string) {
	if runtime.GOOS != "linux" {
		return nil // Only there does Allstop run local commands.
	}
	t := &Tracker{}
	t.initialize(record{isReadOnly: true})
	defer t.Close()
	t.roots.addPath(root)
	w := t.newWalk()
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
	for _, name := range names {
		if t.isTracking() && (w.isExcludedFile(name) || t.FindTaint(name, filestamp.ReadStamp(name)) != "") {
			withheld = append(withheld, name)
		}
	}
	return withheld
}
