package fileview

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/intercept"
)

const (
	// maxLinkCount is the number of links after which the kernel fails a lookup.
	maxLinkCount = 40
	// maxDirectoryCount bounds Session.directories.
	maxDirectoryCount = 4096
	// maxTransferCount bounds the concurrent transfers of one command's inputs.
	maxTransferCount = 32
)

// zone is the origin of a path's content.
type zone uint8

const (
	// zoneAncestor is "/" or another ancestor of a root, and is a directory on every node.
	zoneAncestor zone = iota
	// zoneProvided is a tree or a user's file system, which the session's source provides.
	zoneProvided
	zoneHost
	// zonePrivate is not recorded: the command's own directories, hidden paths, and the kernel's file systems.
	zonePrivate
)

// entry is a path without links, as it was before the command changed anything.
type entry struct {
	// path is empty for "/".
	path     string
	parent   *entry
	children map[string]*entry
	zone     zone

	isDirectory bool
	link        string
	// fact is nil if the source has nothing at path. listing is nil unless the command has listed the directory.
	fact    *pb.FileFact
	listing []*pb.DirectoryEntry
	// node is what the tree has at path.
	node *filetree.Node
	// layerNode shows fact in the lower layer.
	layerNode *layerNode
	// diskPath is where the agent can read a file.
	diskPath string
	traceState
	// stamp and hostState describe a path on the node.
	stamp     filestamp.Stamp
	hostState string

	// isUsed is set once the entry is among the session's entries.
	isUsed bool
	// hasContent is set once the command has read the file, or listed the directory.
	hasContent bool
	// hasAllChildren is set once the lower layer has all children of a directory of a tree.
	hasAllChildren bool
	isExecuted     bool
	isWritten      bool
	// isRelinked is set if the command may have created or replaced the file at path, so that only the kernel knows its current type.
	isRelinked bool
	// mayBeRemoved is set if a call may have removed or renamed path or one of its ancestors. isKnownNonLink caches that the
	// command has created a file other than a link at path, and is valid only while mayBeRemoved is false.
	mayBeRemoved, isKnownNonLink bool
	// isNameReleased is set once a test may have removed or renamed the file of fact.
	isNameReleased bool
	// isCopiedUp is set once checkFirstWrite has examined the entry.
	isCopiedUp bool
	// hasRelinkedChild is set if the command may have added or removed an entry of the directory.
	hasRelinkedChild bool
	// isLocked is set once the command has used an advisory lock of the file of fact.
	isLocked bool
	// isTimeVisible is set once a call of the stat family may have returned the modification time of fact.
	isTimeVisible bool
	// isResolved is set once a lookup has ended at the entry.
	isResolved bool
	// hasPresentTime is set once refreshDirectoryTime has updated fact.
	hasPresentTime bool
	contentUse     contentUse
}

func (e *entry) getName() string { return e.path[len(e.parent.path)+1:] }
func (e *entry) exists() bool    { return e.isDirectory || e.fact != nil || e.stamp.Exists() }
func (e *entry) isFile() bool    { return isRegular(e.fact) || e.stamp.IsRegular() }

func isRegular(fact *pb.FileFact) bool { return fact.GetKind() == pb.FileKind_FILE_KIND_REGULAR }

func (e *entry) isExecutable() bool {
	return e != nil && e.isFile() && (e.stamp.Mode|e.fact.GetPermissions())&0o111 != 0
}

