package debugger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestFrameIsNeverTakenForAnotherAtItsAddress(t *testing.T) {
	thread := &pb.NativeThread{Frames: []*pb.NativeFrame{
		{Function: "Inner::run", Line: 4, Address: 0x108d}, {Function: "Outer::run", Line: 4, Address: 0x108d},
		{Function: "{{closure}}", Line: 7, Address: 0x1100}, {Function: "main", Line: 9, Address: 0x1100},
	}}
	callers := []codePosition{newCodePosition(0x55101, "{closure#0}", 7), newCodePosition(0x55101, "main", 9)}
	for count, expected := range map[int][]int{1: {-1, 0, 1, 2}, 2: {0, 1, 2, 3}, 3: {1, 2, 3, 4}} {
		frames := append(slices.Repeat([]codePosition{newCodePosition(0x5508d, "run", 4)}, count), callers...)
		for index := range thread.Frames {
			require.Equal(t, expected[index], newNativePosition(&pb.NativeProcess{}, thread, index).findFrame(frames), "frame %d, with %d frames of GDB at the address", index, count)
		}
	}
}
