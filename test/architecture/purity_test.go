package architecture_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// A simulation is deterministic only while its state machines have no I/O, clock, randomness or goroutine.
func TestStateMachinesArePure(t *testing.T) {
	allowedImports := []string{
		"allstop/internal/base/ids", "allstop/internal/base/limits", "allstop/internal/base/pb", "allstop/internal/stop/snapshot", "allstop/internal/threads/tieredlog",
		"github.com/klauspost/compress/s2", "hash/crc32", "sort", "google.golang.org/protobuf/encoding/protowire",
		"bytes", "cmp", "crypto/sha256", "encoding/binary", "errors", "fmt", "hash/fnv", "iter", "maps", "math", "slices", "strings", "time",
	}
	impure := regexp.MustCompile(`time\.(Now|Since|Until|Sleep|After|Tick|New)|fmt\.(Print|Fprint)|(?m)^\s*go `)
	packages := loadPackages(t)
	for _, name := range []string{"stop/epoch", "stop/snapshot", "threads/shard", "threads/tieredlog"} {
		require.Subset(t, allowedImports, packages[name].Imports, name)
		for _, file := range packages[name].GoFiles {
			source, err := os.ReadFile(filepath.Join(packages[name].Dir, file))
			require.NoError(t, err)
			require.Empty(t, string(impure.Find(source)), "%s/%s", name, file)
		}
	}
}
