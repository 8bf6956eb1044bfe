package eventlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

const (
	// Entries become due without a flush after lazyDelay, or once they amount to lazySize.
	lazyDelay = 50 * time.Millisecond
	lazySize  = 32 << 10
	// maxSecondaryLag bounds what a hedge must send in addition to the flushed entries.
	maxSecondaryLag = 32 << 10
	// A hedge follows two smoothed round trips without an acknowledgement, within these bounds.
	minHedgeDelay    = 2 * time.Millisecond
	maxHedgeDelay    = 40 * time.Millisecond
	initialRoundTrip = 3 * time.Millisecond
	// compactionFloor keeps small images from being rewritten often.
	compactionFloor = 1 << 20
	// maxSpareCapacity is the size above which a nearly empty buffer is replaced by a smaller one.
	maxSpareCapacity = 1 << 20
)

// sendFunc encodes and transmits a frame. It retains nothing and does not call the state machine.
type sendFunc func(to *pb.Peer, frame *pb.EventLogFrame)

// writerMachine is the writer's side of the protocol. It has no lock, clock or I/O. After each
// input the caller runs advanceTime, and runs it again at the deadline that it returns.
//
// Due entries go to the primaries: the write quorum that last advanced the commit offset. Another backup
// receives them only while a primary is overdue, or when it lags by maxSecondaryLag. That is safe
// because every read quorum includes a primary.
type writerMachine struct {
	writerID uint64
	isCopy   bool
	send     sendFunc
	// replicas begins with the primaries.
	replicas []*replica

	// buffer is the entry stream from bufferOffset to its end. It has all that is uncommitted, and
	// all that a backup needs after the newest image.
	buffer       bytes.Buffer
	bufferOffset uint64

	dueOffset    uint64 // The stream before it must be committed now.
	lazyDeadline time.Duration
	// urgentOffset is the end of the entries that go to every backup at once.
	urgentOffset uint64
	// hedgeFloor raises minHedgeDelay for the due entries.
	hedgeFloor   time.Duration
	commitOffset uint64
	commitIndex  uint64
	// commitTime is when commitOffset last rose, which may be inside an entry.
	commitTime time.Duration
	entryEnds  []uint64 // The end offsets of the entries after commitIndex.

	image        *pb.EventLogImage // The newest; its number is 0 if there is none.
	imageContent []byte            // Nil once every backup has it.
	// firstImageNumber is 1 if the log starts from an image, without which entries mean nothing.
	firstImageNumber uint64
}

// replica is the writer's knowledge of one backup.
type replica struct {
	peer        *pb.Peer
	address     *pb.EventLogAddress
	entries     window
	imageChunks window // Of the newest image.
	imageNumber uint64 // The newest that the backup has completely.
	roundTrip   time.Duration
}

func newWriterMachine(id ID, writerID uint64, backups []*pb.Peer, isCopy bool, image []byte, send sendFunc) *writerMachine {
	m := &writerMachine{writerID: writerID, isCopy: isCopy, send: send, lazyDeadline: never, image: &pb.EventLogImage{}}
	for _, backup := range backups {
		m.replicas = append(m.replicas, &replica{peer: backup, address: newAddress(id, backup), roundTrip: initialRoundTrip})
	}
	if image != nil {
		m.compactLog(image)
		m.firstImageNumber = m.image.Number
	}
	return m
}

func (m *writerMachine) getEndOffset() uint64 {
	return m.bufferOffset + uint64(m.buffer.Len())
}

func (m *writerMachine) appendEntry(now time.Duration, entry transport.Message) (index uint64) {
	size := entry.SizeVT()
	m.buffer.Grow(binary.MaxVarintLen64 + size)
	encoded := binary.AppendUvarint(m.buffer.AvailableBuffer(), uint64(size))
	encoded, err := transport.AppendMessage(encoded, entry)
	if err != nil {
		panic(fmt.Sprintf("encode event log entry of type %T: %v", entry, err))
	}
	m.buffer.Write(encoded)
	m.entryEnds = append(m.entryEnds, m.getEndOffset())
	m.lazyDeadline = min(m.lazyDeadline, now+lazyDelay)
	return m.commitIndex + uint64(len(m.entryEnds))
}

func (m *writerMachine) flushEntries() {
	m.dueOffset, m.lazyDeadline, m.hedgeFloor = m.getEndOffset(), never, 0
}

func (m *writerMachine) flushUrgently() {
	m.flushEntries()
	m.urgentOffset = m.dueOffset
}

