package userfiles

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"allstop/internal/base/filestamp"
)

// precompiledHeaderSignatures are the first bytes that GCC and Clang write.
var precompiledHeaderSignatures = []string{"gpch", "CPCH"}

const (
	maxEmbeddedPathSize = 4096
	// maxPrefixSize bounds the bytes of a binary field that may precede an embedded path without a separator.
	maxPrefixSize = 8
)

// checkPrecompiledHeader fails if the file at filePath is a precompiled header that contains the path of an excluded file.
func (s *Server) checkPrecompiledHeader(filePath string, notBefore monotonicTime) error {
	names, err := listEmbeddedPaths(filePath)
	if isAbsenceError(err) {
		return nil
	}
	if err != nil {
		return err
	}
	var sources []string
	baseNames := map[string]bool{}
	for name := range names {
		paths, unresolvedNames := s.resolveEmbeddedPath(name)
		sources = append(sources, paths...)
		// The working directory of GCC is unknown, so such a name may be that of any file with its base name.
		for _, unresolvedName := range unresolvedNames {
			baseNames[path.Base(unresolvedName)] = true
		}
	}
	for _, source := range append(sources, s.findScannedFiles(baseNames)...) {
		if s.isExcludedSource(source, notBefore) {
			return fmt.Errorf("it may be a precompiled copy of %q, which is excluded", source)
		}
	}
	return nil
}

// resolveEmbeddedPath returns the files that text or its suffixes name, relative to the build directory or a root.
// unresolvedNames has those names, unless one is the absolute path of a file, or text itself resolves in the build directory.
func (s *Server) resolveEmbeddedPath(text string) (paths, unresolvedNames []string) {
	for start := range min(maxPrefixSize+1, len(text)-2) {
		switch name := text[start:]; {
		case !strings.ContainsAny(name, "./") || !utf8.ValidString(name):
		case path.IsAbs(name):
			if isRegularFile(name) {
				return append(paths, name), nil
			}
		default:
			for _, directory := range append([]string{s.buildDirectory}, s.roots...) {
				if isRegularFile(directory + "/" + name) {
					paths = append(paths, directory+"/"+name)
				}
			}
			if slices.Contains(paths, s.buildDirectory+"/"+text) {
				return paths, nil
			}
			unresolvedNames = append(unresolvedNames, name)
		}
	}
	return paths, unresolvedNames
}

// findScannedFiles returns the files in the directories of all scans whose names are in the set baseNames.
func (s *Server) findScannedFiles(baseNames map[string]bool) (paths []string) {
	if len(baseNames) == 0 {
		return nil
	}
	for key := range s.linkScan.directories.Range {
		directory := key.(string)
		entries, _ := os.ReadDir(directory) // The scan reports a directory that cannot be listed.
		for _, entry := range entries {
			if baseNames[entry.Name()] && isRegularFile(directory+"/"+entry.Name()) {
				paths = append(paths, directory+"/"+entry.Name())
			}
		}
	}
	return paths
}

func isRegularFile(name string) bool {
	info, err := os.Stat(name)
	return err == nil && info.Mode().IsRegular()
}

// listEmbeddedPaths returns the set of the NUL-terminated strings that may be paths, if the file at filePath is a precompiled header.
func listEmbeddedPaths(filePath string) (map[string]bool, error) {
	file, err := filestamp.OpenFile(filePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	signature, err := io.ReadAll(io.LimitReader(file, 4))
	if err != nil || !slices.Contains(precompiledHeaderSignatures, string(signature)) {
		return nil, err
	}
	paths, reader := map[string]bool{}, bufio.NewReaderSize(file, 1<<16)
	for text := []byte(nil); ; {
		character, err := reader.ReadByte()
		if err != nil {
			if errors.Is(err, io.EOF) {
				return paths, nil
			}
			return nil, err
		}
		if character >= ' ' && len(text) < maxEmbeddedPathSize {
			text = append(text, character)
			continue
		}
		if character == 0 && bytes.ContainsAny(text, "./") {
			paths[string(text)] = true
		}
		text = text[:0]
	}
}
