// Package view shows a command directory trees at their absolute paths, and records what it does with them and with
// the node's own files.
//
// The trees are an overlay file system whose lower layers start empty. Package intercept reports each path before
// the kernel looks it up. A Session then resolves the path in its own model, records every component, and
// creates the ones that are not on disk yet. journal/command-views.md has the reasons.
package view

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"allstop/internal/command"
	"allstop/internal/filetree"
	"allstop/internal/pb"
	"allstop/internal/removal"
)

// Config holds the dependencies of a Store.
type Config struct {
	// Directory is created on first use. Commands must not see it.
	Directory string
	Sandbox   command.Sandbox
	HostFiles *HostFiles
	// RetainedLayers may be nil. Its layers are beside Directory.
	RetainedLayers *RetainedLayers
	// CopyFile creates the file path with the content of ref.
	CopyFile func(ctx context.Context, ref *pb.ArtifactRef, path string) error
	// ReadFile returns the content of an upload, and ReadManifest that of an artifact which may need regeneration.
	ReadFile     func(ctx context.Context, ref *pb.ArtifactRef) ([]byte, error)
	ReadManifest func(ctx context.Context, ref *pb.ArtifactRef) ([]byte, error)
	// PrefetchFile brings the content of ref to the node, so that a later CopyFile needs no transfer.
	PrefetchFile func(ctx context.Context, ref *pb.ArtifactRef) error
	// ListUploads returns the files of the build's workspace.
	ListUploads func() ([]*pb.WorkspaceFile, error)
}

// Store holds the trees of one build on one node, and the files of theirs that commands have used. It is safe for concurrent use.
type Store struct {
	Config
	// toolPrefetcher has one worker, so that it leaves bandwidth to running commands.
	prefetcher, toolPrefetcher *prefetcher
	toolSize                   atomic.Int64
	observations               hostObservations
	// trees maps a treeKey to its *filetree.Tree. loadLock serializes additions.
	trees    sync.Map
	loadLock *semaphore.Weighted
	// creations maps a key to its *creation.
	creations       sync.Map
	lastNumber      atomic.Uint64
	lastSharedLayer atomic.Pointer[retainedLayer]
	// sessionCount counts the open sessions with a tree, minus one after Close.
	sessionCount atomic.Int64
	isClosed     atomic.Bool
}

type treeKey struct {
	digest string
	kind   pb.ArtifactKind
}

// NewStore returns an empty Store.
func NewStore(config Config) *Store {
	return &Store{
		Config: config, loadLock: semaphore.NewWeighted(1),
		prefetcher: newPrefetcher(config.PrefetchFile, maxTransferCount), toolPrefetcher: newPrefetcher(config.PrefetchFile, 1),
	}
}

// Close removes all files, once all sessions are closed too. LoadTree fails afterwards. Close may be repeated.
func (s *Store) Close() error {
	if s.isClosed.Swap(true) {
		return nil
	}
	s.prefetcher.cancel()
	s.toolPrefetcher.cancel()
	// The session of a failed command may last for hours, and must not keep the memory of its build.
	_ = s.loadLock.Acquire(context.Background(), 1) // It fails only with its context.
	s.ReadManifest, s.ListUploads = func(context.Context, *pb.ArtifactRef) ([]byte, error) { return nil, fs.ErrClosed }, nil
	s.trees.Clear()
	s.loadLock.Release(1)
	return s.releaseFiles()
}

func (s *Store) releaseFiles() error {
	if s.sessionCount.Add(-1) >= 0 {
		return nil
	}
	return errors.Join(s.retainSharedLayer(), removal.RemoveTree(s.Directory))
}

// LoadTree returns the tree that view describes.
func (s *Store) LoadTree(ctx context.Context, view *pb.CommandView) (*filetree.Tree, error) {
	if !s.Sandbox.IsIsolated {
		return nil, errors.New("this node cannot show a command its source and build directories, because it cannot create " +
			"namespaces; run the agent as root with CAP_SYS_ADMIN, or allow it user namespaces")
	}
	tree, err := s.loadLayers(ctx, view.GetTree())
	if err != nil {
		return nil, err
	}
	return tree.ApplyChanges(view.GetChanges())
}

func (s *Store) findTree(ref *pb.ArtifactRef) *filetree.Tree {
	found, _ := s.trees.Load(treeKey{string(ref.GetDigest()), ref.GetKind()})
	tree, _ := found.(*filetree.Tree)
	return tree
}

// loadLayers reads the chain of manifests from ref back to one that is known, or to the first.
func (s *Store) loadLayers(ctx context.Context, ref *pb.ArtifactRef) (tree *filetree.Tree, err error) {
	if tree = s.findTree(ref); tree != nil {
		return tree, nil
	}
	if err := s.loadLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.loadLock.Release(1)
	var keys []treeKey
	var manifests []*pb.TreeManifest
	for tree = s.findTree(ref); tree == nil && ref != nil; tree = s.findTree(ref) {
		manifest, err := s.readLayer(ctx, ref)
		if err != nil {
			return nil, fmt.Errorf("read tree: %w", err)
		}
		keys, manifests = append(keys, treeKey{string(ref.Digest), ref.Kind}), append(manifests, manifest)
		ref = manifest.Parent
	}
	for index, manifest := range slices.Backward(manifests) {
		if tree == nil {
			tree, err = filetree.NewTree(manifest.Roots, manifest.Entries, manifest.Packs...)
		} else {
			tree, err = tree.ApplyChanges(manifest.Entries)
		}
		if err != nil {
			return nil, err
		}
		s.trees.Store(keys[index], tree)
	}
	return tree, nil
}

// readLayer refuses a manifest that would give the build an artifact of which it knows only the digest.
func (s *Store) readLayer(ctx context.Context, ref *pb.ArtifactRef) (*pb.TreeManifest, error) {
	encoded, err := s.ReadManifest(ctx, ref)
	if err != nil {
		return nil, err
	}
	manifest, err := filetree.ParseManifest(encoded)
	if err != nil || ref.Kind == pb.ArtifactKind_ARTIFACT_KIND_TREE {
		return manifest, err
	}
	if manifest.Parent != nil {
		return nil, errors.New("it has a parent, but write_tree did not make it")
	}
	uploads, err := s.ListUploads()
	if err != nil {
		return nil, err
	}
	isUploaded := make(map[[sha256.Size]byte]bool, len(uploads))
	for _, upload := range uploads {
		isUploaded[[sha256.Size]byte(upload.Artifact.Digest)] = true
	}
	for _, entry := range manifest.Entries {
		file := entry.GetFile()
		if number := int(entry.PackNumber); 0 < number && number <= len(manifest.Packs) {
			file = manifest.Packs[number-1]
		}
		if file != nil && (len(file.Digest) != sha256.Size || !isUploaded[[sha256.Size]byte(file.Digest)]) {
			return nil, fmt.Errorf("the content of %s is not in the workspace", entry.Path)
		}
	}
	return manifest, nil
}
