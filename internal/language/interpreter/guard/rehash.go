package guard

import (
	"sync/atomic"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"allstop/internal/base/limits"
	"allstop/internal/language/interpreter/value"
)

// The interpreter rehashes a whole dict or set inside the insertion that finds 6.5 entries for each of its
// buckets, whose number is a power of two. This file makes long operations of those insertions.

// firstLongRehashLength is the lowest such length whose table exceeds longOperationSize.
const firstLongRehashLength = 13 << 12

const maximumKeyCount = limits.ObjectSize / value.EntrySize

// mayRehash reports whether adding addedCount keys to a table of length entries can cause a long rehash.
func mayRehash(length, addedCount int) bool {
	for rehashLength := firstLongRehashLength; rehashLength < length+addedCount; rehashLength *= 2 {
		if rehashLength >= length {
			return true
		}
	}
	return false
}

// chargeRehash charges for the rehash, if any, that the insertion of key into table will cause.
func (m *Meter) chargeRehash(table, key starlark.Value) error {
	if !mayRehash(starlark.Len(table), 1) {
		return nil
	}
	// The insertion itself reports a key that cannot be hashed.
	if isPresent, _ := starlark.Binary(syntax.IN, key, table); isPresent != starlark.False {
		return nil
	}
	return m.ChargeBytes(value.GetShallowSize(table))
}

// storeEntry implements dict[key] = v for a key that has been checked.
func (m *Meter) storeEntry(dict *starlark.Dict, key, v starlark.Value) error {
	m.beginOperation()
	if err := m.chargeRehash(dict, key); err != nil {
		return err
	}
	if !m.isOperationLong() {
		return dict.SetKey(key, v)
	}
	_, err := m.runLongOperation(func() (starlark.Value, error) { return nil, dict.SetKey(key, v) })
	return err
}

// hookedDict stands for the target of an assignment if its next new key causes a long rehash, or if its changes are tracked.
type hookedDict struct {
	*starlark.Dict
	meter *Meter
}

func (m *Meter) wrapTarget(v starlark.Value) starlark.Value {
	if dict, isDict := v.(*starlark.Dict); isDict && (mayRehash(dict.Len(), 1) || m.isTracked(v) || m.HooksTargets) {
		return hookedDict{dict, m}
	}
	if list, isList := v.(*starlark.List); isList && m.HooksTargets {
		return loggedList{list, m}
	}
	return v
}

func (d hookedDict) SetKey(key, v starlark.Value) error {
	if d.meter.UndoLog != nil {
		d.meter.UndoLog.saveEntry(d.Dict, key)
	}
	length := d.Len()
	err := d.meter.storeEntry(d.Dict, key, v)
	if err == nil && d.meter.isTracked(d.Dict) {
		d.meter.addKeyChange("setdefault", length, key, v)
	}
	return err
}

// beginDictComprehension creates the result. The interpreter would keep its own on the operand stack,
// and insert into it without a hook.
func (m *Meter) beginDictComprehension() {
	m.memory.beginComprehension()
	m.memory.dicts = append(m.memory.dicts, new(starlark.Dict))
}

func (m *Meter) addComprehensionEntry(key, v starlark.Value) error {
	if err := m.memory.addElements(key, v); err != nil {
		return err
	}
	return m.storeEntry(m.memory.dicts[len(m.memory.dicts)-1], key, v)
}

func (m *Meter) endDictComprehension() *starlark.Dict {
	m.memory.endComprehension()
	last := len(m.memory.dicts) - 1
	dict := m.memory.dicts[last]
	m.memory.dicts[last], m.memory.dicts = nil, m.memory.dicts[:last]
	return dict
}

// countKeywordKeys returns the number of keys that dict or update is charged for keywords.
func (m *Meter) countKeywordKeys(keywords []starlark.Tuple) int {
	if m.OmitsResultCharges {
		return 0
	}
	return len(keywords)
}

// prepareKeys replaces the arguments of a builtin that adds up to addedCount keys to a table of length
// entries. If that may rehash, it checks all keys now, so that the builtin can be a long operation.
// addedCount excludes the arguments of unknown length, which prepareKeys counts itself.
func (m *Meter) prepareKeys(arguments starlark.Tuple, length, addedCount int) error {
	largestCount := 0
	for _, argument := range arguments {
		count := starlark.Len(argument)
		if iterable, isIterable := argument.(starlark.Iterable); isIterable && count < 0 && !m.OmitsKeyCounts {
			var err error
			if count, err = m.countElements(iterable); err != nil {
				return err
			}
			addedCount += count
		}
		largestCount = max(largestCount, count)
	}
	isLong := m.OperationPermits != nil && mayRehash(length, addedCount)
	for index, argument := range arguments {
		arguments[index] = m.wrapKeys(argument)
		isBounded := largestCount <= maximumElementCount
		if count := starlark.Len(argument); m.OmitsKeyCounts {
			isBounded = count >= 0 && count <= maximumKeyCount
		}
		if keys, isMetered := arguments[index].(meteredIterable); isMetered && isLong && isBounded {
			if err := keys.checkAllElements(); err != nil {
				return err
			}
			arguments[index] = abandonableIterable{keys.Iterable, &m.isOperationAbandoned}
		}
	}
	if !isLong {
		return nil
	}
	return m.ChargeBytes(min(length+addedCount, maximumKeyCount) * value.EntrySize)
}

// abandonableIterable ends early once the long operation that iterates over it is abandoned, since
// keys that collide make that operation quadratic.
type abandonableIterable struct {
	starlark.Iterable
	isAbandoned *atomic.Bool
}

func (i abandonableIterable) Iterate() starlark.Iterator {
	return abandonableIterator{i.Iterable.Iterate(), i.isAbandoned}
}

type abandonableIterator struct {
	starlark.Iterator
	isAbandoned *atomic.Bool
}

func (i abandonableIterator) Next(element *starlark.Value) bool {
	return !i.isAbandoned.Load() && i.Iterator.Next(element)
}
