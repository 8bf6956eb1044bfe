package condition

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

const wordSize = 8

// Format is the representation of a scalar. In a uint64, an integer is extended according to its sign, and every float is a float64.
type Format struct {
	Size                int
	IsUnsigned, IsFloat bool
}

var (
	intFormat     = Format{Size: 4}
	pointerFormat = Format{Size: wordSize, IsUnsigned: true}
)

// The operators of an Expression, in addition to those of C.
const (
	// operatorConstant yields Value.
	operatorConstant = "constant"
	// operatorLoad reads at the offset Value, from Location or else from the address that its operand yields.
	operatorLoad = "load"
	// operatorAddress yields the address from which operatorLoad would read.
	operatorAddress = "address"
	operatorConvert = "convert"
)

// Expression is a compiled condition. Its fields are exported only for encoding/gob. Both operands of
// an arithmetic operator or a comparison have the same Format.
type Expression struct {
	Operator string
	Operands []*Expression
	Format   Format
	Value    uint64
	Location *Location
}

func newConstant(format Format, value uint64) *Expression {
	return &Expression{Operator: operatorConstant, Format: format, Value: format.normalize(value)}
}

func newOperation(operator string, format Format, operands ...*Expression) *Expression {
	return &Expression{Operator: operator, Format: format, Operands: operands}
}

// parseLiteral returns nil unless token is a valid literal.
func parseLiteral(token string) *Expression {
	if value, isKeyword := map[string]uint64{"true": 1, "false": 0, "NULL": 0, "nullptr": 0, `'\0'`: 0}[token]; isKeyword {
		return newConstant(intFormat, value)
	}
	if !literalPattern.MatchString(token) {
		return nil
	}
	if text, err := strconv.Unquote(token); err == nil && len(text) == 1 {
		return newConstant(Format{Size: 1}, uint64(text[0]))
	}
	token = strings.ToLower(token)
	if value, err := strconv.ParseUint(strings.TrimRight(token, "ul"), 0, 64); err == nil {
		format := Format{Size: wordSize, IsUnsigned: strings.Contains(token, "u")}
		if !strings.Contains(token, "l") && (value <= math.MaxInt32 || value <= math.MaxUint32 && (format.IsUnsigned || token[0] == '0')) {
			format.Size = intFormat.Size
		}
		format.IsUnsigned = format.IsUnsigned || value>>(8*format.Size-1) != 0
		return newConstant(format, value)
	}
	format := Format{Size: wordSize, IsFloat: true}
	if strings.HasSuffix(token, "f") {
		format.Size = 4
	}
	if value, err := strconv.ParseFloat(strings.TrimSuffix(token, "f"), 64); err == nil && strings.ContainsAny(token, ".e") {
		return newConstant(format, math.Float64bits(value))
	}
	return nil
}

// normalize truncates or rounds value to the size of f.
func (f Format) normalize(value uint64) uint64 {
	switch shift := 64 - 8*f.Size; {
	case f.Size == wordSize:
		return value
	case f.IsFloat:
		return math.Float64bits(float64(float32(math.Float64frombits(value))))
	case f.IsUnsigned:
		return value << shift >> shift
	default:
		return uint64(int64(value) << shift >> shift)
	}
}

// IsTrue evaluates the condition in thread.
func (e *Expression) IsTrue(thread *Thread) (bool, error) {
	value, err := e.evaluateSafely(thread)
	return value != 0, err
}

func (e *Expression) evaluateSafely(thread *Thread) (value uint64, err error) {
	// A command supplies the debug information, and the interpreter of locations panics on some that are malformed.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("invalid debug information: %v", cause)
		}
	}()
	return e.computeValue(thread)
}

func (e *Expression) computeValue(thread *Thread) (result uint64, err error) {
	var values [2]uint64
	for index, operand := range e.Operands {
		if values[index], err = operand.computeValue(thread); err != nil || e.Operator == "&&" && values[index] == 0 || e.Operator == "||" && values[index] != 0 {
			return values[index], err
		}
	}
	switch e.Operator {
	case operatorConstant:
		return e.Value, nil
	case "&&", "||":
		return values[1], nil
	case operatorLoad, operatorAddress:
		result, err = e.accessObject(thread, values[0])
	default:
		switch format := e.Operands[0].Format; {
		case format.IsFloat:
			result = applyFloatOperator(e.Operator, math.Float64frombits(values[0]), math.Float64frombits(values[1]))
		case format.IsUnsigned:
			result, err = applyIntegerOperator(e, values[0], values[1])
		default:
			result, err = applyIntegerOperator(e, int64(values[0]), int64(values[1]))
		}
	}
	return e.Format.normalize(result), err
}

func (e *Expression) accessObject(thread *Thread, address uint64) (_ uint64, err error) {
	var content []byte
	if e.Location != nil {
		if address, content, err = e.Location.findObject(thread); err != nil {
			return 0, err
		}
	}
	var word [wordSize]byte
	switch {
	case content == nil && e.Operator == operatorAddress:
		return address + e.Value, nil
	case content == nil:
		if _, err := thread.Memory.ReadAt(word[:e.Format.Size], int64(address+e.Value)); err != nil {
			return 0, fmt.Errorf("cannot read address %#x", address+e.Value)
		}
	case e.Operator == operatorAddress || e.Value+uint64(e.Format.Size) > uint64(len(content)):
		return 0, fmt.Errorf("%s is not in memory here", e.Location.Name)
	default:
		copy(word[:], content[e.Value:])
	}
	value := binary.LittleEndian.Uint64(word[:])
	if e.Format.IsFloat && e.Format.Size < wordSize {
		return math.Float64bits(float64(math.Float32frombits(uint32(value)))), nil
	}
	return value, nil
}

// compareValues returns 1 if the comparison operator holds, and otherwise 0.
func compareValues[Number cmp.Ordered](operator string, left, right Number) uint64 {
	if operator == "!=" && left != right || operator != "!=" && left == right && strings.HasSuffix(operator, "=") ||
		operator[0] == '<' && left < right || operator[0] == '>' && left > right {
		return 1
	}
	return 0
}

func applyFloatOperator(operator string, left, right float64) uint64 {
	switch operator {
	case operatorConvert:
	case "+":
		left += right
	case "-":
		left -= right
	case "*":
		left *= right
	case "/":
		left /= right
	default:
		return compareValues(operator, left, right)
	}
	return math.Float64bits(left)
}

func applyIntegerOperator[Integer int64 | uint64](e *Expression, left, right Integer) (uint64, error) {
	switch e.Operator {
	case operatorConvert:
		if e.Format.IsFloat {
			return math.Float64bits(float64(left)), nil
		}
	case "+":
		left += right
	case "-":
		left -= right
	case "*":
		left *= right
	case "/", "%":
		if right == 0 {
			return 0, errors.New("division by zero")
		} else if e.Operator == "%" {
			return uint64(left % right), nil
		}
		left /= right
	case "&":
		left &= right
	case "|":
		left |= right
	case "^":
		left ^= right
	case "<<":
		left <<= uint64(right)
	case ">>":
		left >>= uint64(right)
	default:
		return compareValues(e.Operator, left, right), nil
	}
	return uint64(left), nil
}
