package ninjabuild

import (
	"path"
	"slices"
	"strings"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
)

// Nodes report absolute paths, which in a copy of a checkout are those of the original.

// relocateRuns adds to each run from another build directory the versions of the corresponding paths of this one.
// The original paths stay, since a manifest may name them.
func (b *build) relocateRuns() error {
	var relocatedRuns []*pb.NinjaRun
	for _, run := range b.state.runs {
		oldRoot, newRoot := string(run.Directory), b.files.path
		if oldRoot == "" || oldRoot == newRoot {
			continue
		}
		for path.Base(oldRoot) == path.Base(newRoot) && path.Dir(oldRoot) != "/" && path.Dir(newRoot) != "/" {
			oldRoot, newRoot = path.Dir(oldRoot), path.Dir(newRoot)
		}
		versions := listVersions(run, b.state.versions)
		for _, version := range slices.Clone(versions) {
			if !filetree.IsWithin(path.Clean(version.path), oldRoot) || strings.HasSuffix(version.path, searchedSuffix) {
				continue
			}
			// The roots may lie above the copied directory, and so cover paths that have no copy.
			if version.path = newRoot + strings.TrimPrefix(version.path, oldRoot); version.fingerprint == 0 || b.files.statLink(version.path).exists() {
				versions = append(versions, version)
			}
		}
		b.state.setVersions(run, versions)
		run.Directory, relocatedRuns = []byte(b.files.path), append(relocatedRuns, run)
	}
	return b.state.appendRuns(relocatedRuns...)
}
