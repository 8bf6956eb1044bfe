package ninjabuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"allstop/internal/client"
	"allstop/internal/durablefile"
	"allstop/internal/pb"
)

const (
	// stagingDirectoryCount limits the contention of downloads for the kernel's lock of a directory.
	stagingDirectoryCount = 8
	// maxQueuedReportCount lets downloads run ahead of a large one.
	maxQueuedReportCount = 1024
	// loaderCachePath changes whenever any library is installed. The libraries that a command loads are recorded themselves.
	loaderCachePath = "/etc/ld.so.cache"
)

// collector applies the reports of one build to the user's files and to the state, in the order of the build's log.
type collector struct {
	*Round
	state     *state
	startTime time.Time
	omissions *omissionIndex
	// isValid is cleared once an edge has succeeded without an omitted file that it looked for. Later results may derive from that one.
	isValid, isComplete bool
	successCount        int
	// changeCounts holds, by the index of a file, the value of successCount after its last change.
	changeCounts map[int]int
	// readers holds the records of this build that have read each generated file.
	readers map[int][]*pb.NinjaRecord
	// dependencyIndexes caches resolveDependency, until a change may have given a link another target.
	dependencyIndexes map[string][]int
}

// WriteOutputs writes the outputs of each edge when it finishes, and returns once the submitted build has ended. isComplete
// is false if some edges need another round, so that the result of this build is not that of the invocation.
func (r *Round) WriteOutputs(ctx context.Context, pool Pool) (isComplete bool, err error) {
	c := &collector{
		Round: r, state: r.driver.state, startTime: time.Unix(0, r.summary.ScanTimeNs), isValid: true, isComplete: true,
		omissions: newOmissionIndex(r.summary.Roots, slices.Concat(r.summary.Omissions, r.unusedDirectories)), changeCounts: map[int]int{}, readers: map[int][]*pb.NinjaRecord{},
		dependencyIndexes: map[string][]int{},
	}
	c.state.isModified = true
	reports := make(chan *report, maxQueuedReportCount)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.receiveReports(ctx, pool, reports) })
	group.Go(func() error {
		for received := range reports {
			if err := c.applyReport(received); err != nil {
				return fmt.Errorf("write the outputs of %s: %w", received.edge.Outputs[0], err)
			}
		}
		return nil
	})
	err = group.Wait()
	return c.isComplete, cmp.Or(err, os.RemoveAll(c.state.getPath("staging")))
}

func (c *collector) receiveReports(ctx context.Context, pool Pool, reports chan<- *report) error {
	defer close(reports)
	if err := os.MkdirAll(c.state.getPath("staging"), 0o700); err != nil {
		return err
	}
	durablefile.SpreadSubdirectories(c.state.getPath("staging"))
	downloads := &downloader{pool: pool, permits: make(chan struct{}, concurrentDownloadCount)}
	var decodeErr error
	_, err := pool.WatchBuild(ctx, &pb.WatchBuildRequest{Build: c.summary.Build, Logs: true, Follow: true}, func(progress *pb.BuildProgress) {
		var batch []*report
		for _, line := range progress.Lines {
			if line.Attachment == nil || decodeErr != nil {
				continue
			}
			var received *report
			if received, decodeErr = decodeReport(line.Attachment, c.summary); decodeErr != nil {
				continue
			}
			if received.edge != nil {
				received.stagingPrefix = c.state.getPath(fmt.Sprintf("staging/%d-%d/%d-%d-", c.summary.Build, line.Sequence%stagingDirectoryCount, line.Shard, line.Sequence))
				downloads.addReport(ctx, received)
			}
			batch = append(batch, received)
		}
		downloads.startBatches(ctx)
		for _, received := range batch {
			select {
			case reports <- received:
			case <-ctx.Done():
			}
		}
	})
	return cmp.Or(decodeErr, err)
}

