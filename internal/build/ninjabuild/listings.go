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

// The version of a listed directory covers the names and kinds of its entries. It leaves out depfiles and response files,
// whose presence depends on the order of edges.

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

// readListings returns those of the listings among names.
func (d *directory) readListings(names []string) map[string]listing {
	listings := map[string]listing{}
	for _, name := range names {
		if isListing(name) {
			listings[name] = d.readListing(name)
		}
	}
	return listings
}

// listDeclaredPaths returns the set of the absolute paths of all depfiles and response files.
func (b *build) listDeclaredPaths() map[string]bool {
	isDeclared := map[string]bool{}
	for _, edge := range b.graph.Edges {
		if !edge.IsPhony() {
			isDeclared[ninja.ResolvePath(b.files.path, edge.GetPathVariable("depfile"))] = true
			isDeclared[ninja.ResolvePath(b.files.path, edge.GetPathVariable("rspfile"))] = true
		}
	}
	return isDeclared
}

// hashListing returns the fingerprint of the absolute path name, which is a listing with kinds.
func (b *build) hashListing(name string, kinds listing) uint64 {
	if kinds == nil {
		return uint64(kindMissing)
	}
	if b.declaredPaths == nil {
		b.declaredPaths = b.listDeclaredPaths()
	}
	fingerprint := uint64(kindDirectory)
	for _, entry := range slices.Sorted(maps.Keys(kinds)) {
		if !b.declaredPaths[name+entry] && entry != stateDirectory && !strings.HasPrefix(entry, ".ninja_") {
			fingerprint = mixHash(fingerprint, xxhash.Sum64String(entry), uint64(kinds[entry]))
		}
	}
	return fingerprint
}

// listListingVersions returns a version for each directory that run has listed: what the command has seen, with the changes that a node has reported.
func (s *scan) listListingVersions(run *jobRun) (versions []pathVersion) {
	listings := run.inheritedListings
	if run.result.IsRemote {
		listings = applyChanges(run.result.Listings, run.result.Changes)
	}
	for name, kinds := range listings {
		// Unobserved commands add and remove entries in the build directory. Another run would see what later edges have left there.
		if strings.HasPrefix(name, s.files.path+"/") {
			continue
		}
		// The command itself fills a directory among its outputs, and no node reports that for a local run.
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
			kinds[entry.Name] = kindsByFactKind[entry.Kind]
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

// acceptRemoteEntries returns the present version of a listing if it differs from version only by the entries that the remote jobs
// of the plan have added. Otherwise it returns version.
func (s *scan) acceptRemoteEntries(version pathVersion) pathVersion {
	kinds := s.files.readListing(version.path)
	present := pathVersion{path: version.path, fingerprint: s.hashListing(version.path, kinds)}
	maps.DeleteFunc(kinds, func(name string, _ fileKind) bool {
		return s.isChangedByRemoteJob(version.path+name, s.files.statLink(version.path+name))
	})
	if s.hashListing(version.path, kinds) == version.fingerprint {
		return present
	}
	return version
}