// usePath records and materializes everything that a system call of thread tid with
// effect on name needs. It returns the result of resolvePath.
func (s *Session) usePath(tid int, name string, effect intercept.Effect) (*entry, error) {
	e, err := s.resolvePath(tid, name, effect&intercept.FollowsLink != 0)
	if e == nil || err != nil {
		return nil, err
	}
	if err := cmp.Or(s.checkMetadataUse(e, effect), s.checkReplacedOutput(e, effect)); err != nil {
		return nil, err
	}
	s.trackLocks(e, effect)
	e.parent.hasRelinkedChild = e.parent.hasRelinkedChild || effect&intercept.Relinks != 0 || effect&(intercept.Creates|intercept.Writes) != 0 && !e.exists()
	if err := s.refreshDirectoryTimes(e, effect); err != nil {
		return nil, err
	}
	e.contentUse = e.contentUse.addEffect(effect)
	// The status of a further name is reported under that name.
	e.isTimeVisible = e.isTimeVisible || effect&intercept.AddsHardLink != 0
	e.isWritten = e.isWritten || effect&intercept.Writes != 0
	e.mayBeRemoved = e.mayBeRemoved || effect&intercept.Relinks != 0
	if !e.isRelinked && (effect&intercept.Relinks != 0 || effect&intercept.Creates != 0 && !e.exists()) {
		e.isRelinked = true
		clear(s.directories)
	}
	if e.zone == zoneHost && e.exists() {
		if effect&intercept.Writes != 0 {
			s.recordSideEffect("it wrote to " + strconv.Quote(e.path))
		} else if effect&intercept.Reads != 0 && e.hostState == specialState {
			s.recordSideEffect("it read the special file " + strconv.Quote(e.path))
		}
	}
	if e.isDirectory && (e.node != nil || s.isTreeWalk(e, effect)) && e.layerNode != nil && effect&intercept.Reads != 0 {
		if err := s.materializeChildren(e); err != nil {
			return nil, err
		}
	}
	if !e.hasContent && (e.isDirectory && effect&intercept.Lists != 0 || e.isFile() && effect&intercept.Reads != 0) {
		err = s.useContent(e)
	}
	if err == nil && effect&intercept.Executes != 0 {
		err = s.useInterpreter(tid, e)
	}
	return e, err
}

func (s *Session) useContent(e *entry) error {
	e.hasContent = true
	switch e.zone {
	case zoneProvided:
		if e.isDirectory {
			return s.materializeListing(e)
		}
	case zoneAncestor:
		if e != s.top && !s.isHostPath(e.path) {
			// The command has a directory of its own here, such as /tmp.
			return nil
		}
		e.stamp = filestamp.ReadStamp(cmp.Or(e.path, "/"))
		s.entries = append(s.entries, e)
		fallthrough
	case zoneHost:
		e.hostState = s.store.computeHostState(cmp.Or(e.path, "/"), e.stamp, true)
	case zonePrivate:
	}
	return nil
}

// useInterpreter calls usePath for the interpreter of e, which the kernel opens during execve without a separate system call.
func (s *Session) useInterpreter(tid int, e *entry) error {
	if e.isExecuted || e.stamp.Exists() && s.store.isDenied(e.path, e.stamp) {
		return nil
	}
	program := e.diskPath
	if e.isExecuted = true; e.isRelinked || e.isWritten || e.zone == zonePrivate || tid == 0 {
		// The file may have another interpreter at its next execution. Until this call returns, isExecuted ends a cycle of scripts.
		defer func() { e.isExecuted = false }()
		program = cmp.Or(getSandboxPath(tid, e.path), program)
	}
	var interpreter string
	if program == e.diskPath && e.layerNode != nil && e.layerNode.file != nil {
		// A file that cannot be opened has no interpreter.
		interpreter, _ = deriveResult(e.layerNode.file, program, "interpreter", func(file *os.File) (string, error) { return readInterpreter(file), nil })
	} else if file, err := openRegularFile(program); err == nil {
		interpreter = readInterpreter(file)
		file.Close()
	}
	if interpreter == "" {
		return nil
	}
	if interpreter[0] != '/' {
		interpreter = "/proc/self/cwd/" + interpreter
	}
	_, err := s.usePath(tid, interpreter, intercept.FollowsLink|intercept.Reads|intercept.Executes)
	return err
}

