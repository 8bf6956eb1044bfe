package kernel

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// Account is the identity of commands, if it differs from the agent's.
type Account syscall.Credential

// LookUpAccount returns nil if commands run as the agent's own user.
func LookUpAccount(name string) (*Account, error) {
	// Root needs no entry in /etc/passwd, which a container may lack.
	if name == "" || name == "root" && os.Geteuid() == 0 {
		return nil, nil
	}
	entry, err := user.Lookup(name)
	if err != nil {
		return nil, fmt.Errorf("look up command user %q: %w", name, err)
	}
	groupIDs, err := entry.GroupIds()
	if err != nil {
		return nil, fmt.Errorf("list the groups of command user %q: %w", name, err)
	}
	var ids []uint32
	for _, text := range append([]string{entry.Uid, entry.Gid}, groupIDs...) {
		id, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("parse an id of command user %q: %w", name, err)
		}
		ids = append(ids, uint32(id))
	}
	switch agentID := os.Geteuid(); {
	case agentID == int(ids[0]):
		return nil, nil
	case agentID != 0:
		return nil, fmt.Errorf("command user %q requires an agent that runs as root, not as uid %d", name, agentID)
	}
	return &Account{Uid: ids[0], Gid: ids[1], Groups: ids[2:]}, nil
}

// CheckOwner refuses a file of another user. Where fs.protected_hardlinks is off, a command can link a
// file that it cannot read into its directory, and the agent would read it on the command's behalf.
func (a *Account) CheckOwner(info fs.FileInfo) error {
	if owner := info.Sys().(*syscall.Stat_t).Uid; owner != a.Uid {
		return fmt.Errorf("the file belongs to uid %d, expected the command's uid %d", owner, a.Uid)
	}
	return nil
}

// AssumeIdentity sets the uid, gid and groups of the calling process to those of a. It does nothing if a is nil.
func (a *Account) AssumeIdentity() error {
	if a == nil {
		return nil
	}
	var groups []int
	for _, group := range a.Groups {
		groups = append(groups, int(group))
	}
	return errors.Join(syscall.Setgroups(groups), syscall.Setgid(int(a.Gid)), syscall.Setuid(int(a.Uid)))
}

// CanExecute reports whether a may execute or search path. It asks the kernel, so that access control lists apply.
func (a *Account) CanExecute(path string) bool {
	var groups []int
	for _, group := range a.Groups {
		groups = append(groups, int(group))
	}
	thread := StartDisposableThread()
	defer thread.Close()
	return !errors.Is(<-thread.SubmitOperation(func() error {
		// These calls of package unix affect one thread.
		return errors.Join(unix.Setgroups(groups), unix.Setfsgid(int(a.Gid)), unix.Setfsuid(int(a.Uid)),
			unix.Faccessat2(unix.AT_FDCWD, path, unix.X_OK, unix.AT_EACCESS))
	}), unix.EACCES)
}
