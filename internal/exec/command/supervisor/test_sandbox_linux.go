package supervisor

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// enterPrivateNetwork moves the calling thread into a new network namespace whose loopback is up.
func enterPrivateNetwork() error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(socket)
	loopback, err := unix.NewIfreq("lo")
	if err == nil {
		loopback.SetUint16(unix.IFF_UP)
		err = unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, loopback)
	}
	if err != nil {
		return fmt.Errorf("start the loopback of a test, for which an agent of root needs CAP_NET_ADMIN: %w", err)
	}
	return nil
}

// requestTestIdentity sets attributes so that the first process has the ids of request.Identity. For the host it keeps the account of
// commands: a nested user namespace maps only that account, so the capabilities of a root user's test apply only to its own files.
// It runs on the launcher thread. restore must follow the fork.
func (j *job) requestTestIdentity(attributes *syscall.SysProcAttr) (restore func(), err error) {
	test, userID, groupID := j.request.Identity, os.Geteuid(), os.Getegid()
	if account := j.request.Account; account != nil {
		userID, groupID = int(account.Uid), int(account.Gid)
	}
	if int(test.UserID) == userID && int(test.GroupID) == groupID {
		return func() {}, nil
	}
	attributes.Cloneflags |= unix.CLONE_NEWUSER
	attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: int(test.UserID), HostID: userID, Size: 1}}
	attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: int(test.GroupID), HostID: groupID, Size: 1}}
	attributes.Credential = &syscall.Credential{Uid: test.UserID, Gid: test.GroupID, NoSetGroups: true}
	if account := j.request.Account; account != nil {
		// The process cannot name the account's groups in its namespace, so it inherits them. unix.Setgroups affects only this thread.
		groupIDs := make([]int, len(account.Groups))
		for index, id := range account.Groups {
			groupIDs[index] = int(id)
		}
		err = os.NewSyscallError("setgroups", unix.Setgroups(groupIDs))
	}
	// The child's uid_map is writable only if it inherits this flag. A process in a nested namespace cannot trace the supervisor in any case.
	restore = func() { _ = unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) } // It fails only for an invalid value.
	return restore, errors.Join(err, unix.Prctl(unix.PR_SET_DUMPABLE, 1, 0, 0, 0))
}
