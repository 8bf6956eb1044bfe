package interpreter

import (
	"iter"
	"slices"

	"go.starlark.net/starlark"

	"allstop/internal/base/limits"
	"allstop/internal/language/interpreter/guard"
)

// listFrames yields the Starlark frames, innermost first.
func (t *Thread) listFrames() iter.Seq[guard.Frame] {
	return func(yield func(guard.Frame) bool) {
		if t.pinnedFrames != nil {
			slices.Values(t.pinnedFrames)(yield)
			return
		}
		for _, frame := range t.unwoundFrames {
			if !yield(frame) {
				return
			}
		}
		for depth := range t.meter.Thread.CallStackDepth() {
			if frame, isFunction := t.meter.GetFrame(depth); isFunction && !yield(frame) {
				return
			}
		}
	}
}

// AppendFrames appends a function index and a line for each frame, innermost first, up to
// limits.ReportedFrameCount frames. It appends nothing before RunEntry.
func (t *Thread) AppendFrames(frames []uint32) []uint32 {
	if t.target >= 0 {
		// The debugger has the line of the target, and the targets that need it.
		return append(frames, uint32(len(t.program.index.Functions)+t.target), 0)
	}
	end := len(frames) + 2*limits.ReportedFrameCount
	for frame := range t.listFrames() {
		index, _ := t.program.index.FindFunction(frame.Function.Position())
		if frames = append(frames, index, uint32(frame.Position.Line)); len(frames) == end {
			break
		}
	}
	return frames
}

// variable names a local variable of a frame, or one that its function captures.
type variable struct {
	name       string
	index      int
	isCaptured bool
}

// getValue returns nil if the variable is unassigned.
func (v variable) getValue(frame guard.Frame) (result starlark.Value) {
	if v.isCaptured {
		_, result = frame.Function.FreeVar(v.index)
	} else {
		_, result = frame.GetLocal(v.index)
	}
	return result
}

func (p *Program) getModule(frame guard.Frame) *module {
	return p.modules[frame.Function.Position().Filename()]
}

// listVariables returns the variables that are in scope at the position of frame, parameters first.
func (p *Program) listVariables(frame guard.Frame) []variable {
	var variables []variable
	findVariable := func(name string) int {
		return slices.IndexFunc(variables, func(v variable) bool { return v.name == name })
	}
	for index := range frame.CountLocals() {
		binding, _ := frame.GetLocal(index)
		isComprehension, isVisible := p.index.GetScope(binding.Pos, frame.Position)
		if !isVisible || binding.Name == guard.MeterName {
			continue
		}
		if shadowed := findVariable(binding.Name); shadowed < 0 {
			variables = append(variables, variable{name: binding.Name, index: index})
		} else if isComprehension {
			variables[shadowed].index = index
		}
	}
	loadedNames := p.getModule(frame).loadedNames
	for index := range frame.Function.NumFreeVars() {
		// The interpreter implements loaded names as captured variables; users think of them as globals.
		binding, _ := frame.Function.FreeVar(index)
		if loadedNames[binding.Name] != binding.Pos && findVariable(binding.Name) < 0 {
			variables = append(variables, variable{name: binding.Name, index: index, isCaptured: true})
		}
	}
	return variables
}
