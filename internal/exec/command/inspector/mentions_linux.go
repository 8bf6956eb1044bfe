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
	// mentionsRecovery is set by a sanitizer that goes on after a report.
	mentionsRecovery
)

var mentionedStrings = map[string]Mentions{
	"ptrace": MentionsTracing, "TracerPid": MentionsTracing, "asan.so": MentionsTracing, "lsan.so": MentionsTracing, "libclang_rt.asan": MentionsTracing,
	"__sanitizer_report_error_summary": mentionsSanitizer, "\xff Go buildinf:": mentionsGo,
	// GCC's static runtimes export no symbol, but load this format.
	"SUMMARY: %s: %s": mentionsSanitizer,
	"__tsan_init":     mentionsRecovery, "libtsan.so": mentionsRecovery, "__ubsan_handle_": mentionsRecovery, "libubsan.so": mentionsRecovery,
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
	const maxEntryCount = 4096
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return 0
	} else if found, isKnown := LookUpMentions(info); isKnown {
		return found
	}
	// Only the symbol table of a statically linked file names the functions of its libraries.
	end := info.Size()
	if segmentEnds := listSegmentEnds(file); segmentEnds != nil {
		end = min(end, slices.Max(segmentEnds))
	}
	found = searchFile(file, end)
	mentionCache.Lock()
	defer mentionCache.Unlock()
	if len(mentionCache.entries)%maxEntryCount == 0 {
		mentionCache.entries = map[fileVersion]Mentions{}
	}
	mentionCache.entries[getFileVersion(info)] = found
	return found
}

// searchFile returns the topics of the first size bytes of file.
func searchFile(file *os.File, size int64) (found Mentions) {
	const chunkSize, overlap = 1 << 20, 64
	chunk := make([]byte, min(chunkSize+overlap, size))
	for offset, err := int64(0), error(nil); offset < size && err == nil; offset += chunkSize {
		var readSize int
		readSize, err = file.ReadAt(chunk[:min(chunkSize+overlap, size-offset)], offset)
		found |= FindMentions(chunk[:readSize])
	}
	return found
}

const maxOffset = 1 << 61

// readSegments returns nil unless file is an ELF file with 64 bits.
func readSegments(file io.ReaderAt) []elf.Prog64 {
	const maxSegmentCount = 256
	var header elf.Header64
	if binary.Read(io.NewSectionReader(file, 0, maxOffset), binary.LittleEndian, &header) != nil || elf.Class(header.Ident[elf.EI_CLASS]) != elf.ELFCLASS64 {
		return nil
	}
	segments := make([]elf.Prog64, min(header.Phnum, maxSegmentCount))
	if binary.Read(io.NewSectionReader(file, int64(header.Phoff%maxOffset), maxOffset), binary.LittleEndian, segments) != nil {
		return nil
	}
	return segments
}

func hasSegment(segments []elf.Prog64, segmentType elf.ProgType) bool {
	return slices.ContainsFunc(segments, func(segment elf.Prog64) bool { return elf.ProgType(segment.Type) == segmentType })
}

// hasInterpreter is false for a static program, also for one that is position-independent.
func hasInterpreter(file io.ReaderAt) bool { return hasSegment(readSegments(file), elf.PT_INTERP) }

// listSegmentEnds returns the offset at which each loaded segment ends, or nil unless file is dynamically linked and has 64 bits.
func listSegmentEnds(file io.ReaderAt) (ends []int64) {
	segments := readSegments(file)
	if !hasSegment(segments, elf.PT_DYNAMIC) {
		return nil
	}
	for _, segment := range segments {
		if elf.ProgType(segment.Type) == elf.PT_LOAD {
			ends = append(ends, int64((segment.Off+segment.Filesz)%maxOffset))
		}
	}
	return ends
}
