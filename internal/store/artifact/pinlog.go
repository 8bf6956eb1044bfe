package artifact

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"allstop/internal/base/ids"
)

// pinKind explains why a build pins a copy. A pin only changes to a higher kind.
type pinKind uint8

const (
	pinFetched  pinKind = iota + 1 // a copy of what another node holds
	pinProduced                    // possibly the only copy
	pinSynced                      // a replica, which repair maintains
)

// backupMarker takes the place of the kind in a record that accompanies a pinProduced. The node restores the lost copies of that artifact.
const backupMarker = pinSynced + 1

// pinRecordSize covers digest, size, group, kind and the CRC-32 of those four.
const pinRecordSize = len(digest{}) + 8 + 8 + 1 + 4

// pinDescriptorLifetime lets the appends of a burst share one descriptor.
const pinDescriptorLifetime = 100 * time.Millisecond

type pinRecord struct {
	id    contentID
	group replicaGroup
	kind  pinKind
}

func encodePinRecords(records []pinRecord) []byte {
	encoded := make([]byte, 0, len(records)*pinRecordSize)
	for _, record := range records {
		start := len(encoded)
		encoded = append(encoded, record.id.digest[:]...)
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(record.id.size))
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(record.group))
		encoded = append(encoded, byte(record.kind))
		encoded = binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded[start:]))
	}
	return encoded
}

// decodePinRecords skips damaged records. Records have a fixed size, so one hides no other.
func decodePinRecords(encoded []byte) []pinRecord {
	records := make([]pinRecord, 0, len(encoded)/pinRecordSize)
	for raw := range slices.Chunk(encoded, pinRecordSize) {
		if len(raw) < pinRecordSize {
			break
		}
		body, checksum := raw[:pinRecordSize-4], raw[pinRecordSize-4:]
		kind := pinKind(body[len(body)-1])
		if crc32.ChecksumIEEE(body) == binary.LittleEndian.Uint32(checksum) && pinFetched <= kind && kind <= backupMarker {
			id := contentID{digest(body), int64(binary.LittleEndian.Uint64(body[len(digest{}):]))}
			group := replicaGroup(binary.LittleEndian.Uint64(body[len(digest{})+8:]))
			records = append(records, pinRecord{id, group, kind})
		}
	}
	return records
}

// pinLog is the append-only file of one build's pins. It holds a descriptor only for
// pinDescriptorLifetime, since a node retains the pins of thousands of builds.
type pinLog struct {
	disk           *disk
	path           string
	isEntryDurable atomic.Bool // the directory entry has been synced
	// renewalMutex excludes appendDurably while the file is replaced, and guards syncFailureCount,
	// which is that of the pin directory before the file got its name.
	renewalMutex     sync.RWMutex
	syncFailureCount uint64

	mutex     sync.Mutex
	endOffset int64    // after the last complete record
	file      *os.File // nil while closed
}

func newPinLog(d *disk, build ids.Build) *pinLog {
	return &pinLog{disk: d, syncFailureCount: d.pinSyncs.failureCount.Load(), path: filepath.Join(d.pinDirectory, strconv.FormatUint(uint64(build), 10))}
}

func (l *pinLog) loadRecords() ([]pinRecord, error) {
	encoded, err := os.ReadFile(l.path)
	l.endOffset = int64(len(encoded) - len(encoded)%pinRecordSize)
	return decodePinRecords(encoded), err
}

// appendRecords writes records without fsync. The next call overwrites a partial write.
func (l *pinLog) appendRecords(records ...pinRecord) error {
	encoded := encodePinRecords(records)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.file == nil {
		file, err := l.disk.createFile(l.path)
		if err != nil {
			return err
		}
		l.file = file
		time.AfterFunc(pinDescriptorLifetime, l.closeFile)
	}
	_, err := l.disk.writeAt(l.file, encoded, l.endOffset)
	if err == nil {
		l.endOffset += int64(len(encoded))
	}
	return err
}

// closeFile ignores errors, since only appendDurably promises that records are stored.
func (l *pinLog) closeFile() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = l.file.Close()
	l.file = nil
}

// appendDurably writes records and runs fsync. Its descriptor is older than the write, because the kernel
// hides a writeback error from a descriptor opened after a concurrent fsync has reported it.
func (l *pinLog) appendDurably(records ...pinRecord) error {
	if err := l.renewDirectoryEntry(); err != nil {
		return err
	}
	l.renewalMutex.RLock()
	defer l.renewalMutex.RUnlock()
	file, err := l.disk.createFile(l.path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := l.appendRecords(records...); err != nil {
		return err
	}
	if err := l.disk.syncFile(file); err != nil {
		return errors.Join(err, recordSyncFailure(l.disk.pinDirectory))
	}
	if l.isEntryDurable.Load() {
		return nil
	}
	if err := l.disk.syncDirectory(l.disk.pinDirectory, &l.disk.pinSyncs, l.syncFailureCount); err != nil {
		return err
	}
	l.isEntryDurable.Store(true)
	return nil
}
