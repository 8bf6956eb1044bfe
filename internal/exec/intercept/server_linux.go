//go:build amd64 || arm64

package intercept

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// call is one intercepted system call, in the terms of the native architecture.
type call struct {
	tid int
	// number is a key of callTable or testChecks if isKnown is set. isCompat is set for a 32-bit call.
	number            uint32
	isKnown, isCompat bool
	// returnAddress is the address after the system call instruction.
	returnAddress uint64
	arguments     [6]uint64
}

func newCall(tid int, architecture, number uint32, returnAddress uint64, arguments [6]uint64) call {
	c := call{tid: tid, returnAddress: returnAddress, arguments: arguments, isCompat: architecture == compatArchitecture}
	if c.number, c.isKnown = translateCall(architecture, number); c.isCompat {
		for index := range c.arguments {
			c.arguments[index] &= math.MaxUint32
		}
	}
	return c
}

// Server decodes the calls of one process tree for its Handler. All methods are safe for concurrent use.
type Server struct {
	config             Config
	blockingCalls      blockingCalls
	hasStoppedPatching atomic.Bool
	pendingReplies     pendingReplies

	// mutex is held while a call is reported.
	mutex sync.Mutex
	// commonWorkingDirectory is the working directory of all processes, or empty once any process has changed to another.
	commonWorkingDirectory string
	memory                 memoryReader
	memos                  lookupMemos
	// firstProcess has a pid from the first execve on. The calls before it complete the sandbox.
	firstProcess firstProcess
	// ownPorts caches isOwnPort.
	ownPorts map[uint16]bool
	// inodes and unchangedDirectories, which is keyed by path, are used only with Config.UnifiesDevices.
	inodes               *inodeMap
	unchangedDirectories map[string]directoryStatus
}

// NewServer returns a Server that holds no resource before it is used.
func NewServer(config Config) *Server {
	return &Server{
		config: config, commonWorkingDirectory: config.WorkingDirectory, ownPorts: map[uint16]bool{}, inodes: newInodeMap(), unchangedDirectories: map[string]directoryStatus{},
	}
}

// Close must follow the end of the process tree. It does not wait for a report in progress.
func (s *Server) Close() {
	go func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.memos.close()
	}()
}

// StopPatching keeps the Server from changing the code of compilers any further, since breakpoints change it too.
func (s *Server) StopPatching() { s.hasStoppedPatching.Store(true) }

// isCommandCall is false for the calls that complete the sandbox.
func (s *Server) isCommandCall(c *call) bool {
	return s.firstProcess.pid != 0 && c.tid != s.config.LauncherTID
}

func (s *Server) isTestCall(c *call) bool { return s.config.Test != nil && s.isCommandCall(c) }

// reportCall needs s.mutex.
func (s *Server) reportCall(c call) error {
	handler := s.config.Handler
	if !c.isKnown {
		return handler.HandleUnobservable(errors.New("it ran a program of another architecture, or made an unknown system call"))
	}
	if c.number == multiplexedSocketCall {
		c = s.memory.unpackSocketCall(c)
	}
	if check := testChecks[c.number]; check != nil && (s.isTestCall(&c) || s.config.UnifiesDevices && s.isCommandCall(&c) && isCheckedWithStatuses(c.number)) {
		if err := check(s, &c); err != nil {
			return err
		}
	}
	if s.firstProcess.pid == 0 && c.number == unix.SYS_EXECVE {
		s.firstProcess.pid = c.tid
	}
	s.reportTimeZone(&c)
	switch description := callTable[c.number]; description.kind {
	case kindSocket:
		if s.config.Test != nil {
			return s.checkSocket(&c)
		}
		// A datagram needs no connect, which would report its receiver.
		kind := c.arguments[1] &^ (unix.SOCK_CLOEXEC | unix.SOCK_NONBLOCK)
		if int32(c.arguments[0]) != unix.AF_UNIX || kind != unix.SOCK_STREAM && kind != unix.SOCK_SEQPACKET {
			return handler.HandleNetwork()
		}
		return nil
	case kindSocketAddress:
		defer s.blockingCalls.recordCall(&c, "", "")
		return s.reportSocketAddress(&c, c.arguments[1], c.arguments[2])
	case kindTrace:
		return s.reportTraceCall(&c)
	case kindOwner:
		if s.config.Identity != nil && !s.keepsOwnIDs(&c, description) || s.config.Identity == nil && (c.number != unix.SYS_FCHOWN || c.changesOwner()) {
			if err := handler.HandleMachineState(errors.New("it sets the owner or group of a file")); err != nil {
				return err
			}
		}
		return s.reportPaths(&c, description)
	case kindSharedObject:
		if c.arguments[0] == unix.IPC_PRIVATE {
			return nil
		}
		return handler.HandleMachineState(errors.New("it uses a System V object or a message queue, which belongs to one machine"))
	case kindQuota:
		if s.config.HandleQuotaUse == nil {
			return nil
		}
		return s.config.HandleQuotaUse(c.tid)
	case kindRefusable, kindSignal:
		if s.config.HandleRefusableCall == nil || !c.isRefusable() {
			return nil
		}
		return s.config.HandleRefusableCall(c.tid)
	case kindMount:
		return handler.HandleUnobservable(errors.New("it tried to mount a file system or to change its root directory"))
	default:
		return s.reportPaths(&c, description)
	}
}

