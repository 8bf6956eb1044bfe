package guard

import (
	"fmt"
	"iter"
	"math"
	"strconv"
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"allstop/internal/base/limits"
	"allstop/internal/language/interpreter/value"
)

// Attr implements `$meter.12`, the hook of site 12.
func (m *Meter) Attr(site string) (starlark.Value, error) {
	index, err := strconv.Atoi(site)
	if err != nil {
		return nil, err
	}
	m.statementStart, m.operationSize = m.Thread.Steps, 0
	if err := m.observer.ReachSite(index); err != nil || m.memory.pendingSize == 0 {
		return starlark.True, err
	}
	return starlark.True, m.auditMemory()
}

// AttrNames implements starlark.HasAttrs.
func (*Meter) AttrNames() []string { return nil }

// Get implements `$meter[operand]`.
func (m *Meter) Get(v starlark.Value) (result starlark.Value, found bool, err error) {
	m.operand.value = v
	return &m.operand, true, nil
}

// operand carries a value from `$meter[value]` to the hook that the next instruction selects. No
// other expression is evaluated in between, so one operand for each Meter suffices.
type operand struct {
	hidden
	meter *Meter
	value starlark.Value
	hook  string
}

func (*operand) AttrNames() []string { return nil }

// Attr applies a unary hook, or selects the binary hook that the following ^ applies.
func (o *operand) Attr(hook string) (starlark.Value, error) {
	m, v := o.meter, o.value
	switch hook {
	case "key":
		return v, m.checkKey(v)
	case "method":
		return wrapMethod(v), nil
	case "target":
		return m.wrapTarget(v), m.checkInsertion(v, 1)
	case "sliced":
		m.trackTuple(v)
		return m.wrapSliceable(v), nil
	case "allocated":
		return copyShortPart(v), m.ChargeBytes(value.GetShallowSize(v))
	case "indexed":
		if text, _ := value.GetText(v); len(text) == 1 {
			return copyShortPart(v), nil
		}
		return v, nil
	case "expand":
		return m.wrapIterable(v), m.reserveMemory(multiplySizes(starlark.Len(v), value.ElementSize))
	case "begin":
		m.memory.beginComprehension()
		return v, checkIterable(v)
	case "element":
		return v, m.memory.addElements(v)
	case "end":
		m.memory.endComprehension()
		return v, nil
	case "begin_dict":
		m.beginDictComprehension()
		return v, checkIterable(v)
	case "end_dict":
		return m.endDictComprehension(), nil
	}
	o.hook = hook
	return o, nil
}

// checkIterable returns the error that the interpreter would report for a loop over v.
func checkIterable(v starlark.Value) error {
	if _, isIterable := v.(starlark.Iterable); !isIterable {
		return fmt.Errorf("%s value is not iterable", v.Type())
	}
	return nil
}

// Binary applies the selected hook to left and the operand.
func (o *operand) Binary(_ syntax.Token, left starlark.Value, _ starlark.Side) (starlark.Value, error) {
	m, right := o.meter, o.value
	m.beginOperation()
	switch o.hook {
	case "add":
		return m.combineOperands(syntax.PLUS, left, right)
	case "union":
		return m.combineOperands(syntax.PIPE, left, right)
	case "subtract":
		return m.combineOperands(syntax.MINUS, left, right)
	case "and":
		return m.combineOperands(syntax.AMP, left, right)
	case "xor":
		return m.combineOperands(syntax.CIRCUMFLEX, left, right)
	case "add_in_place":
		if list, isList := left.(*starlark.List); isList && hasType[starlark.Iterable](right) {
			return left, m.callMethod(list, "extend", right)
		}
		return m.combineOperands(syntax.PLUS, left, right)
	case "union_in_place":
		if dict, isDict := left.(*starlark.Dict); isDict && hasType[*starlark.Dict](right) {
			return left, m.callMethod(dict, "update", right)
		}
		return m.combineOperands(syntax.PIPE, left, right)
	case "multiply":
		return m.multiplyOperands(left, right)
	case "modulo":
		return m.applyModulo(left, right)
	case "in":
		return m.testMembership(syntax.IN, left, right)
	case "not_in":
		return m.testMembership(syntax.NOT_IN, left, right)
	case "eq":
		return m.compareOperands(syntax.EQL, left, right)
	case "ne":
		return m.compareOperands(syntax.NEQ, left, right)
	case "lt":
		return m.compareOperands(syntax.LT, left, right)
	case "le":
		return m.compareOperands(syntax.LE, left, right)
	case "gt":
		return m.compareOperands(syntax.GT, left, right)
	case "ge":
		return m.compareOperands(syntax.GE, left, right)
	case "entry":
		return starlark.False, m.addComprehensionEntry(left, right)
	case "unpack":
		depth, _ := left.(starlark.Int).Int64()
		return m.protectFromUnpacking(right, int(depth))
	}
	panic("unknown hook " + o.hook)
}

func hasType[T any](v starlark.Value) bool {
	_, matches := v.(T)
	return matches
}

