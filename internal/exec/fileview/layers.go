package fileview

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
	"allstop/internal/base/removal"
	"allstop/internal/exec/command"
)

// A command's overlay has one lower layer. No other command uses that layer at the same time, and later commands of the same
// user reuse it. The kernel does not notice a change to the layer at a path that it has already looked up. A session
// therefore updates each path just before its first lookup, and the entries of a directory just before its first listing.
// Most paths are already up to date. Paths that the command never looks up may be stale.
//
// A listing must therefore look up no entry of the lower layer, so a user's file system is mounted with xino=off. A tree has
// xino=on, since materializeChildren updates all entries of a directory when the command opens it.

const (
	maxIdleLayerCount = 64
	// maxIdleNodeCount bounds the memory of the layers that are kept to about 100 MB.
	maxIdleNodeCount = 250_000
)

// reservedPaths are mount points in a user's file system.
var reservedPaths = append([]string{command.SandboxPath}, command.KernelDirectories...)

type layerKey struct {
	owner string
	// isRoot is set for a user's file system. The layer of a tree has a subdirectory for each root, named by its index.
	isRoot bool
}

type layer struct {
	key        layerKey
	top        *layerNode
	nodeCount  int
	generation int
	// keptCopySize is at least the sum of those of the nodes.
	keptCopySize int64
}

// layerNode mirrors a path of a layer.
type layerNode struct {
	diskPath string
	kind     pb.FileKind
	// fact is nil for a placeholder, which has only the name and kind that a listing shows.
	fact     *pb.FileFact
	file     *cachedFile
	children map[string]*layerNode
	// directoryMode is 0 unless the node shows the fact of a directory. It depends on the kind of command.
	directoryMode os.FileMode
	// keptCopySize is 0 unless diskPath is a copy of file that outlasts its session.
	keptCopySize int64
}

// layerPool holds the layers that no command is using. The zero value is ready for concurrent use.
type layerPool struct {
	mutex sync.Mutex
	// idleLayers has the least recently used one first.
	idleLayers []*layer
	// generation counts the calls of removeLayers.
	generation int
	// keptCopySize is the sum of those of all layers, idle or not.
	keptCopySize atomic.Int64
}

func (p *layerPool) addKeptCopySize(l *layer, size int64) {
	l.keptCopySize += size
	p.keptCopySize.Add(size)
}

func (p *layerPool) removeLayer(l *layer) {
	removeDirectory(l.top.diskPath)
	p.addKeptCopySize(l, -l.keptCopySize)
}

func (s *Service) acquireLayer(key layerKey) (*layer, error) {
	p := &s.layers
	p.mutex.Lock()
	generation := p.generation
	for index, idle := range slices.Backward(p.idleLayers) {
		if idle.key == key {
			p.idleLayers = slices.Delete(p.idleLayers, index, index+1)
			p.mutex.Unlock()
			return idle, nil
		}
	}
	p.mutex.Unlock()
	created := &layer{key: key, generation: generation, top: &layerNode{diskPath: s.newPath("layer"), children: map[string]*layerNode{}}}
	err := createDirectory(created.top.diskPath, 0o755)
	for index := 0; index < len(reservedPaths) && key.isRoot && err == nil; index++ {
		err = createDirectory(created.top.diskPath+reservedPaths[index], 0o755)
	}
	return created, err
}

// createDirectory ignores the agent's umask.
func createDirectory(path string, permissions os.FileMode) error {
	if err := os.Mkdir(path, permissions); err != nil {
		return err
	}
	return os.Chmod(path, permissions)
}

// releaseLayer keeps released for a later command if isIntact is set.
func (p *layerPool) releaseLayer(released *layer, isIntact bool) {
	p.mutex.Lock()
	removed := []*layer{released}
	if isIntact && released.generation == p.generation {
		p.idleLayers = append(p.idleLayers, released)
		firstIndex := len(p.idleLayers)
		for nodeCount := 0; firstIndex > max(len(p.idleLayers)-maxIdleLayerCount, 0); firstIndex-- {
			if nodeCount += p.idleLayers[firstIndex-1].nodeCount; nodeCount > maxIdleNodeCount {
				break
			}
		}
		removed = slices.Clone(p.idleLayers[:firstIndex])
		p.idleLayers = slices.Delete(p.idleLayers, 0, firstIndex)
	}
	p.mutex.Unlock()
	for _, old := range removed {
		p.removeLayer(old)
	}
}

func (p *layerPool) removeLayers() {
	p.mutex.Lock()
	removed := p.idleLayers
	p.idleLayers, p.generation = nil, p.generation+1
	p.mutex.Unlock()
	for _, idle := range removed {
		p.removeLayer(idle)
	}
}

