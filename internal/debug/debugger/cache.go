package debugger

import "sync"

// cacheCapacity bounds the entries of a cache. The nodes give the same answer to a repeated
// request, so an eviction costs only a round trip.
const cacheCapacity = 4096

// cache remembers successful fetches. Its zero value is empty.
type cache[Key comparable, Value any] struct {
	mutex   sync.Mutex
	entries map[Key]Value
}

// getValue returns the value for key, calling fetch without the lock if there is none.
func (c *cache[Key, Value]) getValue(key Key, fetch func() (Value, error)) (Value, error) {
	c.mutex.Lock()
	value, found := c.entries[key]
	c.mutex.Unlock()
	if found {
		return value, nil
	}
	value, err := fetch()
	if err != nil {
		return value, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil || len(c.entries) >= cacheCapacity {
		c.entries = map[Key]Value{}
	}
	c.entries[key] = value
	return value, nil
}
