package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestThreadThatReleasesItsLastCommandIsAtItsLoggedPosition(t *testing.T) {
	image := &pb.ThreadImage{Position: &pb.ExecutionPoint{Kind: pb.ExecutionPoint_KIND_RESULT, Frames: []uint32{19, 136, 2, 23}}}
	subject := &thread{build: &build{}, image: image, storedState: stateLive, activity: pb.Activity_ACTIVITY_COMMAND}
	report := &pb.ThreadReport{Activity: subject.activity}
	subject.describeStack(report)
	require.Equal(t, image.Position.Frames, report.Frames)
	require.Equal(t, pb.Activity_ACTIVITY_CODE, report.Activity)
}
