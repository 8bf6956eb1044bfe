package node

import (
	"bytes"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

func TestCompressedConcatenationIsOneBlock(t *testing.T) {
	for _, contents := range [][][]byte{{nil, nil}, {bytes.Repeat([]byte("content"), 500_000), []byte("end")}} {
		compressed, err := compressConcatenation(contents...)
		require.NoError(t, err)
		decoded, err := s2.Decode(nil, compressed)
		require.NoError(t, err)
		require.True(t, bytes.Equal(slices.Concat(contents...), decoded))
	}
}