func (c *collector) applyReport(r *report) error {
	if r.edge == nil {
		c.isComplete = false
		return nil
	}
	if err := r.waitForDownloads(); err != nil {
		return err
	}
	name := r.edge.Outputs[0]
	record := &pb.NinjaRecord{DurationMs: c.state.Records[name].GetDurationMs()}
	delete(c.state.Records, name)
	omission := c.omissions.findOmission(&r.accesses)
	if used := listUsedPlaceholders(c.summary.Placeholders, &r.accesses); omission == "" && len(used) > 0 {
		c.state.addNeededPaths(used)
		c.driver.options.Announce(fmt.Sprintf("%s needs %s, which Git ignores. It runs again with that.", name, strings.Join(used, ", ")))
		c.isComplete, c.isValid = false, c.isValid && !r.isSuccess
		return nil
	}
	if slices.Contains(c.unusedDirectories, omission) {
		// The edge has no record now, so the next round uploads everything.
		c.driver.options.Announce(fmt.Sprintf("%s needs %s, which no edge has used before. It runs again with that directory.", name, omission))
		c.isComplete, c.isValid = false, c.isValid && !r.isSuccess
		return nil
	} else if omission != "" {
		c.driver.options.Announce(fmt.Sprintf("%s needs %s, which is not uploaded. It runs on this machine from now on.", name, omission))
		c.state.LocalEdges[name], c.isComplete, c.isValid = omission, false, c.isValid && !r.isSuccess
		c.state.Records[name] = c.newLocalRecord(r, omission)
		return nil
	}
	if !c.isValid {
		return nil
	}
	if !r.isSuccess {
		c.driver.outcomes[name] = outcomeFailed
		return nil
	}
	if r.isCached {
		c.driver.cachedCount++
	} else {
		record.DurationMs = uint32(r.durationMs)
	}
	c.successCount++
	isOwn, err := c.applyChanges(r, record)
	if err != nil {
		return err
	}
	return c.recordAccesses(r, record, isOwn)
}

// applyChanges returns the paths that belong to the edge.
func (c *collector) applyChanges(r *report, record *pb.NinjaRecord) (isOwn map[string]bool, err error) {
	isOutput, isOwn := map[string]bool{}, map[string]bool{r.edge.Depfile: true, r.edge.ResponseFile: true}
	var outputs []*pb.NinjaFile
	for _, output := range r.edge.Outputs {
		index := c.state.addFile(c.state.resolveOutput(output))
		if file := c.state.Files[index]; !isOutput[file.Path] {
			isOutput[file.Path], isOwn[file.Path], outputs = true, true, append(outputs, file)
		}
	}
	var sideOutputs []int
	isChanged := !r.edge.Restat
	for changeIndex, change := range r.changes {
		index, err := c.applyChange(change, r.getStagingPath(changeIndex))
		if err != nil {
			return nil, err
		}
		if file := c.state.Files[index]; !isOwn[change.Path] && !change.GetDirectory() {
			sideOutputs, file.IsDependency = append(sideOutputs, index), file.IsDependency || !file.IsGenerated
		}
		// An undeclared file that keeps its content is still an input.
		keepsContent := change.GetFile() != nil && c.changeCounts[index] != c.successCount
		isOwn[change.Path], isChanged = isOwn[change.Path] || !keepsContent, isChanged || isOutput[change.Path]
	}
	// An output may have come into being as the parent of a change, or below a new link.
	c.state.examineFiles(outputs, false)
	record.SideOutputs = encodeIndexes(sideOutputs)
	if c.driver.outcomes[r.edge.Outputs[0]] = outcomeUnchanged; isChanged {
		c.driver.outcomes[r.edge.Outputs[0]] = outcomeChanged
	}
	return isOwn, nil
}

func (c *collector) applyChange(change *pb.TreeEntry, stagingPath string) (index int, err error) {
	if source := c.state.findFile(change.Path); isRegular(source) && !source.IsGenerated {
		uploaded := source.Content
		if c.state.examineFiles([]*pb.NinjaFile{source}, true); !slices.Equal(uploaded, source.Content) {
			return 0, &client.ProgramError{Err: fmt.Errorf("both the command and you have changed %s, which keeps your version; build again", change.Path)}
		}
	}
	if err := c.writeEntry(change, stagingPath); err != nil {
		return 0, err
	}
	index = c.state.addFile(change.Path)
	file, content := c.state.Files[index], append([]byte(change.GetLink()), change.GetFile().GetDigest()...)
	if !slices.Equal(content, file.Content) {
		c.changeCounts[index] = c.successCount
		for _, reader := range c.readers[index] {
			reader.Generation = c.state.Generation - 1
		}
	}
	if change.GetFile() == nil || file.Kind != kindMissing && !isRegular(file) {
		clear(c.dependencyIndexes)
	}
	wasListed := !file.IsGenerated && file.Kind != kindMissing
	info, _ := os.Lstat(change.Path) // A removed path has none.
	c.state.updateFile(file, info, classifyFile(info), content)
	file.IsGenerated, file.ReplicaGroup = !wasListed, change.GetFile().GetReplicaGroup()
	if listing := c.state.findFile(getParent(change.Path) + "/"); listing != nil && wasListed && info == nil {
		c.state.examineFiles([]*pb.NinjaFile{listing}, false)
	}
	if libraryInterface := c.state.findFile(change.Path + interfaceSuffix); libraryInterface != nil {
		c.state.examineFiles([]*pb.NinjaFile{libraryInterface}, false)
	}
	return index, nil
}

