package guard

import (
	"reflect"
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// UndoLog records the mutations of an execution. Once that has ended, SeekMark puts its values back, in place, into the
// state that they had at any mark. Aliases, closures and bound methods therefore stay intact.
type UndoLog struct {
	// Each swap exchanges a part of one value with a saved state, so it both undoes and redoes a mutation.
	swaps []func()
	// undoneCount is the number of the last swaps whose mutations are undone.
	undoneCount int
	savedCount  int
	// isWhollySaved holds the containers that have been copied since the last mark, and so need no further swap before the next.
	isWhollySaved map[starlark.Value]bool
}

// swapOverhead is the size of a swap or of a saved frame, in elements.
const swapOverhead = 8

// AddMark returns the argument of SeekMark for the present state of the execution.
func (l *UndoLog) AddMark() int {
	l.isWhollySaved = nil
	return len(l.swaps)
}

// needsSwap reports whether a part of container is yet to be saved. If isWhole, the caller then saves all of it.
func (l *UndoLog) needsSwap(container starlark.Value, isWhole bool) bool {
	if l.isWhollySaved[container] {
		return false
	}
	if isWhole && l.isWhollySaved == nil {
		l.isWhollySaved = map[starlark.Value]bool{}
	}
	if isWhole {
		l.isWhollySaved[container] = true
	}
	return true
}

// CountSavedElements returns the size of the log and of its frames, in units of about 16 bytes.
func (l *UndoLog) CountSavedElements() int { return l.savedCount }

// SeekMark undoes or redoes mutations until the values are as they were at mark.
func (l *UndoLog) SeekMark(mark int) {
	for ; len(l.swaps)-l.undoneCount > mark; l.undoneCount++ {
		l.swaps[len(l.swaps)-l.undoneCount-1]()
	}
	for ; len(l.swaps)-l.undoneCount < mark; l.undoneCount-- {
		l.swaps[len(l.swaps)-l.undoneCount]()
	}
}

// addSwap saves the result of read, which holds elementCount elements.
func addSwap[State any](l *UndoLog, elementCount int, read func() State, write func(State)) {
	saved := read()
	l.savedCount += swapOverhead + elementCount
	l.swaps = append(l.swaps, func() {
		current := read()
		write(saved)
		saved = current
	})
}

// saveBeforeMethod saves the part of receiver that its method name may change.
func (l *UndoLog) saveBeforeMethod(receiver starlark.Value, name string, arguments starlark.Tuple, keywords []starlark.Tuple) {
	if list, isList := receiver.(*starlark.List); isList {
		switch {
		case name == "index":
		case name == "append" || name == "extend" || name == "pop" && len(arguments) == 0:
			l.saveSuffix(list, max(list.Len()-1, 0))
		default:
			l.saveSuffix(list, 0)
		}
		return
	}
	switch name {
	case "add", "setdefault":
		l.saveEntry(receiver, getArgument(arguments, 0))
	case "update":
		if added, isDict := getArgument(arguments, 0).(*starlark.Dict); isDict && len(keywords) == 0 {
			for key := range added.Entries() {
				l.saveEntry(receiver, key)
			}
			return
		}
		l.saveTable(receiver)
	case "pop", "popitem", "remove", "discard", "clear":
		// Inserting a removed key again would not restore the order of the keys.
		l.saveTable(receiver)
	}
}

// getElements bypasses the methods of list, which cannot truncate it, and which refuse a list that unlockTable would have to unlock.
func getElements(list *starlark.List) *[]starlark.Value {
	return (*[]starlark.Value)(reflect.ValueOf(list).Elem().FieldByName("elems").Addr().UnsafePointer())
}

// unlockTable releases the iterator that the interpreter leaks when it fails for too many values to unpack.
func unlockTable(table starlark.Value) {
	*(*uint32)(reflect.ValueOf(table).Elem().FieldByName("ht").FieldByName("itercount").Addr().UnsafePointer()) = 0
}

// saveSuffix saves the elements of list from index start.
func (l *UndoLog) saveSuffix(list *starlark.List, start int) {
	if !l.needsSwap(list, start == 0) {
		return
	}
	elements := getElements(list)
	addSwap(l, list.Len()-start,
		func() []starlark.Value { return slices.Clone((*elements)[start:]) },
		func(suffix []starlark.Value) { *elements = append((*elements)[:start], suffix...) })
}

// saveEntry saves the entry of a dict or set for key. The state of an absent entry is nil.
// Errors for a frozen table or an unhashable key are ignored, since the mutation itself has failed then.
func (l *UndoLog) saveEntry(table, key starlark.Value) {
	if !l.needsSwap(table, false) {
		return
	}
	addSwap(l, 0, func() (entry starlark.Value) {
		if dict, isDict := table.(*starlark.Dict); isDict {
			if element, isPresent, _ := dict.Get(key); isPresent {
				return element
			}
		} else if isPresent, _ := table.(*starlark.Set).Has(key); isPresent {
			return starlark.None
		}
		return nil
	}, func(entry starlark.Value) {
		unlockTable(table)
		writeEntry(table, key, entry)
	})
}

func writeEntry(table, key, entry starlark.Value) {
	dict, isDict := table.(*starlark.Dict)
	switch {
	case isDict && entry == nil:
		_, _, _ = dict.Delete(key)
	case isDict:
		_ = dict.SetKey(key, entry)
	case entry == nil:
		_, _ = table.(*starlark.Set).Delete(key)
	default:
		_ = table.(*starlark.Set).Insert(key)
	}
}

// saveTable saves a whole dict or set, as alternating keys and entries.
func (l *UndoLog) saveTable(table starlark.Value) {
	if !l.needsSwap(table, true) {
		return
	}
	addSwap(l, 2*starlark.Len(table), func() []starlark.Value {
		pairs := make([]starlark.Value, 0, 2*starlark.Len(table))
		if dict, isDict := table.(*starlark.Dict); isDict {
			for key, entry := range dict.Entries() {
				pairs = append(pairs, key, entry)
			}
			return pairs
		}
		for key := range table.(*starlark.Set).Elements() {
			pairs = append(pairs, key, starlark.None)
		}
		return pairs
	}, func(pairs []starlark.Value) {
		unlockTable(table)
		_ = table.(interface{ Clear() error }).Clear()
		for pair := range slices.Chunk(pairs, 2) {
			writeEntry(table, pair[0], pair[1])
		}
	})
}

// loggedList stands for the target of an assignment while there is an UndoLog.
type loggedList struct {
	*starlark.List
	meter *Meter
}

func (list loggedList) SetIndex(index int, element starlark.Value) error {
	if l := list.meter.UndoLog; l != nil && l.needsSwap(list.List, false) {
		addSwap(l, 0, func() starlark.Value { return list.Index(index) }, func(saved starlark.Value) { (*getElements(list.List))[index] = saved })
	}
	return list.List.SetIndex(index, element)
}

// SaveFrame returns a copy of a running frame, whose variables are valid at the mark that was just added.
func (l *UndoLog) SaveFrame(frame Frame) Frame {
	saved := &savedFrame{function: frame.Function, position: frame.Position, locals: make([]savedLocal, frame.CountLocals())}
	for index := range saved.locals {
		local := &saved.locals[index]
		if local.binding, local.value = frame.locals.Local(index); local.value != nil && local.value.Type() == cellType {
			content := getCellContent(local.value)
			addSwap(l, 0, func() starlark.Value { return *content }, func(v starlark.Value) { *content = v })
		}
	}
	l.savedCount += swapOverhead + 3*len(saved.locals)
	frame.locals = saved
	return frame
}

// savedFrame implements starlark.DebugFrame.
type savedFrame struct {
	function *starlark.Function
	position syntax.Position
	locals   []savedLocal
}

type savedLocal struct {
	binding starlark.Binding
	value   starlark.Value
}

func (f *savedFrame) Callable() starlark.Callable { return f.function }
func (f *savedFrame) NumLocals() int              { return len(f.locals) }
func (f *savedFrame) Position() syntax.Position   { return f.position }

func (f *savedFrame) Local(index int) (starlark.Binding, starlark.Value) {
	return f.locals[index].binding, f.locals[index].value
}
