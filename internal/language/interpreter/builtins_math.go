package interpreter

import (
	"encoding/binary"
	"hash/fnv"
	"maps"
	"math"

	starlarkmath "go.starlark.net/lib/math"
	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"allstop/internal/base/pb"
)

// exactFunctions give the same bits on every processor. The last bits of the other functions
// depend on fused multiply-add and on assembly implementations.
var exactFunctions = map[string]bool{
	"ceil": true, "copysign": true, "degrees": true, "fabs": true, "floor": true,
	"mod": true, "radians": true, "remainder": true, "round": true, "sqrt": true,
}

// newMathModule returns a math module whose results replay exactly on another node.
func newMathModule() *starlarkstruct.Module {
	members := maps.Clone(starlarkmath.Module.Members)
	for name, member := range members {
		if function, isFunction := member.(*starlark.Builtin); isFunction && !exactFunctions[name] {
			members[name] = newBuiltin(name, func(c call) (starlark.Value, error) {
				result, err := function.CallInternal(&c.meter.Thread, c.arguments, c.keywords)
				number, isFloat := result.(starlark.Float)
				if l, isTopLevel := c.meter.GetObserver().(*loader); isTopLevel && isFloat {
					return l.recordNumber(number), nil
				}
				t := c.getThread()
				if err != nil || !isFloat || t == nil {
					return result, err
				}
				kind := &pb.Request_RecordNumber{RecordNumber: math.Float64bits(float64(number))}
				outcome, err := t.callHost(&pb.Request{Kind: kind, MathCallHash: hashMathCall(name, c.arguments)})
				return starlark.Float(math.Float64frombits(outcome.GetNumber())), err
			})
		}
	}
	return &starlarkstruct.Module{Name: "math", Members: members}
}

// hashMathCall returns Request.math_call_hash. The function has accepted arguments, so they are numbers.
func hashMathCall(name string, arguments starlark.Tuple) uint64 {
	key := []byte(name)
	for _, argument := range arguments {
		number, _ := starlark.AsFloat(argument)
		key = binary.BigEndian.AppendUint64(key, math.Float64bits(number))
	}
	hasher := fnv.New64a()
	hasher.Write(key)
	return hasher.Sum64()
}

// recordNumber returns what the same call of top-level code returned in the program's first run. In that run it is number.
func (l *loader) recordNumber(number starlark.Float) starlark.Float {
	p := l.program
	if l.numberCount++; l.numberCount > len(p.topLevelNumbers) {
		p.topLevelNumbers = append(p.topLevelNumbers, float64(number))
	}
	return starlark.Float(p.topLevelNumbers[l.numberCount-1])
}

// GetTopLevelNumbers returns the value of top_level_numbers with which the program has the same globals on every processor.
func (p *Program) GetTopLevelNumbers() []float64 { return p.topLevelNumbers }
