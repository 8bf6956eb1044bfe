package artifact

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// stagedFileLifetime bounds the disk space of commands that wait for a CPU slot, or move to another node.
const stagedFileLifetime = 2 * time.Second

// stagedFiles holds private copies that were written during a fetch, and so verified by its hash. A command
// that takes one saves a second pass over its input. The zero value is empty.
type stagedFiles struct {
	paths sync.Map // stagedKey -> string
}

type stagedKey struct {
	id           contentID
	isExecutable bool
}

// addFile takes ownership of the file at path.
func (f *stagedFiles) addFile(key stagedKey, path string) {
	f.paths.Store(key, path)
	time.AfterFunc(stagedFileLifetime, func() {
		f.paths.CompareAndDelete(key, path)
		_ = os.Remove(path)
	})
}

// moveFile returns false if there is no file for key, or if path exists or is on another file system.
func (f *stagedFiles) moveFile(key stagedKey, path string) bool {
	stagedPath, isStaged := f.paths.LoadAndDelete(key)
	if !isStaged {
		return false
	}
	err := os.Link(stagedPath.(string), path)
	_ = os.Remove(stagedPath.(string))
	return err == nil
}

// PrefetchArtifact is FetchArtifact for a caller that calls CopyToFile later. It does not verify a copy that this node has.
func (s *Service) PrefetchArtifact(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) error {
	id, err := parseRef(ref)
	if err != nil {
		return err
	}
	return s.prefetchCopy(ctx, stagedKey{id, ref.GetExecutable()}, build, readOptions{hint: getHint(ref)})
}

func (s *Service) prefetchCopy(ctx context.Context, key stagedKey, build ids.Build, options readOptions) (err error) {
	id := key.id
	fetchContent := func(destination io.Writer) error { return s.fetchCopy(ctx, id, build, options, destination) }
	for {
		if err := s.store.pinCopy(id, pinKey{build: build}, pinFetched); !errors.Is(err, errAbsent) {
			return err
		}
		if id.size > serialSize {
			err = s.stageFile(key, fetchContent)
		} else {
			err = fetchContent(io.Discard)
		}
		if !errors.Is(err, errAbsent) {
			return err
		}
	}
}

func (s *Service) stageFile(key stagedKey, write contentWriter) error {
	path := filepath.Join(s.store.disk.temporaryDirectory, rand.Text())
	err := createFile(path, key.isExecutable, write)
	if err == nil {
		s.staged.addFile(key, path)
	}
	return err
}
