package fileview

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/keyvalue"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/intercept"
)

// A test that is about to do what differs on a node from its client is ended, before that has any effect, and starts again on the client.

// getTestOptions returns nil unless the command is a test.
func (s *Session) getTestOptions() *pb.TestOptions {
	if s.userFiles == nil {
		return nil
	}
	return s.userFiles.Hints.TestOptions
}

// sendTestQuery fails if the client refuses the test's start, or with usesNetwork its use of the node's network.
func (s *Session) sendTestQuery(usesNetwork bool) (*pb.TestAnswer, error) {
	defer s.userFiles.waits.beginWait()()
	return s.userFiles.SendTestQuery(s.ctx, &pb.TestQuery{RunId: s.getTestOptions().GetRunId(), ExecutionId: s.executionID, NodeName: s.userFiles.NodeName, UsesNetwork: usesNetwork})
}

// prepareTest gives process the variables, ids and network of a test.
func (s *Session) prepareTest(process *command.Process) error {
	s.executionID, s.statuses = rand.Uint64(), newTestStatuses()
	answer, err := s.sendTestQuery(false)
	options := s.getTestOptions()
	s.toolEnvironment = answer.GetToolEnvironment()
	process.Env = keyvalue.SetEntries(s.toolEnvironment, process.Env...)
	process.TestEnv = keyvalue.SetEntries(answer.GetPrivateEnvironment(), process.Env...)
	process.Identity = &intercept.Identity{UserID: options.GetUserId(), GroupID: options.GetGroupId()}
	process.Test = &intercept.TestSandbox{Identity: *process.Identity, HasPrivateNetwork: options.GetHasPrivateNetwork()}
	return err
}

// GetToolEnvironment returns the variables that a test has besides those of its request, and that may be exported.
func (s *Session) GetToolEnvironment() []string { return s.toolEnvironment }

// checkNetworkUse returns an error if the command must not use the node's network.
func (s *Session) checkNetworkUse() (err error) {
	if s.getTestOptions() != nil && s.tracer != nil && !s.usedNetwork {
		_, err = s.sendTestQuery(true)
	}
	return err
}

// checkRename returns an error if a test's or an action's call with effect on e, which may be nil, is a rename or a link that fails with EXDEV
// only on a node, or only on the client.
func (s *Session) checkRename(e *entry, effect intercept.Effect) error {
	// The destination of a rename directly follows its source.
	source := s.renamedEntry
	if s.renamedEntry = nil; !s.movesForDifferences() || e == nil || effect&(intercept.Relinks|intercept.AddsHardLink) == 0 {
		return nil
	}
	separatesPaths := func(directory string) bool {
		return filetree.IsWithin(source.path, directory) != filetree.IsWithin(e.path, directory)
	}
	switch {
	case source != nil && (source.zone != e.zone || slices.ContainsFunc(s.getTestOptions().GetSeparateFileSystems(), separatesPaths)):
		return fmt.Errorf("it renames or links %s to %s, which are on two file systems", source.path, e.path)
	case effect&intercept.Reads == 0:
	case e.fact.GetKind() == pb.FileKind_FILE_KIND_DIRECTORY:
		return fmt.Errorf("it renames the directory %s, which a node can only copy", e.path)
	case source == nil:
		s.renamedEntry = e
	}
	return nil
}

// checkProcessPath returns an error if thread tid of a test lists /proc, or if e, which may be nil, belongs to a process other than the test's.
func (s *Session) checkProcessPath(tid int, e *entry, effect intercept.Effect) error {
	if s.getTestOptions() == nil || s.tracer == nil || e == nil || !filetree.IsWithin(e.path, "/proc") {
		return nil
	}
	if e.path == "/proc" && effect&intercept.Lists != 0 {
		return errors.New("it lists the processes of its machine")
	}
	name, _, _ := strings.Cut(strings.TrimPrefix(e.path, "/proc/"), "/")
	if pid, parseErr := strconv.Atoi(name); parseErr == nil {
		if _, err := os.Lstat(getSandboxPath(tid, "/proc/"+name)); pid < command.FirstProcessID || errors.Is(err, fs.ErrNotExist) && hasRoot(tid) {
			return fmt.Errorf("it uses process %d, which is not its own", pid)
		}
	}
	return nil
}

