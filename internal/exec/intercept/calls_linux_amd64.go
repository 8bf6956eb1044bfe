package intercept

import "golang.org/x/sys/unix"

const (
	nativeArchitecture = unix.AUDIT_ARCH_X86_64
	compatArchitecture = unix.AUDIT_ARCH_I386
	// compatSocketCall is socketcall, which multiplexes the socket calls of 32-bit programs.
	compatSocketCall = 102
)

// legacyCalls are the calls that newer architectures, such as arm64, lack.
var legacyCalls = map[uint32]callDescription{
	unix.SYS_INOTIFY_INIT: {kind: kindQuota},
	unix.SYS_OPEN:         {kindOpen, []pathArgument{newPath(0, 0).addFlags(1, applyOpenFlags)}},
	unix.SYS_CREAT:        {kindOpen, []pathArgument{newPath(0, Writes|FollowsLink)}},
	unix.SYS_STAT:         describePaths(newPath(0, FollowsLink)),
	unix.SYS_LSTAT:        describePaths(newPath(0, 0)),
	unix.SYS_ACCESS:       describePaths(newPath(0, FollowsLink).addAccessMode()),
	unix.SYS_READLINK:     describePaths(newPath(0, 0)),
	unix.SYS_GETDENTS:     describePaths(listedDescriptor),
	unix.SYS_MKDIR:        describePaths(newPath(0, Creates)),
	unix.SYS_MKNOD:        describePaths(newPath(0, Creates)),
	unix.SYS_SYMLINK:      describePaths(newPath(1, Creates)),
	unix.SYS_LINK:         describePaths(newPath(0, Reads|AddsHardLink), newPath(1, Creates|AddsHardLink)),
	unix.SYS_UNLINK:       describePaths(newPath(0, Relinks)),
	unix.SYS_RMDIR:        describePaths(newPath(0, removesName)),
	unix.SYS_RENAME:       describePaths(newPath(0, movesName), newPath(1, removesName)),
	unix.SYS_CHMOD:        describePaths(newPath(0, modifiesAttributes|FollowsLink)),
	unix.SYS_CHOWN:        {kindOwner, []pathArgument{newPath(0, modifiesAttributes|SetsOwner|FollowsLink)}},
	unix.SYS_LCHOWN:       {kindOwner, []pathArgument{newPath(0, modifiesAttributes|SetsOwner)}},
	unix.SYS_UTIME:        describePaths(newPath(0, modifiesAttributes|SetsMetadata|FollowsLink)),
	unix.SYS_UTIMES:       describePaths(newPath(0, modifiesAttributes|SetsMetadata|FollowsLink)),
	unix.SYS_FUTIMESAT:    describePaths(newPathAt(0, modifiesAttributes|SetsMetadata|FollowsLink)),
}

var statusCalls = map[uint32]statusCall{
	unix.SYS_FSTAT: {1, noArgument}, unix.SYS_NEWFSTATAT: {2, 3}, unix.SYS_STATX: {4, 2}, unix.SYS_STAT: {1, noArgument}, unix.SYS_LSTAT: {1, noArgument},
}

