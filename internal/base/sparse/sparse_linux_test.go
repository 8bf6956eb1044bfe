package sparse

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileHasItsContentAndOnlyTheBlocksWithData(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		content, dataCount := make([]byte, 1+random.IntN(1<<20)), random.IntN(4)
		for range dataCount {
			content[random.IntN(len(content))] = 1
		}
		file, err := os.Create(filepath.Join(t.TempDir(), "file"))
		require.NoError(t, err)
		writer := NewWriter(file)
		for offset := 0; offset < len(content); {
			size, err := writer.Write(content[offset:min(len(content), offset+random.IntN(100_000))])
			require.NoError(t, err)
			offset += size
			info, err := file.Stat()
			require.NoError(t, err)
			require.EqualValues(t, offset, info.Size(), "seed %d", seed)
			require.LessOrEqual(t, info.Sys().(*syscall.Stat_t).Blocks*512, int64(dataCount*blockSize), "seed %d", seed)
		}
		require.NoError(t, file.Close())
		actual, err := os.ReadFile(file.Name())
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, actual), "seed %d", seed)
	}
}