// hasRoot is false once thread tid has been killed.
func hasRoot(tid int) bool {
	_, err := os.Stat(getSandboxPath(tid, "/"))
	return err == nil
}

// checkDirectoryMode returns an error if a test examines e, which may be nil, and that is a directory of its project whose mode a node cannot show.
func (s *Session) checkDirectoryMode(e *entry) error {
	if s.getTestOptions() == nil || e == nil || e.fact.GetKind() != pb.FileKind_FILE_KIND_DIRECTORY || uint32(getPermissions(e.fact)) == e.fact.Permissions ||
		!slices.ContainsFunc(s.GetRoots(), func(root string) bool { return filetree.IsWithin(e.path, root) }) {
		return nil
	}
	return fmt.Errorf("it examines the directory %s, whose mode %#o a node cannot show", e.path, e.fact.Permissions)
}

// checkFirstWrite returns an error if thread tid of a test or an action is about to write the input e, which may be nil, while the test has it open or
// mapped. The write copies the file to the upper layer, and such a mapping would keep the old content.
func (s *Session) checkFirstWrite(tid int, e *entry, effect intercept.Effect) error {
	if !s.movesForDifferences() || e == nil || !isRegular(e.fact) || effect&intercept.Writes == 0 || e.isCopiedUp {
		return nil
	}
	// A new file at the path of a removed input is not a copy.
	if e.isCopiedUp = true; e.isNameReleased || s.statuses == nil && e.isRelinked {
		if _, err := os.Lstat(getSandboxPath(tid, e.path)); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	// The kernel may show the path in a layer, so only the name is compared. A process that has just exited has no files.
	suffix, processPattern := "/"+e.getName(), getSandboxPath(tid, "/proc")+"/[0-9]*"
	mappingLists, _ := filepath.Glob(processPattern + "/maps")
	descriptors, _ := filepath.Glob(processPattern + "/fd/*")
	if slices.ContainsFunc(mappingLists, func(name string) bool {
		mappings, _ := os.ReadFile(name)
		return strings.Contains(string(mappings), suffix+"\n")
	}) || slices.ContainsFunc(descriptors, func(name string) bool {
		target, _ := os.Readlink(name)
		return strings.HasSuffix(target, suffix)
	}) {
		return fmt.Errorf("it writes %s while it has that file open or mapped", e.path)
	}
	return nil
}

// CheckOutputs returns an error if a test or an edge, which must have ended, has left a file that its client cannot install as it is.
// The outputs of an action have no mode but the permission to execute.
func (s *Session) CheckOutputs() error {
	if s.getActionOptions() != nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unsentModes := fs.ModeSticky | fs.ModeSetuid | fs.ModeSetgid
	if s.getTestOptions() != nil {
		unsentModes |= fs.ModeNamedPipe | fs.ModeSocket
	}
	// ScanChanges reports the errors of the walk.
	return filepath.Walk(s.getUpperLayer(), func(layerPath string, info fs.FileInfo, _ error) error {
		name := strings.TrimPrefix(layerPath, s.getUpperLayer())
		if info == nil || name == "" || info.IsDir() && slices.Contains(temporaryDirectories, name) {
			return nil
		}
		var expectedModes fs.FileMode
		if info.IsDir() && s.userFiles.HasRemoteProgram() {
			expectedModes = convertModeBits(s.predictModeBits(name))
		}
		switch {
		case info.IsDir() && info.Mode()&unsentModes == expectedModes|fs.ModeSetgid && s.hasSetgidLayer():
		case info.Mode()&unsentModes != expectedModes:
			return fmt.Errorf("it leaves %q with the mode %v, which a node cannot send", name, info.Mode())
		case s.getTestOptions() != nil && info.Mode().IsRegular() && filestamp.CountLinks(info) > 1:
			return fmt.Errorf("it leaves the hard link %q, which a node cannot send", name)
		}
		return nil
	})
}

// hasSetgidLayer reports whether the command's directories may inherit the setgid bit from the node's own.
func (s *Session) hasSetgidLayer() bool {
	return (filestamp.ReadStamp(s.directory).Mode|filestamp.ReadStamp(filepath.Dir(s.top.layerNode.diskPath)).Mode)&setgidBit != 0
}

// A node adds up to maxCallOverhead to each call that it intercepts. A timeout stands if all calls explain less than 1/overheadDivisor of it.
const (
	maxCallOverhead = 100 * time.Microsecond
	overheadDivisor = 10
)

// ErrTimedOut is wrapped by the error of CheckTimeout.
var ErrTimedOut = errors.New("it timed out")

// CheckTimeout returns an error if interception may be why a test or an action, which has ended, has exceeded timeout. Only its client can then judge it.
func (s *Session) CheckTimeout(timeout time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Only a test under --label lacks a private network. A pass on the client would say nothing about its nodes.
	if !s.getTestOptions().GetHasPrivateNetwork() && (s.getActionOptions() == nil || s.getActionOptions().HasNoFallback || s.usedNetwork) {
		return nil
	}
	callCount := s.callCount
	if s.statuses != nil {
		callCount = max(callCount, s.statuses.translationCount)
	}
	if time.Duration(callCount)*maxCallOverhead >= timeout/overheadDivisor {
		return fmt.Errorf("%w after %d system calls, and a node intercepts each", ErrTimedOut, callCount)
	}
	return nil
}

// isTreeWalk reports whether a test or an action opens the directory e with effect as tar does, which fails if the directory changes while it reads the entries.
// The node has all files of an input root anyway, so any open of its directories counts.
func (s *Session) isTreeWalk(e *entry, effect intercept.Effect) bool {
	if s.isActionPath(e) {
		return effect&(intercept.Writes|intercept.Relinks) == 0
	}
	return (s.getTestOptions() != nil || s.getActionOptions() != nil) && effect&(intercept.FollowsLink|intercept.Writes|intercept.Relinks) == 0
}

// needsSeparateFile reports whether e is any file of a test, or a file in the roots of a command other than a known compiler, linker or archiver.
func (s *Session) needsSeparateFile(e *entry) bool {
	return s.getTestOptions() != nil || s.isActionPath(e) || e.isInRoot && !s.userFiles.Hints.IsRelocatable
}

// separateFile replaces the hard link of e to the file cache with a copy if needsSeparateFile holds, because gzip and others refuse a file with two links.
// The layer keeps the copy for later commands while such copies take at most a quarter of the capacity. No other action has the same path.
func (s *Session) separateFile(e *entry) error {
	if !s.needsSeparateFile(e) || !isRegular(e.fact) || e.layerNode.keptCopySize > 0 {
		return nil
	}
	defer s.userFiles.waits.beginWait()()
	if err := s.replaceWithCopy(e); err != nil {
		s.separatedEntries = append(s.separatedEntries, e)
		return err
	}
	if size := e.fact.Size + blockSize; !s.isActionPath(e) && s.store.layers.keptCopySize.Load()+size <= s.store.capacity/4 {
		e.layerNode.keptCopySize = size
		s.store.layers.addKeptCopySize(s.layer, size)
	} else {
		s.separatedEntries = append(s.separatedEntries, e)
	}
	return nil
}

func (s *Session) replaceWithCopy(e *entry) error {
	copyPath := s.store.newPath("file")
	defer os.Remove(copyPath)
	if err := copyFile(e.diskPath, copyPath); err != nil {
		return err
	}
	if err := errors.Join(os.Chmod(copyPath, getPermissions(e.fact)), filestamp.SetModificationTime(copyPath, e.fact.ModifiedNs), s.store.setOwner(copyPath)); err != nil {
		return err
	}
	return errors.Join(os.Rename(copyPath, e.diskPath), e.parent.layerNode.restoreTime())
}

// removeSeparatedFiles must precede the release of the layer.
func (s *Session) removeSeparatedFiles() {
	for _, e := range s.separatedEntries {
		_ = s.removeNode(e.parent.layerNode, e.getName()) // It marks the layer as damaged.
	}
}
