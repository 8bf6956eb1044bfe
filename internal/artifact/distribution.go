package artifact

import (
	"slices"
	"sync"
	"time"
)

const (
	// fanOut is the number of readers of one artifact that a node serves within readerLifetime.
	fanOut = 3
	// redirectSize is the smallest artifact that costs more to send than a redirect costs its
	// reader, who may need a new TLS connection.
	redirectSize = 32 << 10
	// readerLifetime is how long after the first reader of an artifact later ones are redirected.
	readerLifetime = 10 * time.Second
)

// readerTable arranges the readers of a popular artifact in a tree. A node serves its first fanOut
// readers and redirects the others to those, in turn; they do the same, and forward content while
// they still receive it. The zero value is empty.
type readerTable struct {
	mutex  sync.Mutex
	groups map[contentID]*readerGroup
}

type readerGroup struct {
	children      []string
	redirectCount int
}

// assignReader returns the node that reader must ask instead, or "" if this node serves it.
func (t *readerTable) assignReader(id contentID, reader string) string {
	if reader == "" || id.size < redirectSize {
		return ""
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	group := t.groups[id]
	if group == nil {
		if t.groups == nil {
			t.groups = map[contentID]*readerGroup{}
		}
		group = &readerGroup{}
		t.groups[id] = group
		time.AfterFunc(readerLifetime, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			delete(t.groups, id)
		})
	}
	if slices.Contains(group.children, reader) {
		return ""
	}
	if len(group.children) < fanOut {
		group.children = append(group.children, reader)
		return ""
	}
	group.redirectCount++
	return group.children[group.redirectCount%fanOut]
}
