package value

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// ErrMalformed reports data that EncodeValue did not produce.
var ErrMalformed = errors.New("malformed encoded value")

// decoder keeps its first error; from then on it returns zero values and consumes nothing.
type decoder struct {
	footprint
	functions         FunctionTable
	data              []byte
	artifacts         []*pb.ArtifactRef
	usedArtifactCount int
	// variantIndexes is the rest of Value.variant_indexes.
	variantIndexes []uint32
	// elementBudget is the number of elements that further containers may declare. Every element
	// takes a byte, so it bounds allocation by the size of the data.
	elementBudget int
	// reservedEntryCount is the capacity of all dicts and sets so far.
	reservedEntryCount int
	depth              int
	isDataOnly         bool
	err                error
}

// DecodeValue returns a new, unfrozen copy of an encoded value. An absent value is None.
func (c Codec) DecodeValue(encoded *pb.Value) (starlark.Value, error) {
	data := encoded.GetData()
	if len(data) == 0 {
		return starlark.None, nil
	}
	if data[0] != formatVersion {
		return nil, fmt.Errorf("the encoded value has format version %d, expected %d", data[0], formatVersion)
	}
	d := decoder{
		footprint:      footprint{meter: c.Meter},
		functions:      c.Functions,
		data:           data[1:],
		artifacts:      encoded.GetArtifacts(),
		variantIndexes: encoded.GetVariantIndexes(),
		elementBudget:  len(data),
		isDataOnly:     c.IsDataOnly,
	}
	defer releaseBuffer(c.Meter)
	v := d.decodeValue()
	if !d.checkCondition(len(d.data) == 0, "trailing bytes") {
		return nil, d.err
	}
	return v, nil
}

// checkCondition records problem unless condition holds, and reports whether decoding can go on.
func (d *decoder) checkCondition(condition bool, problem string) bool {
	if d.err == nil && !condition {
		d.err = fmt.Errorf("%w: %s", ErrMalformed, problem)
	}
	return d.err == nil
}

func (d *decoder) readBytes(count int) []byte {
	if !d.checkCondition(count <= len(d.data), "truncated data") {
		return nil
	}
	content := d.data[:count]
	d.data = d.data[count:]
	return content
}

func (d *decoder) readNumber(maximum uint64) uint64 {
	number, size := binary.Uvarint(d.data)
	isMinimal := size == 1 || size > 1 && d.data[size-1] != 0
	if !d.checkCondition(isMinimal && number <= maximum, "invalid number") {
		return 0
	}
	d.data = d.data[size:]
	return number
}

func (d *decoder) readText() []byte { return d.readBytes(int(d.readNumber(uint64(len(d.data))))) }

func (d *decoder) decodeValue() starlark.Value {
	tag := d.readBytes(1)
	if d.err != nil || !d.checkCondition(!d.isDataOnly || tag[0] < tagThread, "handle or function in plain data") {
		return starlark.None
	}
	v := d.decodeFields(tag[0])
	if d.err != nil {
		return starlark.None
	}
	if d.err = d.addValue(v); d.meter != nil {
		d.meter.TrackText(v)
	}
	return v
}

