package eventlog

import (
	"fmt"
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// endedBuildCount is the number of ended builds whose late frames a backup still recognizes. A frame
// for an older one creates a copy that lasts until the next RetainBuilds.
const endedBuildCount = 1024

// backupMachine is the backups' side of the protocol, for all logs on one incarnation of a node.
// It has no lock, clock or I/O of its own.
type backupMachine struct {
	incarnation uint64
	store       *blockStore
	copies      map[ID]*logCopy // A nil value is the tombstone of a dropped log.
	endedBuilds []ids.Build
}

// logCopy is a prefix of one log: a complete image, if any, and the entry stream from its base.
type logCopy struct {
	writerID uint64
	isSealed bool // A sealed copy is immutable, so reading it needs no lock.
	// replyToWriter is nil until the Service has passed on a write.
	replyToWriter func(*pb.EventLogFrame)

	image        *pb.EventLogImage
	imageContent spool
	entries      spool
	// partial is a newer image, of which partialContent has arrived.
	partial        *pb.EventLogImage
	partialContent spool
}

func newBackupMachine(incarnation uint64, store *blockStore) *backupMachine {
	return &backupMachine{incarnation: incarnation, store: store, copies: map[ID]*logCopy{}}
}

// openCopy returns the copy at address, which is empty if the log is new to this backup.
func (m *backupMachine) openCopy(address *pb.EventLogAddress, writerID uint64) (*logCopy, error) {
	if expected := address.GetBackupIncarnation(); expected != m.incarnation {
		return nil, fmt.Errorf("has restarted: its incarnation is %d, expected %d", m.incarnation, expected)
	}
	id := getID(address)
	c, found := m.copies[id]
	if !found && !slices.Contains(m.endedBuilds, id.Build) {
		empty := spool{store: m.store}
		c = &logCopy{writerID: writerID, imageContent: empty, entries: empty, partialContent: empty}
		m.copies[id] = c
	}
	if c == nil {
		return nil, errDropped
	}
	return c, nil
}

// handleWrite returns nil if the writer gets no answer.
func (m *backupMachine) handleWrite(write *pb.EventLogWrite) *pb.EventLogWriteAcknowledgement {
	c, err := m.openCopy(write.Address, write.WriterId)
	if err != nil || c.isSealed || c.writerID != write.WriterId || m.store.isFull() {
		return nil
	}
	if write.Image == nil {
		c.entries.writeAt(write.Offset, write.Data)
	} else {
		c.writeImage(write)
	}
	return &pb.EventLogWriteAcknowledgement{
		WriterId:      c.writerID,
		EndOffset:     c.entries.end,
		ImageNumber:   c.image.GetNumber(),
		PartialNumber: c.partial.GetNumber(),
		PartialSize:   c.partialContent.end,
		HasGap:        write.Image == nil && write.Offset > c.entries.end,
	}
}

// findCopy returns nil for an unknown or dropped log. isFenced is set if the log accepts no more writes because it is sealed or dropped.
func (m *backupMachine) findCopy(address *pb.EventLogAddress) (c *logCopy, isFenced bool) {
	c, found := m.copies[getID(address)]
	return c, found && (c == nil || c.isSealed)
}

func (c *logCopy) writeImage(write *pb.EventLogWrite) {
	number := write.Image.Number
	if number <= c.image.GetNumber() || number < c.partial.GetNumber() {
		return
	}
	if number > c.partial.GetNumber() {
		c.partialContent.releaseBlocks()
		c.partial, c.partialContent = write.Image, spool{store: c.entries.store}
	}
	c.partialContent.writeAt(write.Offset, write.Data)
	if c.partialContent.end == c.partial.Size {
		c.imageContent.releaseBlocks()
		c.image, c.imageContent = c.partial, c.partialContent
		c.partial, c.partialContent = nil, spool{store: c.entries.store}
		c.entries.discardBefore(c.image.BaseOffset)
	}
}

// sealCopy fences the writer of the log at address, and returns a function that computes the answer
// to seal. That function may read the disk, and needs no lock.
func (m *backupMachine) sealCopy(seal *pb.EventLogSeal) func() *pb.EventLogSealResponse {
	c, err := m.openCopy(seal.Address, 0)
	if err == nil {
		c.isSealed = true
	}
	return func() *pb.EventLogSealResponse {
		response := &pb.EventLogSealResponse{RecoveryId: seal.RecoveryId, Offset: seal.Offset, SendTimeNs: seal.SendTimeNs}
		if err == nil {
			response.Image, response.EndOffset = c.image, c.entries.end
			response.Data, err = c.readContent(seal.Offset, min(seal.Size, chunkSize))
			response.Data, response.DecodedSize = compressContent(response.Data)
		}
		if err != nil {
			response.Error = err.Error()
		}
		return response
	}
}

// readContent reads up to size bytes of the concatenation of the image and the entries.
func (c *logCopy) readContent(offset, size uint64) ([]byte, error) {
	totalSize := c.image.GetSize() + c.entries.end - c.image.GetBaseOffset()
	data, err := c.imageContent.appendRange(make([]byte, 0, min(size, totalSize-min(offset, totalSize))), offset, size)
	if err != nil {
		return nil, err
	}
	entryOffset := c.image.GetBaseOffset() + offset - min(offset, c.image.GetSize())
	return c.entries.appendRange(data, entryOffset, size-uint64(len(data)))
}

func (m *backupMachine) dropCopy(address *pb.EventLogAddress) {
	if c, err := m.openCopy(address, 0); err == nil {
		c.releaseBlocks()
		m.copies[getID(address)] = nil
	}
}

func (c *logCopy) releaseBlocks() {
	c.imageContent.releaseBlocks()
	c.entries.releaseBlocks()
	c.partialContent.releaseBlocks()
}

func (m *backupMachine) listBuilds() []ids.Build {
	builds := map[ids.Build]bool{}
	for id := range m.copies {
		builds[id.Build] = true
	}
	return slices.Collect(maps.Keys(builds))
}

// dropBuild replaces the copies and tombstones of build by one record.
func (m *backupMachine) dropBuild(build ids.Build) {
	for id, c := range m.copies {
		if id.Build != build {
			continue
		}
		if c != nil {
			c.releaseBlocks()
		}
		delete(m.copies, id)
	}
	m.endedBuilds = append(m.endedBuilds[max(0, len(m.endedBuilds)+1-endedBuildCount):], build)
}
