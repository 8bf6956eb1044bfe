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

// A flag such as -ffile-prefix-map=OLD=NEW rewrites each path that has the string OLD as a prefix, even if OLD ends within a
// component. If OLD is a prefix of a root, its value differs between users. The outputs of two users are equal if their
// roots are equal after OLD is removed, and neither user's OLD matches a path outside the roots.

var (
	prefixMapPattern = regexp.MustCompile(`(-f(?:file|debug|macro)-prefix-map=["']?)([^=\s"']*)`)
	// absoluteDirectivePattern matches a directive, such as #include or #line, that may give the compiler an absolute path.
	absoluteDirectivePattern = regexp.MustCompile(`^(\.file\s.*"/|(#|%:|\?\?=)\s*(` + strings.Join([]string{
		`(include\w*|import|embed)\s*["<]/`,
		// The path of a line directive is absolute, begins with an escape, or comes from a macro.
		`(line\s+)?\d+\s*"[/\\]`, `line\s+(\d+\s*)?[A-Za-z_]`,
		// A comment or a line continuation hides the name or the path.
		`(l|li|lin)?\\`, `(line|(line\s+)?\d+)\s*(/\*|\\)`,
	}, "|") + `))`)
)

// listMappedPrefixes returns each OLD in commandLine that is a prefix of one of roots.
func listMappedPrefixes(roots []string, commandLine string) (prefixes []string) {
	for _, match := range prefixMapPattern.FindAllStringSubmatch(commandLine, -1) {
		if slices.ContainsFunc(roots, func(root string) bool { return strings.HasPrefix(root, match[2]) }) {
			prefixes = append(prefixes, match[2])
		}
	}
	return prefixes
}

// MarkCommand is MarkRoots for an argument or an environment variable. It also replaces each mapped prefix with a marker
// that encodes the suffix of each root after that prefix. ExpandRoots does not reverse that replacement.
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

// HasPrefixMap reports whether the command has any prefix map.
func (r Relocation) HasPrefixMap() bool { return r.hasPrefixMap }

// ListMapTexts returns, for each mapped prefix, a substring that an output contains if it records the compiler's flags.
func (r Relocation) ListMapTexts() (texts []string) {
	for _, prefix := range r.mappedPrefixes {
		texts = append(texts, "-prefix-map="+prefix)
	}
	return texts
}

// containsMappedPath reports whether text, a result of MarkRoots, contains a path that begins with a mapped prefix.
func (r Relocation) containsMappedPath(text string) bool {
	for _, prefix := range r.mappedPrefixes {
		for start := range text {
			if strings.HasPrefix(text[start:], prefix) && isPathStart(text, start) {
				return true
			}
		}
	}
	return false
}

// isMappedOutsideRoots reports whether fact, which may be nil, is a file or link outside the roots whose
// path begins with a mapped prefix. Another user's flags would not rewrite that path.
func (r Relocation) isMappedOutsideRoots(fact *pb.FileFact) bool {
	return fact != nil && fact.Kind != pb.FileKind_FILE_KIND_DIRECTORY &&
		slices.ContainsFunc(r.mappedPrefixes, func(prefix string) bool { return strings.HasPrefix(fact.Path, prefix) }) &&
		!slices.ContainsFunc(r.roots, func(root string) bool { return filetree.IsWithin(fact.Path, root) })
}

// hasAbsoluteDirective reports whether a line of the file of e satisfies containsAbsoluteDirective.
// It returns false for object code, and true if the file cannot be read.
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
			if containsAbsoluteDirective(line) {
				return true, nil
			}
		}
	})
	return isFound || err != nil
}

// containsAbsoluteDirective also finds a directive after a byte order mark or a comment, and one with a comment before its name.
// A comment in a macro that is followed only by a line continuation does not count.
func containsAbsoluteDirective(line []byte) bool {
	followsComment := false
	for text := range bytes.SplitSeq(bytes.TrimPrefix(line, []byte("\uFEFF")), []byte("*/")) {
		text = bytes.TrimSpace(text)
		if bytes.IndexAny(text, "#.%?") == 0 && absoluteDirectivePattern.Match(text) ||
			followsComment && len(text) > 1 && absoluteDirectivePattern.Match(append([]byte("#"), text...)) {
			return true
		}
		followsComment = true
	}
	return false
}
