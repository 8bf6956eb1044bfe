package ninjabuild

import (
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"allstop/internal/base/filetree"
)

// fileIndex has the files below one directory. It is safe for concurrent use.
type fileIndex struct {
	// paths is keyed by the base name, and has each directory under one of its paths only.
	paths map[string][]string
	// aliases maps that path of a directory to its other paths.
	aliases map[string][]string
	// aliasHashes caches hashAliases.
	aliasHashes sync.Map
}

// hashAliases returns a hash of the aliases through which a path can lead to directory, or 0 if there are none.
func (i *fileIndex) hashAliases(directory string) (hash uint64) {
	if cached, isCached := i.aliasHashes.Load(directory); isCached {
		return cached.(uint64)
	}
	isVisited := map[string]bool{}
	for pending := []string{directory}; len(pending) > 0; pending = pending[1:] {
		for name := pending[0]; !isVisited[name]; name = path.Dir(name) {
			isVisited[name] = true
			for _, alias := range i.aliases[name] {
				hash, pending = mixHash(hash, xxhash.Sum64String(alias), xxhash.Sum64String(name)), append(pending, path.Dir(alias))
			}
		}
	}
	i.aliasHashes.Store(directory, hash)
	return hash
}

// hasPathSuffix reports whether name, which is one of paths, ends in suffix under any combination of aliases. suffix is clean and begins with "/".
func (i *fileIndex) hasPathSuffix(name, suffix string) bool {
	names := map[string]bool{name: true}
	for ; suffix != "/"; suffix = path.Dir(suffix) {
		parents := map[string]bool{}
		for name := range names {
			for _, alias := range append([]string{name}, i.aliases[name]...) {
				if path.Base(alias) == path.Base(suffix) {
					parents[path.Dir(alias)] = true
				}
			}
		}
		names = parents
	}
	return len(names) > 0
}

// indexProject leaves out hidden files and build directories below root. It records the directories in sources, which may be nil.
func (d *directory) indexProject(root string, sources *observations) *fileIndex {
	index := &fileIndex{paths: map[string][]string{}, aliases: map[string][]string{}}
	firstPaths, buildIdentity := map[fileIdentity]string{}, d.statFile(".").getIdentity()
	for pending := []string{root}; len(pending) > 0; pending = pending[1:] {
		parent, status := pending[0], d.statFile(pending[0])
		if root != d.path && status.getIdentity() == buildIdentity || parent != root && d.statLink(parent+"/.ninja_log").exists() {
			continue
		}
		if firstPath, isVisited := firstPaths[status.getIdentity()]; isVisited {
			index.aliases[firstPath] = append(index.aliases[firstPath], parent)
			continue
		}
		if firstPaths[status.getIdentity()] = parent; sources != nil {
			sources.addContent(parent, status)
		}
		entries, _ := os.ReadDir(parent) // An unreadable directory hides nothing.
		for _, entry := range entries {
			switch name := path.Join(parent, entry.Name()); {
			case strings.HasPrefix(entry.Name(), "."):
			case entry.IsDir(), entry.Type() == fs.ModeSymlink && d.statFile(name).kind == kindDirectory && !isLinkToAncestor(name, root):
				pending = append(pending, name)
			default:
				index.paths[entry.Name()] = append(index.paths[entry.Name()], name)
			}
		}
	}
	return index
}

func isLinkToAncestor(link, root string) bool {
	target, err := filetree.ResolveRealPath(link)
	return err == nil && filetree.IsWithin(root, target)
}
