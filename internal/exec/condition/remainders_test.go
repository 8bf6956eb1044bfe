package condition

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/go-delve/delve/pkg/dwarf/op"
	"github.com/stretchr/testify/require"
)

func TestRemainderIsUnsigned(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	operands := []uint64{1, 2, 3, math.MaxInt64 - 1, math.MaxInt64, 1 << 63, 1<<63 + 1, math.MaxUint64 - 1, math.MaxUint64}
	for range 100 {
		operands = append(operands, random.Uint64()>>random.IntN(60)|1)
	}
	for _, dividend := range append(operands, 0) {
		for _, divisor := range operands {
			code := binary.LittleEndian.AppendUint64([]byte{byte(op.DW_OP_const8u)}, dividend)
			code = binary.LittleEndian.AppendUint64(append(code, byte(op.DW_OP_const8u)), divisor)
			result, _, isAvailable := (&Frame{}).runProgram(NewProgram(append(code, byte(op.DW_OP_mod))), Thread{}, nil, 0)
			require.True(t, isAvailable)
			require.Equal(t, dividend%divisor, uint64(result), "%d %% %d", dividend, divisor)
		}
	}
}
