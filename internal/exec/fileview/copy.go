package fileview

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/keyvalue"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/intercept"
	"allstop/internal/exec/userfilecache"
)

// copySource provides the files of another session, the original, to a shell, a debugger or an
// unwinder. The original's client may have exited. For a session on a user's files, the node therefore
// provides the programs that the original has not used, and their libraries.
type copySource struct {
	source
	store *Store
	owner string
	// originals holds the entries that the other session has used, by path.
	originals map[string]*entry
	// isHostPath is nil unless the node's files substitute for those that the original has not used.
	isHostPath func(path string) bool
}

// startCopy implements command.Process.CopyOverlay. The copy records nothing in s.
func (s *Session) startCopy(ctx context.Context, process *command.Process, killProcesses func()) error {
	files := &copySource{store: s.store, owner: s.owner, originals: map[string]*entry{}}
	s.mutex.Lock()
	for _, e := range slices.Concat(s.debugEntries, s.entries) {
		files.originals[e.path] = new(*e)
	}
	s.mutex.Unlock()
	var copied *Session
	if s.tree != nil {
		copied = s.store.newTreeSession(ctx, s.owner, s.tree)
	} else if copied = s.userFiles.newSession(ctx); !process.IsInspection() {
		files.isHostPath = s.store.Sandbox.NewHostFilter(nil, nil)
		process.Env = keyvalue.SetEntries(process.Env, "PATH="+strings.Join(slices.Concat(s.tracer.searchPath, new(command.Process).ListSearchPath()), ":"))
	}
	files.source, copied.source = copied.source, files
	if err := copied.attachProcess(process, killProcesses); err != nil {
		return err
	}
	if process.IsInspection() {
		for _, name := range slices.Sorted(maps.Keys(files.originals)) {
			_, _ = copied.usePath(0, name, intercept.Effect(0)) // The unwinder does without a file that fails.
		}
	}
	// The command of s may have created links in its upper layer, which only the kernel can resolve.
	copied.top.isRelinked = true
	clear(copied.directories)
	process.Overlay.LowerDirectories = slices.Insert(process.Overlay.LowerDirectories, 0, s.getUpperLayer())
	return nil
}

func isLibraryName(name string) bool { return strings.Contains(name+".", ".so.") }

func (c *copySource) findFile(ctx context.Context, e *entry, remainingPath string) (*pb.FileFact, error) {
	original := c.originals[e.path]
	if original == nil || isLibraryName(path.Base(e.path)) || original.fact == nil {
		if fact := c.findHostFile(e.path); fact != nil {
			return fact, nil
		}
	}
	var fact *pb.FileFact
	var err error
	if original != nil {
		fact = original.fact
	} else if fact, err = c.source.findFile(ctx, e, remainingPath); c.isHostPath == nil {
		return fact, err
	}
	// A file that the client withholds, or cannot be asked about any more, appears absent to a shell.
	if fact.GetKind() == pb.FileKind_FILE_KIND_WITHHELD {
		return nil, nil
	}
	return fact, nil
}

// hostProofPrefix marks the fact of a file of the node.
const hostProofPrefix = "host "

// findHostFile returns nil unless name is a system file of the node that every account can read.
func (c *copySource) findHostFile(name string) *pb.FileFact {
	if c.isHostPath == nil || !userfilecache.IsSystemPath(name) || !c.isHostPath(name) {
		return nil
	}
	// A directory of the user may be a link on the node, and would then resolve to other files.
	if directory, _ := userfilecache.SplitPath(name); directory != "" && c.findHostFile(directory).GetKind() != pb.FileKind_FILE_KIND_DIRECTORY {
		return nil
	}
	stamp := filestamp.ReadStamp(name)
	fact := &pb.FileFact{Path: name, Permissions: stamp.Mode & 0o777, ModifiedNs: stamp.ModifiedNs}
	switch {
	case stamp.IsDirectory() && stamp.Mode&0o005 == 0o005:
		fact.Kind = pb.FileKind_FILE_KIND_DIRECTORY
	case stamp.IsRegular() && stamp.Mode&0o004 != 0:
		fact.Kind, fact.Size, fact.Proof = pb.FileKind_FILE_KIND_REGULAR, stamp.Size, fmt.Append(nil, hostProofPrefix, stamp)
	case stamp.IsLink():
		fact.Kind = pb.FileKind_FILE_KIND_LINK
		fact.Text, _ = os.Readlink(name) // An empty target fails the lookup.
	default:
		return nil
	}
	return fact
}

func (c *copySource) listDirectory(ctx context.Context, e *entry) ([]*pb.DirectoryEntry, error) {
	if c.isHostPath == nil {
		return c.source.listDirectory(ctx, e)
	}
	var listing []*pb.DirectoryEntry
	addFact := func(fact *pb.FileFact) {
		if fact != nil && fact.Kind != pb.FileKind_FILE_KIND_WITHHELD {
			listing = append(listing, &pb.DirectoryEntry{Name: path.Base(fact.Path), Kind: fact.Kind})
		}
	}
	if e.path == "" || c.findHostFile(e.path).GetKind() == pb.FileKind_FILE_KIND_DIRECTORY {
		children, _ := os.ReadDir(e.path + "/") // After an error, the listing still has the entries of c.originals.
		for _, child := range children {
			addFact(c.findHostFile(e.path + "/" + child.Name()))
		}
	} else {
		clientListing, _ := c.source.listDirectory(ctx, e) // After an error, the listing has only the entries of c.originals.
		listing = slices.Clone(clientListing)
	}
	for _, original := range c.originals {
		if original.parent.path == e.path {
			addFact(original.fact)
		}
	}
	return listing, nil
}

func (c *copySource) provideFile(ctx context.Context, fact *pb.FileFact, linkPath string) (*cachedFile, error) {
	if original := c.originals[fact.Path]; original != nil && original.fact == fact && original.layerNode != nil {
		if linkPath == "" {
			return original.layerNode.file, nil
		}
		return original.layerNode.file, os.Link(original.diskPath, linkPath)
	}
	if host := c.findHostFile(fact.Path); isRegular(host) && describesSameFile(host, fact) {
		key := newFileKey(fact)
		key.content = string(fact.Proof)
		return c.store.provideFile(ctx, fileRequest{key: key, linkPath: linkPath, writeContent: func(file *cachedFile) error { return copyFile(fact.Path, file.path) }})
	}
	return c.source.provideFile(ctx, fact, linkPath)
}
