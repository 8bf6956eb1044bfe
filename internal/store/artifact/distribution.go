package artifact

import (
	"slices"
	"sync"
	"time"

	"allstop/internal/base/ids"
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

// readerTable arranges the readers of a popular artifact in a tree, in the order of their arrival. The
// root serves the first fanOut, and redirects each other one straight to its parent, which forwards
// content while it still receives it. The zero value is empty.
type readerTable struct {
	mutex sync.Mutex
	trees map[contentID]*readerTree
}

type readerTree struct {
	readers []ids.Node // in level order, without the root
}

// assignReader returns the node that reader must ask instead, or "" if this node serves it.
func (t *readerTable) assignReader(id contentID, reader ids.Node) ids.Node {
	if reader == "" {
		return ""
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tree := t.trees[id]
	if tree == nil {
		if t.trees == nil {
			t.trees = map[contentID]*readerTree{}
		}
		tree = &readerTree{}
		t.trees[id] = tree
		time.AfterFunc(readerLifetime, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			delete(t.trees, id)
		})
	}
	index := slices.Index(tree.readers, reader)
	if index < 0 {
		index, tree.readers = len(tree.readers), append(tree.readers, reader)
	}
	if index < fanOut {
		return ""
	}
	return tree.readers[index/fanOut-1]
}
