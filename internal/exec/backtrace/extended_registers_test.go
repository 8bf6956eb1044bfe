package backtrace

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExtendedRegistersGetTheOffsetsOfIntel(t *testing.T) {
	for name, test := range map[string]struct {
		features                                   uint64
		size, offset, expectedSize, expectedOffset int
	}{
		"AVX":                {0x7, 832, 576, 832, 576},
		"AVX-512 of AMD":     {0xe7, 2432, 1408, 2688, 1664},
		"PKRU of AMD":        {0x2e7, 2440, 2432, 2696, 2688},
		"PKRU after AVX":     {0x207, 840, 832, 2696, 2688},
		"MPX of Intel":       {0x1f, 1088, 960, 1088, 960},
		"AMX of Intel":       {0x602e7, 11008, 1664, 11008, 1664},
		"AVX before the gap": {0xe7, 2432, 831, 2688, 831},
	} {
		registers, expected := make([]byte, test.size), make([]byte, test.expectedSize)
		byteOrder.PutUint64(registers[featuresOffset:], test.features)
		byteOrder.PutUint64(expected[featuresOffset:], test.features)
		registers[test.offset], expected[test.expectedOffset] = 1, 1
		require.Equal(t, expected, convertToIntelLayout(registers), name)
	}
}
