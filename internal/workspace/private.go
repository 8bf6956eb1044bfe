package workspace

import (
	"io/fs"
	"os"
)

// NewPrivateNameFilter returns a function that reports whether a name in directory, which has entries, is that of
// credentials, of version control data or of a local cluster's files.
func NewPrivateNameFilter(directory string, entries []fs.DirEntry) func(name string) bool {
	isCluster := false
	if findEntry(entries, clusterFileName) != nil {
		if root, err := os.OpenRoot(directory); err == nil {
			defer root.Close()
			isCluster = isClusterDirectory(root, ".", entries)
		}
	}
	return func(name string) bool {
		return isMetadataName(name) || isCredentialName(name) || isCluster && isClusterDataName(name)
	}
}