// writeEntry gives a file the present time, so that outputs are newer than their inputs.
func (c *collector) writeEntry(change *pb.TreeEntry, stagingPath string) error {
	existing, err := os.Lstat(change.Path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = os.MkdirAll(getParent(change.Path), 0o777)
	case err != nil:
		return err
	case existing.IsDir() && change.GetDirectory():
		return c.setPermissions(change.Path, change.DirectoryPermissions)
	case existing.IsDir() || change.GetFile() == nil:
		err = os.RemoveAll(change.Path)
	}
	switch {
	case err != nil || change.GetDeleted():
		return err
	case change.GetDirectory():
		return cmp.Or(os.Mkdir(change.Path, 0o777), c.setPermissions(change.Path, change.DirectoryPermissions))
	case change.GetFile() == nil:
		return os.Symlink(change.GetLink(), change.Path)
	}
	if err := cmp.Or(touchFile(stagingPath), c.setPermissions(stagingPath, change.GetFile().Permissions), os.Rename(stagingPath, change.Path)); !errors.Is(err, syscall.EXDEV) {
		return err
	}
	// The sources are on another file system than the build directory.
	content, err := os.ReadFile(stagingPath)
	info, statErr := os.Stat(stagingPath)
	if err := cmp.Or(err, statErr); err != nil {
		return err
	}
	return durablefile.ReplaceFile(change.Path, content, info.Mode())
}

// setPermissions does nothing if permissions is 0. Commands have the umask 022, so it grants nothing to a class that cannot
// read the state directory, which has the user's umask.
func (c *collector) setPermissions(path string, permissions uint32) error {
	if permissions == 0 {
		return nil
	}
	info, err := os.Stat(c.state.getPath(""))
	if err != nil {
		return err
	}
	deniedReads := 0o044 &^ info.Mode()
	return os.Chmod(path, fs.FileMode(permissions).Perm()&^(deniedReads|deniedReads>>1|deniedReads>>2))
}

// resolveDependency returns what state.appendDependency appends for filePath. Most edges use the same few links, such as /bin/sh.
func (c *collector) resolveDependency(filePath string) []int {
	indexes, isCached := c.dependencyIndexes[filePath]
	if !isCached {
		indexes = c.state.appendDependency(nil, filePath, c.startTime)
		// Any new file may complete a dangling link.
		if isDangling := c.state.Files[indexes[0]].Kind == kindLink; !isDangling {
			c.dependencyIndexes[filePath] = indexes
		}
	}
	return indexes
}

// recordAccesses leaves an edge out of date if it read a file that another edge changed without being ordered before it.
func (c *collector) recordAccesses(r *report, record *pb.NinjaRecord, isOwn map[string]bool) error {
	// The calls must follow the order of the fingerprints.
	fingerprints := r.accesses.HostFingerprints
	appendPaths := func(indexes []int, paths []string, suffix string) []int {
		indexes = slices.Grow(indexes, len(paths))
		for _, accessed := range paths {
			var fingerprint uint64
			if len(fingerprints) > 0 {
				fingerprint, fingerprints = fingerprints[0], fingerprints[1:]
			}
			if isOwn[accessed] || accessed == loaderCachePath {
				continue
			}
			indexes = append(indexes, c.resolveDependency(accessed+suffix)...)
			if file := c.state.Files[indexes[len(indexes)-1]]; fingerprint != 0 && !slices.Contains(file.HostFingerprints, fingerprint) {
				file.HostFingerprints = append(file.HostFingerprints, fingerprint)
			}
		}
		return indexes
	}
	dependencies := c.state.substituteInterfaces(appendPaths(nil, r.accesses.Found, ""), r.edge.LinkedLibraries)
	isStale := false
	for _, index := range dependencies {
		isStale = isStale || c.changeCounts[index] > r.precedingCount
		if file := c.state.Files[index]; file.IsGenerated && isRegular(file) && c.changeCounts[index] == 0 {
			c.readers[index] = append(c.readers[index], record)
		}
	}
	dependencies = appendPaths(dependencies, r.accesses.Listed, "/")
	record.FailedLookups = encodeIndexes(appendPaths(appendPaths(nil, r.accesses.Missing, ""), r.accesses.NonDirectories, ""))
	err := c.state.addRecord(r.edge, record, dependencies, c.startTime)
	if isStale {
		record.Generation--
	}
	return err
}
