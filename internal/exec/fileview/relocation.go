package fileview

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/base/filetree"
	"allstop/internal/exec/userfilecache"
)

// Relocation replaces a user's roots with markers that stand for any user's. The zero value replaces nothing.
type Relocation struct {
	roots []string
	// mappedPrefixes are those of the command's prefix maps with which a root begins.
	mappedPrefixes []string
}

const (
	// maxRootCount makes the index of a root one digit.
	maxRootCount = 10
	// pathDelimiters separate a path from the text around it, in a command line, a depfile or a diagnostic.
	pathDelimiters = " \t\r\n\"'`=,:;()<>[]&|\x1b"
)

// plainRootPattern matches the roots that no shell, depfile or compiler quotes.
var plainRootPattern = regexp.MustCompile(`^(/[\w.+@-]+)+$`)

// NewRelocation returns the zero value if the result of commandLine, which includes its variables, cannot move to other roots than these.
func NewRelocation(roots []string, commandLine string) Relocation {
	for index, root := range roots {
		overlaps := func(other string) bool { return filetree.IsWithin(root, other) || filetree.IsWithin(other, root) }
		// Programs find the system's directories without being told, so no other directory can stand for one.
		isSystem := userfilecache.IsSystemPath(root) && !strings.HasPrefix(root, "/opt/") && !strings.HasPrefix(root, "/usr/src/")
		if index == maxRootCount || isSystem || !plainRootPattern.MatchString(root) || path.Clean(root) != root || slices.ContainsFunc(roots[:index], overlaps) {
			return Relocation{}
		}
	}
	relocation := Relocation{roots, listMappedPrefixes(roots, commandLine)}
	if marked := relocation.MarkCommand(commandLine); relocation.namesAncestor(marked) || relocation.namesMappedPath(marked) {
		return Relocation{}
	}
	return relocation
}

// GetRoots returns nil for the zero value.
func (r Relocation) GetRoots() []string { return r.roots }

func getRootMarker(index int) string { return string([]byte{0, '0' + byte(index)}) }

// MarkRoots replaces each root in text at which a path begins. text must have no NUL.
func (r Relocation) MarkRoots(text string) string {
	for index, root := range r.roots {
		text = replacePath(text, root, getRootMarker(index))
	}
	return text
}

// isPathStart reports whether a path can begin at that offset of text. A flag such as -I may precede it, but no other path.
func isPathStart(text string, offset int) bool {
	return !strings.ContainsAny(text[strings.LastIndexAny(text[:offset], pathDelimiters)+1:offset], "/.\x00")
}

func replacePath(text, old, replacement string) string {
	var result strings.Builder
	copiedSize := 0
	for start := 0; ; start++ {
		offset := strings.Index(text[start:], old)
		if offset < 0 {
			break
		}
		start += offset
		end := start + len(old)
		if isPathStart(text, start) && (end == len(text) || strings.IndexByte(pathDelimiters+"/", text[end]) >= 0) {
			result.WriteString(text[copiedSize:start] + replacement)
			copiedSize, start = end, end-1
		}
	}
	if copiedSize == 0 {
		return text
	}
	return result.String() + text[copiedSize:]
}

// ExpandRoots reverses MarkRoots.
func (r Relocation) ExpandRoots(text string) string {
	for index, root := range r.roots {
		text = strings.ReplaceAll(text, getRootMarker(index), root)
	}
	return text
}

// namesAncestor reports whether text, in which the roots are marked, has the path of a directory above one of them.
func (r Relocation) namesAncestor(text string) bool {
	for _, root := range r.roots {
		for ancestor := path.Dir(root); ancestor != "/"; ancestor = path.Dir(ancestor) {
			for rest := range strings.SplitSeq(replacePath(text, ancestor, "\x00a"), "\x00") {
				if rest, isMatch := strings.CutPrefix(rest, "a"); isMatch && strings.IndexAny(strings.TrimLeft(rest, "/")+" ", pathDelimiters) == 0 {
					return true
				}
			}
		}
	}
	return false
}

