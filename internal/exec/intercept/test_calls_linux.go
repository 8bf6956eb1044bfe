//go:build amd64 || arm64

package intercept

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// On a node, a test has its user's files, variables and ids, and a loopback. This file lists the system calls whose outcome depends on
// anything else of the machine. A call is judged by its number and arguments, so it does not matter which code makes it.

// testCheck reports c to the Handler if its outcome on a node may differ from that on the test's client.
type testCheck func(s *Server, c *call) error

const (
	namespaceFlags = unix.CLONE_NEWNS | unix.CLONE_NEWCGROUP | unix.CLONE_NEWUTS | unix.CLONE_NEWIPC | unix.CLONE_NEWUSER | unix.CLONE_NEWPID | unix.CLONE_NEWNET
	// These requests of ioctl change the flags of a file: FS_IOC_SETFLAGS of a 32-bit program, and FS_IOC_FSSETXATTR.
	setCompatFileFlags, setExtendedFileFlags = 0x40046602, 0x401c5820
)

// machineCalls maps what a test does to the calls that do so whatever their arguments.
var machineCalls = map[string][]uint32{
	"uses its supplementary groups": {unix.SYS_GETGROUPS, unix.SYS_SETGROUPS},
	"uses a System V object or a message queue": {
		unix.SYS_SHMGET, unix.SYS_SHMAT, unix.SYS_SHMCTL, unix.SYS_SEMGET, unix.SYS_SEMOP, unix.SYS_SEMTIMEDOP, unix.SYS_SEMCTL,
		unix.SYS_MSGGET, unix.SYS_MSGSND, unix.SYS_MSGRCV, unix.SYS_MSGCTL, unix.SYS_MQ_OPEN, unix.SYS_MQ_UNLINK,
	},
	"uses a keyring of the kernel":       {unix.SYS_ADD_KEY, unix.SYS_REQUEST_KEY, unix.SYS_KEYCTL},
	"uses io_uring or openat2":           {unix.SYS_IO_URING_SETUP, unix.SYS_OPENAT2},
	"uses asynchronous I/O":              {unix.SYS_IO_SETUP},
	"changes its priority or its policy": {unix.SYS_SETPRIORITY, unix.SYS_SCHED_SETSCHEDULER, unix.SYS_SCHED_SETPARAM, unix.SYS_IOPRIO_SET},
	// The filter reports ioctl only with the requests that do so.
	"sets the flags of a file": {unix.SYS_IOCTL},
	"makes a system call that depends on its privileges": append([]uint32{
		unix.SYS_ACCT, unix.SYS_ADJTIMEX, unix.SYS_BPF, unix.SYS_CAPSET, unix.SYS_CLOCK_ADJTIME, unix.SYS_CLOCK_SETTIME, unix.SYS_DELETE_MODULE,
		unix.SYS_FANOTIFY_INIT, unix.SYS_FINIT_MODULE, unix.SYS_FSOPEN, unix.SYS_FSPICK, unix.SYS_INIT_MODULE, unix.SYS_KEXEC_FILE_LOAD,
		unix.SYS_KEXEC_LOAD, unix.SYS_LISTMOUNT, unix.SYS_MLOCKALL, unix.SYS_MOUNT_SETATTR, unix.SYS_OPEN_BY_HANDLE_AT, unix.SYS_PERF_EVENT_OPEN,
		unix.SYS_QUOTACTL, unix.SYS_QUOTACTL_FD, unix.SYS_REBOOT, unix.SYS_SETDOMAINNAME, unix.SYS_SETHOSTNAME, unix.SYS_SETNS, unix.SYS_SETTIMEOFDAY,
		unix.SYS_STATMOUNT, unix.SYS_SWAPOFF, unix.SYS_SWAPON, unix.SYS_SYSLOG, unix.SYS_UMOUNT2, unix.SYS_USERFAULTFD, unix.SYS_VHANGUP,
	}, legacyPrivilegedCalls...),
}

