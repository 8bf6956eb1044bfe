package ninjabuild

import (
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"allstop/internal/base/filestamp"
	"allstop/internal/language/ninja"
)

// changedFingerprint matches no file. It stands for a version that a command has used, and that is gone.
const changedFingerprint = 1

// unreliableSignature matches no status. It stands for a file whose content can change while its status stays.
const unreliableSignature = 1

// versionCache shares the results of lstat among jobs that overlap in time, and those of hashContent among all. It is safe for concurrent use.
type versionCache struct {
	entries       sync.Map
	contentHashes filestamp.Cache[uint64]
	// reliableDevices maps a device to the result of filestamp.HasReliableTimes.
	reliableDevices sync.Map
	projects        projectCache
}

func (c *versionCache) hasReliableTimes(files *directory, name string, status fileStatus) bool {
	isReliable, isKnown := c.reliableDevices.Load(status.device)
	if !isKnown {
		isReliable = filestamp.HasReliableTimes(files.resolvePath(name))
		c.reliableDevices.Store(status.device, isReliable)
	}
	return isReliable.(bool)
}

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
			if isListing(name) {
				continue
			}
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
	return versions
}

// readVersion returns the version of a path that run has used.
func (c *versionCache) readVersion(files *directory, name string, run *jobRun) pathVersion {
	status := c.statLink(files, name, run)
	switch {
	case run.generatedInputs[name]:
		// findVersionReason ignores its changes, so objects and libraries need not be read again.
		return pathVersion{path: name, fingerprint: computeFingerprint(status)}
	case run.hasMissedChange(name, status):
		return pathVersion{path: name, fingerprint: changedFingerprint}
	}
	return c.computeVersion(files, name, status)
}

// hasMissedChange reports whether status is that of a later version of name than the one that the command has used.
func (r *jobRun) hasMissedChange(name string, status fileStatus) bool {
	switch {
	case !status.exists():
		return true
	case status.kind == kindDirectory:
		return false
	case min(status.time, status.changeTime) > r.getInputTime():
		return true
	}
	// Old times prove nothing: mv and cp -p keep the modification time, and the rename of a parent directory keeps the ctime too.
	return r.result.HasChanged != nil && r.result.HasChanged(name, status.getStamp())
}

// listGeneratedInputs returns the set of the absolute paths of those declared inputs of edge that another edge writes.
func (s *scan) listGeneratedInputs(edge *ninja.Edge) map[string]bool {
	generated := map[string]bool{}
	for _, input := range slices.Concat(edge.Inputs, edge.ImplicitInputs) {
		if input.Producer != nil && !input.Producer.IsPhony() {
			generated[ninja.ResolvePath(s.files.path, input.Path)] = true
		}
	}
	return generated
}

// computeVersion returns a version that also reveals an edit that keeps the size and modification time of a file.
func (c *versionCache) computeVersion(files *directory, name string, status fileStatus) pathVersion {
	version := pathVersion{path: name, fingerprint: computeFingerprint(status)}
	if status.kind == kindRegular {
		version.signature = status.computeSignature()
		if !c.hasReliableTimes(files, name, status) {
			version.signature, version.contentHash = unreliableSignature, files.hashInput(name, status)
		} else if status.size <= maxHashedSize {
			// After an error, such as a change since status, the version matches only a file with the same signature.
			if hash, err := c.contentHashes.ComputeValue(files.resolvePath(name), status.getStamp(), hashFile); err == nil {
				version.contentHash = hash
			}
		}
	}
	if status.kind == kindLink {
		version.contentHash = files.hashLinkTarget(name, status)
	}
	return version
}

// hashLinkTarget returns 0 unless name is a symbolic link that still has status.
func (d *directory) hashLinkTarget(name string, status fileStatus) uint64 {
	target, err := os.Readlink(d.resolvePath(name))
	if err != nil || d.statLink(name) != status {
		return 0
	}
	return mixHash(uint64(kindLink), xxhash.Sum64String(target))
}

// matchesVersion reads the file only if its ctime or inode alone has changed, as after a new hard link or in a new container.
func (b *build) matchesVersion(version pathVersion, status fileStatus) bool {
	if isListing(version.path) {
		return b.hashListing(version.path, b.files.readListing(version.path)) == version.fingerprint
	} else if computeFingerprint(status) != version.fingerprint {
		return status.kind == kindLink && version.contentHash != 0 && version.contentHash == b.files.hashLinkTarget(version.path, status)
	}
	return version.signature == 0 || version.signature == status.computeSignature() ||
		version.contentHash != 0 && version.contentHash == b.files.hashInput(version.path, status)
}

// hasOutdatedObservation reports whether the paths that a node has observed are those of another command line.
func (h *edgeHistory) hasOutdatedObservation() bool {
	return h.run.GetIsObserved() && h.run.CommandHash != h.commandHash
}

// listObservedPaths returns what the last run of edge on the pool has used or missed, so that a local run can inherit those dependencies.
// It leaves out the discovered inputs, which the next depfile replaces.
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
		switch {
		case isDiscovered[version.path] || strings.HasSuffix(version.path, searchedSuffix):
		case version.fingerprint == 0 && !s.files.containsPath(version.path) && s.files.statFile(version.path).kind == kindDirectory:
			// The run has missed the directory, so it is unknown what the command looks up there. All names in it count.
			s.files.walkFiles(version.path, func(name string, entry fs.DirEntry) {
				if entry.IsDir() {
					paths = append(paths, name+"/")
				}
			})
		default:
			paths = append(paths, version.path)
		}
	}
	return paths
}
