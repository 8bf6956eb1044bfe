package ninja

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// The versions of .ninja_log: 5 is that of Ninja 1.11, 6 of 1.12 and 7 of 1.13.
const (
	OldestLogVersion = 5
	NewestLogVersion = 7
	buildLogHeader   = "# ninja log v%d\n"
)

// LogEntry is the last run that wrote an output.
type LogEntry struct {
	// StartMs and EndMs count from the start of the invocation.
	StartMs, EndMs int32
	// TimeNs is the modification time that no input may exceed.
	TimeNs      int64
	CommandHash uint64
}

// BuildLog is the content of a .ninja_log.
type BuildLog struct {
	// Version is 0 for a log without content.
	Version int
	// Entries is keyed by the path of an output.
	Entries   map[string]LogEntry
	lineCount int
}

// ParseBuildLog also returns the length of the complete lines. If the version is unknown, it returns an empty log with the error.
func ParseBuildLog(text string) (log *BuildLog, validLength int, err error) {
	text = text[:strings.LastIndexByte(text, '\n')+1]
	log = &BuildLog{Entries: make(map[string]LogEntry, strings.Count(text, "\n"))}
	if text == "" {
		return log, 0, nil
	}
	version := 0
	_, _ = fmt.Sscanf(text, buildLogHeader, &version) // A missing header counts as an old version.
	if version < OldestLogVersion {
		return log, 0, errors.New("build log version is too old; starting over")
	} else if version > NewestLogVersion {
		return log, 0, errors.New("build log version is too new; starting over")
	}
	log.Version = version
	for line := range strings.Lines(text) {
		start, line, _ := strings.Cut(line, "\t")
		end, line, _ := strings.Cut(line, "\t")
		modificationTime, line, _ := strings.Cut(line, "\t")
		output, hash, isComplete := strings.Cut(line, "\t")
		if !isComplete {
			continue
		}
		// As in Ninja, a field that is no number is 0.
		startMs, _ := strconv.Atoi(start)
		endMs, _ := strconv.Atoi(end)
		timeNs, _ := strconv.Atoi(modificationTime)
		commandHash, _ := strconv.ParseUint(strings.TrimRight(hash, "\r\n"), 16, 64)
		log.Entries[output] = LogEntry{StartMs: int32(startMs), EndMs: int32(endMs), TimeNs: int64(timeNs), CommandHash: commandHash}
		log.lineCount++
	}
	return log, len(text), nil
}

// AddEntry records entry, and appends its line to encoded.
func (l *BuildLog) AddEntry(encoded []byte, output string, entry LogEntry) []byte {
	l.Entries[output] = entry
	l.lineCount++
	return fmt.Appendf(encoded, "%d\t%d\t%d\t%s\t%x\n", entry.StartMs, entry.EndMs, entry.TimeNs, output, entry.CommandHash)
}

// CountLines returns the number of entries in the file, including superseded ones.
func (l *BuildLog) CountLines() int { return l.lineCount }

// NeedsCompaction reports whether most lines of the log are superseded. Ninja waits for two thirds, but writes only one line for each run.
func (l *BuildLog) NeedsCompaction() bool {
	return l.lineCount > 100 && l.lineCount > 2*len(l.Entries)
}

// EncodeLog returns a whole file with one line for each entry.
func (l *BuildLog) EncodeLog() []byte {
	encoded := fmt.Appendf(nil, buildLogHeader, l.Version)
	for _, output := range slices.Sorted(maps.Keys(l.Entries)) {
		encoded = l.AddEntry(encoded, output, l.Entries[output])
	}
	l.lineCount = len(l.Entries)
	return encoded
}

// LogLine is a complete line of a .ninja_log, with its position in the file.
type LogLine struct {
	Offset int
	Text   string
}

// The indexes of the fields of a line.
const timeIndex, outputIndex, hashIndex = 2, 3, 4

// LocateLogLines returns the last line of each output in text, which is a whole log.
func LocateLogLines(text string) map[string]LogLine {
	lines, offset := map[string]LogLine{}, 0
	for line := range strings.Lines(text) {
		if fields := strings.SplitN(line, "\t", hashIndex+1); len(fields) > hashIndex && strings.HasSuffix(line, "\n") {
			lines[fields[outputIndex]] = LogLine{offset, strings.TrimRight(line, "\r\n")}
		}
		offset += len(line)
	}
	return lines
}

// FormatInvalidated returns a text of the same length whose time and hash are 0.
func (l LogLine) FormatInvalidated() string {
	fields := strings.SplitN(l.Text, "\t", hashIndex+1)
	fields[timeIndex], fields[hashIndex] = strings.Repeat("0", len(fields[timeIndex])), strings.Repeat("0", len(fields[hashIndex]))
	return strings.Join(fields, "\t")
}
