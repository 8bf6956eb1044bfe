package artifact

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"io"
	"iter"
	"os"
	"slices"

	"allstop/internal/base/ids"
)

// StoredContent is a verified copy, and the newest build that has synced it.
type StoredContent struct {
	Build           ids.Build
	Digest, Content []byte
}

// FindContentsWithPrefix yields the synced copies of at most maxSize bytes that begin with prefix, newest build first.
// It skips a copy that is unreadable or damaged, and changes nothing.
func (s *Service) FindContentsWithPrefix(prefix []byte, maxSize int64) iter.Seq[StoredContent] {
	return func(yield func(StoredContent) bool) {
		var candidates []StoredContent
		s.store.visitObjects(func(name digest, o *object) {
			if build := o.getBuilds(pinSynced).getNewestBuild(); build != 0 && o.copy != nil && o.size <= maxSize {
				candidates = append(candidates, StoredContent{Build: build, Digest: name[:]})
			}
		})
		slices.SortFunc(candidates, func(first, second StoredContent) int { return cmp.Compare(second.Build, first.Build) })
		for _, candidate := range candidates {
			if candidate.Content = s.store.readContentWithPrefix(digest(candidate.Digest), prefix); candidate.Content != nil && !yield(candidate) {
				return
			}
		}
	}
}

// readContentWithPrefix returns nil unless the copy of name begins with prefix and is intact.
func (s *store) readContentWithPrefix(name digest, prefix []byte) []byte {
	file, err := os.Open(s.disk.getObjectPath(name))
	if err != nil {
		return nil
	}
	defer file.Close()
	var content bytes.Buffer
	if _, err := io.CopyN(&content, file, int64(len(prefix))); err != nil || !bytes.Equal(content.Bytes(), prefix) {
		return nil
	}
	if _, err := content.ReadFrom(file); err != nil || sha256.Sum256(content.Bytes()) != name {
		return nil
	}
	return content.Bytes()
}
