package fileview

import (
	"context"
	"path"
	"slices"
	"sync"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
)

// A command looks up its undeclared files one after another, and would wait a round trip for each. Predicted files are
// therefore fetched concurrently. They reach only the node's artifact store, and no layer, so a wrong prediction
// changes neither what a command sees nor what is recorded. journal/cold-builds.md has the measurements.
const (
	// groupTriggerCount is the number of files of a siblingGroup that one command must use before the rest is predicted.
	groupTriggerCount = 2
	// maxSiblingSize excludes files whose transfer takes much longer than a round trip.
	maxSiblingSize = 128 << 10
	// maxGroupFileCount excludes groups of which a command is likely to use a small part.
	maxGroupFileCount = 512
)

// siblingGroup identifies the files of one directory that have the same extension.
type siblingGroup struct{ directory, extension string }

// prefetcher is a FIFO queue of predicted files, with up to maxWorkerCount workers.
type prefetcher struct {
	ctx            context.Context
	cancel         context.CancelFunc
	fetchFile      func(context.Context, *pb.ArtifactRef) error
	maxWorkerCount int
	// predictions is the set of the sibling groups or digests that have been enqueued.
	predictions sync.Map

	mutex       sync.Mutex
	queue       []*pb.ArtifactRef
	workerCount int
}

func newPrefetcher(fetchFile func(context.Context, *pb.ArtifactRef) error, maxWorkerCount int) *prefetcher {
	p := &prefetcher{fetchFile: fetchFile, maxWorkerCount: maxWorkerCount}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

func (p *prefetcher) enqueueFiles(refs []*pb.ArtifactRef) {
	// Consecutive files are often in the same pack.
	refs = slices.Compact(refs)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue = append(p.queue, refs...)
	for range min(len(refs), p.maxWorkerCount-p.workerCount) {
		p.workerCount++
		go func() {
			for ref := p.dequeueFile(); ref != nil; ref = p.dequeueFile() {
				_ = p.fetchFile(p.ctx, ref) // A command that needs the file fetches it again, and gets the error.
			}
		}()
	}
}

// dequeueFile returns nil if the calling worker must exit.
func (p *prefetcher) dequeueFile() (ref *pb.ArtifactRef) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queue) == 0 || p.ctx.Err() != nil {
		p.queue = nil
		p.workerCount--
		return nil
	}
	ref, p.queue = p.queue[0], p.queue[1:]
	return ref
}

// PrefetchDependencies starts to fetch the files of tree whose paths are among dependencies, which come from an earlier run.
func (s *Store) PrefetchDependencies(tree *filetree.Tree, dependencies []*pb.Dependency) {
	var refs []*pb.ArtifactRef
	for _, dependency := range dependencies {
		if ref := tree.FindNode(string(dependency.Path)).GetArtifact(); ref != nil {
			refs = append(refs, ref)
		}
	}
	s.prefetcher.enqueueFiles(refs)
}

// prefetchSiblings counts the command's first use of the tree entry e, and may start to fetch the rest of its siblingGroup.
func (s *treeSource) prefetchSiblings(e *entry) {
	if e.node == nil || e.node.File == nil {
		return
	}
	group := siblingGroup{e.parent.path, path.Ext(e.path)}
	if s.groupUseCounts[group]++; s.groupUseCounts[group] != groupTriggerCount {
		return
	}
	if _, isPredicted := s.store.prefetcher.predictions.LoadOrStore(group, nil); isPredicted {
		return
	}
	var refs []*pb.ArtifactRef
	for name, sibling := range e.parent.node.IterateChildren() {
		if sibling.File != nil && sibling.File.Size <= maxSiblingSize && path.Ext(name) == group.extension {
			if refs = append(refs, sibling.GetArtifact()); len(refs) > maxGroupFileCount {
				return
			}
		}
	}
	s.store.prefetcher.enqueueFiles(refs)
}
