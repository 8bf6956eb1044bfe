package replay

import (
	"context"

	"allstop/internal/language/interpreter"
)

// A window reaches this many statements before and after the position for which it is recorded, unless it then
// exceeds maxWindowElementCount. They are variables so that tests can cross the edges of windows.
var (
	windowLookback  Position = 30_000
	windowLookahead Position = 5_000
	// maxWindowElementCount is about 32 MB.
	maxWindowElementCount = 2 << 20
)

// window is an ended rerun that can show consecutive positions.
type window struct {
	rerun       *interpreter.Rerun
	first       Position
	savedStates []savedState
}

type savedState struct {
	statement
	state interpreter.RerunState
}

func (w *window) getLast() Position { return w.first + Position(len(w.savedStates)) - 1 }

func (w *window) getSavedState(position Position) savedState { return w.savedStates[position-w.first] }

func (w *window) restorePosition(position Position) savedState {
	selected := w.getSavedState(position)
	w.rerun.RestoreState(selected.state)
	return selected
}

// recordWindow reruns the thread once, and returns a window that has target.
func (t *Timeline) recordWindow(ctx context.Context, target Position) (*window, error) {
	p := t.newPass(ctx)
	w := &window{rerun: p.rerun, first: target - min(windowLookback, target-FirstPosition)}
	if t.end == FirstPosition {
		w.rerun.StartUndoLog()
	}
	end, err := p.visitStatements(func(current statement) bool {
		if current.position < w.first {
			return true
		}
		if current.position == w.first {
			w.rerun.StartUndoLog()
		}
		w.savedStates = append(w.savedStates, savedState{current, w.rerun.SaveState()})
		isFull := w.rerun.CountSavedElements() > maxWindowElementCount
		if current.position >= target {
			// Only a pass that reaches the end is checked against the recording.
			return current.position+1 >= t.end || !isFull && current.position < target+windowLookahead
		}
		if remaining := target - current.position - 1; isFull && remaining > 0 {
			// The size of a statement is known only once it has run. The next attempt assumes that it stays the same.
			w.first, w.savedStates = target-min(remaining, Position(len(w.savedStates))*3/4+1), nil
			w.rerun.StopUndoLog()
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	if end != nil && w.getLast() < t.end {
		w.savedStates = append(w.savedStates, savedState{statement{position: t.end, site: noSite, depth: end.GetCallDepth()}, *end})
	}
	return w, nil
}
