package ninjabuild

import (
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"allstop/internal/build/commandclassifier"
	"allstop/internal/exec/intercept"
)

// cacheRecorder gets the paths of a command behind a compiler cache or distributor, except for those of its entries, locks and logs, which
// every other compilation changes. A hit or a compilation elsewhere hides the compiler's searches, so the paths only add to the depfile and
// the include path.
type cacheRecorder struct {
	*recorder
	caches *commandclassifier.Caches
}

func (r *cacheRecorder) HandlePath(tid int, name string, effect intercept.Effect) error {
	cleanName := path.Clean(name) + "/"
	// ccache also creates the ancestors of its directories.
	if slices.ContainsFunc(r.caches.StoragePaths, func(storagePath string) bool {
		return strings.HasPrefix(cleanName, storagePath+"/") || strings.HasPrefix(storagePath, cleanName)
	}) {
		return nil
	}
	// Of a program whose own files are unknown, only the programs that it starts count.
	program, _ := os.Readlink("/proc/" + strconv.Itoa(tid) + "/exe") // A thread that has been killed uses no path.
	if effect&intercept.Executes == 0 && r.caches.HasUnknownFiles(path.Base(program)) {
		return nil
	}
	return r.recorder.HandlePath(tid, name, effect)
}