// ContainsText reports whether the rest of content has any of texts.
func ContainsText(content io.Reader, texts []string) (bool, error) {
	const chunkSize, overlapSize = 60 << 10, 4 << 10
	var buffer [overlapSize + chunkSize]byte
	for keptSize := 0; ; keptSize = copy(buffer[:], buffer[chunkSize:]) {
		size, err := io.ReadFull(content, buffer[keptSize:])
		chunk := buffer[:keptSize+size]
		switch {
		case slices.ContainsFunc(texts, func(text string) bool { return bytes.Contains(chunk, []byte(text)) }):
			return true, nil
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return false, nil
		case err != nil:
			return false, err
		}
	}
}

// IsObjectCode reports whether content is an ELF file or a static library.
func IsObjectCode(content io.ReaderAt) bool {
	var head [8]byte
	_, _ = content.ReadAt(head[:], 0) // The rest of a short file stays zero.
	return string(head[:4]) == "\x7fELF" || string(head[:]) == "!<arch>\n" || string(head[:]) == "!<thin>\n"
}

// mentionsText reports whether the file of e is no object code and has any of texts, or cannot be read.
func (e *entry) mentionsText(texts []string) bool {
	isFound, err := deriveResult(e.layerNode.file, e.diskPath, strings.Join(texts, "\x00"), func(file *os.File) (bool, error) {
		if IsObjectCode(file) {
			return false, nil
		}
		return ContainsText(file, texts)
	})
	return isFound || err != nil
}

// IsIndependentOfRoots reports whether the ended command would have found the same files in other roots, and mapped the same paths.
func (s *Session) IsIndependentOfRoots(relocation Relocation) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	roots := s.tracer.roots
	for _, e := range s.entries {
		if e.rootNumber > 0 && !e.isDirectory || e.isAboveRoot && e.hasContent || e.isTraced && relocation.isMappedOutsideRoots(e.fact) {
			return false
		}
		if !e.isFile() || !e.hasContent {
			continue
		}
		// A program also finds the directories of its own installation.
		if prefix := path.Dir(path.Dir(e.path)); !e.isInRoot && path.Base(path.Dir(e.path)) == "bin" && prefix != "/usr" &&
			slices.ContainsFunc(roots, func(root string) bool { return filetree.IsWithin(root, prefix) }) {
			return false
		}
		if e.isInRoot && e.mentionsText(roots) || relocation.mappedPrefixes != nil && e.hasAbsoluteDirective() {
			return false
		}
	}
	return !s.tracer.hasLeftRoots
}

// HasRead reports whether the command has read or executed a file whose path matches pattern.
func (s *Session) HasRead(pattern *regexp.Regexp) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.entries, func(e *entry) bool { return e.hasContent && e.isFile() && pattern.MatchString(e.path) })
}

// MentionsText reports whether a file that the command has read, other than object code, has any of texts.
func (s *Session) MentionsText(texts ...string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.entries, func(e *entry) bool { return e.hasContent && e.isFile() && e.mentionsText(texts) })
}

// FindEqualHeader returns "" unless the command has read two files with equal content that may have #pragma once. Compilers
// take those for one file if their times or inodes are equal, which neither a view nor a trace keeps.
func (s *Session) FindEqualHeader() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isRead := make(map[string]bool, len(s.entries))
	for _, e := range s.entries {
		if !e.hasContent || !e.isFile() {
			continue
		}
		if isRead[string(e.fact.Proof)] && e.mentionsText([]string{"once", "import"}) {
			return e.path
		}
		isRead[string(e.fact.Proof)] = true
	}
	return ""
}

// NamesOnlyFiles reports whether each path with a root in text, in which the roots are marked, is that of a file or
// directory that the command has found or written. Other occurrences are the text of some source.
func (s *Session) NamesOnlyFiles(text string, relocation Relocation) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, rest := range strings.Split(text, "\x00")[1:] {
		name := relocation.ExpandRoots("\x00" + rest[:strings.IndexAny(rest+" ", pathDelimiters)])
		if e := s.findEntry(path.Clean(name)); e == nil || !e.exists() && !e.isWritten && !e.isRelinked {
			return false
		}
	}
	return !relocation.namesMappedPath(text) && !slices.ContainsFunc(relocation.roots, func(root string) bool { return strings.Contains(text, root) })
}
