package ninja

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
)

const (
	// DepsLogHeader begins a .ninja_deps of version 4, which Ninja 1.11 to 1.13 share.
	DepsLogHeader = "# ninjadeps\n\x04\x00\x00\x00"
	// depsRecordFlag is set in the size of a record of dependencies, and clear in that of a path.
	depsRecordFlag = 1 << 31
	// maxDepsRecordSize is the size above which Ninja takes a record for damage.
	maxDepsRecordSize = 1<<19 - 1
	// depsPrefixSize is that of the output's id and modification time, which precede the ids of its inputs.
	depsPrefixSize = 12
)

// DepsLog is the content of a .ninja_deps: the inputs that depfiles have named. The id of a path is its index in Paths.
type DepsLog struct {
	Paths []string
	ids   map[string]uint32
	// records is parallel to Paths.
	records                  []DepsRecord
	recordCount, outputCount int
}

// DepsRecord is the encoded record of one output.
type DepsRecord []byte

// GetTime returns the modification time that the output had, in nanoseconds.
func (r DepsRecord) GetTime() int64 { return int64(binary.LittleEndian.Uint64(r[4:])) }

// CountInputs returns the number of ids in ListInputs.
func (r DepsRecord) CountInputs() int { return (len(r) - depsPrefixSize) / 4 }

// ListInputs returns the ids of the inputs.
func (r DepsRecord) ListInputs() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for rest := r[depsPrefixSize:]; len(rest) >= 4; rest = rest[4:] {
			if !yield(binary.LittleEndian.Uint32(rest)) {
				return
			}
		}
	}
}

// ParseDepsLog keeps content. It returns the records before any damage and their length, also with an error.
func ParseDepsLog(content []byte) (log *DepsLog, validLength int, err error) {
	log = &DepsLog{ids: map[string]uint32{}}
	rest, hasHeader := bytes.CutPrefix(content, []byte(DepsLogHeader))
	if len(content) > 0 && !hasHeader {
		return log, 0, errors.New("bad deps log signature or version; starting over")
	}
	for len(rest) >= 4 {
		header := binary.LittleEndian.Uint32(rest)
		size := int(header &^ depsRecordFlag)
		if size < 8 || size%4 != 0 || size > len(rest)-4 || !log.addEncodedRecord(rest[4:4+size], header&depsRecordFlag != 0) {
			break
		}
		rest = rest[4+size:]
	}
	if len(rest) > 0 {
		err = errors.New("premature end of file; recovering")
	}
	return log, len(content) - len(rest), err
}

// addEncodedRecord reports whether body is valid.
func (l *DepsLog) addEncodedRecord(body []byte, isDependencies bool) bool {
	pathCount := uint32(len(l.Paths))
	if !isDependencies {
		path := string(bytes.TrimRight(body[:len(body)-4], "\x00"))
		if _, isKnown := l.ids[path]; isKnown || binary.LittleEndian.Uint32(body[len(body)-4:]) != ^pathCount {
			return false
		}
		l.ids[path], l.Paths, l.records = pathCount, append(l.Paths, path), append(l.records, nil)
		return true
	}
	output := binary.LittleEndian.Uint32(body)
	if len(body) < depsPrefixSize || output >= pathCount {
		return false
	}
	for id := range DepsRecord(body).ListInputs() {
		if id >= pathCount {
			return false
		}
	}
	if l.recordCount++; l.records[output] == nil {
		l.outputCount++
	}
	l.records[output] = body
	return true
}

// FindRecord returns nil if output has none.
func (l *DepsLog) FindRecord(output string) DepsRecord {
	if id, found := l.ids[output]; found {
		return l.records[id]
	}
	return nil
}

// AddRecord records the inputs of output, whose modification time is timeNs, and appends what the file needs to encoded.
func (l *DepsLog) AddRecord(encoded []byte, output string, timeNs int64, inputs []string) ([]byte, error) {
	size := depsPrefixSize + 4*len(inputs)
	if size > maxDepsRecordSize {
		return encoded, fmt.Errorf("the depfile of %s has %d inputs; .ninja_deps holds at most %d", output, len(inputs), (maxDepsRecordSize-depsPrefixSize)/4)
	}
	appendID := func(body []byte, path string) []byte {
		if _, found := l.ids[path]; !found {
			padded := append([]byte(path), make([]byte, -len(path)&3)...)
			padded = binary.LittleEndian.AppendUint32(padded, ^uint32(len(l.Paths)))
			encoded = append(binary.LittleEndian.AppendUint32(encoded, uint32(len(padded))), padded...)
			l.addEncodedRecord(padded, false)
		}
		return binary.LittleEndian.AppendUint32(body, l.ids[path])
	}
	body := binary.LittleEndian.AppendUint64(appendID(make([]byte, 0, size), output), uint64(timeNs))
	for _, input := range inputs {
		body = appendID(body, input)
	}
	if bytes.Equal(body, l.FindRecord(output)) {
		return encoded, nil
	}
	l.addEncodedRecord(body, true)
	return append(binary.LittleEndian.AppendUint32(encoded, depsRecordFlag|uint32(size)), body...), nil
}

// NeedsCompaction reports whether Ninja would rewrite the log, because most of its records are superseded.
func (l *DepsLog) NeedsCompaction() bool {
	return l.recordCount > 1000 && l.recordCount > 3*l.outputCount
}

// EncodeLog returns a whole file with the last record of each output that isLive accepts. Its ids differ from those of l.
func (l *DepsLog) EncodeLog(isLive func(output string) bool) (encoded []byte, err error) {
	compacted, encoded := &DepsLog{ids: map[string]uint32{}}, []byte(DepsLogHeader)
	var inputs []string
	for output, record := range l.records {
		if record == nil || !isLive(l.Paths[output]) {
			continue
		}
		inputs = inputs[:0]
		for id := range record.ListInputs() {
			inputs = append(inputs, l.Paths[id])
		}
		if encoded, err = compacted.AddRecord(encoded, l.Paths[output], record.GetTime(), inputs); err != nil {
			return nil, err
		}
	}
	return encoded, nil
}

// findFirstConsumer returns the first output that has input, or "". l may be nil.
func (l *DepsLog) findFirstConsumer(input string) string {
	if l == nil {
		return ""
	}
	for output, record := range l.records {
		if record != nil && slices.ContainsFunc(slices.Collect(record.ListInputs()), func(id uint32) bool { return l.Paths[id] == input }) {
			return l.Paths[output]
		}
	}
	return ""
}
