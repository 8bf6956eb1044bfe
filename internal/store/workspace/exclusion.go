package workspace

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"path"
	"regexp"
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

const privateKeyHeader = `-----BEGIN [A-Z0-9 ]*PRIVATE KEY( BLOCK)?-----`

var (
	// pemKeyPattern does not match source code that merely quotes the header.
	pemKeyPattern  = regexp.MustCompile(`(?m)^[ \t]*` + privateKeyHeader + `\r?$`)
	jsonKeyPattern = regexp.MustCompile(privateKeyHeader + `(\\r)?\\n[A-Za-z0-9+/\\]{20}`)
)

// IsCredentialContent reports whether head, the start of a file, has a private key in PEM format,
// directly or in a JSON object such as an Allstop client configuration.
func IsCredentialContent(head []byte) bool {
	if !bytes.Contains(head, []byte("PRIVATE KEY")) {
		return false
	}
	isJSON := bytes.HasPrefix(bytes.TrimLeft(head, "\ufeff \t\r\n"), []byte("{"))
	return pemKeyPattern.Match(head) || isJSON && jsonKeyPattern.Match(head)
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
