package userfiles

import (
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
)

// ListHomeDirectories returns the value of HOME, and the home directories of the account, of the one that has called sudo, and
// of the owners of ownedPaths. Any of them may be missing.
func ListHomeDirectories(ownedPaths ...string) (homes []string) {
	if home, err := os.UserHomeDir(); err == nil {
		homes = append(homes, home)
	}
	ids := []string{strconv.Itoa(os.Getuid()), os.Getenv("SUDO_UID")}
	for _, name := range ownedPaths {
		ids = append(ids, readOwnerID(name))
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if account, err := user.LookupId(id); err == nil && account.HomeDir != "" {
			homes = append(homes, account.HomeDir)
		}
	}
	return homes
}

// DirectorySet holds directories by their identities, so that no link or bind mount disguises one.
type DirectorySet []fs.FileInfo

// NewDirectorySet leaves out the paths that do not exist.
func NewDirectorySet(paths ...string) (set DirectorySet) {
	for _, name := range paths {
		if info, err := os.Stat(name); err == nil {
			set = append(set, info)
		}
	}
	return set
}

// NewAncestorSet returns the set of paths and all their ancestors, both as they are spelled and without links.
func NewAncestorSet(paths ...string) DirectorySet {
	ancestors := []string{"/"}
	for _, name := range paths {
		name, _ = filepath.Abs(name) // It fails only without a working directory.
		for _, ancestor := range []string{name, resolveDirectory(filepath.ToSlash(name))} {
			for ; ancestor != filepath.Dir(ancestor); ancestor = filepath.Dir(ancestor) {
				ancestors = append(ancestors, ancestor)
			}
		}
	}
	slices.Sort(ancestors)
	return NewDirectorySet(slices.Compact(ancestors)...)
}

// ContainsPath follows links.
func (s DirectorySet) ContainsPath(name string) bool {
	info, err := os.Stat(name)
	return err == nil && slices.ContainsFunc(s, func(member fs.FileInfo) bool { return os.SameFile(member, info) })
}