// testChecks maps the number of a native call to its check. A call may be in callTable too.
var testChecks = func() map[uint32]testCheck {
	checks := map[uint32]testCheck{
		unix.SYS_SETUID: checkUserIDs(1), unix.SYS_SETFSUID: checkUserIDs(1), unix.SYS_SETREUID: checkUserIDs(2), unix.SYS_SETRESUID: checkUserIDs(3),
		unix.SYS_SETGID: checkGroupIDs(1), unix.SYS_SETFSGID: checkGroupIDs(1), unix.SYS_SETREGID: checkGroupIDs(2), unix.SYS_SETRESGID: checkGroupIDs(3),
		unix.SYS_CLONE: checkNamespaces, unix.SYS_CLONE3: checkNamespaces, unix.SYS_UNSHARE: checkNamespaces,
		unix.SYS_SETRLIMIT: checkResourceLimit, unix.SYS_PRLIMIT64: checkResourceLimit,
		unix.SYS_MKNODAT: checkDeviceMode(2), unix.SYS_SCHED_SETATTR: checkSchedulingAttributes,
		unix.SYS_SENDTO: checkMessageAddresses, unix.SYS_SENDMSG: checkMessageAddresses, unix.SYS_SENDMMSG: checkMessageAddresses,
		unix.SYS_FLOCK: reportLock, unix.SYS_FCNTL: reportLock,
		unix.SYS_PTRACE: func(s *Server, c *call) error { return s.reportProcess(c, c.arguments[1]) },
		// The first group of a CTest test has no leader on a node, and so ends when the test leaves it.
		unix.SYS_SETPGID: func(s *Server, c *call) error { return s.reportProcess(c, c.arguments[1]) },
	}
	// Server.handleCall answers these.
	for _, number := range []uint32{unix.SYS_FSTAT, unix.SYS_GETPPID} {
		checks[number] = func(*Server, *call) error { return nil }
	}
	for _, number := range legacyDeviceCalls {
		checks[number] = checkDeviceMode(1)
	}
	for _, number := range []uint32{
		unix.SYS_KILL, unix.SYS_TKILL, unix.SYS_TGKILL, unix.SYS_RT_SIGQUEUEINFO, unix.SYS_RT_TGSIGQUEUEINFO, unix.SYS_PIDFD_OPEN,
		unix.SYS_PROCESS_VM_READV, unix.SYS_PROCESS_VM_WRITEV, unix.SYS_GETPGID, unix.SYS_GETSID,
	} {
		checks[number] = func(s *Server, c *call) error { return s.reportProcess(c, c.arguments[0]) }
	}
	for action, numbers := range machineCalls {
		for _, number := range numbers {
			checks[number] = func(s *Server, _ *call) error { return s.reportNeed("it %s", action) }
		}
	}
	return checks
}()

// filterTestCall returns the instructions for a call of testChecks. They allow the frequent calls whose registers show that no check applies.
func filterTestCall(number uint32, report unix.SockFilter) []unix.SockFilter {
	reportPointer := func(index uint32) []unix.SockFilter {
		block := append([]unix.SockFilter{loadWord(firstArgumentOffset + 8*index)}, guardBlock(unix.BPF_JSET, math.MaxUint32, report)...)
		return append(append(block, loadWord(firstArgumentOffset+8*index+4)), append(guardBlock(unix.BPF_JSET, math.MaxUint32, report), allowCall)...)
	}
	switch number {
	case unix.SYS_IOCTL:
		return selectArguments(1, report, unix.FS_IOC_SETFLAGS, setCompatFileFlags, setExtendedFileFlags)
	case unix.SYS_FCNTL:
		return selectArguments(1, report, slices.Concat(immediateLockCommands, waitingLockCommands)...)
	case unix.SYS_CLONE:
		return append(append([]unix.SockFilter{loadWord(firstArgumentOffset)}, guardBlock(unix.BPF_JSET, namespaceFlags, report)...), allowCall)
	case unix.SYS_SENDTO:
		return reportPointer(4)
	case unix.SYS_PRLIMIT64:
		return reportPointer(2)
	case unix.SYS_PTRACE:
		return filterCall(number, report)
	}
	return []unix.SockFilter{report}
}

// These are F_GETLK64, F_SETLK64 and F_SETLKW64 of a 32-bit program. The kernel refuses them for any other.
const getCompatLock, setCompatLock, waitForCompatLock = 12, 13, 14

// These are the commands of fcntl for advisory locks.
var (
	immediateLockCommands = []uint32{unix.F_GETLK, unix.F_SETLK, unix.F_OFD_GETLK, unix.F_OFD_SETLK, getCompatLock, setCompatLock}
	waitingLockCommands   = []uint32{unix.F_SETLKW, unix.F_OFD_SETLKW, waitForCompatLock}
)

// isCheckedWithStatuses reports whether the entry of testChecks for number also applies with Config.UnifiesDevices.
// These calls use advisory locks, or namespaces, in which a command has other privileges on a node than on its client.
func isCheckedWithStatuses(number uint32) bool {
	switch number {
	case unix.SYS_FLOCK, unix.SYS_FCNTL, unix.SYS_CLONE, unix.SYS_CLONE3, unix.SYS_UNSHARE, unix.SYS_SETNS:
		return true
	}
	return false
}

func reportLock(s *Server, c *call) error {
	return s.reportPaths(c, describePaths(newDescriptor(Locks)))
}

// mayWaitForLock reports whether c is a call of flock or fcntl that a signal can interrupt, or one that the filter does not report.
func (c *call) mayWaitForLock() bool {
	return c.number == unix.SYS_FLOCK && c.arguments[1]&(unix.LOCK_NB|unix.LOCK_UN) == 0 ||
		c.number == unix.SYS_FCNTL && !slices.Contains(immediateLockCommands, uint32(c.arguments[1]))
}

