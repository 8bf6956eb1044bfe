package localcluster

import (
	"os"
	"slices"
	"strings"

	"allstop/internal/base/poolhistory"
	"allstop/internal/net/identity"
)

// adoptReleasedDirectory migrates a node's directory from a release that recorded no pool. The cluster's directory
// holds those of all its members, which declares that they belong together.
func (m *member) adoptReleasedDirectory() error {
	entries, _ := os.ReadDir(m.getDataPath()) // The daemon creates the directory, or reports the error.
	isPoolRecord := func(entry os.DirEntry) bool { return strings.HasPrefix(entry.Name(), poolhistory.HistoryFileName) }
	if m.role != identity.RoleNode || len(entries) == 0 || slices.ContainsFunc(entries, isPoolRecord) {
		return nil
	}
	return poolhistory.Adopted.WriteFile(m.getDataPath())
}
