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
		return c.listSearchedDirectories(files, run)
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
	addVersion := func(name string) {
		status := c.statLink(files, name, run)
		version := pathVersion{name, files.computeFingerprint(name, status)}
		if !status.exists() || min(status.time, status.changeTime) > run.getInputTime() {
			version.fingerprint = changedFingerprint
		}
		versions = append(versions, version)
	}
	for _, name := range run.result.UsedPaths {
		if !isOwn[name] {
			addVersion(name)
		}
	}
	for _, name := range run.result.ListedPaths {
		// The names in the build directory depend on the order of edges.
		if name = strings.TrimSuffix(name, "/") + "/"; !strings.HasPrefix(name, files.path+"/") {
			addVersion(name)
		}
	}
	return versions
}
