package workspace

import (
	"bytes"
	"io/fs"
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

// isCredentialContent reports whether head, the start of a file, has a private key in PEM format,
// directly or in a JSON object such as an Allstop client configuration.
func isCredentialContent(head []byte) bool {
	if !bytes.Contains(head, []byte("PRIVATE KEY")) {
		return false
	}
	isJSON := bytes.HasPrefix(bytes.TrimLeft(head, "\ufeff \t\r\n"), []byte("{"))
	return pemKeyPattern.Match(head) || isJSON && jsonKeyPattern.Match(head)
}

// removeClusterData removes what a local cluster has created in its directory, which may be the
// workspace itself. entries are those of one directory.
func removeClusterData(entries []fs.DirEntry) []fs.DirEntry {
	hasAuthority := slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == "credentials" && entry.IsDir() })
	if !hasAuthority || !hasRegularFile(entries, "cluster.json") {
		return entries
	}
	clusterNames := []string{"cluster.json", "client.json", "credentials", "data", "logs", "processes"}
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return slices.Contains(clusterNames, entry.Name()) })
}
