package command

import (
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// account is the identity of commands, if it differs from the agent's.
type account syscall.Credential

// lookUpAccount returns nil if commands run as the agent's own user.
func lookUpAccount(name string) (*account, error) {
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
	return &account{Uid: ids[0], Gid: ids[1], Groups: ids[2:]}, nil
}

// checkOwner refuses a file of another user. Where fs.protected_hardlinks is off, a command can link a
// file that it cannot read into its directory, and the agent would read it on the command's behalf.
func (a *account) checkOwner(info fs.FileInfo) error {
	if owner := info.Sys().(*syscall.Stat_t).Uid; owner != a.Uid {
		return fmt.Errorf("the file belongs to uid %d, expected the command's uid %d", owner, a.Uid)
	}
	return nil
}
