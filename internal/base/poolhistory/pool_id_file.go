package poolhistory

import (
	"os"
	"path/filepath"
	"strconv"
)

// PoolIDSuffix follows HistoryFileName in the name of the file with the pool id in hexadecimal, which outlasts damage to the history.
const PoolIDSuffix = ".joined"

// ReadPoolID returns 0 if a node's data directory has no intact pool id.
func ReadPoolID(directory string) uint64 {
	content, _ := os.ReadFile(filepath.Join(directory, HistoryFileName+PoolIDSuffix))
	id, err := strconv.ParseUint(string(content), 16, 64)
	if err != nil {
		return 0
	}
	return id
}
