//go:build linux && (amd64 || arm64)

package intercept

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMappedInodesAreStableAndDistinct(t *testing.T) {
	const directoryDevice, lowerDevice, upperDevice = 1, 2, 3
	m, files := newInodeMap(), map[uint64]deviceInode{}
	for range 2 {
		for _, firstInode := range []uint64{1, firstReplacementInode, directoryInodeOffset} {
			for inode := firstInode; inode < firstInode+200; inode++ {
				for _, device := range []uint64{directoryDevice, lowerDevice, upperDevice} {
					mapped := m.mapInode(device, inode, device == directoryDevice, nil)
					if previous, exists := files[mapped]; exists {
						require.Equal(t, previous, deviceInode{device, inode})
					}
					files[mapped] = deviceInode{device, inode}
				}
			}
		}
		require.Len(t, files, 3*200*3)
	}
	require.EqualValues(t, 1000, m.mapInode(upperDevice, 1000, false, nil), "a number without a collision must stay")
}
