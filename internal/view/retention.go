package view

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"allstop/internal/durablefile"
	"allstop/internal/filetree"
	"allstop/internal/removal"
)

const (
	maxRetainedLayerCount = 4
	// layerRetention covers the time between two builds of someone who edits.
	layerRetention = 30 * time.Minute
)

// RetainedLayers keeps the shared layers of a node's last builds, so that the next build with the same roots
// copies only the files that have changed. The zero value is ready for concurrent use.
type RetainedLayers struct {
	mutex sync.Mutex
	// layers has the oldest first.
	layers []*retainedLayer
}

type retainedLayer struct {
	roots     []string
	directory string
	// entries has all that is in directory, by its path in the layer. Directories have no children.
	entries map[string]*filetree.Node
	expiry  *time.Timer
}

// takeLayer returns the oldest layer that matches, or nil. The caller then owns its directory.
func (r *RetainedLayers) takeLayer(matches func(*retainedLayer) bool) *retainedLayer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.IndexFunc(r.layers, matches)
	if index < 0 {
		return nil
	}
	layer := r.layers[index]
	r.layers = slices.Delete(r.layers, index, index+1)
	layer.expiry.Stop()
	return layer
}

func (r *RetainedLayers) removeLayers(matches func(*retainedLayer) bool) {
	for layer := r.takeLayer(matches); layer != nil; layer = r.takeLayer(matches) {
		if err := removal.RemoveTree(layer.directory); err != nil {
			slog.Warn("cannot remove the view of an earlier build", "error", err)
		}
	}
}

// ReclaimSpace removes all layers.
func (r *RetainedLayers) ReclaimSpace() { r.removeLayers(func(*retainedLayer) bool { return true }) }

func (r *RetainedLayers) addLayer(layer *retainedLayer) {
	r.mutex.Lock()
	r.layers = append(r.layers, layer)
	layer.expiry = time.AfterFunc(layerRetention, func() { r.removeLayers(func(other *retainedLayer) bool { return other == layer }) })
	r.mutex.Unlock()
	r.removeLayers(func(*retainedLayer) bool { return len(r.layers) > maxRetainedLayerCount })
}

// retainSharedLayer moves the last shared layer out of the store, which has no session any more.
func (s *Store) retainSharedLayer() error {
	layer := s.lastSharedLayer.Swap(nil)
	if layer == nil || s.RetainedLayers == nil {
		return nil
	}
	prefix := layer.directory + "/"
	for key, created := range s.creations.Range {
		if layerPath, isInLayer := strings.CutPrefix(created.(*creation).path, prefix); isInLayer {
			layer.entries[layerPath] = key.(*filetree.Node).DropChildren()
		}
	}
	layer.directory = s.Directory + "-retained-" + strconv.FormatInt(time.Now().UnixNano(), 10)
	if err := os.Rename(prefix, layer.directory); err != nil {
		return err
	}
	s.RetainedLayers.addLayer(layer)
	return nil
}

// createSharedLayer returns a directory in which every entry equals that of tree.Base, and has a creation.
func (s *Store) createSharedLayer(tree *filetree.Tree) (string, error) {
	directory := s.newPath("shared")
	if err := os.MkdirAll(s.Directory, 0o700); err != nil {
		return "", err
	}
	durablefile.SpreadSubdirectories(s.Directory)
	var layer *retainedLayer
	if s.RetainedLayers != nil {
		layer = s.RetainedLayers.takeLayer(func(layer *retainedLayer) bool { return slices.Equal(layer.roots, tree.Roots) })
	}
	if layer == nil || !s.adoptLayer(layer, tree, directory) {
		if err := os.Mkdir(directory, 0o700); err != nil {
			return "", err
		}
	}
	s.lastSharedLayer.Store(&retainedLayer{roots: tree.Roots, directory: directory, entries: map[string]*filetree.Node{}})
	return directory, nil
}

// adoptLayer moves layer to directory, without the entries that differ in tree.Base. If it fails, it removes layer.
func (s *Store) adoptLayer(layer *retainedLayer, tree *filetree.Tree, directory string) (isAdopted bool) {
	var err error
	keptPaths := make(map[*filetree.Node]string, len(layer.entries))
	for layerPath, previous := range layer.entries {
		root, rest, _ := strings.Cut(layerPath, "/")
		rootIndex, _ := strconv.Atoi(root) // getRootLayerPath has formatted it.
		node := tree.Base.FindDescendant(strings.TrimSuffix(tree.Roots[rootIndex][1:]+"/"+rest, "/"))
		if isSameFile(previous, node) {
			keptPaths[node] = directory + "/" + layerPath
		} else {
			err = errors.Join(err, os.RemoveAll(layer.directory+"/"+layerPath))
		}
	}
	if err == nil {
		err = os.Rename(layer.directory, directory)
	}
	if err != nil {
		slog.Warn("cannot reuse the view of an earlier build", "error", errors.Join(err, removal.RemoveTree(layer.directory)))
		return false
	}
	for node, path := range keptPaths {
		s.creations.Store(node, &creation{lock: semaphore.NewWeighted(1), path: path})
	}
	return true
}

// isSameFile reports whether a and b are equal, apart from their children. It compares their packs too, because
// the digest of a packed file is no proof that its user has the content.
func isSameFile(a, b *filetree.Node) bool {
	return a != nil && b != nil && a.ModifiedNs == b.ModifiedNs && a.Link == b.Link && a.File.GetSize() == b.File.GetSize() &&
		bytes.Equal(a.Pack.GetDigest(), b.Pack.GetDigest()) && a.PackOffset == b.PackOffset &&
		bytes.Equal(a.File.GetDigest(), b.File.GetDigest()) && a.GetPermissions() == b.GetPermissions()
}
