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
	for name := range names {
		directories := []string{""}
		if !path.IsAbs(name) {
			directories = append([]string{s.buildDirectory}, s.roots...)
		}
		for _, directory := range directories {
			source := directory + "/" + name
			if info, err := os.Stat(source); err == nil && info.Mode().IsRegular() && s.isExcludedSource(source, notBefore) {
				return fmt.Errorf("it is a precompiled copy of %q, which is excluded", name)
			}
		}
	}
	return err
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
		if character == 0 {
			for start := range min(maxPrefixSize+1, len(text)-2) {
				if name := text[start:]; bytes.ContainsAny(name, "./") && utf8.Valid(name) {
					paths[string(name)] = true
				}
			}
		}
		text = text[:0]
	}
}