// changesOwner reports whether a call of fchown has another uid or gid than its file. gzip and `sed -i` pass the present ones.
func (c *call) changesOwner() bool {
	var status unix.Stat_t
	err := unix.Stat(fmt.Sprintf("/proc/%d/fd/%d", c.tid, int32(c.arguments[0])), &status)
	uid, gid := uint32(c.arguments[1]), uint32(c.arguments[2])
	return err != nil || uid != math.MaxUint32 && uid != status.Uid || gid != math.MaxUint32 && gid != status.Gid
}

func (s *Server) reportTraceCall(c *call) error {
	innerTID := int(int32(c.arguments[1]))
	if c.arguments[0] == unix.PTRACE_TRACEME {
		innerTID = 0
	}
	if err := s.config.ReleaseThread(c.tid, innerTID); err != nil {
		return s.config.Handler.HandleUnobservable(err)
	}
	return nil
}

func (s *Server) reportPaths(c *call, description callDescription) error {
	for _, argument := range description.paths {
		effect := argument.effect
		if argument.adjustEffect != nil {
			effect = argument.adjustEffect(effect, c.arguments[argument.flagsIndex])
		}
		if argument.hasAccessMode && c.arguments[argument.pathIndex+1]&unix.W_OK != 0 {
			effect |= ChecksWriteAccess
		}
		name, err := s.memory.readName(c, argument)
		var path string
		// An empty name refers to an open descriptor, whose path was reported when it was opened.
		if err == nil && (name != "" || argument.pathIndex == noArgument || effect&Reads != 0) {
			path, err = s.getAbsolutePath(c.tid, c.getDirectory(argument), name)
		}
		if description.kind == kindChangeDirectory && path != s.commonWorkingDirectory {
			s.commonWorkingDirectory = ""
		}
		if err := s.reportPath(c.tid, path, err, effect); err != nil {
			return err
		}
		// A memo would let the kernel answer a repeated stat.
		if s.hasStoppedPatching.Load() || s.config.ReportsOnlyWrites || s.config.Statuses != nil {
			s.memos.close()
		} else if err == nil && !s.answersStatusCall(c) {
			s.memos.recordCall(c, effect, name, path)
		}
		if description.kind == kindOpen {
			if s.blockingCalls.recordCall(c, name, path); s.isTestCall(c) {
				return s.checkStatusFile(c.tid, path)
			}
		}
	}
	return nil
}

// getDirectory returns the descriptor of the directory to which a path is relative.
func (c *call) getDirectory(argument pathArgument) int32 {
	if argument.directoryIndex == noArgument {
		return unix.AT_FDCWD
	}
	return int32(c.arguments[argument.directoryIndex])
}

// reportPath passes path to the Handler. It ignores a readError that makes the call
// itself fail, or that shows that the calling thread has died.
func (s *Server) reportPath(tid int, path string, readError error, effect Effect) error {
	switch {
	case readError == nil && strings.HasPrefix(path, "/"):
		return s.config.Handler.HandlePath(tid, path, effect)
	case readError == nil, errors.Is(readError, unix.EFAULT), errors.Is(readError, unix.ESRCH), errors.Is(readError, unix.ENOENT):
		return nil
	}
	return s.config.Handler.HandleUnobservable(fmt.Errorf("the agent, which needs permission to trace it, cannot read a path that it uses: %w", readError))
}

// getAbsolutePath joins name to the path of the descriptor directory. The result is
// not absolute if the descriptor has no path, as for a pipe.
func (s *Server) getAbsolutePath(tid int, directory int32, name string) (string, error) {
	switch {
	case strings.HasPrefix(name, "/"):
		return name, nil
	case directory == unix.AT_FDCWD && s.commonWorkingDirectory != "":
		return s.commonWorkingDirectory + "/" + name, nil
	}
	parent, err := s.memory.readDirectoryPath(tid, directory)
	if strings.HasSuffix(parent, " (deleted)") {
		parent, name = leaveRemovedDirectory(parent, name)
	}
	return parent + "/" + name, err
}

// leaveRemovedDirectory applies the leading ".." components of name to directory, as the kernel does although that path no longer exists.
func leaveRemovedDirectory(directory, name string) (ancestor, remainingName string) {
	for name != "" {
		component, rest, _ := strings.Cut(name, "/")
		if component == ".." {
			directory = directory[:max(strings.LastIndexByte(directory, '/'), 0)]
		} else if component != "." && component != "" {
			break
		}
		name = rest
	}
	return directory, name
}

// familySize is the size of the first field of a struct sockaddr.
const familySize = 2

// reportSocketAddress reports the struct sockaddr that c passes at pointer.
func (s *Server) reportSocketAddress(c *call, pointer, size uint64) error {
	address, err := s.memory.readMemory(c.tid, pointer, int(min(uint32(size), unix.SizeofSockaddrUnix)))
	if len(address) <= familySize {
		return s.reportPath(c.tid, "", err, 0)
	}
	isUnix := binary.NativeEndian.Uint16(address) == unix.AF_UNIX
	switch name, _, _ := bytes.Cut(address[familySize:], []byte{0}); {
	case isUnix && len(name) > 0:
		path, err := s.getAbsolutePath(c.tid, unix.AT_FDCWD, string(name))
		return s.reportPath(c.tid, path, err, FollowsLink|Writes)
	case s.config.Test != nil && s.config.Test.HasPrivateNetwork:
		return s.checkAddress(c, address)
	case isUnix:
		// An abstract address belongs to the node's network.
		return s.config.Handler.HandleNetwork()
	}
	return nil
}