// compatCalls maps the number of a 32-bit call to a native call that has its paths and flags at the same argument indexes.
var compatCalls = map[uint32]uint32{
	5: unix.SYS_OPEN, 8: unix.SYS_CREAT, 9: unix.SYS_LINK, 10: unix.SYS_UNLINK, 11: unix.SYS_EXECVE,
	12: unix.SYS_CHDIR, 14: unix.SYS_MKNOD, 15: unix.SYS_CHMOD, 16: unix.SYS_LCHOWN, 18: unix.SYS_STAT,
	21: unix.SYS_MOUNT, 26: unix.SYS_PTRACE, 30: unix.SYS_UTIME, 33: unix.SYS_ACCESS, 38: unix.SYS_RENAME,
	39: unix.SYS_MKDIR, 40: unix.SYS_RMDIR, 61: unix.SYS_CHROOT, 83: unix.SYS_SYMLINK, 84: unix.SYS_LSTAT,
	85: unix.SYS_READLINK, 89: unix.SYS_GETDENTS, 92: unix.SYS_TRUNCATE, 99: unix.SYS_STATFS, 106: unix.SYS_STAT,
	107: unix.SYS_LSTAT, 133: unix.SYS_FCHDIR, 141: unix.SYS_GETDENTS, 182: unix.SYS_CHOWN, 193: unix.SYS_TRUNCATE,
	195: unix.SYS_STAT, 196: unix.SYS_LSTAT, 198: unix.SYS_LCHOWN, 212: unix.SYS_CHOWN, 217: unix.SYS_PIVOT_ROOT,
	220: unix.SYS_GETDENTS64, 226: unix.SYS_SETXATTR, 227: unix.SYS_LSETXATTR, 229: unix.SYS_GETXATTR, 230: unix.SYS_LGETXATTR,
	232: unix.SYS_LISTXATTR, 233: unix.SYS_LLISTXATTR, 235: unix.SYS_REMOVEXATTR, 236: unix.SYS_LREMOVEXATTR, 268: unix.SYS_STATFS,
	271: unix.SYS_UTIMES, 292: unix.SYS_INOTIFY_ADD_WATCH, 295: unix.SYS_OPENAT, 296: unix.SYS_MKDIRAT, 297: unix.SYS_MKNODAT,
	298: unix.SYS_FCHOWNAT, 299: unix.SYS_FUTIMESAT, 300: unix.SYS_NEWFSTATAT, 301: unix.SYS_UNLINKAT, 302: unix.SYS_RENAMEAT,
	303: unix.SYS_LINKAT, 304: unix.SYS_SYMLINKAT, 305: unix.SYS_READLINKAT, 306: unix.SYS_FCHMODAT, 307: unix.SYS_FACCESSAT,
	320: unix.SYS_UTIMENSAT, 341: unix.SYS_NAME_TO_HANDLE_AT, 353: unix.SYS_RENAMEAT2, 358: unix.SYS_EXECVEAT, 359: unix.SYS_SOCKET, 360: unix.SYS_SOCKETPAIR,
	361: unix.SYS_BIND, 362: unix.SYS_CONNECT, 383: unix.SYS_STATX, 412: unix.SYS_UTIMENSAT, 425: unix.SYS_IO_URING_SETUP,
	428: unix.SYS_OPEN_TREE, 429: unix.SYS_MOVE_MOUNT, 437: unix.SYS_OPENAT2, 439: unix.SYS_FACCESSAT2, 452: unix.SYS_FCHMODAT2,
	207: unix.SYS_FCHOWN, 277: unix.SYS_MQ_OPEN, 393: unix.SYS_SEMGET, 395: unix.SYS_SHMGET, 399: unix.SYS_MSGGET,
	94: unix.SYS_FCHMOD, 95: unix.SYS_FCHOWN, 228: unix.SYS_FSETXATTR, 237: unix.SYS_FREMOVEXATTR, 245: unix.SYS_IO_SETUP,
	291: unix.SYS_INOTIFY_INIT, 332: unix.SYS_INOTIFY_INIT1, 286: unix.SYS_ADD_KEY, 287: unix.SYS_REQUEST_KEY, 288: unix.SYS_KEYCTL,
	259: unix.SYS_TIMER_CREATE, 37: unix.SYS_KILL, 238: unix.SYS_TKILL, 270: unix.SYS_TGKILL, 178: unix.SYS_RT_SIGQUEUEINFO,
	335: unix.SYS_RT_TGSIGQUEUEINFO, 424: unix.SYS_PIDFD_SEND_SIGNAL,
	compatSocketCall: multiplexedSocketCall,
}

// legacyPrivilegedCalls and legacyDeviceCalls are the calls of testChecks that arm64 lacks.
var (
	legacyPrivilegedCalls = []uint32{unix.SYS_IOPL, unix.SYS_IOPERM}
	legacyDeviceCalls     = []uint32{unix.SYS_MKNOD}
)

// compatTestCalls is compatCalls for testChecks.
var compatTestCalls = func() map[uint32]uint32 {
	calls := map[uint32]uint32{
		213: unix.SYS_SETUID, 215: unix.SYS_SETFSUID, 203: unix.SYS_SETREUID, 208: unix.SYS_SETRESUID,
		214: unix.SYS_SETGID, 216: unix.SYS_SETFSGID, 204: unix.SYS_SETREGID, 210: unix.SYS_SETRESGID,
		120: unix.SYS_CLONE, 435: unix.SYS_CLONE3, 310: unix.SYS_UNSHARE, 340: unix.SYS_PRLIMIT64, 54: unix.SYS_IOCTL,
		28: unix.SYS_FSTAT, 108: unix.SYS_FSTAT, 197: unix.SYS_FSTAT, 64: unix.SYS_GETPPID, 57: unix.SYS_SETPGID,
		143: unix.SYS_FLOCK, 55: unix.SYS_FCNTL, 221: unix.SYS_FCNTL,
	}
	// The calls with one check share a native call. Those with 16-bit ids, and setrlimit with its 32-bit limits, count as privileged.
	for native, numbers := range map[uint32][]uint32{
		unix.SYS_GETPGID:     {132, 147, 347, 348, 434},
		unix.SYS_GETGROUPS:   {80, 81, 205, 206},
		unix.SYS_SHMCTL:      {117, 278, 394, 396, 397, 400, 401, 402, 420},
		unix.SYS_SETPRIORITY: {34, 97, 154, 156, 289, 351},
		unix.SYS_CAPSET: {
			22, 23, 25, 46, 51, 52, 70, 71, 74, 75, 79, 87, 88, 101, 103, 110, 111, 115, 121, 124, 128, 129, 131, 138, 139, 152, 164, 170, 185,
			264, 283, 336, 338, 342, 343, 346, 350, 357, 374, 404, 405, 430, 433, 442, 443, 457, 458,
		},
	} {
		for _, number := range numbers {
			calls[number] = native
		}
	}
	return calls
}()
