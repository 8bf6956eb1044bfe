package debugger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestFrameIsNeverTakenForAnotherFunctionOfItsLine(t *testing.T) {
	thread := &pb.NativeThread{Frames: []*pb.NativeFrame{{Function: "cap_size", Line: 4, Address: 0x108d}, {Function: "parse", Line: 4, Address: 0x108d}}}
	inlined, caller := newNativePosition(&pb.NativeProcess{}, thread, 0), newNativePosition(&pb.NativeProcess{}, thread, 1)
	listFrames := func(functions ...string) (frames []codePosition) {
		for _, function := range functions {
			frames = append(frames, newCodePosition(0x5508d, function, 4))
		}
		return frames
	}
	require.Equal(t, -1, inlined.findFrame(listFrames("parse")))
	require.Equal(t, 0, caller.findFrame(listFrames("parse")))
	require.Equal(t, 0, inlined.findFrame(listFrames("cap_size", "parse")))
	require.Equal(t, 1, caller.findFrame(listFrames("cap_size", "parse")))
	require.Equal(t, 0, caller.findFrame(listFrames("alias_of_parse")))
	require.Equal(t, -1, caller.findFrame(listFrames("cap_size", "alias_of_parse")))
}
