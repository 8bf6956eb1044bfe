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

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// decodeContent merges the fields of an encoded pb.Dump into content one at a time, so that a small file which expands to
// gigabytes is refused at its first invalid field. No two fields of a dump are equal, so none compresses to less than a
// byte, and compressedSize bounds their number.
func decodeContent(source io.Reader, compressedSize uint64, content *pb.Dump) error {
	reader, knownFields := bufio.NewReader(source), content.ProtoReflect().Descriptor().Fields()
	var field []byte
	for range compressedSize + 1 {
		tag, err := binary.ReadUvarint(reader)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if field, err = readField(reader, tag, field[:0]); err != nil {
			return err
		}
		// A later format version, which follows the other fields, can have more of them.
		if number, _ := protowire.DecodeTag(tag); knownFields.ByNumber(number) != nil {
			if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(field, content); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("its %d bytes expand to more than as many fields", compressedSize)
}

// readField appends tag and the value that follows it in reader to buffer.
func readField(reader *bufio.Reader, tag uint64, buffer []byte) ([]byte, error) {
	number, wireType := protowire.DecodeTag(tag)
	if !number.IsValid() || wireType != protowire.VarintType && wireType != protowire.BytesType {
		return nil, fmt.Errorf("it has the invalid tag %d", tag)
	}
	value, err := binary.ReadUvarint(reader)
	buffer = protowire.AppendVarint(protowire.AppendVarint(buffer, tag), value)
	if err != nil || wireType == protowire.VarintType {
		return buffer, err
	}
	if value > limits.DumpFieldSize {
		return nil, fmt.Errorf("its field %d has %d bytes, which exceeds the limit of %d", number, value, limits.DumpFieldSize)
	}
	headerSize := len(buffer)
	buffer = slices.Grow(buffer, int(value))[:headerSize+int(value)]
	_, err = io.ReadFull(reader, buffer[headerSize:])
	return buffer, err
}
