package workspace

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// repositoryNames are the entries by which Git recognizes a repository.
var repositoryNames = []string{"HEAD", "objects", "refs"}

// NewPrivateNameFilter returns a function that reports whether a name in directory is that of
// credentials, of version control data or of a local cluster's files.
func NewPrivateNameFilter(directory string) func(name string) bool {
	isCluster := false
	if info, err := os.Lstat(filepath.Join(directory, clusterFileName)); err == nil {
		if root, err := os.OpenRoot(directory); err == nil {
			defer root.Close()
			isCluster = isClusterDirectory(root, ".", []fs.DirEntry{fs.FileInfoToDirEntry(info)})
		}
	}
	// The target of a .git that is a link or a file may have any name.
	isRepository := !slices.ContainsFunc(repositoryNames, func(name string) bool { return !hasEntry(directory, name) })
	return func(name string) bool {
		return isRepository || IsPrivateName(name) || isCluster && isClusterDataName(name)
	}
}

// IsPrivateName reports whether name is that of credentials or of version control data in any directory.
func IsPrivateName(name string) bool {
	return name == ".repo" || isMetadataName(name) || isCredentialName(name)
}

func hasEntry(directory, name string) bool {
	_, err := os.Lstat(filepath.Join(directory, name))
	return err == nil
}
