package command

import (
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"slices"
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

// grantSearch lets the account reach the children of directory, without listing it. It changes the modes
// of directory and its parent, which belong to the agent, and only checks the other ancestors.
func (a *account) grantSearch(directory string) error {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return err
	}
	for path, depth := directory, 0; path != "/"; path, depth = filepath.Dir(path), depth+1 {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if a.canSearch(info) {
			continue
		}
		if depth > 1 {
			return fmt.Errorf("the command user (uid %d) cannot reach %s, because %s has mode %s; "+
				"choose another data directory, or run chmod o+x %[3]s", a.Uid, directory, path, info.Mode())
		}
		if err := os.Chmod(path, info.Mode()|0o011); err != nil {
			return err
		}
	}
	return nil
}

func (a *account) canSearch(info fs.FileInfo) bool {
	owner := info.Sys().(*syscall.Stat_t)
	switch {
	case owner.Uid == a.Uid:
		return info.Mode()&0o100 != 0
	case owner.Gid == a.Gid || slices.Contains(a.Groups, owner.Gid):
		return info.Mode()&0o010 != 0
	default:
		return info.Mode()&0o001 != 0
	}
}

// transferDirectory gives the account the content of directory. The directory becomes searchable last,
// so no other command can redirect the walk with a link.
func (a *account) transferDirectory(directory commandDirectory) error {
	for _, child := range directory.listChildren() {
		err := filepath.WalkDir(child, func(path string, _ fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			return os.Lchown(path, int(a.Uid), int(a.Gid))
		})
		if err != nil {
			return err
		}
	}
	return os.Chmod(string(directory), 0o711)
}

// checkOwner refuses a file of another user. Where fs.protected_hardlinks is off, a command can link a
// file that it cannot read into its directory, and the agent would read it on the command's behalf.
func (a *account) checkOwner(info fs.FileInfo) error {
	if owner := info.Sys().(*syscall.Stat_t).Uid; owner != a.Uid {
		return fmt.Errorf("the file belongs to uid %d, expected the command's uid %d", owner, a.Uid)
	}
	return nil
}