func (m *writerMachine) hasUrgentEntries() bool { return m.commitOffset < m.urgentOffset }

// flushInGroup is flushEntries for a group commit, whose logs should all write to the same links. It makes the backup
// secondary no primary, and delays the hedge by hedgeFloor, unless an earlier flush is still to be committed.
func (m *writerMachine) flushInGroup(secondary ids.Node, hedgeFloor time.Duration) {
	if m.commitOffset < m.dueOffset {
		hedgeFloor = m.hedgeFloor
	} else if index, last := m.findReplica(secondary), len(m.replicas)-1; index >= 0 && m.replicas[last].isUpToDate(m.image.Number) {
		m.replicas[index], m.replicas[last] = m.replicas[last], m.replicas[index]
	}
	m.flushEntries()
	m.hedgeFloor = hedgeFloor
}

// isUpToDate reports whether the backup answers, and has the image with imageNumber.
func (r *replica) isUpToDate(imageNumber uint64) bool {
	return r.imageNumber == imageNumber && r.entries.timeoutCount == 0
}

func (m *writerMachine) findReplica(name ids.Node) int {
	return slices.IndexFunc(m.replicas, func(r *replica) bool { return r.peer.Name == name })
}

// getSecondary returns the backup that ranks last.
func (m *writerMachine) getSecondary() ids.Node { return m.replicas[len(m.replicas)-1].peer.Name }

func (m *writerMachine) shouldCompact() bool {
	return m.getEndOffset()-m.image.BaseOffset > max(m.image.Size, m.image.DecodedSize, compactionFloor)
}

func (m *writerMachine) compactLog(image []byte) {
	content, decodedSize := compressContent(image)
	m.image = &pb.EventLogImage{Number: m.image.Number + 1, BaseOffset: m.getEndOffset(), Size: uint64(len(content)), DecodedSize: decodedSize}
	m.imageContent = content
	for _, r := range m.replicas {
		r.imageChunks = window{timeoutCount: r.imageChunks.timeoutCount}
	}
	m.trimBuffer()
}

func (m *writerMachine) listPrimaries() []*replica {
	return m.replicas[:GetWriteQuorum(len(m.replicas), m.isCopy)]
}

// isReady reports whether both a read quorum and a write quorum hold the first image or a later one.
func (m *writerMachine) isReady() bool {
	readyCount := 0
	for _, r := range m.replicas {
		if r.imageNumber >= m.firstImageNumber {
			readyCount++
		}
	}
	return readyCount >= max(GetReadQuorum(len(m.replicas), m.isCopy), GetWriteQuorum(len(m.replicas), m.isCopy))
}

// handleAcknowledgement needs only the backup's name, because no other incarnation answers a write to this one.
func (m *writerMachine) handleAcknowledgement(now time.Duration, from ids.Node, state *pb.EventLogWriteAcknowledgement) {
	index := m.findReplica(from)
	if index < 0 || state.EndOffset > m.getEndOffset() {
		return
	}
	r := m.replicas[index]
	r.imageNumber = max(r.imageNumber, state.ImageNumber)
	if r.imageNumber == m.image.Number {
		r.imageChunks = window{}
	} else if state.PartialNumber == m.image.Number {
		r.imageChunks.acknowledgeOffset(now, state.PartialSize)
	}
	if sample := r.entries.acknowledgeOffset(now, state.EndOffset); sample > 0 {
		r.roundTrip += (min(sample, maxHedgeDelay) - r.roundTrip) / 4
	}
	if state.HasGap {
		r.entries.rewindAfterGap()
	}
	previousOffset := m.commitOffset
	if m.advanceCommit(); m.commitOffset > previousOffset {
		m.commitTime = now
	}
	m.trimBuffer()
}

func (m *writerMachine) hasAdvancedAfter(startTime time.Duration) bool {
	return m.commitOffset > 0 && m.commitTime > startTime
}

// advanceCommit commits what a write quorum has acknowledged, and makes that quorum the primaries.
func (m *writerMachine) advanceCommit() {
	quorum, aheadCount := GetWriteQuorum(len(m.replicas), m.isCopy), 0
	for _, r := range m.replicas {
		if r.entries.acknowledged > m.commitOffset {
			aheadCount++
		}
	}
	if aheadCount < quorum {
		return
	}
	slices.SortStableFunc(m.replicas, func(a, b *replica) int { return cmp.Compare(b.entries.acknowledged, a.entries.acknowledged) })
	m.commitOffset = m.replicas[quorum-1].entries.acknowledged
	count, _ := slices.BinarySearch(m.entryEnds, m.commitOffset+1)
	m.commitIndex, m.entryEnds = m.commitIndex+uint64(count), m.entryEnds[count:]
}

