package ninjabuild

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"strings"
	"sync/atomic"

	"allstop/internal/base/filestamp"

	"github.com/cespare/xxhash/v2"
)

// A snapshot lists every file that a scan without work has examined. The scan is a function of those files and the request, so
// while all keep their status there is no work, and neither the manifest nor a log needs to be read.
const (
	snapshotName = stateDirectory + "/snapshot"
	// snapshotVersion is part of the request. It must change with the format, and with the rules for what is out of date.
	snapshotVersion = 5
	// An entry is a signature, a byte that is 1 if links are followed, and a path that a NUL ends.
	entryPrefixSize  = 9
	typicalEntrySize = 96
)

// observations are encoded entries of a snapshot.
type observations struct {
	entries []byte
	// isRacy is set if a file could have changed after it was read without a change of its status.
	isRacy bool
}

func (o *observations) addStatus(name string, status fileStatus, followsLinks bool) {
	flag := byte(0)
	if followsLinks {
		flag = 1
	}
	o.entries = append(binary.LittleEndian.AppendUint64(o.entries, status.computeSignature()), flag)
	o.entries = append(append(o.entries, name...), 0)
}

// addContent adds a file whose content is about to be read.
func (o *observations) addContent(name string, status fileStatus) {
	o.isRacy = o.isRacy || filestamp.Stamp{ChangedNs: status.changeTime}.IsRacy()
	o.addStatus(name, status, true)
}

func (b *build) hashRequest() uint64 {
	request := fmt.Appendf(nil, "%d %q %q %q", snapshotVersion, b.files.path, b.File, b.Targets)
	if b.MapsPaths {
		request = fmt.Appendf(request, " %q %q", b.Workspaces, b.RemotePatterns)
	}
	return xxhash.Sum64(request)
}

// writeSnapshot stores the hash of the request, the entries of s, and the CRC-32 of both.
func (b *build) writeSnapshot(s *scan) error {
	if s.isIncomplete || s.sources.isRacy || b.graphSources.isRacy || b.state.file.isReadOnly || len(b.graph.PhonyCycles) > 0 {
		return nil
	}
	all := observations{entries: binary.LittleEndian.AppendUint64(make([]byte, 0, typicalEntrySize*len(s.nodes)), b.hashRequest())}
	for _, file := range []*logFile{&b.logs.buildFile, &b.logs.depsFile, &b.state.file} {
		all.addStatus(file.name, file.status, true)
	}
	all.entries = append(append(all.entries, b.graphSources.entries...), s.sources.entries...)
	for index := range s.nodes {
		if state := &s.nodes[index]; state.isExamined {
			all.addStatus(b.graph.Nodes[index].Path, state.status, true)
		}
	}
	for index := range s.versions {
		if state := &s.versions[index]; state.isUsed {
			all.addStatus(b.state.versions[index].path, state.status, false)
		}
	}
	return os.WriteFile(b.files.resolvePath(snapshotName), binary.LittleEndian.AppendUint32(all.entries, crc32.ChecksumIEEE(all.entries)), 0o666)
}

// matchesSnapshot reports whether a snapshot proves that there is no work.
func (b *build) matchesSnapshot() bool {
	const hashSize = 8
	content, _ := os.ReadFile(b.files.resolvePath(snapshotName)) // Without a snapshot the scan decides.
	end := len(content) - crc32.Size
	if end < hashSize || binary.LittleEndian.Uint64(content) != b.hashRequest() || crc32.ChecksumIEEE(content[:end]) != binary.LittleEndian.Uint32(content[end:]) {
		return false
	}
	text, offsets := convertToString(content[:end]), []int{hashSize}
	for offset := hashSize; offset+entryPrefixSize < end; offsets = append(offsets, offset) {
		offset += entryPrefixSize + strings.IndexByte(text[offset+entryPrefixSize:], 0) + 1
	}
	var isChanged atomic.Bool
	forEachChunk(len(offsets)-1, func(start, end int) {
		for index := start; index < end && !isChanged.Load(); index++ {
			entry := content[offsets[index] : offsets[index+1]-1]
			status := statAt(b.files.descriptor, convertToString(entry[entryPrefixSize:]), entry[entryPrefixSize-1] == 1)
			if status.computeSignature() != binary.LittleEndian.Uint64(entry) {
				isChanged.Store(true)
			}
		}
	})
	return !isChanged.Load()
}
