package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestDefaultLimitsLeaveMemoryForTheAgent(t *testing.T) {
	for memorySize, expectedMiB := range map[uint64]uint32{1 << 30: 384, 64 << 30: 63 << 9} {
		_, limitMiB := computeReservation(&pb.NodeRecord{Slots: 2, MemoryMib: ComputeMemoryMiB(memorySize)}, &pb.CommandRequest{Cpus: 1})
		require.Equal(t, expectedMiB, limitMiB)
	}
}
