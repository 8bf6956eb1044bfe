package fileview

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
)

// A flag such as -ffile-prefix-map=OLD=NEW rewrites each path that begins with the characters of OLD, also within a component.
// If a root begins with OLD, each user has another OLD. Their outputs are equal if the rest of each root is equal, and
// if neither OLD matches a path outside the roots.

var (
	prefixMapPattern = regexp.MustCompile(`(-f(?:file|debug|macro)-prefix-map=["']?)([^=\s"']*)`)
	// absoluteDirectivePattern matches a line of a source that may give the compiler an absolute path, apart from any lookup.
	absoluteDirectivePattern = regexp.MustCompile(`^(#\s*((include\w*|import|embed)\s*["<]/|(line\s+)?\d+\s+"/|line\s+(\d+\s+)?[A-Za-z_])|\.file\s.*"/)`)
)

// listMappedPrefixes returns each OLD of commandLine with which one of roots begins.
func listMappedPrefixes(roots []string, commandLine string) (prefixes []string) {
	for _, match := range prefixMapPattern.FindAllStringSubmatch(commandLine, -1) {
		if slices.ContainsFunc(roots, func(root string) bool { return strings.HasPrefix(root, match[2]) }) {
			prefixes = append(prefixes, match[2])
		}
	}
	return prefixes
}

// MarkCommand is MarkRoots for an argument or a variable. It also replaces each mapped prefix with what that leaves of each root,
// which ExpandRoots does not reverse.
func (r Relocation) MarkCommand(text string) string {
	if r.mappedPrefixes == nil {
		return r.MarkRoots(text)
	}
	return r.MarkRoots(prefixMapPattern.ReplaceAllStringFunc(text, func(flag string) string {
		match := prefixMapPattern.FindStringSubmatch(flag)
		if !slices.Contains(r.mappedPrefixes, match[2]) {
			return flag
		}
		marker := match[1] + "\x00p"
		for index, root := range r.roots {
			if rest, isMapped := strings.CutPrefix(root, match[2]); isMapped {
				marker += fmt.Sprintf("%d_%x_", index, rest)
			}
		}
		return marker
	}))
}

// ListMapTexts returns the texts that an output has if it records the flags of the mapped prefixes.
func (r Relocation) ListMapTexts() (texts []string) {
	for _, prefix := range r.mappedPrefixes {
		texts = append(texts, "-prefix-map="+prefix)
	}
	return texts
}

// namesMappedPath reports whether a path begins with a mapped prefix in text, in which the roots are marked.
func (r Relocation) namesMappedPath(text string) bool {
	for _, prefix := range r.mappedPrefixes {
		for start := range text {
			if strings.HasPrefix(text[start:], prefix) && isPathStart(text, start) {
				return true
			}
		}
	}
	return false
}

// isMappedOutsideRoots reports whether fact, which may be nil, is a file or link whose path only this user's flags rewrite.
func (r Relocation) isMappedOutsideRoots(fact *pb.FileFact) bool {
	return fact != nil && fact.Kind != pb.FileKind_FILE_KIND_DIRECTORY &&
		slices.ContainsFunc(r.mappedPrefixes, func(prefix string) bool { return strings.HasPrefix(fact.Path, prefix) }) &&
		!slices.ContainsFunc(r.roots, func(root string) bool { return filetree.IsWithin(fact.Path, root) })
}

// hasAbsoluteDirective reports whether the file of e is no object code and has a line for absoluteDirectivePattern, or cannot be read.
func (e *entry) hasAbsoluteDirective() bool {
	isFound, err := deriveResult(e.layerNode.file, e.diskPath, absoluteDirectivePattern.String(), func(file *os.File) (bool, error) {
		if IsObjectCode(file) {
			return false, nil
		}
		for lines := bufio.NewReader(file); ; {
			line, _, err := lines.ReadLine()
			if errors.Is(err, io.EOF) {
				return false, nil
			} else if err != nil {
				return false, err
			}
			if line = bytes.TrimSpace(line); bytes.IndexAny(line, "#.") == 0 && absoluteDirectivePattern.Match(line) {
				return true, nil
			}
		}
	})
	return isFound || err != nil
}
