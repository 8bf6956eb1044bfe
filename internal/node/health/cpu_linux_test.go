package health

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCoreTimesCoverOnlyTheCoresOfTheAgent(t *testing.T) {
	var cores unix.CPUSet
	cores.Set(0)
	cores.Set(2)
	const text = `cpu  9 9 9 9 9 9 9 9 9 9
cpu0 1 2 4 8 16 32 64 128 256 512
cpu1 9 9 9 9 9 9 9 9 9 9
cpu2 0 0 0 1000 0 0 0 0 0 0
intr 1 2 3 4 5 6 7 8 9
`
	require.Equal(t, coreTimes{coreCount: 2, totalTicks: 1255, spareTicks: 1026}, parseCoreTimes(text, &cores))
	require.Zero(t, parseCoreTimes("", &cores))
}
