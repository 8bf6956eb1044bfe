package intercept

import "golang.org/x/sys/unix"

const nativeArchitecture = unix.AUDIT_ARCH_X86_64

// legacyCalls are those that newer architectures lack.
var legacyCalls = map[uint32]callDescription{
	unix.SYS_OPEN:      describePaths(newPath(0, 0).addFlags(1, applyOpenFlags)),
	unix.SYS_CREAT:     describePaths(newPath(0, Writes|FollowsLink)),
	unix.SYS_STAT:      describePaths(newPath(0, FollowsLink)),
	unix.SYS_LSTAT:     describePaths(newPath(0, 0)),
	unix.SYS_ACCESS:    describePaths(newPath(0, FollowsLink)),
	unix.SYS_READLINK:  describePaths(newPath(0, 0)),
	unix.SYS_GETDENTS:  describePaths(listedDescriptor),
	unix.SYS_MKDIR:     describePaths(newPath(0, Creates)),
	unix.SYS_MKNOD:     describePaths(newPath(0, Creates)),
	unix.SYS_SYMLINK:   describePaths(newPath(1, Creates)),
	unix.SYS_LINK:      describePaths(newPath(0, Reads), newPath(1, Creates)),
	unix.SYS_UNLINK:    describePaths(newPath(0, Relinks)),
	unix.SYS_RMDIR:     describePaths(newPath(0, removesName)),
	unix.SYS_RENAME:    describePaths(newPath(0, movesName), newPath(1, removesName)),
	unix.SYS_CHMOD:     describePaths(newPath(0, modifiesAttributes|FollowsLink)),
	unix.SYS_CHOWN:     describePaths(newPath(0, modifiesAttributes|FollowsLink)),
	unix.SYS_LCHOWN:    describePaths(newPath(0, modifiesAttributes)),
	unix.SYS_UTIME:     describePaths(newPath(0, modifiesAttributes|FollowsLink)),
	unix.SYS_UTIMES:    describePaths(newPath(0, modifiesAttributes|FollowsLink)),
	unix.SYS_FUTIMESAT: describePaths(newPathAt(0, modifiesAttributes|FollowsLink)),
}