// resolvePath resolves the absolute path name as the kernel is about to, and marks each entry on the way as used. It
// returns nil if the lookup fails before the last component. tid is 0 before the command has a process.
func (s *Session) resolvePath(tid int, name string, followsLink bool) (*entry, error) {
	s.tracer.beginLookup(name)
	defer s.tracer.endExternalPath()
	// A compiler names the same few directories in thousands of calls.
	slash := strings.LastIndexByte(name, '/') + 1
	directory := s.directories[name[:slash]]
	if directory == nil {
		s.isWalkRepeatable = true
		var err error
		if directory, err = s.walkPath(tid, s.top, name[:slash], name[slash:], true); directory == nil {
			return nil, err
		}
		if s.isWalkRepeatable && s.tracer.isWalkRecorded() && len(s.directories) < maxDirectoryCount {
			s.directories[name[:slash]] = directory
		}
	}
	e, err := s.walkPath(tid, directory, name[slash:], "", followsLink)
	if e != nil {
		e.isResolved = true
	}
	return e, err
}

// walkPath is resolvePath for a name that is relative to current. nextName is a
// hint: the name that will be looked up below the result.
func (s *Session) walkPath(tid int, current *entry, name, nextName string, followsLink bool) (*entry, error) {
	for linkCount := 0; name != ""; {
		component, rest, hasSlash := strings.Cut(name, "/")
		if name = rest; component == "" || component == "." {
			continue
		}
		if !current.isDirectory && !current.isRelinked {
			return nil, nil
		}
		if component == ".." {
			s.tracer.leaveDirectory(current)
			current = current.parent
			continue
		}
		child, err := s.useChild(current, component, rest, nextName)
		if err != nil {
			return nil, err
		}
		s.isWalkRepeatable = s.isWalkRepeatable && !child.isRelinked && child.zone != zonePrivate
		var target string
		if hasSlash || followsLink {
			target = readLink(tid, child)
		}
		if target == "" {
			current = child
			continue
		}
		if linkCount++; linkCount > maxLinkCount {
			return nil, nil
		}
		s.tracer.followLink(child, target)
		if hasSlash && strings.HasSuffix(target, deletedSuffix) && filetree.IsWithin(child.path, "/proc") {
			if current, err = s.useRemovedPath(target); err != nil {
				return nil, err
			}
			continue
		}
		if name = target; hasSlash {
			name += "/" + rest
		}
		if target[0] == '/' {
			current = s.top
		}
	}
	return current, nil
}

// useRemovedPath returns the entry for target, the text of a link in /proc to a removed directory. The kernel follows ".." from there
// to the former ancestors, whatever has replaced them, so no link among those is followed.
func (s *Session) useRemovedPath(target string) (e *entry, err error) {
	e = s.top
	for component := range strings.SplitSeq(strings.TrimPrefix(target, "/"), "/") {
		if e, err = s.useChild(e, component, "", ""); err != nil {
			return nil, err
		}
	}
	e.isRelinked = e.isRelinked || !e.exists()
	return e, nil
}

// findEntry returns nil unless the command has looked up the clean path name, which has no link among its directories.
func (s *Session) findEntry(name string) *entry {
	e := s.top
	for component := range strings.SplitSeq(name[1:], "/") {
		if e = e.children[component]; e == nil {
			break
		}
	}
	return e
}

// readLink returns "" unless e is a link now.
func readLink(tid int, e *entry) string {
	if !e.isRelinked && e.zone != zonePrivate {
		return e.link
	}
	if e.isKnownNonLink && !e.mayBeRemoved {
		return ""
	}
	target, err := os.Readlink(getSandboxPath(tid, e.path))
	if errors.Is(err, syscall.ENAMETOOLONG) {
		target, err = intercept.ReadLongLink(tid, e.path)
	}
	// The kernel's own file systems change without a call of the command.
	e.isKnownNonLink = (e.zone != zonePrivate || filetree.IsWithin(e.path, command.SandboxPath)) && errors.Is(err, syscall.EINVAL)
	return target
}

// getSandboxPath returns the agent's path for what thread tid sees at name, or "" if tid is 0.
func getSandboxPath(tid int, name string) string {
	if tid == 0 {
		return ""
	}
	for _, self := range []string{"/proc/self", "/proc/thread-self"} {
		if filetree.IsWithin(name, self) {
			return "/proc/" + strconv.Itoa(tid) + name[len(self):]
		}
	}
	return "/proc/" + strconv.Itoa(tid) + "/root" + name
}

