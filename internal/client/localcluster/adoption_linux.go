package localcluster

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"allstop/internal/base/poolhistory"
)

// migrateNodeDirectories adopts the node directories of a cluster whose release recorded no pool in any of them. For such a release, the
// path of a directory was its only declaration. It does so once: from then on, only an operator adopts a directory.
func (c *cluster) migrateNodeDirectories() error {
	if c.HasPoolRecords {
		return nil
	}
	c.HasPoolRecords = true
	nodes := c.listNodes()
	if slices.ContainsFunc(nodes, func(node *member) bool { return node.hasDataFile(poolhistory.HistoryFileName) }) {
		return nil
	}
	for _, node := range nodes {
		if node.hasDataFile("artifacts") {
			if err := poolhistory.Adopted.WriteFile(node.getDataPath()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *member) hasDataFile(name string) bool {
	_, err := os.Lstat(filepath.Join(m.getDataPath(), name))
	return err == nil
}

// isWaitingForAdoption reports whether the last line of the member's log asks for an operator's declaration.
func (m *member) isWaitingForAdoption() bool {
	log := m.describeLog()
	return strings.Contains(log[strings.LastIndexByte(log, '\n')+1:], poolhistory.AdoptionCommand)
}
