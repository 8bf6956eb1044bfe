package fileview

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"strings"

	"allstop/internal/base/pb"
)

// The dynamic linker's cache changes with every package that is installed. A command depends only on its entries for the
// libraries that it has looked for.
const (
	libraryCachePath = "/etc/ld.so.cache"
	// The dynamic linker looks up preloadListPath when a program starts, before it opens its cache.
	preloadListPath     = "/etc/ld.so.preload"
	maxLibraryCacheSize = 16 << 20
)

// libraryIndex maps the name of a library to a description of its entries.
type libraryIndex map[string]string

type libraryTracer struct {
	// startingThreads holds the threads whose next lookup of libraryCachePath comes from the dynamic linker.
	startingThreads map[int]bool
	// libraryCache is nil until the dynamic linker has opened a valid cache. libraries is the index of that cache.
	libraryCache *entry
	libraries    libraryIndex
	libraryNames map[string]bool
}

// traceLibrary must precede the lookup of name. If name may be a library, it
// adds the cache's entries for that library to the trace.
func (t *tracer) traceLibrary(name string) {
	if t.libraryCache == nil {
		return
	}
	if name = name[strings.LastIndexByte(name, '/')+1:]; (t.libraries[name] != "" || strings.Contains(name, ".so")) && !t.libraryNames[name] {
		t.libraryNames[name] = true
		t.addStep(pb.TraceStepKind_TRACE_STEP_KIND_LIBRARY, t.libraryCache, name, t.libraries[name])
	}
}

// traceLibraryCache must follow the lookup of name, whose result is e.
func (t *tracer) traceLibraryCache(tid int, name string, e *entry) {
	switch {
	case name == preloadListPath:
		t.startingThreads[tid] = true
	case e == nil || e.zone != zoneProvided || !e.isFile():
	case name != libraryCachePath || !t.startingThreads[tid]:
		e.isReadAsData = true
	default:
		delete(t.startingThreads, tid)
		if libraries, err := readLibraryIndex(e.layerNode.file, e.diskPath); err == nil {
			t.libraryCache, t.libraries = e, libraries
		}
	}
}

func readLibraryIndex(file *cachedFile, diskPath string) (libraryIndex, error) {
	return deriveResult(file, diskPath, "libraries", func(file *os.File) (libraryIndex, error) {
		content, err := io.ReadAll(io.LimitReader(file, maxLibraryCacheSize))
		if err != nil {
			return nil, err
		}
		return parseLibraryCache(content)
	})
}

var errLibraryCache = errors.New("the dynamic linker's cache is not as ldconfig writes it")

// parseLibraryCache refuses a cache in which the dynamic linker's search could find other entries than the returned index has.
func parseLibraryCache(content []byte) (libraryIndex, error) {
	const oldMagic, oldHeaderSize, oldEntrySize = "ld.so-1.7.0\x00", 16, 12
	const magic, headerSize, entrySize, endiannessOffset, littleEndian = "glibc-ld.so.cache1.1", 48, 24, 28, 2
	readNumber := func(offset int) int { return int(binary.LittleEndian.Uint32(content[offset:])) }
	if len(content) >= oldHeaderSize && bytes.HasPrefix(content, []byte(oldMagic)) {
		content = content[min((oldHeaderSize+readNumber(len(oldMagic))*oldEntrySize+7)&^7, len(content)):]
	}
	if len(content) < headerSize || !bytes.HasPrefix(content, []byte(magic)) || content[endiannessOffset]&^littleEndian != 0 ||
		readNumber(len(magic)) > (len(content)-headerSize)/entrySize {
		return nil, errLibraryCache
	}
	readText := func(offset int) string {
		if text, _, isTerminated := bytes.Cut(content[min(readNumber(offset), len(content)):], []byte{0}); isTerminated {
			return string(text)
		}
		return ""
	}
	libraries, previousName := libraryIndex{}, ""
	for index := range readNumber(len(magic)) {
		// An entry has flags, the offsets of its name and path, and 12 bytes of requirements.
		offset := headerSize + index*entrySize
		name, target := readText(offset+4), readText(offset+8)
		if name != path.Base(target) || index > 0 && name != previousName && compareLibraryNames(previousName, name) <= 0 {
			return nil, errLibraryCache
		}
		libraries[name] += fmt.Sprintf("%x %x %q", readNumber(offset), content[offset+12:offset+entrySize], target)
		previousName = name
	}
	return libraries, nil
}

// compareLibraryNames is the order of the dynamic linker's binary search: a number sorts by its value, and after any other character.
func compareLibraryNames(a, b string) int {
	for a != "" && b != "" {
		restA, restB := strings.TrimLeft(a, "0123456789"), strings.TrimLeft(b, "0123456789")
		numberA, numberB := a[:len(a)-len(restA)], b[:len(b)-len(restB)]
		order := cmp.Compare(min(len(numberA), 1), min(len(numberB), 1))
		if numberA == "" && numberB == "" {
			order, restA, restB = cmp.Compare(a[0], b[0]), a[1:], b[1:]
		}
		numberA, numberB = strings.TrimLeft(numberA, "0"), strings.TrimLeft(numberB, "0")
		if order = cmp.Or(order, cmp.Compare(len(numberA), len(numberB)), strings.Compare(numberA, numberB)); order != 0 {
			return order
		}
		a, b = restA, restB
	}
	return cmp.Compare(len(a), len(b))
}
