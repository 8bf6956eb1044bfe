package dump

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

func TestProgramAboveTheFieldSizeIsDecoded(t *testing.T) {
	name := strings.Repeat("x", limits.DumpFieldSize/16)
	expected := &pb.Dump{FormatVersion: fileVersion, Program: &pb.Program{MainFile: "main", HasLoopHooks: true, TargetMap: &pb.TargetMap{}}}
	for range 17 {
		expected.Program.TargetMap.Files = append(expected.Program.TargetMap.Files, &pb.WorkspaceFile{Path: name})
	}
	encoded, err := proto.Marshal(expected)
	require.NoError(t, err)
	actual := &pb.Dump{}
	require.NoError(t, decodeContent(bytes.NewReader(encoded), 100, actual))
	require.True(t, proto.Equal(expected, actual))
	require.Error(t, decodeContent(bytes.NewReader(encoded[:len(encoded)/2]), 100, &pb.Dump{}))
}
