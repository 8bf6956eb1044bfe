// Package randommessage generates the protocol messages that a defective peer could send.
package randommessage

import (
	"math"
	"math/rand/v2"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	maxDepth     = 6
	maxListCount = 3
)

// Small numbers are frequent, so that many ids name something that exists.
var (
	numbers = []uint64{0, 1, 1, 1, 2, 2, 3, 1000, math.MaxInt32, math.MaxUint32, 1 << 39, math.MaxInt64, 1 << 63, math.MaxUint64}
	texts   = []string{"", "a", "node-0", "node-1", "main", "% 2", strings.Repeat("x", 5000)}
)

// Generate sets a random selection of the fields of message, often to extreme values, and returns it.
func Generate[Message proto.Message](random *rand.Rand, message Message) Message {
	fillMessage(random, message.ProtoReflect(), 0)
	return message
}

func fillMessage(random *rand.Rand, message protoreflect.Message, depth int) {
	fields := message.Descriptor().Fields()
	// The last field of a oneof replaces the others, so the order is random.
	for _, index := range random.Perm(fields.Len()) {
		switch field := fields.Get(index); {
		case depth >= maxDepth || random.IntN(2) == 0:
		case field.IsMap():
			for entries, count := message.Mutable(field).Map(), random.IntN(maxListCount); count >= 0; count-- {
				key := generateValue(random, field.MapKey(), protoreflect.Value{}, depth).MapKey()
				entries.Set(key, generateValue(random, field.MapValue(), entries.NewValue(), depth))
			}
		case field.IsList():
			for list, count := message.Mutable(field).List(), random.IntN(maxListCount); count >= 0; count-- {
				list.Append(generateValue(random, field, list.NewElement(), depth))
			}
		default:
			message.Set(field, generateValue(random, field, message.NewField(field), depth))
		}
	}
}

// generateValue fills empty if field is a message.
func generateValue(random *rand.Rand, field protoreflect.FieldDescriptor, empty protoreflect.Value, depth int) protoreflect.Value {
	number, text := numbers[random.IntN(len(numbers))], texts[random.IntN(len(texts))]
	switch field.Kind() {
	case protoreflect.MessageKind, protoreflect.GroupKind:
		fillMessage(random, empty.Message(), depth+1)
		return empty
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(random.IntN(2) == 0)
	case protoreflect.StringKind:
		return protoreflect.ValueOf(text)
	case protoreflect.BytesKind:
		return protoreflect.ValueOf([]byte(text))
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(protoreflect.EnumNumber(random.IntN(field.Enum().Values().Len() + 1)))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOf(uint32(number))
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return protoreflect.ValueOf(number)
	case protoreflect.Int32Kind, protoreflect.Sint32Kind, protoreflect.Sfixed32Kind:
		return protoreflect.ValueOf(int32(number))
	case protoreflect.FloatKind:
		return protoreflect.ValueOf(float32(number))
	case protoreflect.DoubleKind:
		return protoreflect.ValueOf(float64(number))
	default:
		return protoreflect.ValueOf(int64(number))
	}
}
