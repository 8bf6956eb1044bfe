package ninjabuild

import (
	"strings"
	"sync"
	"time"

	"allstop/internal/ninja"
)

// changedFingerprint matches no file. It stands for a version that a command has used, and that is gone.
const changedFingerprint = 1

// versionCache shares the results of lstat among jobs that overlap in time. It is safe for concurrent use.
type versionCache struct{ entries sync.Map }

type cachedStatus struct {
	fileStatus
	readTime time.Time
}

// statLink returns a status from after the start of run.
func (c *versionCache) statLink(files *directory, name string, run *jobRun) fileStatus {
	if entry, found := c.entries.Load(name); found && entry.(*cachedStatus).readTime.After(run.startTime) {
		return entry.(*cachedStatus).fileStatus
	}
	entry := &cachedStatus{readTime: time.Now(), fileStatus: files.statLink(name)}
	c.entries.Store(name, entry)
	return entry.fileStatus
}

// listVersions returns what a successful command has used or missed, as far as that is known.
func (c *versionCache) listVersions(files *directory, run *jobRun) (versions []pathVersion) {
	if !run.result.IsRemote {
		for _, name := range run.inheritedPaths {
			if c.statLink(files, name, run).exists() {
				versions = append(versions, c.readVersion(files, name, run))
			} else {
				versions = append(versions, pathVersion{path: name})
			}
		}
		return append(versions, c.listSearchedDirectories(files, run)...)
	}
	isOwn := map[string]bool{}
	for _, name := range append([]string{run.job.Depfile, run.job.ResponseFile}, run.job.Outputs...) {
		isOwn[ninja.ResolvePath(files.path, name)] = true
	}
	for _, name := range run.result.MissedPaths {
		if !isOwn[name] {
			versions = append(versions, pathVersion{path: name})
		}
	}
	for _, name := range run.result.UsedPaths {
		if !isOwn[name] {
			versions = append(versions, c.readVersion(files, name, run))
		}
	}
	for _, name := range run.result.ListedPaths {
		// The names in the build directory depend on the order of edges.
		if name = strings.TrimSuffix(name, "/") + "/"; !strings.HasPrefix(name, files.path+"/") {
			versions = append(versions, c.readVersion(files, name, run))
		}
	}
	return versions
}

// readVersion returns the version of a path that run has used.
func (c *versionCache) readVersion(files *directory, name string, run *jobRun) pathVersion {
	status := c.statLink(files, name, run)
	isPlainDirectory := status.kind == kindDirectory && !strings.HasSuffix(name, "/")
	if !status.exists() || !isPlainDirectory && min(status.time, status.changeTime) > run.getInputTime() {
		return pathVersion{name, changedFingerprint}
	}
	return pathVersion{name, files.computeFingerprint(name, status)}
}

// listObservedPaths returns jobRun.inheritedPaths. It leaves out the discovered inputs, which the next depfile replaces.
func (s *scan) listObservedPaths(edge *ninja.Edge) (paths []string) {
	state := &s.edges[edge.Index]
	if state.history.run == nil || !state.history.run.IsObserved || state.history.run.CommandHash != state.history.commandHash {
		return nil
	}
	isDiscovered := map[string]bool{}
	for _, input := range state.discovered {
		isDiscovered[ninja.ResolvePath(s.files.path, input.Path)] = true
	}
	for _, version := range listVersions(state.history.run, s.state.versions) {
		if !isDiscovered[version.path] && !strings.HasSuffix(version.path, searchedSuffix) {
			paths = append(paths, version.path)
		}
	}
	return paths
}
