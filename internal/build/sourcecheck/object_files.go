package sourcecheck

import (
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"allstop/internal/base/limits"
)

// isObjectName reports whether a compiler or linker that reads the file at path may take over its debug information.
func isObjectName(path string) bool {
	return slices.Contains([]string{".o", ".obj", ".os", ".lo", ".a", ".rlib", ".bc", ".gch", ".pch", ".pcm", ".gcm", ".s", ".i", ".ii"}, filepath.Ext(path))
}

// sourceReferencePattern matches the directives and line markers with which assembly code describes or includes another file.
var sourceReferencePattern = regexp.MustCompile(`(?im)\.(file|loc\b|line|ln\b|appfile|appline|stab|include|incbin|z?debug_)|^\s*#\s*(line\s*)?\d+\s+"`)

// isPlainAssembly reports whether the debug information of the assembly code at path can describe only that file. A compiler's output never qualifies.
func isPlainAssembly(path string) bool {
	if info, err := os.Stat(path); err != nil || filepath.Ext(path) != ".s" || info.Size() > limits.NativeSourceSize {
		return false
	}
	content, err := os.ReadFile(path)
	return err == nil && !sourceReferencePattern.Match(content)
}

// isObjectFile also recognizes an object or an archive with another name. It opens no file with a usual name of a source.
func isObjectFile(path string) bool {
	if slices.Contains([]string{".h", ".hh", ".hpp", ".c", ".cc", ".cpp"}, filepath.Ext(path)) || isObjectName(path) {
		return isObjectName(path) && !isPlainAssembly(path)
	}
	file, err := os.Open(path)
	if err != nil {
		return false // A link can lead nowhere.
	}
	defer file.Close()
	object, err := elf.NewFile(file)
	return err == nil && object.Type == elf.ET_REL || readMagic(file) == archiveMagic
}

// inspectELF reports whether content is an ELF file, and whether it then has debug information.
func inspectELF(content io.ReaderAt) (isELF, hasDebugInfo bool) {
	file, err := elf.NewFile(content)
	if err != nil {
		return false, false
	}
	// The name has other prefixes in a compressed section and for link-time optimization.
	return true, slices.ContainsFunc(file.Sections, func(section *elf.Section) bool { return strings.HasSuffix(section.Name, "debug_info") })
}

// identifyOutput returns the digest of the file at path, or "" unless that is a program or a single object that may have debug information.
func identifyOutput(path string) (string, error) {
	if info, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) || err == nil && !info.Mode().IsRegular() {
		return "", nil
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	if isELF, hasDebugInfo := inspectELF(file); !hasDebugInfo && (isELF || !isObjectName(path) || readMagic(file) == archiveMagic) {
		return "", nil
	}
	return computeDigest(file)
}

const archiveMagic, thinArchiveMagic = "!<arch>\n", "!<thin>\n"

func readMagic(file *os.File) string {
	magic := make([]byte, len(archiveMagic))
	_, _ = file.ReadAt(magic, 0) // A shorter file is no archive.
	return string(magic)
}

// identifyObjects returns the digests of the object at path, or of the members of that archive, that may have debug information.
func identifyObjects(path string) (digests []string, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	objects := []*io.SectionReader{io.NewSectionReader(file, 0, math.MaxInt64)}
	switch readMagic(file) {
	case thinArchiveMagic:
		return nil, nil // Its members are inputs themselves.
	case archiveMagic:
		if objects, err = listArchiveMembers(file); err != nil {
			return nil, err
		}
	}
	for _, object := range objects {
		if isELF, hasDebugInfo := inspectELF(object); hasDebugInfo || !isELF {
			digest, err := computeDigest(object)
			if digests = append(digests, digest); err != nil {
				return nil, err
			}
		}
	}
	return digests, nil
}

// listArchiveMembers leaves out the tables of symbols and of long names.
func listArchiveMembers(file *os.File) (members []*io.SectionReader, _ error) {
	const headerSize, nameEnd, sizeStart, sizeEnd = 60, 16, 48, 58
	header := make([]byte, headerSize)
	for offset := int64(len(archiveMagic)); ; {
		if _, err := file.ReadAt(header, offset); errors.Is(err, io.EOF) {
			return members, nil
		} else if err != nil {
			return nil, err
		}
		size, err := strconv.ParseUint(strings.TrimSpace(string(header[sizeStart:sizeEnd])), 10, 63)
		if err != nil {
			return nil, fmt.Errorf("the member at offset %d of %s has no valid size: %w", offset, file.Name(), err)
		}
		if !slices.Contains([]string{"/", "//", "/SYM64/"}, strings.TrimSpace(string(header[:nameEnd]))) {
			members = append(members, io.NewSectionReader(file, offset+headerSize, int64(size)))
		}
		offset += headerSize + int64(size+size%2)
	}
}
