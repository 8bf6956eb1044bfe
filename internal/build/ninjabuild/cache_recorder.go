package ninjabuild

import (
	"path"
	"slices"
	"strings"

	"allstop/internal/exec/intercept"
)

// cacheRecorder gets the paths of a compilation behind ccache, except for the cache's own, which every other compilation changes.
// A hit shows the files that the cache hashes, but not the compiler's searches, so its paths only add to the depfile and the include path.
type cacheRecorder struct {
	*recorder
	storagePaths []string
}

func (r *cacheRecorder) HandlePath(tid int, name string, effect intercept.Effect) error {
	cleanName := path.Clean(name) + "/"
	// The cache also creates the ancestors of its directories.
	if slices.ContainsFunc(r.storagePaths, func(storagePath string) bool {
		return strings.HasPrefix(cleanName, storagePath+"/") || strings.HasPrefix(storagePath, cleanName)
	}) {
		return nil
	}
	return r.recorder.HandlePath(tid, name, effect)
}
