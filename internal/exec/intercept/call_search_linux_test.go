//go:build amd64 || arm64

package intercept

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

func TestSearchFindsTheCaseOfEachNumber(t *testing.T) {
	t.Parallel()
	random, report := rand.New(rand.NewPCG(1, 2)), returnAction(1)
	for range 20 {
		var cases []filterCase
		expected, density := map[uint32]uint32{}, random.Float64()
		for number := range uint32(500) {
			if expected[number] = allowCall.K; random.Float64() < density {
				expected[number] = 1 + number*random.Uint32N(2)
				cases = append(cases, filterCase{number, []unix.SockFilter{returnAction(expected[number])}})
			}
		}
		var program []bpf.Instruction
		for _, instruction := range append([]unix.SockFilter{loadWord(numberOffset)}, buildSearch(cases, report)...) {
			program = append(program, bpf.RawInstruction{Op: instruction.Code, Jt: instruction.Jt, Jf: instruction.Jf, K: instruction.K}.Disassemble())
		}
		machine, err := bpf.NewVM(program)
		require.NoError(t, err)
		for number, action := range expected {
			actual, err := machine.Run(binary.BigEndian.AppendUint32(nil, number))
			require.NoError(t, err)
			require.EqualValues(t, action, actual, number)
		}
	}
}
