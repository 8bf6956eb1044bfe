package poolhistory

import (
	"os"
	"path/filepath"

	"allstop/internal/base/durablefile"
)

// HistoryFileName is the file in a node's data directory that has a pb.StoredPoolHistory.
const HistoryFileName = "pool.json"

// Declaration is an operator's statement about a data directory, and the name of the empty file that records it there.
// The daemon removes the file once the statement has taken effect, so it applies once.
type Declaration string

const (
	// Restored states that the controllers continue from this directory, and that any later state is lost.
	Restored Declaration = "pool.restored"
	// Adopted states that a node's directory belongs to the pool that it joins next, unless its history is of another.
	Adopted Declaration = "pool.adopted"
)

// WriteFile durably records d in directory.
func (d Declaration) WriteFile(directory string) error {
	return durablefile.ReplaceFile(filepath.Join(directory, string(d)), nil, 0o600)
}

// IsPresent reports whether directory has d.
func (d Declaration) IsPresent(directory string) bool {
	_, err := os.Lstat(filepath.Join(directory, string(d)))
	return err == nil
}

// RemoveFile durably removes d from directory, if it is present.
func (d Declaration) RemoveFile(directory string) error {
	if err := os.RemoveAll(filepath.Join(directory, string(d))); err != nil {
		return err
	}
	return durablefile.SyncDirectory(directory)
}