// useChild returns the child of parent called name, and marks it as used. remainingPath and nextName
// are hints: the command is about to look up their concatenation below the child.
func (s *Session) useChild(parent *entry, name, remainingPath, nextName string) (*entry, error) {
	e := parent.children[name]
	if e == nil {
		if s.pathCount++; s.pathCount > limits.ObservedPathCount {
			return nil, fmt.Errorf("the command used more than %d paths, which is the limit", limits.ObservedPathCount)
		}
		var err error
		if e, err = s.addChild(parent, name, remainingPath+nextName); err != nil {
			return nil, err
		}
	}
	if !e.isUsed && (e.zone == zoneProvided || e.zone == zoneHost) {
		e.isUsed, s.entries = true, append(s.entries, e)
		if err := s.materializeEntry(e); err != nil {
			// The client must verify the whole fact, since a stale one has no content.
			e.isResolved = true
			return nil, err
		}
	}
	s.tracer.enterChild(e)
	e.isRelinked, e.mayBeRemoved = e.isRelinked || parent.isRelinked, e.mayBeRemoved || parent.mayBeRemoved
	return e, nil
}

// inheritedPathPattern matches the paths through which a command opens what it has inherited. Clang looks up its own descriptors in /proc.
var inheritedPathPattern = regexp.MustCompile(`^/(dev/(fd|tty)|proc/.*/fd/[012])$`)

// addChild creates an entry, without marking it as used or materializing it.
func (s *Session) addChild(parent *entry, name, remainingPath string) (e *entry, err error) {
	e = &entry{path: parent.path + "/" + name, parent: parent, node: parent.node.FindChild(name)}
	switch {
	case parent.zone == zoneProvided && (parent != s.top || !slices.Contains(reservedPaths, e.path)):
		e.zone = zoneProvided
	case e.node != nil:
		if e.isDirectory = true; slices.Contains(s.tree.Roots, e.path) {
			e.zone = zoneProvided
		}
	case s.top.zone != zoneProvided && s.isHostPath(e.path):
		e.zone, e.diskPath, e.stamp = zoneHost, e.path, filestamp.ReadStamp(e.path)
		e.hostState = s.store.computeHostState(e.path, e.stamp, false)
		e.isDirectory = strings.HasPrefix(e.hostState, directoryState)
		if target, isLink := strings.CutPrefix(e.hostState, linkState); isLink {
			e.link = target
		}
	case s.userFiles != nil && s.userFiles.Hints.HasClientDescriptors && inheritedPathPattern.MatchString(e.path):
		return nil, &InputError{Path: e.path, cause: errors.New("a node lacks the descriptors and the terminal of the command")}
	case s.tracer != nil && parent.path == "/dev/shm" && !s.getActionOptions().GetHasNoFallback():
		return nil, &InputError{Path: e.path, cause: errors.New("a node has its own /dev/shm, in which the user's files would seem absent")}
	default:
		if e.zone, e.isDirectory = zonePrivate, true; s.userFiles == nil && s.store.Sandbox.IsHiddenByOperator(e.path) {
			s.recordSideEffect("it looked up " + strconv.Quote(e.path) + ", which this node hides")
		}
	}
	if e.zone == zoneProvided && parent.isDirectory {
		if e.fact, err = s.source.findFile(s.ctx, e, remainingPath); err != nil {
			return nil, &InputError{Path: e.path, cause: err}
		}
		if e.isDirectory = e.fact.GetKind() == pb.FileKind_FILE_KIND_DIRECTORY; e.fact.GetKind() == pb.FileKind_FILE_KIND_LINK {
			e.link = e.fact.Text
		}
	}
	if parent.children == nil {
		parent.children = map[string]*entry{}
	}
	parent.children[e.getName()] = e
	s.tracer.classifyEntry(e)
	return e, nil
}
