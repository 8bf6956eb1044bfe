package fileview

import (
	"sync"

	"allstop/internal/base/pb"
)

// maxPackCacheSize bounds the memory of a packCache.
const maxPackCacheSize = 8 << 20

// packCache avoids hashing a whole pack again for each of its files. The zero value is ready for concurrent use.
type packCache struct {
	mutex    sync.Mutex
	contents map[string][]byte
	size     int
}

func (c *packCache) findPack(pack *pb.ArtifactRef) (content []byte, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	content, isCached = c.contents[string(pack.Digest)]
	return content, isCached
}

func (c *packCache) addPack(pack *pb.ArtifactRef, content []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.size += len(content); c.contents == nil || c.size > maxPackCacheSize {
		c.contents, c.size = map[string][]byte{}, len(content)
	}
	c.contents[string(pack.Digest)] = content
}

func (c *packCache) removePacks() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.contents = nil
}
