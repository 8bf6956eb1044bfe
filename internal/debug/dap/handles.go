package dap

import "math"

// handleTable gives keys positive 32-bit ids. A key keeps its id until expire, and an expired id is
// refused rather than reused. The zero value is empty.
type handleTable[Key comparable] struct {
	// expiredCount is the number of ids before the first valid one.
	expiredCount int
	keys         []Key
	ids          map[Key]int
}

func (t *handleTable[Key]) getID(key Key) int {
	if id, found := t.ids[key]; found {
		return id
	}
	if t.ids == nil {
		t.ids = map[Key]int{}
	}
	t.keys = append(t.keys, key)
	t.ids[key] = t.expiredCount + len(t.keys)
	return t.expiredCount + len(t.keys)
}

func (t *handleTable[Key]) getKey(id int) (key Key, found bool) {
	if id <= t.expiredCount || id > t.expiredCount+len(t.keys) {
		return key, false
	}
	return t.keys[id-t.expiredCount-1], true
}

// expireHandles invalidates all ids. Numbering restarts only when half of the 32-bit range is used up.
func (t *handleTable[Key]) expireHandles() {
	if t.expiredCount += len(t.keys); t.expiredCount > math.MaxInt32/2 {
		t.expiredCount = 0
	}
	t.keys = t.keys[:0]
	clear(t.ids)
}
