package filetree

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestLayersAreIndependentAndTakeLinearMemory(t *testing.T) {
	const layerCount, layerSize, maxBytesPerEntry = 2000, 16, 4000
	// Four large directories are the worst case for copying.
	getPath := func(index int) string { return fmt.Sprintf("/build/objects/%d/%d.o", index%4, index*7919%1000003) }
	first, err := NewTree([]string{"/build"}, nil)
	require.NoError(t, err)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	trees := []*Tree{first}
	for layer := range layerCount {
		var entries []*pb.TreeEntry
		for index := range layerSize {
			entries = append(entries, &pb.TreeEntry{Path: getPath(layer*layerSize + index), Kind: &pb.TreeEntry_Link{Link: "target"}})
		}
		tree, err := trees[layer].ApplyChanges(entries)
		require.NoError(t, err)
		trees = append(trees, tree)
	}
	runtime.ReadMemStats(&after)
	bytesPerEntry := int(after.TotalAlloc-before.TotalAlloc) / (layerCount * layerSize)
	t.Log(bytesPerEntry, "bytes for each entry")
	require.Less(t, bytesPerEntry, maxBytesPerEntry)
	for layer := 1; layer < layerCount; layer++ {
		require.Nil(t, trees[layer].FindNode(getPath(layer*layerSize)))
		older, newer := trees[layer].FindNode(getPath(layer*layerSize-1)), trees[layerCount].FindNode(getPath(layer*layerSize))
		require.Less(t, older.ModifiedNs, newer.ModifiedNs)
	}
}
