package ninjabuild

import (
	"os"
	"path"
	"path/filepath"
	"slices"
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

// computeFingerprint returns a hash of the kind, permissions, size and modification time in status.
// For a directory it covers only the kind.
func computeFingerprint(status fileStatus) uint64 {
	if status.kind == kindMissing || status.kind == kindDirectory {
		return uint64(status.kind)
	}
	return mixHash(uint64(status.kind), uint64(status.permissions), uint64(status.size), uint64(status.time))
}

// listVersions returns what a successful command has used or missed. It leaves out the inputs that edges generate.
func (c *versionCache) listVersions(files *directory, run *jobRun) (versions []pathVersion) {
	isOwn, isReplaced := map[string]bool{}, map[string]bool{}
	for _, name := range append([]string{run.job.Depfile, run.job.ResponseFile}, run.job.Outputs...) {
		isOwn[ninja.ResolvePath(files.path, name)] = true
	}
	usedPaths := run.result.UsedPaths
	if !run.isObserved {
		usedPaths, versions = append(c.listNamedInputs(files, run), usedPaths...), c.listSearchedDirectories(files, run)
		slices.Sort(usedPaths)
		usedPaths = slices.Compact(usedPaths)
	}
	for _, name := range run.result.MissedPaths {
		if !isOwn[name] {
			versions = append(versions, pathVersion{path: name})
		}
	}
	for _, name := range usedPaths {
		if isOwn[name] || run.isGeneratedInput[name] {
			continue
		}
		if status := c.statLink(files, name, run); c.hasMissedChange(files, run, name, status, isReplaced) {
			versions = append(versions, pathVersion{path: name, fingerprint: changedFingerprint})
		} else {
			versions = append(versions, c.computeVersion(files, name, status))
		}
	}
	return versions
}

// listNamedInputs returns the existing paths that the manifest and the depfile give for run, and the targets of the links among them.
func (c *versionCache) listNamedInputs(files *directory, run *jobRun) (paths []string) {
	for _, name := range slices.Concat(run.discovered, run.sources) {
		status := c.statLink(files, name, run)
		if status.exists() {
			paths = append(paths, name)
		}
		if status.kind == kindLink {
			if target, err := filepath.EvalSymlinks(files.resolvePath(name)); err == nil {
				paths = append(paths, target)
			}
		}
	}
	return paths
}

// hasMissedChange reports whether status may be that of a later version of name than the one that run has used.
// isReplaced is the cache of isReplacedDuringRun.
func (c *versionCache) hasMissedChange(files *directory, run *jobRun, name string, status fileStatus, isReplaced map[string]bool) bool {
	switch {
	case !status.exists():
		return true
	case status.kind == kindDirectory:
		return false
	case min(status.time, status.changeTime) > run.getInputTime():
		return true
	// Old times prove nothing: mv and cp -p keep the modification time, and the rename of a parent directory keeps the ctime too.
	case run.result.HasChanged != nil:
		return run.result.HasChanged(name, status.getStamp())
	}
	return c.isReplacedDuringRun(files, name, run, isReplaced)
}

// isReplacedDuringRun reports whether a rename may have changed the meaning of the path name since the start of run. cache is keyed by path.
func (c *versionCache) isReplacedDuringRun(files *directory, name string, run *jobRun, cache map[string]bool) bool {
	if base := path.Base(name); base == "." || base == ".." || base == "/" {
		return false
	}
	isReplaced, isKnown := cache[name]
	if !isKnown {
		// A new entry sets both times of a directory, and a rename only the change time. So does a new hard link to a file.
		status, startTime := c.statLink(files, name, run), run.getInputTime()
		isReplaced = status.changeTime > startTime && (status.kind == kindDirectory && status.time <= startTime || status.kind != kindDirectory && !status.hasOtherLinks) ||
			c.isReplacedDuringRun(files, path.Dir(name), run, cache)
		cache[name] = isReplaced
	}
	return isReplaced
}

// splitInputs returns jobRun.sources and jobRun.isGeneratedInput.
func (s *scan) splitInputs(edge *ninja.Edge) (sources []string, isGenerated map[string]bool) {
	isGenerated = map[string]bool{}
	for _, input := range slices.Concat(edge.Inputs, edge.ImplicitInputs) {
		if input.Producer == nil || input.Producer.IsPhony() {
			sources = append(sources, input.Path)
		} else {
			isGenerated[ninja.ResolvePath(s.files.path, input.Path)] = true
		}
	}
	return sources, isGenerated
}

// isGenerated reports whether an edge has name as an output, in its absolute or relative spelling.
func (b *build) isGenerated(name string) bool {
	absolutePath := ninja.ResolvePath(b.files.path, name)
	relativePath, _ := filepath.Rel(b.files.path, absolutePath)
	for _, node := range [...]*ninja.Node{b.graph.FindNode(relativePath), b.graph.FindNode(absolutePath)} {
		if node != nil && node.Producer != nil && !node.Producer.IsPhony() {
			return true
		}
	}
	return false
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
