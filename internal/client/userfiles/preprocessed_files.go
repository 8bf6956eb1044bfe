package userfiles

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
)

// lineMarkerPattern matches the line with which a preprocessor names the source of the following text, unless that is <built-in> or the like.
var lineMarkerPattern = regexp.MustCompile(`^#(?:line)? (?:\d+ )?("[^<"](?:[^"\\]|\\.)*")`)

// excludePreprocessedCopy excludes node for the rest of the build and returns true if its fact is that of a preprocessor's output or a
// precompiled header with the text of an excluded file. CMake creates such a copy of each Fortran source.
func (s *Server) excludePreprocessedCopy(node *pathNode, fact *pb.FileFact, notBefore monotonicTime) bool {
	// A fact with an artifact or content has come from the pool.
	if fact.Kind != pb.FileKind_FILE_KIND_REGULAR || fact.Artifact != nil || fact.Content != nil || !s.HasFoundRules() {
		return false
	}
	node.checkMutex.Lock()
	defer node.checkMutex.Unlock()
	if node.checkedFactID.Load() == fact.Id {
		return false
	}
	if alias := node.alias.Load(); alias != nil && alias.reason != "" {
		return true
	}
	sources, err := listLineMarkerPaths(node.path)
	if isAbsenceError(err) {
		return false
	}
	for literal, unquoted := range sources {
		if err == nil {
			err = s.checkMarkedSource([]string{literal, unquoted}, notBefore)
		}
	}
	if err == nil {
		err = s.checkPrecompiledHeader(node.path, notBefore)
	}
	if err != nil {
		s.addAlias(node, spelling{reason: err.Error()}, false)
		return true
	}
	node.checkedFactID.Store(fact.Id)
	return false
}

// checkMarkedSource fails if the file that a line marker names by one of spellings may be excluded.
// A marker does not record the working directory of the preprocessor.
func (s *Server) checkMarkedSource(spellings []string, notBefore monotonicTime) error {
	isResolved := false
	for _, source := range slices.Compact(spellings) {
		isExcludedBelow := func(root string) bool {
			return isExistingPath(root+"/"+source) && s.isExcludedSource(root+"/"+source, notBefore)
		}
		if s.isExcludedSource(source, notBefore) || !path.IsAbs(source) && slices.ContainsFunc(s.roots, isExcludedBelow) {
			return fmt.Errorf("it is preprocessed text of %q, which is excluded", source)
		}
		isResolved = isResolved || path.IsAbs(source) || isExistingPath(s.buildDirectory+"/"+source)
	}
	if !isResolved {
		return fmt.Errorf("it is preprocessed text of %q, which is relative to an unknown directory and may be excluded", spellings[0])
	}
	return nil
}

func isExistingPath(name string) bool {
	_, err := os.Lstat(name)
	return err == nil
}

// listLineMarkerPaths maps the paths in the line markers of the file at filePath to their unescaped forms, if its first non-empty line is one.
func listLineMarkerPaths(filePath string) (map[string]string, error) {
	file, err := filestamp.OpenFile(filePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	paths := map[string]string{}
	for reader := bufio.NewReader(file); ; {
		line, err := reader.ReadSlice('\n')
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
			return nil, err
		}
		if match := lineMarkerPattern.FindSubmatch(line); match != nil {
			quoted := string(match[1])
			unquoted, _ := strconv.Unquote(quoted) // Not every preprocessor escapes the path, and Unquote replaces invalid UTF-8.
			literal := quoted[1 : len(quoted)-1]
			paths[literal] = cmp.Or(unquoted, literal)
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