// multiplySizes returns count*size, saturated so that sums of a few results cannot overflow.
func multiplySizes(count, size int) int {
	const maximum = math.MaxInt / 16
	if count <= 0 || size <= 0 {
		return 0
	}
	if count > maximum/size {
		return maximum
	}
	return count * size
}

// combineOperands applies an operator whose result is no larger than both operands together.
func (m *Meter) combineOperands(operator syntax.Token, left, right starlark.Value) (starlark.Value, error) {
	if !hasType[starlark.Int](left) {
		if err := m.reserveMemory(value.GetShallowSize(left) + value.GetShallowSize(right)); err != nil {
			return nil, err
		}
	}
	return m.applyOperator(operator, left, right)
}

func (m *Meter) multiplyOperands(left, right starlark.Value) (starlark.Value, error) {
	factor, count := left, right
	if !hasType[starlark.Int](count) {
		factor, count = right, left
	}
	if count, isInt := count.(starlark.Int); isInt {
		size := 0
		repetitions, _ := count.Int64() // The interpreter refuses a larger count.
		switch factor := factor.(type) {
		case starlark.Int:
			bitCount := value.GetBitLength(factor) + value.GetBitLength(count)
			if bitCount > limits.IntegerBits {
				return nil, fmt.Errorf("the product has about %d bits, which exceeds the limit of %d", bitCount, limits.IntegerBits)
			}
			size = bitCount
		case starlark.String, starlark.Bytes:
			size = multiplySizes(int(repetitions), starlark.Len(factor))
		case starlark.Tuple, *starlark.List:
			size = multiplySizes(int(repetitions), starlark.Len(factor)*value.ElementSize)
		}
		if err := m.reserveMemory(size); err != nil {
			return nil, err
		}
	}
	return m.applyOperator(syntax.STAR, left, right)
}

func (m *Meter) applyModulo(left, right starlark.Value) (starlark.Value, error) {
	if template, isString := left.(starlark.String); isString {
		arguments, repetitions := starlark.Tuple{right}, 0
		if dict, isDict := right.(*starlark.Dict); isDict && strings.Contains(string(template), "%(") {
			arguments, repetitions = nil, strings.Count(string(template), "%(")
			for _, argument := range dict.Entries() {
				arguments = append(arguments, argument)
			}
		}
		if err := m.reserveInterpolation(string(template), arguments, repetitions, listPercentFields(string(template), right)); err != nil {
			return nil, err
		}
	}
	return m.applyOperator(syntax.PERCENT, left, right)
}

// reserveInterpolation reserves a text that holds each argument once, or any of them repetitions times.
func (m *Meter) reserveInterpolation(template string, arguments starlark.Tuple, repetitions int, fields iter.Seq[templateField]) error {
	totalSize, largestSize := 0, 0
	for _, argument := range arguments {
		size, err := m.measureValue(argument)
		if err != nil {
			return err
		}
		totalSize, largestSize = totalSize+size, max(largestSize, size)
	}
	estimatedSize := min(len(template)+max(totalSize, multiplySizes(repetitions, largestSize)), limits.ObjectSize)
	if err := m.ChargeBytes(estimatedSize); err != nil {
		return err
	}
	return m.reserveTemplate(template, estimatedSize, fields)
}

func (m *Meter) testMembership(operator syntax.Token, element, container starlark.Value) (starlark.Value, error) {
	if err := m.checkSearch(element, container); err != nil {
		return nil, err
	}
	return m.applyOperator(operator, element, container)
}

// smallOperandSize bounds an operand that counts as constant in an operation that scans it repeatedly.
const smallOperandSize = 512

// checkSearch prepares for a search of element in container.
func (m *Meter) checkSearch(element, container starlark.Value) error {
	switch container.(type) {
	case *starlark.Dict, *starlark.Set:
		return m.checkKey(element)
	}
	size := value.GetShallowSize(element)
	if value.IsContainer(element) {
		var err error
		if size, err = m.measureValue(element); err != nil {
			return err
		}
	}
	if size > smallOperandSize {
		// Only a candidate of the same length can take longer to compare than a small one.
		candidateCount, length := 0, starlark.Len(element)
		err := value.VisitElements(container, func(candidate starlark.Value) error {
			if starlark.Len(candidate) == length {
				candidateCount++
			}
			return m.ChargeBytes(value.ElementSize)
		})
		if err == nil {
			err = m.chargeProduct(candidateCount, size)
		}
		if err != nil {
			return err
		}
	}
	return m.ChargeBytes(value.GetShallowSize(container))
}

func (m *Meter) compareOperands(operator syntax.Token, left, right starlark.Value) (starlark.Value, error) {
	if value.IsContainer(left) && value.IsContainer(right) {
		// The cost of a comparison is bounded by either operand, and is constant for the equality
		// of containers of different lengths.
		isEquality := operator == syntax.EQL || operator == syntax.NEQ
		if !isEquality || starlark.Len(left) == starlark.Len(right) {
			if _, err := m.measureValue(right); err != nil {
				return nil, err
			}
		}
	} else if text, isText := value.GetText(right); isText {
		if err := m.ChargeBytes(len(text)); err != nil {
			return nil, err
		}
	}
	return m.applyOperator(operator, left, right)
}