func (d *decoder) decodeFields(tag byte) starlark.Value {
	switch tag {
	case tagNone:
		return starlark.None
	case tagFalse, tagTrue:
		return starlark.Bool(tag == tagTrue)
	case tagInt:
		zigzag := d.readNumber(math.MaxUint64)
		return starlark.MakeInt64(int64(zigzag>>1) ^ -int64(zigzag&1))
	case tagPositiveInt, tagNegativeInt:
		magnitude := d.readText()
		number := new(big.Int).SetBytes(magnitude)
		if tag == tagNegativeInt {
			number.Neg(number)
		}
		d.checkCondition(!number.IsInt64() && magnitude[0] != 0, "integer of excess length")
		return starlark.MakeBigInt(number)
	case tagFloat:
		var field [8]byte
		copy(field[:], d.readBytes(len(field)))
		bits := binary.LittleEndian.Uint64(field[:])
		number := math.Float64frombits(bits)
		d.checkCondition(!math.IsNaN(number) || bits == canonicalNaN, "NaN with a payload")
		return starlark.Float(number)
	case tagString:
		return starlark.String(d.readText())
	case tagBytes:
		return starlark.Bytes(d.readText())
	case tagList, tagTuple, tagSet, tagDict, tagStruct:
		return d.decodeContainer(tag)
	case tagThread:
		return Thread{ID: uint32(d.readNumber(math.MaxUint32)), Shard: uint32(d.readNumber(math.MaxUint32))}
	case tagArtifact:
		index := int(d.readNumber(uint64(d.usedArtifactCount)))
		d.usedArtifactCount = max(d.usedArtifactCount, index+1)
		if len(d.variantIndexes) > 0 {
			index, d.variantIndexes = cmp.Or(int(d.variantIndexes[0]), index), d.variantIndexes[1:]
		}
		if !d.checkCondition(index < len(d.artifacts), "artifact index out of range") {
			return nil
		}
		return Artifact{d.artifacts[index]}
	case tagFunction:
		function := d.functions.GetFunction(uint32(d.readNumber(math.MaxUint32)))
		d.checkCondition(function != nil, "unknown function")
		return function
	}
	d.checkCondition(false, "unknown tag")
	return nil
}

func (d *decoder) decodeContainer(tag byte) starlark.Value {
	count := int(d.readNumber(uint64(d.elementBudget)))
	if !d.checkCondition(d.depth < limits.ValueDepth, "excess nesting") {
		return nil
	}
	d.elementBudget -= count
	d.depth++
	defer func() { d.depth-- }()
	// A table that grows is rehashed, which has no safe point.
	tableSize := min(count, limits.ObjectSize/EntrySize-d.reservedEntryCount)
	if tag == tagSet || tag == tagDict {
		d.reservedEntryCount += tableSize
	}
	switch tag {
	case tagList:
		return starlark.NewList(d.decodeElements(count))
	case tagTuple:
		return d.decodeElements(count)
	case tagSet:
		set := starlark.NewSet(tableSize)
		for index := 0; index < count && d.err == nil; index++ {
			d.checkCondition(set.Insert(d.decodeValue()) == nil && set.Len() > index, "invalid set element")
		}
		return set
	case tagDict:
		dict := starlark.NewDict(tableSize)
		for index := 0; index < count && d.err == nil; index++ {
			d.checkCondition(dict.SetKey(d.decodeValue(), d.decodeValue()) == nil && dict.Len() > index, "invalid dict key")
		}
		return dict
	default:
		fields := starlark.StringDict{}
		previousName := ""
		for index := 0; index < count && d.err == nil; index++ {
			name := string(d.readText())
			d.checkCondition(index == 0 || name > previousName, "unsorted struct fields")
			fields[name], previousName = d.decodeValue(), name
		}
		return starlarkstruct.FromStringDict(starlarkstruct.Default, fields)
	}
}

func (d *decoder) decodeElements(count int) starlark.Tuple {
	elements := make(starlark.Tuple, count)
	for index := 0; index < count && d.err == nil; index++ {
		elements[index] = d.decodeValue()
	}
	return elements
}

// FunctionNames is the FunctionTable of a client, which displays functions but cannot call them.
// A function that it does not list is shown by its index.
type FunctionNames []*pb.Function

// GetFunctionIndex implements FunctionTable.
func (FunctionNames) GetFunctionIndex(*starlark.Function) (uint32, bool) { return 0, false }

// GetFunction implements FunctionTable.
func (f FunctionNames) GetFunction(index uint32) starlark.Value {
	if uint64(index) >= uint64(len(f)) {
		return functionName{index, fmt.Sprintf("#%d", index)}
	}
	return functionName{index, f[index].GetName()}
}

type functionName struct {
	index uint32
	name  string
}

func (f functionName) String() string        { return "<function " + f.name + ">" }
func (functionName) Type() string            { return "function" }
func (functionName) Freeze()                 {}
func (functionName) Truth() starlark.Bool    { return true }
func (f functionName) Hash() (uint32, error) { return f.index, nil }
