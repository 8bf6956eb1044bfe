package tracing

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The number of write is 1, so its restart resembles a call that has written one byte.
func TestRestartedWriteIsNotShort(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	const callEnd = 0x401002
	registers := unix.PtraceRegs{Orig_rax: unix.SYS_WRITE, Rax: 1, Rdi: uint64(writer.Fd()), Rsi: 0x500000, Rdx: 8190, Rcx: callEnd, Rip: callEnd}
	plan := planContinuation(os.Getpid(), &registers)
	require.Equal(t, transferShort, plan.state)
	require.Equal(t, []uint64{0x500001, 8189}, plan.call.arguments[1:3])

	registers.Rip -= systemCallInstructionSize
	require.Equal(t, transferEnded, planContinuation(os.Getpid(), &registers).state)
}
