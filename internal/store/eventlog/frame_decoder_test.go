package eventlog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
)

func TestDecoderReusesOnlyTheDataOfAWrite(t *testing.T) {
	var decoder frameDecoder
	decodeFrame := func(expected *pb.EventLogFrame) *pb.EventLogWrite {
		encoded, err := expected.MarshalVT()
		require.NoError(t, err)
		frame, err := decoder.decodeFrame(encoded)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, frame), "decoded %v, expected %v", frame, expected)
		return frame.GetWrite()
	}
	decodeWrite := func(write *pb.EventLogWrite) *pb.EventLogWrite {
		return decodeFrame(&pb.EventLogFrame{Kind: &pb.EventLogFrame_Write{Write: write}})
	}
	first := decodeWrite(&pb.EventLogWrite{Image: &pb.EventLogImage{Number: 1}, Offset: 5, Data: []byte("image")})
	image, data := first.Image, first.Data
	decodeFrame(newFenceFrame(1))
	decodeWrite(&pb.EventLogWrite{Image: &pb.EventLogImage{Number: 2}})
	require.Same(t, &data[0], &decodeWrite(&pb.EventLogWrite{Data: []byte("e")}).Data[0])
	require.EqualValues(t, 1, image.Number)
}
