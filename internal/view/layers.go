package view

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sync/semaphore"

	"allstop/internal/command"
	"allstop/internal/filetree"
)

// A command's overlay has three layers, each with a subdirectory for every root, named by its index:
//
//   - The shared layer holds entries of the tree's first manifest. All commands of the build fill and use it.
//   - The private layer holds what later manifests have changed: hard links to files, and whiteouts.
//   - The upper layer receives the command's writes.
//
// The kernel does not notice a change to a lower layer at a path that it has already looked up. An entry is therefore
// complete in both layers before the first lookup of its name, and a directory's entries before its first listing.

// creation is a file or directory that the commands of a build create once.
type creation struct {
	lock *semaphore.Weighted
	// path is empty until an attempt has succeeded.
	path string
}

// fileKey identifies a file that private layers link to. Two paths never share an inode, because compilers
// identify headers by it.
type fileKey struct {
	path, digest string
	permissions  os.FileMode
}

// createOnce returns the result of the first successful call of create for key.
func (s *Store) createOnce(ctx context.Context, key any, create func() (string, error)) (string, error) {
	found, exists := s.creations.Load(key)
	if !exists {
		found, _ = s.creations.LoadOrStore(key, &creation{lock: semaphore.NewWeighted(1)})
	}
	c := found.(*creation)
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return "", err
	}
	defer c.lock.Release(1)
	if c.path == "" {
		path, err := create()
		if err != nil {
			return "", err
		}
		c.path = path
	}
	return c.path, nil
}

func (s *Store) newPath(kind string) string {
	return fmt.Sprintf("%s/%s-%d", s.Directory, kind, s.lastNumber.Add(1))
}

// createEntry is writeNode with the attributes that commands see.
func (s *Store) createEntry(ctx context.Context, path string, node *filetree.Node) (err error) {
	if err := s.writeNode(ctx, path, node); err != nil {
		return err
	}
	if node.Link == "" {
		// The agent's umask may have reduced the mode.
		err = os.Chmod(path, node.GetPermissions())
	}
	if !node.IsDirectory() {
		err = errors.Join(err, setModificationTime(path, node.ModifiedNs))
	}
	if s.Sandbox.HasOwnAccount {
		err = errors.Join(err, os.Lchown(path, s.Sandbox.UID, s.Sandbox.GID))
	}
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// createLayers returns the overlay of a session that has a tree.
func (s *Session) createLayers() (_ *command.Overlay, err error) {
	s.sharedLayer, err = s.store.createOnce(s.ctx, s.tree.Base, func() (string, error) { return s.store.createSharedLayer(s.tree) })
	if err != nil {
		return nil, err
	}
	s.directory = s.store.newPath("command")
	overlay := &command.Overlay{
		Roots: s.tree.Roots, LowerDirectories: []string{s.getPrivateLayer(), s.sharedLayer},
		UpperDirectory: s.getUpperLayer(), WorkDirectory: s.directory + "/work",
	}
	for _, path := range []string{s.directory, s.getPrivateLayer(), overlay.UpperDirectory, overlay.WorkDirectory} {
		if err := os.Mkdir(path, 0o700); err != nil {
			return nil, err
		}
	}
	for _, root := range s.tree.Roots {
		if _, err := s.resolvePath(0, root, false); err != nil {
			return nil, err
		}
	}
	return overlay, nil
}

func (s *Session) getPrivateLayer() string { return s.directory + "/private" }
func (s *Session) getUpperLayer() string   { return s.directory + "/upper" }

func getRootLayerPath(index int) string { return "/" + strconv.Itoa(index) }

// materializeEntry makes the lower layers show e, whose parent they show.
func (s *Session) materializeEntry(e *entry) (err error) {
	store, privatePath := s.store, s.getPrivateLayer()+e.layerPath
	if e.base != nil && e.node == e.base || e.node.IsDirectory() && e.base.IsDirectory() {
		e.diskPath, err = store.createOnce(s.ctx, e.base, func() (string, error) {
			path := s.sharedLayer + e.layerPath
			return path, store.createEntry(s.ctx, path, e.base)
		})
	}
	switch {
	case err != nil || e.node == e.base:
	case e.node == nil:
		err = createWhiteout(privatePath)
	case e.node.File == nil:
		err = store.createEntry(s.ctx, privatePath, e.node)
	default:
		e.diskPath, err = store.createOnce(s.ctx, fileKey{e.path, string(e.node.File.Digest), e.node.GetPermissions()}, func() (string, error) {
			path := store.newPath("file")
			return path, store.createEntry(s.ctx, path, e.node)
		})
		if err == nil {
			err = os.Link(e.diskPath, privatePath)
		}
	}
	if err != nil {
		return &InputError{Path: e.path, cause: err}
	}
	return nil
}

// InputError reports that a path of the tree could not be provided.
type InputError struct {
	Path  string
	cause error
}

func (e *InputError) Error() string { return fmt.Sprintf("input %q: %v", e.Path, e.cause) }
func (e *InputError) Unwrap() error { return e.cause }
