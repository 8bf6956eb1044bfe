package localcluster

import (
	"encoding/json"
	"os"
	"path/filepath"
	"unicode/utf8"

	"allstop/internal/base/poolhistory"
	"allstop/internal/net/identity"
)

// adoptReleasedDirectory migrates a node's directory whose pool id is damaged, or that a release without one wrote. The cluster's directory
// holds those of all its members, which declares that they belong together.
func (m *member) adoptReleasedDirectory() error {
	entries, _ := os.ReadDir(m.getDataPath()) // The daemon creates the directory, or reports the error.
	// An adoption would also accept the loss of a history that the node can still read.
	history, _ := os.ReadFile(filepath.Join(m.getDataPath(), poolhistory.HistoryFileName))
	hasHistory := utf8.Valid(history) && json.Valid(history)
	if hasHistory || m.role != identity.RoleNode || len(entries) == 0 || poolhistory.ReadPoolID(m.getDataPath()) != 0 {
		return nil
	}
	return poolhistory.Adopted.WriteFile(m.getDataPath())
}
