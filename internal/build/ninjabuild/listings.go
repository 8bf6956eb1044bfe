package ninjabuild

import (
	"cmp"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// The version of a listed directory covers the names and kinds of its entries. It leaves out depfiles, response files and the
// outputs in the build directory, whose presence depends on the order of edges.

// listing maps the name of each entry to its kind. It is nil for a path that is no directory.
type listing map[string]fileKind

var (
	kindsByFactKind = map[pb.FileKind]fileKind{
		pb.FileKind_FILE_KIND_REGULAR: kindRegular, pb.FileKind_FILE_KIND_DIRECTORY: kindDirectory, pb.FileKind_FILE_KIND_LINK: kindLink,
	}
	kindsByMode = map[fs.FileMode]fileKind{0: kindRegular, fs.ModeDir: kindDirectory, fs.ModeSymlink: kindLink}
)

// isListing reports whether name, the path of a version, stands for the entries of a directory.
func isListing(name string) bool { return strings.HasSuffix(name, "/") }

func (d *directory) readListing(name string) listing {
	entries, err := os.ReadDir(d.resolvePath(name))
	if err != nil {
		return nil
	}
	kinds := make(listing, len(entries))
	for _, entry := range entries {
		kinds[entry.Name()] = cmp.Or(kindsByMode[entry.Type()], kindOther)
	}
	return kinds
}

// listDeclaredPaths returns the set of the absolute paths that listings leave out. It does not depend on dyndep files.
func (b *build) listDeclaredPaths() map[string]bool {
	isDeclared := map[string]bool{}
	for _, edge := range b.graph.Edges {
		if !edge.IsPhony() {
			isDeclared[ninja.ResolvePath(b.files.path, edge.GetPathVariable("depfile"))] = true
			isDeclared[ninja.ResolvePath(b.files.path, edge.GetPathVariable("rspfile"))] = true
			for index, output := range edge.Outputs {
				if (index == 0 || edge.Dyndep == nil) && b.files.containsPath(output.Path) {
					isDeclared[ninja.ResolvePath(b.files.path, output.Path)] = true
				}
			}
		}
	}
	return isDeclared
}

// isListedEntry reports whether the version of a listing covers the entry with the absolute path name.
func (b *build) isListedEntry(name string) bool {
	if b.declaredPaths == nil {
		b.declaredPaths = b.listDeclaredPaths()
	}
	return !b.declaredPaths[name] && path.Base(name) != stateDirectory && !strings.HasPrefix(path.Base(name), ".ninja_")
}

// hashListing returns the fingerprint of the absolute path name, which is a listing with kinds.
func (b *build) hashListing(name string, kinds listing) uint64 {
	if kinds == nil {
		return uint64(kindMissing)
	}
	fingerprint := uint64(kindDirectory)
	for _, entry := range slices.Sorted(maps.Keys(kinds)) {
		if b.isListedEntry(name + entry) {
			fingerprint = mixHash(fingerprint, xxhash.Sum64String(entry), uint64(kinds[entry]))
		}
	}
	return fingerprint
}

// listListingVersions returns a version for each directory that run has listed: what the command has seen, with its own changes.
func (s *scan) listListingVersions(run *jobRun) (versions []pathVersion) {
	for name, kinds := range applyChanges(run.result.Listings, run.result.Changes) {
		// The command itself fills a directory among its outputs.
		if !slices.ContainsFunc(run.job.Outputs, func(output string) bool { return strings.HasPrefix(name, ninja.ResolvePath(s.files.path, output)+"/") }) {
			versions = append(versions, pathVersion{path: name, fingerprint: s.hashListing(name, kinds)})
		}
	}
	return versions
}

// applyChanges returns the listings of facts after changes. It leaves out the directories that those remove or replace.
func applyChanges(facts, changes []*pb.FileFact) map[string]listing {
	listings := make(map[string]listing, len(facts))
	for _, fact := range facts {
		kinds := make(listing, len(fact.Entries))
		for _, entry := range fact.Entries {
			kinds[entry.Name] = cmp.Or(kindsByFactKind[entry.Kind], kindOther)
		}
		listings[fact.Path+"/"] = kinds
	}
	isReplaced := map[string]bool{}
	for _, change := range changes {
		isReplaced[change.Path] = change.Kind != pb.FileKind_FILE_KIND_DIRECTORY
		if parent, name := path.Split(change.Path); change.Kind == pb.FileKind_FILE_KIND_UNSPECIFIED {
			delete(listings[parent], name)
		} else if listings[parent] != nil {
			listings[parent][name] = kindsByFactKind[change.Kind]
		}
	}
	maps.DeleteFunc(listings, func(name string, _ listing) bool {
		for name = path.Clean(name); name != "/" && !isReplaced[name]; {
			name = path.Dir(name)
		}
		return isReplaced[name]
	})
	return listings
}