// trimBuffer drops what every backup has, and what is both committed and replaced by the image.
// The latter bounds the memory that a dead backup holds.
func (m *writerMachine) trimBuffer() {
	sharedOffset, sharedImage := m.commitOffset, m.image.Number
	for _, r := range m.replicas {
		sharedOffset, sharedImage = min(sharedOffset, r.entries.acknowledged), min(sharedImage, r.imageNumber)
	}
	if sharedImage == m.image.Number {
		m.imageContent = nil
	}
	offset := max(m.bufferOffset, sharedOffset, min(m.commitOffset, m.image.BaseOffset))
	m.buffer.Next(int(offset - m.bufferOffset))
	m.bufferOffset = offset
	if m.buffer.Cap() > max(8*m.buffer.Len(), maxSpareCapacity) {
		m.buffer = *bytes.NewBuffer(bytes.Clone(m.buffer.Bytes()))
	}
}

// advanceTime sends whatever is due at now, and returns the next deadline.
func (m *writerMachine) advanceTime(now time.Duration) time.Duration {
	if now >= m.lazyDeadline || m.getEndOffset() >= m.dueOffset+lazySize {
		m.flushEntries()
	}
	for _, r := range m.replicas {
		r.entries.rewindIfExpired(now)
		r.imageChunks.rewindIfExpired(now)
	}
	for _, r := range m.listPrimaries() {
		m.sendEntries(now, r)
	}
	deadline, hedgeTime := m.lazyDeadline, m.getHedgeTime()
	for index, r := range m.replicas {
		if index >= len(m.listPrimaries()) {
			if now >= hedgeTime || m.dueOffset >= r.entries.sent+maxSecondaryLag {
				m.sendEntries(now, r)
			}
			if now < hedgeTime {
				deadline = min(deadline, hedgeTime)
			}
		}
		m.sendImage(now, r)
		deadline = min(deadline, r.entries.getDeadline(), r.imageChunks.getDeadline())
	}
	return deadline
}

// getHedgeTime returns the time from which a primary is overdue.
func (m *writerMachine) getHedgeTime() time.Duration {
	if m.hasUrgentEntries() {
		return 0
	}
	hedgeTime := never
	for _, r := range m.listPrimaries() {
		switch entries := &r.entries; {
		case entries.acknowledged >= m.dueOffset:
		case entries.timeoutCount > 0 || len(entries.inFlight) == 0:
			// With nothing in flight, the primary still lacks an image.
			return 0
		default:
			hedgeTime = min(hedgeTime, entries.inFlight[0].sendTime+min(max(2*r.roundTrip, minHedgeDelay, m.hedgeFloor), maxHedgeDelay))
		}
	}
	return hedgeTime
}

func (m *writerMachine) sendEntries(now time.Duration, r *replica) {
	if r.imageNumber < m.firstImageNumber || r.entries.sent < m.bufferOffset {
		return // The backup continues from the image, once it has it.
	}
	for r.entries.isUrgent = m.hasUrgentEntries() && r.entries.sent < m.urgentOffset; ; {
		start, end, found := r.entries.takeChunk(now, m.dueOffset, m.getEndOffset())
		if !found {
			return
		}
		m.sendChunk(r, nil, start, m.buffer.Bytes()[start-m.bufferOffset:end-m.bufferOffset])
	}
}

func (m *writerMachine) sendImage(now time.Duration, r *replica) {
	// The window covers one more byte than the image has, so that an empty one takes a frame too.
	size := m.image.Size
	for r.imageNumber < m.image.Number {
		start, end, found := r.imageChunks.takeChunk(now, size+1, size+1)
		if !found {
			return
		}
		m.sendChunk(r, m.image, start, m.imageContent[start:min(end, size)])
	}
}

func (m *writerMachine) sendChunk(r *replica, image *pb.EventLogImage, offset uint64, data []byte) {
	write := &pb.EventLogWrite{Address: r.address, WriterId: m.writerID, Image: image, Offset: offset, Data: data}
	m.send(r.peer, &pb.EventLogFrame{Kind: &pb.EventLogFrame_Write{Write: write}})
}
