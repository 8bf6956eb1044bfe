package dump

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// decodeContent merges the fields of an encoded pb.Dump into content one at a time, so that a small file which expands to
// gigabytes is refused at its first invalid field. No two fields of a dump are equal, so none compresses to less than a
// byte, and compressedSize bounds their number.
func decodeContent(source io.Reader, compressedSize uint64, content *pb.Dump) error {
	return decodeFields(bufio.NewReader(source), compressedSize, content.ProtoReflect(), 0)
}

// maxSplitDepth reaches the targets of a program.
const maxSplitDepth = 2

// decodeFields also decodes a singular message above limits.DumpFieldSize one field at a time.
func decodeFields(reader *bufio.Reader, compressedSize uint64, message protoreflect.Message, depth int) error {
	var field []byte
	for range compressedSize + 1 {
		tag, err := binary.ReadUvarint(reader)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		number, wireType := protowire.DecodeTag(tag)
		if !number.IsValid() || wireType != protowire.VarintType && wireType != protowire.BytesType {
			return fmt.Errorf("it has the invalid tag %d", tag)
		}
		value, err := binary.ReadUvarint(reader)
		if err != nil {
			return err
		}
		descriptor := message.Descriptor().Fields().ByNumber(number)
		field = protowire.AppendVarint(protowire.AppendVarint(field[:0], tag), value)
		switch {
		case wireType == protowire.VarintType:
		case value <= limits.DumpFieldSize:
			headerSize := len(field)
			field = slices.Grow(field, int(value))[:headerSize+int(value)]
			_, err = io.ReadFull(reader, field[headerSize:])
		case value <= maxContentSize && depth < maxSplitDepth && descriptor != nil && descriptor.Message() != nil && descriptor.Cardinality() != protoreflect.Repeated:
			part := &io.LimitedReader{R: reader, N: int64(value)}
			if field, err = field[:0], decodeFields(bufio.NewReader(part), compressedSize, message.Mutable(descriptor).Message(), depth+1); err == nil && part.N > 0 {
				err = io.ErrUnexpectedEOF
			}
		default:
			err = fmt.Errorf("its field %d has %d bytes, which exceeds the limit of %d", number, value, limits.DumpFieldSize)
		}
		if err != nil {
			return err
		}
		// A later format version, which follows the other fields, can have more of them.
		if descriptor != nil {
			if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(field, message.Interface()); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("its %d bytes expand to more than as many fields", compressedSize)
}
