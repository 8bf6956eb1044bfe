package fileview

import (
	"path"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
)

const (
	// maxToolCount bounds the result of ListTools, which is stored in a thread's history.
	maxToolCount = 64
	// maxToolSize bounds the bytes of the tools that a node prefetches for one build.
	maxToolSize = 512 << 20
)

// ListTools returns the large programs and shared libraries of the tree's first layer that the command has read.
func (s *Session) ListTools() (paths []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range s.entries {
		if len(paths) < maxToolCount && e.hasContent && isTool(path.Base(e.path), e.node) && e.node == s.tree.Base.FindDescendant(e.path[1:]) {
			paths = append(paths, e.path)
		}
	}
	return paths
}

func isTool(name string, node *filetree.Node) bool {
	return node != nil && node.File.GetSize() > maxSiblingSize && (node.File.Executable || isLibraryName(name))
}

// PrefetchTools starts to fetch the files of tree at paths, for later commands. It tries each digest only once.
func (s *Store) PrefetchTools(tree *filetree.Tree, paths []string) {
	var refs []*pb.ArtifactRef
	for _, name := range paths {
		if node := tree.FindNode(name); node != nil && node.File != nil && node.File.Size <= maxToolSize {
			_, isPredicted := s.toolPrefetcher.predictions.LoadOrStore(string(node.File.Digest), nil)
			if !isPredicted && s.toolSize.Add(node.File.Size) <= maxToolSize {
				refs = append(refs, node.GetArtifact())
			}
		}
	}
	s.toolPrefetcher.enqueueFiles(refs)
}
