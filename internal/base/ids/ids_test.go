package ids_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// The protobuf runtime reaches the typed fields by reflection, which the compiler does not check.
func TestTypedFieldsSupportReflection(t *testing.T) {
	for encoded, expected := range map[string]proto.Message{
		`{"build": "3", "term": "4"}`:       &pb.NodeFrame{Build: 3, Term: 4},
		`{"unendedBuilds": ["5", "70000"]}`: &pb.PoolView{UnendedBuilds: []ids.Build{5, 70000}},
		`{"running": "6"}`:                  &pb.DebugEvent{Kind: &pb.DebugEvent_Running{Running: 6}},
	} {
		decoded := expected.ProtoReflect().New().Interface()
		require.NoError(t, protojson.Unmarshal([]byte(encoded), decoded))
		require.True(t, proto.Equal(expected, decoded), encoded)
		require.JSONEq(t, encoded, protojson.Format(proto.Clone(expected)))
	}
}
