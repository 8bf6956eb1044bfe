package backtrace

import (
	"debug/elf"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanAndSearchFindTheSameFunctions(t *testing.T) {
	random, functions := rand.New(rand.NewPCG(1, 2)), make([]elf.Sym64, 100)
	for index := range functions {
		functions[index] = elf.Sym64{Name: uint32(index), Value: 10 + random.Uint64N(100)}
	}
	newTable := func(lookupCount int) *module {
		table := symbolTable{functions: slices.Clone(functions)}
		return &module{getSymbols: func() symbolTable { return table }, symbolLookupCount: lookupCount}
	}
	searched := newTable(scansPerSort - 1)
	for address := range uint64(120) {
		require.ElementsMatch(t, searched.findNearestFunctions(address), newTable(0).findNearestFunctions(address), address)
	}
	require.True(t, slices.IsSortedFunc(searched.getSymbols().functions, compareAddresses))
}
