package filestamp

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sync/singleflight"
)

// ErrChanged means that a file no longer has the stamp that its reader expected.
var ErrChanged = errors.New("the file changed while it was read")

// Cache holds a value for each path, such as a digest, that derives from the file's content and is valid while the file keeps its stamp.
// The zero value is ready for concurrent use.
type Cache[Value any] struct {
	// MaxCount is the number of paths at which the cache discards all of them, or 0 for no limit.
	MaxCount int

	reads   singleflight.Group
	mutex   sync.RWMutex
	entries map[string]cacheEntry[Value]
}

type cacheEntry[Value any] struct {
	stamp Stamp
	value Value
}

// HasSameContent ignores Mode, whose change also changes ChangedNs, so that a caller need not store it.
func (s Stamp) HasSameContent(other Stamp) bool {
	other.Mode = s.Mode
	return s == other
}

// FindValue returns the value that was added for path and stamp.
func (c *Cache[Value]) FindValue(path string, stamp Stamp) (value Value, found bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if entry, exists := c.entries[path]; exists && entry.stamp.HasSameContent(stamp) {
		return entry.value, true
	}
	return value, false
}

// AddValue replaces the value of path. The caller must know that any later write gives the file another stamp.
func (c *Cache[Value]) AddValue(path string, stamp Stamp, value Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil || c.MaxCount > 0 && len(c.entries) >= c.MaxCount {
		c.entries = map[string]cacheEntry[Value]{}
	}
	c.entries[path] = cacheEntry[Value]{stamp, value}
}

// ListValues returns the values of all paths, in no order.
func (c *Cache[Value]) ListValues() []Value {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	values := make([]Value, 0, len(c.entries))
	for _, entry := range c.entries {
		values = append(values, entry.value)
	}
	return values
}

// ComputeValue returns the value of the regular file or directory at path, which had stamp. On a miss it calls compute with the open file,
// and keeps the result unless stamp is racy or the file has a writer.
// Concurrent callers share that call. The error is ErrChanged if the file has another stamp now.
func (c *Cache[Value]) ComputeValue(path string, stamp Stamp, compute func(*os.File) (Value, error)) (Value, error) {
	if value, found := c.FindValue(path, stamp); found {
		return value, nil
	}
	if stamp.IsRacy() {
		return readValue(path, stamp, compute)
	}
	value, err, _ := c.reads.Do(fmt.Sprint(stamp, path), func() (any, error) {
		var isStable bool
		value, err := readValue(path, stamp, func(file *os.File) (Value, error) {
			isStable = stamp.IsDirectory() || exposeMappedWrites(file)
			return compute(file)
		})
		if err == nil && isStable {
			c.AddValue(path, stamp, value)
		}
		return value, err
	})
	return value.(Value), err
}

func readValue[Value any](path string, stamp Stamp, compute func(*os.File) (Value, error)) (value Value, err error) {
	file, err := OpenFile(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return value, ErrChanged
	} else if err != nil {
		return value, err
	}
	defer file.Close()
	value, err = compute(file)
	if info, statErr := file.Stat(); statErr != nil || !NewStamp(info).HasSameContent(stamp) {
		err = ErrChanged
	}
	return value, err
}
