package dump

import (
	"context"
	"sync"

	"golang.org/x/sync/singleflight"

	"allstop/internal/base/pb"
	"allstop/internal/debug/replay"
)

// cacheSize bounds the artifacts that a cache holds.
const cacheSize = 256 << 20

// CacheArtifacts returns a reader that keeps the latest results of readArtifact, and merges concurrent reads of one artifact.
func CacheArtifacts(readArtifact replay.ArtifactReader) replay.ArtifactReader {
	var flights singleflight.Group
	var mutex sync.Mutex
	var digests []string
	contents, size := map[string][]byte{}, 0
	return func(ctx context.Context, ref *pb.ArtifactRef) ([]byte, error) {
		digest := string(ref.GetDigest())
		result, err, _ := flights.Do(digest, func() (any, error) {
			mutex.Lock()
			content, isCached := contents[digest]
			mutex.Unlock()
			if isCached {
				return content, nil
			}
			content, err := readArtifact(ctx, ref)
			if err != nil {
				return content, err
			}
			mutex.Lock()
			defer mutex.Unlock()
			contents[digest], digests, size = content, append(digests, digest), size+len(content)
			for ; size > cacheSize; digests = digests[1:] {
				size -= len(contents[digests[0]])
				delete(contents, digests[0])
			}
			return content, nil
		})
		return result.([]byte), err
	}
}
