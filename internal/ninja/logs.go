package ninja

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

const (
	// BuildLogHeader begins the .ninja_log of Ninja 1.11. Version 6, of Ninja 1.12, has the same lines.
	BuildLogHeader = "# ninja log v5\n"
	depsLogHeader  = "# ninjadeps\n\x04\x00\x00\x00"
	// depsRecordFlag is set in the size of a record of dependencies, and clear in that of a path.
	depsRecordFlag = 1 << 31
)

// AppendBuildLog appends the lines of .ninja_log for a run of edge whose outputs reflect the inputs at timeNs.
func AppendBuildLog(log []byte, edge *Edge, durationMs uint32, timeNs int64) []byte {
	command := edge.GetVariable("command")
	if text := edge.GetVariable("rspfile_content"); text != "" {
		command += ";rspfile=" + text
	}
	hash := computeMurmurHash([]byte(command))
	for _, output := range edge.Outputs {
		log = fmt.Appendf(log, "0\t%d\t%d\t%s\t%x\n", durationMs, timeNs, output.Path, hash)
	}
	return log
}

// computeMurmurHash is MurmurHash64A with Ninja's seed.
func computeMurmurHash(text []byte) uint64 {
	const seed, multiplier, shift = 0xdecafbaddecafbad, 0xc6a4a7935bd1e995, 47
	hash := seed ^ uint64(len(text))*multiplier
	for ; len(text) >= 8; text = text[8:] {
		word := binary.LittleEndian.Uint64(text) * multiplier
		hash = (hash ^ (word^word>>shift)*multiplier) * multiplier
	}
	if len(text) > 0 {
		hash = (hash ^ binary.LittleEndian.Uint64(append(text, make([]byte, 8)...))) * multiplier
	}
	hash = (hash ^ hash>>shift) * multiplier
	return hash ^ hash>>shift
}

// DepsLog extends a .ninja_deps of version 4.
type DepsLog struct {
	// Addition belongs at Offset, which is the end of the file's last whole record.
	Addition []byte
	Offset   int
	ids      map[string]uint32
}

// NewDepsLog takes the present content of the file, and discards it if that has another version.
func NewDepsLog(content []byte) *DepsLog {
	log := &DepsLog{ids: map[string]uint32{}}
	rest, hasHeader := bytes.CutPrefix(content, []byte(depsLogHeader))
	if !hasHeader {
		log.Addition = []byte(depsLogHeader)
		return log
	}
	for len(rest) >= 4 {
		header := binary.LittleEndian.Uint32(rest)
		size := int(header &^ depsRecordFlag)
		if size < 4 || size > len(rest)-4 {
			break
		}
		if header&depsRecordFlag == 0 {
			log.ids[string(bytes.TrimRight(rest[4:size], "\x00"))] = uint32(len(log.ids))
		}
		rest = rest[4+size:]
	}
	log.Offset = len(content) - len(rest)
	return log
}

func (l *DepsLog) appendWords(words ...uint32) {
	for _, word := range words {
		l.Addition = binary.LittleEndian.AppendUint32(l.Addition, word)
	}
}

func (l *DepsLog) addPath(path string) uint32 {
	id, found := l.ids[path]
	if !found {
		id = uint32(len(l.ids))
		l.ids[path] = id
		padded := append([]byte(path), make([]byte, -len(path)&3)...)
		l.appendWords(uint32(len(padded) + 4))
		l.Addition = append(l.Addition, padded...)
		l.appendWords(^id)
	}
	return id
}

// AddRecord records the prerequisites of output, whose modification time is timeNs.
func (l *DepsLog) AddRecord(output string, timeNs int64, prerequisites []string) {
	words := []uint32{depsRecordFlag | uint32(4*(3+len(prerequisites))), l.addPath(output), uint32(timeNs), uint32(timeNs >> 32)}
	for _, prerequisite := range prerequisites {
		words = append(words, l.addPath(prerequisite))
	}
	l.appendWords(words...)
}
