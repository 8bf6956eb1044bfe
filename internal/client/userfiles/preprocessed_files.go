package userfiles

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"strconv"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
)

// lineMarkerPattern matches the line with which a preprocessor names the source of the following text, unless that is <built-in> or the like.
var lineMarkerPattern = regexp.MustCompile(`^#(?:line)? (?:\d+ )?("[^<"](?:[^"\\]|\\.)*")`)

// excludePreprocessedCopy excludes node for the rest of the build and returns true if its fact is that of a preprocessor's output with
// the text of an excluded file. CMake creates such a copy of each Fortran source.
func (s *Server) excludePreprocessedCopy(node *pathNode, fact *pb.FileFact, notBefore monotonicTime) bool {
	// A fact with an artifact or content has come from the pool.
	if fact.Kind != pb.FileKind_FILE_KIND_REGULAR || fact.Artifact != nil || fact.Content != nil || !s.HasFoundRules() || node.checkedFactID.Load() == fact.Id {
		return false
	}
	sources, err := listLineMarkerPaths(node.path)
	if isAbsenceError(err) {
		return false
	}
	for source := range sources {
		if err == nil && s.isExcludedSource(source, notBefore) {
			err = fmt.Errorf("it is preprocessed text of %q, which is excluded", source)
		}
	}
	if err != nil {
		s.addAlias(node, spelling{reason: err.Error()}, false)
		return true
	}
	node.checkedFactID.Store(fact.Id)
	return false
}

// listLineMarkerPaths returns the set of the paths in the line markers of the file at filePath, if its first non-empty line is one.
func listLineMarkerPaths(filePath string) (map[string]bool, error) {
	file, err := filestamp.OpenFile(filePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	paths := map[string]bool{}
	for reader := bufio.NewReader(file); ; {
		line, err := reader.ReadSlice('\n')
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
			return nil, err
		}
		if match := lineMarkerPattern.FindSubmatch(line); match != nil {
			quoted := string(match[1])
			unquoted, _ := strconv.Unquote(quoted) // Not every preprocessor escapes the path, and Unquote replaces invalid UTF-8.
			literal := quoted[1 : len(quoted)-1]
			paths[literal], paths[cmp.Or(unquoted, literal)] = true, true
		}
		if errors.Is(err, io.EOF) || len(paths) == 0 && len(line) > 1 {
			return paths, nil
		}
	}
}

// isExcludedSource takes a path that is absolute or relative to the build directory.
func (s *Server) isExcludedSource(source string, notBefore monotonicTime) bool {
	if !path.IsAbs(source) {
		source = s.buildDirectory + "/" + source
	}
	for node, isDirectory := s.findNode(resolveDirectory(source)), false; node != s.top; node, isDirectory = node.parent, true {
		s.observePath(node.parent, notBefore)
		if access := node.parent.getAccess(); access != nil {
			return s.findExclusion(node, isDirectory, access) != ""
		}
	}
	return false
}