func removeDirectory(path string) {
	if err := removal.RemoveTree(path); err != nil {
		slog.Warn("cannot remove the view of a command", "error", err)
	}
}

// createOverlay gives a session that has a source its layers. layerDirectory is as in command.Process.
func (s *Session) createOverlay(layerDirectory string) (_ *command.Overlay, err error) {
	if s.layer, err = s.store.acquireLayer(layerKey{s.owner, s.tree == nil}); err != nil {
		s.isLayerDamaged = true
		return nil, err
	}
	if s.directory = layerDirectory; layerDirectory == "" {
		s.directory, s.ownsDirectory = s.store.newPath("command"), true
	}
	overlay := &command.Overlay{LowerDirectories: []string{s.layer.top.diskPath}, UpperDirectory: s.getUpperLayer(), WorkDirectory: s.directory + "/work"}
	if err := errors.Join(os.Mkdir(s.directory, 0o700), createDirectory(overlay.UpperDirectory, 0o755), os.Mkdir(overlay.WorkDirectory, 0o700)); err != nil {
		return nil, err
	}
	if s.tree == nil {
		s.top.layerNode, overlay.IsRoot, overlay.Umask = s.layer.top, true, int(s.userFiles.Hints.Umask)
		return overlay, nil
	}
	overlay.Roots = s.tree.Roots
	for _, root := range s.tree.Roots {
		if _, err := s.resolvePath(0, root, false); err != nil {
			return nil, err
		}
	}
	return overlay, nil
}

func (s *Session) getUpperLayer() string { return s.directory + "/upper" }

// materializeEntry makes the lower layer match e. The parent of e must have been materialized.
func (s *Session) materializeEntry(e *entry) error {
	if e.fact.GetKind() == pb.FileKind_FILE_KIND_WITHHELD {
		return &InputError{Path: e.path, cause: errors.New(e.fact.Text)}
	}
	if e.zone != zoneProvided || s.layer == nil || e.layerNode != nil {
		return nil
	}
	parent, name := e.parent.layerNode, e.getName()
	if e.parent.zone == zoneAncestor {
		parent, name = s.layer.top, strconv.Itoa(slices.Index(s.tree.Roots, e.path))
	} else if !e.parent.isDirectory || parent == nil {
		return nil
	}
	node, err := s.updateNode(parent, name, e.fact)
	if err != nil {
		return &InputError{Path: e.path, cause: err}
	}
	if e.layerNode = node; node != nil {
		e.diskPath = node.diskPath
	}
	if err := s.separateFile(e); err != nil {
		return &InputError{Path: e.path, cause: err}
	}
	return nil
}

func describesSameFile(a, b *pb.FileFact) bool {
	return a == b || a != nil && a.Kind == b.Kind && a.Permissions == b.Permissions && a.ModifiedNs == b.ModifiedNs &&
		a.Size == b.Size && a.Text == b.Text && bytes.Equal(a.Proof, b.Proof)
}

// updateNode makes the entry name of parent match fact. If fact is nil, it removes the entry.
func (s *Session) updateNode(parent *layerNode, name string, fact *pb.FileFact) (node *layerNode, err error) {
	switch node = parent.children[name]; {
	case fact == nil:
		return nil, s.removeNode(parent, name)
	case node != nil && describesSameFile(node.fact, fact) && (node.file == nil || s.store.isIntact(node.file, node.diskPath)) &&
		(fact.Kind != pb.FileKind_FILE_KIND_DIRECTORY || node.directoryMode == s.getDirectoryMode(node.diskPath, fact)):
		return node, nil
	case node == nil || node.kind != pb.FileKind_FILE_KIND_DIRECTORY || fact.Kind != node.kind:
		if node != nil && node.file != nil {
			// A later command is unlikely to need the old version.
			s.store.files.removeFile(node.file.key)
		}
		if err := s.removeNode(parent, name); err != nil {
			return nil, err
		}
		if node, err = s.createNode(parent, name, fact.Kind, fact); err != nil {
			return nil, err
		}
	}
	switch fact.Kind {
	case pb.FileKind_FILE_KIND_DIRECTORY:
		node.fact, node.directoryMode = nil, s.getDirectoryMode(node.diskPath, fact)
		err = errors.Join(os.Chmod(node.diskPath, node.directoryMode), s.store.setOwner(node.diskPath),
			filestamp.SetModificationTime(node.diskPath, cmp.Or(fact.ModifiedNs, time.Now().UnixNano())))
	case pb.FileKind_FILE_KIND_LINK:
		err = errors.Join(filestamp.SetModificationTime(node.diskPath, fact.ModifiedNs), s.store.setOwner(node.diskPath))
	}
	if err == nil {
		// The copy omits the artifact that has the content, which is valid for only one build.
		node.fact = &pb.FileFact{Kind: fact.Kind, Permissions: fact.Permissions, ModifiedNs: fact.ModifiedNs, Size: fact.Size, Text: fact.Text, Proof: fact.Proof}
	}
	return node, err
}

