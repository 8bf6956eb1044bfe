package value

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// An encoding is formatVersion followed by one value: a tag and the fields that its comment lists.
// Numbers are varints of minimal length, and a text is a length followed by bytes.
const formatVersion = 1

const (
	tagNone        byte = iota
	tagFalse            //
	tagTrue             //
	tagInt              // signed number
	tagPositiveInt      // text: the big-endian magnitude of an integer beyond 64 bits
	tagNegativeInt      // the same
	tagFloat            // 8 bytes, little-endian
	tagString           // text
	tagBytes            // text
	tagList             // count, elements
	tagTuple            // count, elements
	tagSet              // count, elements in insertion order
	tagDict             // count, keys and values in insertion order
	tagStruct           // count, names as texts and values, sorted by name
	tagThread           // id, shard
	tagArtifact         // index into Value.artifacts, which is in order of first use
	tagFunction         // index into Program.functions
)

// canonicalNaN stands for every NaN, whose sign and payload differ between processors.
const canonicalNaN = 0x7ff8000000000001

// handleSize is the number of bytes that one ArtifactRef counts towards limits.ValueSize.
const handleSize = 64

// FunctionTable maps the top-level functions of a program to their indexes and back.
type FunctionTable interface {
	GetFunctionIndex(function *starlark.Function) (index uint32, found bool)
	// GetFunction returns nil if index is not that of a top-level function.
	GetFunction(index uint32) starlark.Value
}

// Meter accounts for the work of a long operation, and may suspend or end it.
type Meter interface {
	ChargeBytes(size int) error
	// ChargeBuffer is ChargeBytes for memory that the operation holds until it calls ReleaseBuffer.
	ChargeBuffer(size int) error
	ReleaseBuffer()
	// TrackText reports a value that the operation has created.
	TrackText(v starlark.Value)
}

// Codec copies values between threads. The encoding is canonical: values that a program cannot
// distinguish have the same encoding, and DecodeValue accepts no other.
type Codec struct {
	Functions FunctionTable
	// Meter may be nil.
	Meter Meter
	// IsDataOnly refuses threads, artifacts and functions, for a value that leaves or enters the build.
	IsDataOnly bool
}

// footprint accumulates the memory of the decoded value. Shared parts count once for each
// reference, because the copy does not share them.
type footprint struct {
	meter Meter
	size  int
}

func (f *footprint) addValue(v starlark.Value) error {
	size := GetShallowSize(v)
	if f.size += size; f.size > limits.ObjectSize {
		return fmt.Errorf("a copy of the value exceeds the limit of %d bytes of memory", limits.ObjectSize)
	}
	if f.meter == nil {
		return nil
	}
	return f.meter.ChargeBuffer(size + ElementSize)
}

func releaseBuffer(meter Meter) {
	if meter != nil {
		meter.ReleaseBuffer()
	}
}

type encoder struct {
	footprint
	functions       FunctionTable
	data            []byte
	artifacts       []*pb.ArtifactRef
	artifactIndexes map[Identity]int
	variants        variantTable
	depth           int
	isDataOnly      bool
}

// EncodeValue returns a copy of v, or an error that names the part that cannot cross threads.
func (c Codec) EncodeValue(v starlark.Value) (*pb.Value, error) {
	e := encoder{footprint: footprint{meter: c.Meter}, functions: c.Functions, isDataOnly: c.IsDataOnly}
	defer releaseBuffer(c.Meter)
	e.data = append(make([]byte, 0, 32), formatVersion)
	if err := e.encodeValue(v); err != nil {
		return nil, err
	}
	if err := e.checkSize(0); err != nil {
		return nil, err
	}
	encoded := &pb.Value{Data: e.data, Artifacts: e.artifacts}
	// A program cannot see origins, so they take no space from its data. The limit applies to the handles separately.
	if len(e.variants.refs) > 0 {
		if size := len(e.artifacts)*handleSize + e.variants.estimateSize(); size > limits.ValueSize {
			return nil, fmt.Errorf("the %d artifact handles of the value take %d bytes, which exceeds the limit of %d; pass them in several values",
				e.variants.handleCount, size, limits.ValueSize)
		}
		e.variants.appendToValue(encoded)
	}
	return encoded, nil
}

func (e *encoder) checkSize(additionalSize int) error {
	if size := len(e.data) + len(e.artifacts)*handleSize + additionalSize; size > limits.ValueSize {
		return fmt.Errorf("the encoded value has at least %d bytes, which exceeds the limit of %d; pass large content as an artifact",
			size, limits.ValueSize)
	}
	return nil
}

func (e *encoder) appendHeader(tag byte, number int) {
	e.data = binary.AppendUvarint(append(e.data, tag), uint64(number))
}

