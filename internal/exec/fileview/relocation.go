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

// Relocation replaces the paths of a user's roots with markers that are the same for all users. The zero value replaces nothing.
type Relocation struct {
	roots []string
	// mappedPrefixes is the result of listMappedPrefixes.
	mappedPrefixes []string
	// hasPrefixMap is also set for a map of a directory within a root.
	hasPrefixMap bool
}

const (
	// maxRootCount makes the index of a root one digit.
	maxRootCount = 10
	// pathDelimiters separate a path from the text around it, in a command line, a depfile or a diagnostic.
	pathDelimiters = " \t\r\n\"'`=,:;()<>[]&|\x1b"
)

// plainRootPattern matches the roots that no shell, depfile or compiler quotes.
var plainRootPattern = regexp.MustCompile(`^(/[\w.+@-]+)+$`)

// NewRelocation returns the zero value if the result of commandLine may be invalid under
// other roots. commandLine includes the command's environment variables.
func NewRelocation(roots []string, commandLine string) Relocation {
	for index, root := range roots {
		overlaps := func(other string) bool { return filetree.IsWithin(root, other) || filetree.IsWithin(other, root) }
		// Programs have the paths of system directories built in, so such a root is not interchangeable with another directory.
		isSystem := userfilecache.IsSystemPath(root) && !strings.HasPrefix(root, "/opt/") && !strings.HasPrefix(root, "/usr/src/")
		if index == maxRootCount || isSystem || !plainRootPattern.MatchString(root) || path.Clean(root) != root || slices.ContainsFunc(roots[:index], overlaps) {
			return Relocation{}
		}
	}
	relocation := Relocation{roots, listMappedPrefixes(roots, commandLine), prefixMapPattern.MatchString(commandLine)}
	if marked := relocation.MarkCommand(commandLine); relocation.containsAncestorPath(marked) || relocation.containsMappedPath(marked) {
		return Relocation{}
	}
	return relocation
}

// GetRoots returns nil for the zero value.
func (r Relocation) GetRoots() []string { return r.roots }

func getRootMarker(index int) string { return string([]byte{0, '0' + byte(index)}) }

// MarkRoots replaces each root that begins a path in text with its marker. text must contain no NUL.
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

// containsAncestorPath reports whether text, a result of MarkRoots, contains the path of an ancestor of a root.
func (r Relocation) containsAncestorPath(text string) bool {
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

// ContainsText reports whether content, from its current position, contains any of texts.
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

// isObjectCode returns false if the file of e cannot be read.
func (e *entry) isObjectCode() bool {
	isObject, _ := deriveResult(e.layerNode.file, e.diskPath, "object code", func(file *os.File) (bool, error) { return IsObjectCode(file), nil })
	return isObject
}

// containsBytes reports whether the file of e contains any of texts, or cannot be read.
func (e *entry) containsBytes(texts []string) bool {
	name := "\x00" + strings.Join(texts, "\x00")
	isFound, err := deriveResult(e.layerNode.file, e.diskPath, name, func(file *os.File) (bool, error) { return ContainsText(file, texts) })
	return isFound || err != nil
}

// containsText is containsBytes, but returns false for object code.
func (e *entry) containsText(texts []string) bool { return !e.isObjectCode() && e.containsBytes(texts) }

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
		// A program in PREFIX/bin also searches other directories below PREFIX, which may contain a root.
		if prefix := path.Dir(path.Dir(e.path)); !e.isInRoot && path.Base(path.Dir(e.path)) == "bin" && prefix != "/usr" &&
			slices.ContainsFunc(roots, func(root string) bool { return filetree.IsWithin(root, prefix) }) {
			return false
		}
		// A script may add any flag. A path in any file, also in object code, names the same directory for all users.
		if e.isExecuted && !e.isObjectCode() || e.containsBytes(roots) || relocation.hasPrefixMap && e.hasAbsoluteDirective() {
			return false
		}
	}
	return !s.tracer.hasLeftRoots && !s.tracer.isTiedToRoots
}

// HasUsedLinkInRoots reports whether the command has looked up a link within a root.
func (s *Session) HasUsedLinkInRoots() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.entries, func(e *entry) bool { return e.isInRoot && e.link != "" })
}

// HasReadFile reports whether the command has read or executed a file whose path matches pattern.
func (s *Session) HasReadFile(pattern *regexp.Regexp) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.entries, func(e *entry) bool { return e.hasContent && e.isFile() && pattern.MatchString(e.path) })
}

// HasReadText reports whether a file that the command has read, other than object code, has any of texts.
func (s *Session) HasReadText(texts ...string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.entries, func(e *entry) bool { return e.hasContent && e.isFile() && e.containsText(texts) })
}

// compilerPattern matches the programs and libraries that preprocess C and its relatives.
var compilerPattern = regexp.MustCompile(`/(cc1\w*|f951|(lib)?clang[^/]*)$`)

// FindEqualHeader returns the path of a file that the command has read, that a compiler may include only once, and whose content
// equals that of another file that it has read. Otherwise it returns "". Compilers treat two such files as one if their
// modification times or inodes are equal, and neither a view nor a trace preserves that.
func (s *Session) FindEqualHeader() string {
	// The directive may also come from a macro. Other programs read equal files with those words for other reasons.
	hasCompiler := s.HasReadFile(compilerPattern)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isRead := make(map[string]bool, len(s.entries))
	for _, e := range s.entries {
		if !e.hasContent || !e.isFile() {
			continue
		}
		if isRead[string(e.fact.Proof)] && (e.containsText([]string{"once"}) && e.containsText([]string{"ragma"}) ||
			hasCompiler && e.containsText([]string{"once", "ONCE", "import"})) {
			return e.path
		}
		isRead[string(e.fact.Proof)] = true
	}
	return ""
}

// ContainsOnlyKnownPaths reports whether each marked path in text, a result of MarkRoots, is a file or directory that the
// command has found or written. Any other occurrence of a root is literal text from a source file.
func (s *Session) ContainsOnlyKnownPaths(text string, relocation Relocation) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, rest := range strings.Split(text, "\x00")[1:] {
		name := relocation.ExpandRoots("\x00" + rest[:strings.IndexAny(rest+" ", pathDelimiters)])
		if e := s.findEntry(path.Clean(name)); e == nil || !e.exists() && !e.isWritten && !e.isRelinked {
			return false
		}
	}
	return !relocation.containsMappedPath(text) && !slices.ContainsFunc(relocation.roots, func(root string) bool { return strings.Contains(text, root) })
}
