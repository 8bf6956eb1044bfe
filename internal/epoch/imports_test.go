package epoch_test

import (
	"go/build"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// The simulation is deterministic only while the state machines have no I/O, clock, randomness or goroutine.
func TestStateMachinesArePure(t *testing.T) {
	allowed := []string{"allstop/internal/pb", "allstop/internal/snapshot", "bytes", "cmp", "crypto/sha256", "encoding/binary", "errors", "fmt", "slices", "strings", "time"}
	impure := regexp.MustCompile(`time\.(Now|Since|Until|Sleep|After|Tick|New)|fmt\.(Print|Fprint)|(?m)^\s*go `)
	for _, directory := range []string{".", "../snapshot"} {
		imported, err := build.ImportDir(directory, 0)
		require.NoError(t, err)
		require.Subset(t, allowed, imported.Imports, directory)
		for _, name := range imported.GoFiles {
			source, err := os.ReadFile(filepath.Join(directory, name))
			require.NoError(t, err)
			require.Empty(t, string(impure.Find(source)), name)
		}
	}
}