func (e *encoder) appendText(text string) error {
	if err := e.checkSize(len(text)); err != nil {
		return err
	}
	e.data = append(binary.AppendUvarint(e.data, uint64(len(text))), text...)
	return nil
}

func (e *encoder) encodeValue(v starlark.Value) error {
	if err := e.addValue(v); err != nil {
		return err
	}
	switch v.(type) {
	case Thread, Artifact, *starlark.Function:
		if e.isDataOnly {
			return fmt.Errorf("%s, of type %s, cannot leave the build", SummarizeValue(v), v.Type())
		}
	}
	switch v := v.(type) {
	case starlark.NoneType:
		e.data = append(e.data, tagNone)
	case starlark.Bool:
		tag := tagFalse
		if v {
			tag = tagTrue
		}
		e.data = append(e.data, tag)
	case starlark.Int:
		return e.encodeInt(v)
	case starlark.Float:
		bits := math.Float64bits(float64(v))
		if math.IsNaN(float64(v)) {
			bits = canonicalNaN
		}
		e.data = binary.LittleEndian.AppendUint64(append(e.data, tagFloat), bits)
	case starlark.String:
		e.data = append(e.data, tagString)
		return e.appendText(string(v))
	case starlark.Bytes:
		e.data = append(e.data, tagBytes)
		return e.appendText(string(v))
	case *starlark.List:
		return e.encodeContainer(tagList, v.Len(), v)
	case starlark.Tuple:
		return e.encodeContainer(tagTuple, v.Len(), v)
	case *starlark.Set:
		return e.encodeContainer(tagSet, v.Len(), v)
	case *starlark.Dict:
		return e.encodeContainer(tagDict, v.Len(), v)
	case *starlarkstruct.Struct:
		return e.encodeContainer(tagStruct, v.Len(), v)
	case Thread:
		e.data = binary.AppendUvarint(append(e.data, tagThread), uint64(v.ID))
		e.data = binary.AppendUvarint(e.data, uint64(v.Shard))
	case Artifact:
		e.encodeArtifact(v)
	case *starlark.Function:
		index, found := e.functions.GetFunctionIndex(v)
		if !found {
			return fmt.Errorf("function %s (%s) cannot cross threads: it is not a top-level function", v.Name(), v.Position())
		}
		e.appendHeader(tagFunction, int(index))
	default:
		return fmt.Errorf("%s, of type %s, cannot cross threads", SummarizeValue(v), v.Type())
	}
	return nil
}

func (e *encoder) encodeInt(v starlark.Int) error {
	if number, isSmall := v.Int64(); isSmall {
		e.data = binary.AppendVarint(append(e.data, tagInt), number)
		return nil
	}
	tag := tagPositiveInt
	if v.Sign() < 0 {
		tag = tagNegativeInt
	}
	e.data = append(e.data, tag)
	return e.appendText(string(v.BigInt().Bytes()))
}

func (e *encoder) encodeArtifact(artifact Artifact) {
	// A linear search saves the map for the usual message, which has few handles.
	const searchLimit = 8
	index := slices.IndexFunc(e.artifacts[:min(len(e.artifacts), searchLimit)], func(ref *pb.ArtifactRef) bool {
		return Artifact{ref}.GetIdentity() == artifact.GetIdentity()
	})
	if index < 0 && len(e.artifacts) >= searchLimit {
		if e.artifactIndexes == nil {
			e.artifactIndexes = map[Identity]int{}
		}
		identity := artifact.GetIdentity()
		if knownIndex, found := e.artifactIndexes[identity]; found {
			index = knownIndex
		} else {
			e.artifactIndexes[identity] = len(e.artifacts)
		}
	}
	if index < 0 {
		index = len(e.artifacts)
		e.artifacts = append(e.artifacts, artifact.Ref)
	}
	e.variants.addHandle(artifact, e.artifacts[index])
	e.appendHeader(tagArtifact, index)
}

func (e *encoder) encodeContainer(tag byte, count int, container starlark.Value) error {
	if e.depth == limits.ValueDepth {
		return fmt.Errorf("a %s is cyclic or nested deeper than the limit of %d levels", container.Type(), limits.ValueDepth)
	}
	if err := e.checkSize(count); err != nil {
		return err
	}
	e.depth++
	defer func() { e.depth-- }()
	e.appendHeader(tag, count)
	record, isStruct := container.(*starlarkstruct.Struct)
	if !isStruct {
		return VisitElements(container, e.encodeValue)
	}
	for index := range count {
		name, field := record.AttrAt(index)
		if err := e.appendText(name); err != nil {
			return err
		}
		if err := e.encodeValue(field); err != nil {
			return err
		}
	}
	return nil
}
