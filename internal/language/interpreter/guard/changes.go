package guard

import "go.starlark.net/starlark"

// KeyChanges lists the keys that have entered and left one dict or set, so that a builtin that is called
// with it repeatedly need not read all of it each time.
type KeyChanges struct {
	Added, Removed []starlark.Value
	table          starlark.Value
	// length is that of table when the lists were empty.
	length int
}

// TakeKeyChanges returns the changes of table since the previous call, and tracks it until the next one.
// isComplete is false if that call had another argument, or if table has changed in a way that is not tracked.
func (m *Meter) TakeKeyChanges(table starlark.Value) (changes KeyChanges, isComplete bool) {
	changes, length := m.keyChanges, starlark.Len(table)
	m.keyChanges = KeyChanges{table: table, length: length}
	// An assignment whose key expression began the tracking is not tracked, but shows in the length.
	return changes, changes.table == table && changes.length+len(changes.Added)-len(changes.Removed) == length
}

// addKeyChange notes the change, if any, that a method made to the tracked table of the given length.
func (m *Meter) addKeyChange(method string, length int, argument, result starlark.Value) {
	c := &m.keyChanges
	growth := starlark.Len(c.table) - length
	switch {
	case growth == 0:
	case len(c.Added)+len(c.Removed) > c.length:
		*c = KeyChanges{} // Reading the table is cheaper.
	case method == "add" || method == "setdefault":
		c.Added = append(c.Added, argument)
	case method == "pop" && hasType[*starlark.Set](c.table):
		c.Removed = append(c.Removed, result)
	case method == "pop" || method == "remove" || method == "discard":
		c.Removed = append(c.Removed, argument)
	case method == "popitem":
		c.Removed = append(c.Removed, result.(starlark.Tuple)[0])
	default:
		*c = KeyChanges{}
	}
}

// isTracked is safe for values that Go cannot compare, since table is nil or a pointer.
func (m *Meter) isTracked(v starlark.Value) bool { return m.keyChanges.table == v }
