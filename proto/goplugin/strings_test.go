package main

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

// fillMessage gives every string the value of a file name in Latin-1, and every optional scalar its zero value.
func fillMessage(message protoreflect.Message, depth int) {
	text := protoreflect.ValueOfString("caf\xe9")
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case field.IsMap():
			if entries := message.Mutable(field).Map(); field.MapKey().Kind() == protoreflect.StringKind {
				entries.Set(text.MapKey(), entries.NewValue())
			}
		case field.Kind() == protoreflect.StringKind && field.IsList():
			message.Mutable(field).List().Append(text)
		case field.Kind() == protoreflect.StringKind:
			message.Set(field, text)
		case field.Message() == nil && field.HasPresence():
			message.Set(field, message.NewField(field))
		case field.Message() == nil || depth == 0:
		case field.IsList():
			fillMessage(message.Mutable(field).List().AppendMutable().Message(), depth-1)
		default:
			fillMessage(message.Mutable(field).Message(), depth-1)
		}
	}
}

// A released version has encoded all stored messages with vtprotobuf, and this version reads some with the runtime.
func TestRuntimeAndGeneratedCodeAgreeOnEveryMessage(t *testing.T) {
	var generatedCount, runtimeCount int
	protoregistry.GlobalTypes.RangeMessages(func(messageType protoreflect.MessageType) bool {
		name := messageType.Descriptor().FullName()
		if messageType.Descriptor().ParentFile().Package() != "allstop.v1" {
			return true
		}
		expected, decoded := messageType.New().Interface(), messageType.New().Interface()
		fillMessage(expected.ProtoReflect(), 2)
		encoded, err := proto.Marshal(expected)
		require.NoError(t, err, name)
		if generated, isGenerated := decoded.(transport.DecodableMessage); isGenerated {
			generatedCount++
			require.NoError(t, generated.UnmarshalVT(encoded), name)
			encoded, err = transport.AppendMessage(nil, decoded.(transport.Message))
			require.NoError(t, err, name)
		} else {
			runtimeCount++
		}
		require.NoError(t, proto.Unmarshal(encoded, decoded), name)
		require.True(t, proto.Equal(expected, decoded), name)
		return true
	})
	require.NotZero(t, generatedCount)
	require.NotZero(t, runtimeCount)
}
