package inspector

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"
)

// Mentions is the set of the topics for which a program has a string.
type Mentions uint8

// These are the topics.
const (
	// MentionsTracing is set if the program may attach a tracer, or ask whether it has one.
	MentionsTracing Mentions = 1 << iota
	mentionsSanitizer
	mentionsGo
)

var mentionedStrings = map[string]Mentions{
	"ptrace": MentionsTracing, "TracerPid": MentionsTracing, "asan.so": MentionsTracing, "lsan.so": MentionsTracing, "libclang_rt.asan": MentionsTracing,
	"__sanitizer_report_error_summary": mentionsSanitizer, "\xff Go buildinf:": mentionsGo,
}

// FindMentions returns the topics of text.
func FindMentions(text []byte) (found Mentions) {
	for word, topic := range mentionedStrings {
		if found&topic == 0 && bytes.Contains(text, []byte(word)) {
			found |= topic
		}
	}
	return found
}

type fileVersion struct {
	device, inode uint64
	changeTime    syscall.Timespec
}

// mentionCache has the results of ReadMentions.
var mentionCache struct {
	sync.Mutex
	entries map[fileVersion]Mentions
}

func getFileVersion(info os.FileInfo) fileVersion {
	status := info.Sys().(*syscall.Stat_t)
	return fileVersion{status.Dev, status.Ino, status.Ctim}
}

// LookUpMentions returns the result of an earlier ReadMentions for the file with info.
func LookUpMentions(info os.FileInfo) (found Mentions, isKnown bool) {
	mentionCache.Lock()
	defer mentionCache.Unlock()
	found, isKnown = mentionCache.entries[getFileVersion(info)]
	return found, isKnown
}

// ReadMentions returns the topics of the program or library in file. It interprets nothing but the program headers.
func ReadMentions(file *os.File) (found Mentions) {
	const chunkSize, overlap, maxEntryCount = 1 << 20, 64, 4096
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return 0
	} else if found, isKnown := LookUpMentions(info); isKnown {
		return found
	}
	chunk := make([]byte, chunkSize+overlap)
	for offset, end := int64(0), min(measureLoadedSize(file), info.Size()); offset < end; offset += chunkSize {
		size, _ := file.ReadAt(chunk[:min(chunkSize+overlap, end-offset)], offset) // The file may have shrunk.
		found |= FindMentions(chunk[:size])
	}
	mentionCache.Lock()
	defer mentionCache.Unlock()
	if len(mentionCache.entries)%maxEntryCount == 0 {
		mentionCache.entries = map[fileVersion]Mentions{}
	}
	mentionCache.entries[getFileVersion(info)] = found
	return found
}

// measureLoadedSize returns the end of the segments of a dynamically linked file, which omits its debug information. The result
// for any other file is unbounded, since only its symbol table names the functions of its libraries.
func measureLoadedSize(file io.ReaderAt) (size int64) {
	const unbounded, maxSegmentCount = 1 << 62, 256
	var header elf.Header64
	if binary.Read(io.NewSectionReader(file, 0, unbounded), binary.LittleEndian, &header) != nil || elf.Class(header.Ident[elf.EI_CLASS]) != elf.ELFCLASS64 {
		return unbounded
	}
	segments := make([]elf.Prog64, min(header.Phnum, maxSegmentCount))
	if binary.Read(io.NewSectionReader(file, int64(header.Phoff%unbounded), unbounded), binary.LittleEndian, segments) != nil ||
		!slices.ContainsFunc(segments, func(segment elf.Prog64) bool { return elf.ProgType(segment.Type) == elf.PT_DYNAMIC }) {
		return unbounded
	}
	for _, segment := range segments {
		size = max(size, int64((segment.Off+segment.Filesz)%unbounded))
	}
	return size
}
