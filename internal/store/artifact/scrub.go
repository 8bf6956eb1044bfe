package artifact

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

const (
	scrubInterval = 10 * time.Second
	// scrubSize is the average number of bytes that one pass hashes without a reason: 1 MiB/s.
	scrubSize = 10 << 20
	// scrubFileCost is the least that one file counts towards scrubSize.
	scrubFileCost = 16 << 10
	// scrubStatCount is about the largest number of files whose metadata one pass checks.
	scrubStatCount = 20_000
)

// scrubber finds damaged replicas that no thread reads. It verifies at once a file whose size or
// modification time has changed, and all others in rotation, at a bounded rate.
type scrubber struct {
	store  *store
	budget int64 // bytes; negative after a large file
}

func (s *scrubber) scrubCopies(ctx context.Context) {
	type candidate struct {
		id contentID
		storedCopy
	}
	var candidates []candidate
	s.store.visitObjects(func(name digest, o *object) {
		if o.copy != nil && !o.getBuilds(pinSynced).isEmpty() {
			candidates = append(candidates, candidate{contentID{name, o.size}, *o.copy})
		}
	})
	slices.SortFunc(candidates, func(a, b candidate) int { return a.verifiedTime.Compare(b.verifiedTime) })
	s.budget = min(s.budget+scrubSize, scrubSize)
	for _, c := range candidates {
		switch {
		case ctx.Err() != nil:
			return
		case s.budget > 0:
			s.budget -= max(c.id.size, scrubFileCost)
		case rand.IntN(len(candidates)) >= scrubStatCount || s.store.isUnchanged(c.id, c.modifiedTime):
			continue
		}
		s.store.verifyCopy(ctx, c.id)
	}
}

// verifyCopy discards the copy of id if it is damaged.
func (s *store) verifyCopy(ctx context.Context, id contentID) {
	if err := s.readCopy(id, writerFunc(func([]byte) error { return ctx.Err() })); err != nil && !errors.Is(err, errAbsent) && ctx.Err() == nil {
		slog.Error("cannot verify artifact", "digest", id.digest, "error", err)
	}
}

func (s *store) isUnchanged(id contentID, modifiedTime time.Time) bool {
	info, err := os.Stat(s.disk.getObjectPath(id.digest))
	return err == nil && info.Size() == id.size && info.ModTime().Equal(modifiedTime)
}

// isIntactReplica reports whether the copy of id is durable, and passes the scrubber's check of its metadata.
func (s *store) isIntactReplica(id contentID) bool {
	var stored storedCopy
	s.visitObject(id.digest, func(o *object) {
		if o.copy != nil && o.size == id.size {
			stored = *o.copy
		}
	})
	return stored.isDurable && s.isUnchanged(id, stored.modifiedTime)
}
