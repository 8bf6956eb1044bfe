package userfilecache

import (
	"slices"

	"allstop/internal/base/pb"
)

// key identifies the queries that have the same answer.
type key struct {
	kind   pb.FileQueryKind
	path   string
	factID uint32
}

func getQueryKey(query *pb.FileQuery) key { return key{query.Kind, query.Path, query.FactId} }

// listFactKeys returns the keys of the queries that fact answers.
func listFactKeys(fact *pb.FileFact) []key {
	if fact.Kind == pb.FileKind_FILE_KIND_LISTING {
		return []key{{pb.FileQueryKind_FILE_QUERY_KIND_LISTING, fact.Path, 0}}
	}
	keys := []key{{pb.FileQueryKind_FILE_QUERY_KIND_LOOKUP, fact.Path, 0}}
	if fact.Artifact != nil || fact.Content != nil {
		keys = append(keys, key{pb.FileQueryKind_FILE_QUERY_KIND_CONTENT, fact.Path, fact.Id})
	}
	return keys
}

// factSet holds facts by the keys that they answer.
type factSet struct {
	// directories has the lookups, which are most, by the path of their directory.
	directories map[string]*directoryFacts
	others      map[key]*pb.FileFact
}

type directoryFacts struct {
	children map[string]*pb.FileFact
	// filter may be nil.
	filter *pb.NameFilter
}

func newFactSet() factSet {
	return factSet{directories: map[string]*directoryFacts{}, others: map[key]*pb.FileFact{}}
}

// absentFact stands for every path that a filter excludes.
var absentFact = &pb.FileFact{}

// findFact returns nil if k needs a query.
func (s factSet) findFact(k key) *pb.FileFact {
	if k.kind != pb.FileQueryKind_FILE_QUERY_KIND_LOOKUP {
		return s.others[k]
	}
	return s.findChild(SplitPath(k.path))
}

func (s factSet) findChild(directoryPath, name string) *pb.FileFact {
	directory := s.directories[directoryPath]
	if directory == nil {
		return nil
	}
	fact := directory.children[name]
	if fact == nil && directory.filter != nil {
		if _, found := slices.BinarySearch(directory.filter.Hashes, HashName(name)); !found {
			return absentFact
		}
	}
	return fact
}

func (s factSet) getDirectory(path string) *directoryFacts {
	if s.directories[path] == nil {
		s.directories[path] = &directoryFacts{children: map[string]*pb.FileFact{}}
	}
	return s.directories[path]
}

func (s factSet) addAnswer(answer *pb.FileAnswer) {
	for _, fact := range answer.Facts {
		for _, k := range listFactKeys(fact) {
			if directory, name := SplitPath(k.path); k.kind == pb.FileQueryKind_FILE_QUERY_KIND_LOOKUP {
				s.getDirectory(directory).children[name] = fact
			} else {
				s.others[k] = fact
			}
		}
	}
	for _, filter := range answer.Filters {
		s.getDirectory(filter.Directory).filter = filter
	}
}

// removePath also removes the filter of its directory.
func (s factSet) removePath(path string) {
	directoryPath, name := SplitPath(path)
	directory := s.getDirectory(directoryPath)
	directory.filter = nil
	delete(directory.children, name)
	delete(s.others, key{pb.FileQueryKind_FILE_QUERY_KIND_LISTING, path, 0})
}