// reportNeed reports a call for which the test needs its client.
func (s *Server) reportNeed(format string, arguments ...any) error {
	return s.config.Handler.HandleMachineState(fmt.Errorf(format, arguments...))
}

// reportProcess reports a pid argument, or a negated process group, as a lookup of that process in /proc.
func (s *Server) reportProcess(c *call, argument uint64) error {
	pid := int(int32(argument))
	if pid == 0 {
		return nil
	}
	return s.config.Handler.HandlePath(c.tid, "/proc/"+strconv.Itoa(max(pid, -pid)), 0)
}

// hasOtherID reports whether one of arguments is neither ownID nor -1, which leaves an id unchanged.
func hasOtherID(arguments []uint64, ownID uint32) bool {
	for _, argument := range arguments {
		if id := uint32(argument); id != ownID && id != math.MaxUint32 {
			return true
		}
	}
	return false
}

func checkUserIDs(argumentCount int) testCheck {
	return func(s *Server, c *call) error {
		if hasOtherID(c.arguments[:argumentCount], s.config.Test.UserID) {
			return s.reportNeed("it changes its uid")
		}
		return nil
	}
}

func checkGroupIDs(argumentCount int) testCheck {
	return func(s *Server, c *call) error {
		if hasOtherID(c.arguments[:argumentCount], s.config.Test.GroupID) {
			return s.reportNeed("it changes its gid")
		}
		return nil
	}
}

// keepsOwnIDs reports whether c, which is of kindOwner, passes no ids but those of Config.Identity.
func (s *Server) keepsOwnIDs(c *call, description callDescription) bool {
	ids := c.arguments[max(description.paths[0].pathIndex, 0)+1:]
	return !hasOtherID(ids[:1], s.config.Identity.UserID) && !hasOtherID(ids[1:2], s.config.Identity.GroupID)
}

// readWords fills words from the memory of the caller of c. Memory that is unreadable, as it then is for the kernel too, reads as 0.
func (s *Server) readWords(c *call, address uint64, words []uint64) {
	content, _ := s.memory.readMemory(c.tid, address, 8*len(words))
	clear(words)
	_, _ = binary.Decode(content, binary.NativeEndian, words)
}

func checkNamespaces(s *Server, c *call) error {
	flags := []uint64{c.arguments[0]}
	if c.number == unix.SYS_CLONE3 {
		s.readWords(c, c.arguments[0], flags)
	}
	if flags[0]&namespaceFlags != 0 {
		return s.reportNeed("it creates a namespace")
	}
	return nil
}

func checkResourceLimit(s *Server, c *call) error {
	arguments := c.arguments[:]
	if c.number == unix.SYS_PRLIMIT64 {
		if err := s.reportProcess(c, arguments[0]); err != nil {
			return err
		}
		arguments = arguments[1:]
	}
	var limit [2]uint64
	s.readWords(c, arguments[1], limit[:])
	if limit[1] > readHardLimit(c.tid, int(uint32(arguments[0]))) {
		return s.reportNeed("it raises a hard resource limit")
	}
	return nil
}

// readHardLimit returns 0 for an unknown resource. prlimit would need CAP_SYS_RESOURCE for a thread of another account.
func readHardLimit(tid, resource int) uint64 {
	// The table has a heading, and then columns of fixed widths.
	const hardLimitOffset, columnWidth = 47, 20
	table, _ := os.ReadFile("/proc/" + strconv.Itoa(tid) + "/limits")
	rows := strings.Split(string(table), "\n")
	if resource+1 >= len(rows) || len(rows[resource+1]) < hardLimitOffset+columnWidth {
		return 0
	}
	limit, err := strconv.ParseUint(strings.TrimSpace(rows[resource+1][hardLimitOffset:][:columnWidth]), 10, 64)
	if err != nil {
		return unix.RLIM_INFINITY
	}
	return limit
}

// checkSchedulingAttributes allows the attributes that the caller has, which a thread pool copies to its threads.
func checkSchedulingAttributes(s *Server, c *call) error {
	var requested struct {
		_, Policy uint32
		_         uint64
		Nice      int32
		Priority  uint32
	}
	content, _ := s.memory.readMemory(c.tid, c.arguments[1], binary.Size(requested))
	_, decodeErr := binary.Decode(content, binary.NativeEndian, &requested)
	present, err := unix.SchedGetAttr(c.tid, 0)
	if decodeErr == nil && err == nil && (requested.Policy != present.Policy || requested.Nice != present.Nice || requested.Priority != present.Priority) {
		return s.reportNeed("it changes its scheduling attributes")
	}
	return s.reportProcess(c, c.arguments[0])
}

func checkDeviceMode(modeIndex int) testCheck {
	return func(s *Server, c *call) error {
		if fileType := c.arguments[modeIndex] & unix.S_IFMT; fileType == unix.S_IFCHR || fileType == unix.S_IFBLK {
			return s.reportNeed("it creates a device")
		}
		return nil
	}
}
