package workspace

import (
	"encoding/json"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
)

// isMetadataName reports whether name holds a version control system's data. Case is ignored for
// the sake of file systems that ignore it.
func isMetadataName(name string) bool {
	return slices.Contains([]string{".git", ".hg", ".svn", ".jj"}, strings.ToLower(name))
}

// isCredentialName reports whether name conventionally holds secrets.
func isCredentialName(name string) bool {
	return slices.Contains([]string{".ssh", ".gnupg", ".aws", ".env", ".netrc", ".git-credentials"}, strings.ToLower(name))
}

const clusterFileName = "cluster.json"

// isClusterDirectory reports whether directory, which may be the workspace itself, is that of
// `allstop cluster up`. Other programs have a cluster.json too, so its content decides.
func isClusterDirectory(root *os.Root, directory string, entries []fs.DirEntry) bool {
	if findEntry(entries, clusterFileName) == nil {
		return false
	}
	var settings struct {
		ControllerPorts []int `json:"controller_ports"`
		NodePorts       []int `json:"node_ports"`
	}
	content, err := readRegularFile(root.OpenFile(path.Join(directory, clusterFileName), readFlags, 0))
	return err == nil && json.Unmarshal(content, &settings) == nil && len(settings.ControllerPorts) > 0 && len(settings.NodePorts) > 0
}

// isClusterDataName reports whether a local cluster creates name in its directory.
func isClusterDataName(name string) bool {
	return slices.Contains([]string{clusterFileName, "client.json", "credentials", "data", "logs", "processes"}, name)
}
