package poolhistory

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"allstop/internal/base/durablefile"
)

// poolIDPrefix, followed by the pool id in hexadecimal, names an empty file in a node's data directory. A name outlasts damage to the content of every file.
const poolIDPrefix = "pool.id."

// WritePoolID durably replaces the pool id of a node's data directory.
func WritePoolID(directory string, id uint64) error {
	if earlier := ReadPoolID(directory); earlier != 0 {
		if err := os.Rename(getPoolIDPath(directory, earlier), getPoolIDPath(directory, id)); err != nil {
			return err
		}
		return durablefile.SyncDirectory(directory)
	}
	return durablefile.ReplaceFile(getPoolIDPath(directory, id), nil, 0o600)
}

func getPoolIDPath(directory string, id uint64) string {
	return filepath.Join(directory, fmt.Sprintf("%s%016x", poolIDPrefix, id))
}

// ReadPoolID returns 0 if a node's data directory has no pool id.
func ReadPoolID(directory string) uint64 {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if text, found := strings.CutPrefix(entry.Name(), poolIDPrefix); found {
			if id, err := strconv.ParseUint(text, 16, 64); err == nil {
				return id
			}
		}
	}
	return 0
}
