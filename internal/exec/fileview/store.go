// Package fileview shows a command a user's whole file system, or directory trees among the node's own files, and records
// what it does with them.
//
// The command gets an overlay file system. Package intercept reports each path before the kernel looks it up. A Session
// then resolves the path in its own model, records every component, and makes the lower layer agree with it.
// journal/command-views.md and journal/user-files.md have the reasons.
package fileview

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

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/exec/intercept"
	"allstop/internal/exec/userfilecache"
)

// Artifacts is the part of artifact.Service that views use.
type Artifacts interface {
	CopyToFile(ctx context.Context, build ids.Build, ref *pb.ArtifactRef, path string) error
	ReadArtifact(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) ([]byte, error)
	PrefetchArtifact(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) error
	FetchPinned(ctx context.Context, build ids.Build, refs ...*pb.ArtifactRef) error
}

// Config describes the build of a Store.
type Config struct {
	Build ids.Build
	// GetOwner returns the name of the build's user. It is first called for the first command.
	GetOwner func() string
	// ReadManifest returns the content of an artifact which may need regeneration.
	ReadManifest func(ctx context.Context, ref *pb.ArtifactRef) ([]byte, error)
	// ListUploads returns the files of the build's workspace.
	ListUploads func() ([]*pb.WorkspaceFile, error)
	QueryClient userfilecache.QueryFunc
}

// Store holds the trees and facts of one build on one node. It is safe for concurrent use.
type Store struct {
	*Service
	build ids.Build
	// config is nil after Close, because the session of a failed command may last for hours, and must not keep the
	// memory of its build.
	config atomic.Pointer[Config]
	facts  *userfilecache.Table
	// toolPrefetcher has one worker, so that it leaves bandwidth to running commands.
	prefetcher, toolPrefetcher *prefetcher
	toolSize                   atomic.Int64
	observations               hostObservations
	packs                      packCache
	// creations has no files. Its slots serialize the calls of provideFile for one key.
	creations fileCache
	// intactFiles is the set of each *cachedFile that the build has written or verified.
	intactFiles sync.Map
	// imageDigests is Service.hostDigests for the files whose stamps are not unique.
	imageDigests filestamp.Cache[string]
	// trees maps a treeKey to its *filetree.Tree. loadLock serializes additions.
	trees    sync.Map
	loadLock *semaphore.Weighted
}

type treeKey struct {
	digest string
	kind   pb.ArtifactKind
}

var errNotIsolated = fmt.Errorf("%w, or show it its source and build directories, because it cannot create "+
	"namespaces; run the agent as root with CAP_SYS_ADMIN, or allow it user namespaces", intercept.ErrUnavailable)

// NewStore returns an empty Store.
func (s *Service) NewStore(config Config) *Store {
	store := &Store{Service: s, build: config.Build, facts: userfilecache.NewTable(config.QueryClient), loadLock: semaphore.NewWeighted(1)}
	store.config.Store(&config)
	prefetchFile := func(ctx context.Context, ref *pb.ArtifactRef) error {
		return s.artifacts.PrefetchArtifact(ctx, store.build, ref)
	}
	store.prefetcher, store.toolPrefetcher = newPrefetcher(prefetchFile, maxTransferCount), newPrefetcher(prefetchFile, 1)
	return store
}

// Close makes later commands fail. It may be repeated.
func (s *Store) Close() {
	s.config.Store(nil)
	s.prefetcher.cancel()
	s.toolPrefetcher.cancel()
	s.facts.Close()
	s.trees.Clear()
	s.intactFiles.Clear()
	s.residentFiles.unmapFiles()
	s.packs.removePacks()
}

// getConfig returns the configuration, if the store can show files to a command.
func (s *Store) getConfig() (*Config, error) {
	config := s.config.Load()
	switch {
	case config == nil:
		return nil, fs.ErrClosed
	case !s.Sandbox.IsIsolated:
		return nil, errNotIsolated
	}
	return config, nil
}

// LoadTree returns the tree that view describes.
func (s *Store) LoadTree(ctx context.Context, view *pb.CommandView) (*filetree.Tree, error) {
	config, err := s.getConfig()
	if err != nil {
		return nil, err
	}
	tree, err := s.loadLayers(ctx, config, view.GetTree())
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
func (s *Store) loadLayers(ctx context.Context, config *Config, ref *pb.ArtifactRef) (tree *filetree.Tree, err error) {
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
		manifest, err := config.readLayer(ctx, ref)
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

// readLayer reads the manifest ref. Unless write_tree has created it, all its files must be uploads of
// the build: a build must not gain access to an artifact by knowing only its digest.
func (c *Config) readLayer(ctx context.Context, ref *pb.ArtifactRef) (*pb.TreeManifest, error) {
	encoded, err := c.ReadManifest(ctx, ref)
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
	uploads, err := c.ListUploads()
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