// createNode creates a placeholder if fact is nil.
func (s *Session) createNode(parent *layerNode, name string, kind pb.FileKind, fact *pb.FileFact) (node *layerNode, err error) {
	node = &layerNode{diskPath: parent.diskPath + "/" + name, kind: kind}
	switch {
	case kind == pb.FileKind_FILE_KIND_DIRECTORY:
		node.children, err = map[string]*layerNode{}, os.Mkdir(node.diskPath, 0o700)
	case kind == pb.FileKind_FILE_KIND_LINK && fact == nil:
		err = os.Symlink(name, node.diskPath)
	case kind == pb.FileKind_FILE_KIND_LINK:
		err = os.Symlink(fact.Text, node.diskPath)
	case kind != pb.FileKind_FILE_KIND_REGULAR:
		err = fmt.Errorf("its kind is %v, expected a file, directory or link", kind)
	case fact == nil:
		err = createEmptyFile(node.diskPath)
	default:
		node.file, err = s.source.provideFile(s.ctx, fact, node.diskPath)
	}
	if err != nil {
		return nil, err
	}
	parent.children[name] = node
	s.layer.nodeCount++
	return node, parent.restoreTime()
}

func (s *Session) removeNode(parent *layerNode, name string) error {
	node := parent.children[name]
	if node == nil {
		return nil
	}
	delete(parent.children, name)
	s.store.layers.addKeptCopySize(s.layer, -node.keptCopySize)
	err := errors.Join(os.RemoveAll(node.diskPath), parent.restoreTime())
	s.isLayerDamaged = s.isLayerDamaged || err != nil
	return err
}

// materializeListing makes the lower layer list the entries of directory. It
// fetches none of them, and records none as a dependency.
func (s *Session) materializeListing(directory *entry) (err error) {
	if directory.listing, err = s.source.listDirectory(s.ctx, directory); err == nil && s.layer != nil {
		err = s.updateListing(directory, directory.listing)
	}
	if err != nil {
		return &InputError{Path: directory.path + "/", cause: err}
	}
	s.tracer.addStep(pb.TraceStepKind_TRACE_STEP_KIND_LISTING, directory, "", "")
	return nil
}

// materializeChildren materializes all children of a directory of a tree, or of one that a test walks, when the command opens it. The directory's
// times then stay the same, as tar expects. The children are not recorded as dependencies.
func (s *Session) materializeChildren(directory *entry) error {
	if directory.hasAllChildren {
		return nil
	}
	directory.hasAllChildren = true
	listing, err := s.source.listDirectory(s.ctx, directory)
	var children []*entry
	var files []*pb.FileFact
	for index := 0; index < len(listing) && err == nil; index++ {
		child := directory.children[listing[index].Name]
		if child == nil {
			child, err = s.addChild(directory, listing[index].Name, "")
		}
		if children = append(children, child); err == nil && child.isFile() && child.layerNode == nil {
			files = append(files, child.fact)
		}
	}
	if err == nil {
		err = fetchFiles(s.ctx, s.source, files)
	}
	for index := 0; index < len(children) && err == nil; index++ {
		err = s.materializeEntry(children[index])
	}
	return cmp.Or(err, s.updateListing(directory, listing))
}

func (s *Session) updateListing(directory *entry, listing []*pb.DirectoryEntry) (err error) {
	parent, kinds := directory.layerNode, make(map[string]pb.FileKind, len(listing))
	for _, child := range listing {
		if child.Name == "" || child.Name == "." || child.Name == ".." || strings.Contains(child.Name, "/") {
			return fmt.Errorf("it lists %q, expected a file name", child.Name)
		}
		kinds[child.Name] = child.Kind
	}
	// An entry must not change once the kernel may have looked it up.
	isImmutable := func(name string) bool {
		known := directory.children[name]
		return known != nil && (known.isUsed || known.layerNode != nil) || directory == s.top && slices.Contains(reservedPaths, "/"+name)
	}
	for name, node := range parent.children {
		if kinds[name] != node.kind && !isImmutable(name) {
			err = errors.Join(err, s.removeNode(parent, name))
		}
	}
	for name, kind := range kinds {
		if err == nil && parent.children[name] == nil && !isImmutable(name) {
			_, err = s.createNode(parent, name, kind, nil)
		}
	}
	return err
}

// InputError reports that a path could not be provided.
type InputError struct {
	Path  string
	cause error
}

func (e *InputError) Error() string { return fmt.Sprintf("input %q: %v", e.Path, e.cause) }
func (e *InputError) Unwrap() error { return e.cause }
