package eventlog

import (
	"bytes"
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
// Due entries go to the primary: the backup that last advanced the commit offset. The other backup
// receives them only while the primary is overdue, or when it lags by maxSecondaryLag. That is safe
// because recovery reads every backup.
type writerMachine struct {
	writerID uint64
	send     sendFunc
	replicas []*replica
	primary  *replica

	// buffer is the entry stream from bufferOffset to its end. It has all that is uncommitted, and
	// all that a backup needs after the newest image.
	buffer       bytes.Buffer
	bufferOffset uint64

	dueOffset    uint64 // The stream before it must be committed now.
	lazyDeadline time.Duration
	commitOffset uint64
	commitIndex  uint64
	entryEnds    []uint64 // The end offsets of the entries after commitIndex.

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

func newWriterMachine(id ID, writerID uint64, backups []*pb.Peer, image []byte, send sendFunc) *writerMachine {
	m := &writerMachine{writerID: writerID, send: send, lazyDeadline: never, image: &pb.EventLogImage{}}
	for _, backup := range backups {
		m.replicas = append(m.replicas, &replica{peer: backup, address: newAddress(id, backup), roundTrip: initialRoundTrip})
	}
	m.primary = m.replicas[0]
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
	m.dueOffset, m.lazyDeadline = m.getEndOffset(), never
}

func (m *writerMachine) shouldCompact() bool {
	return m.getEndOffset()-m.image.BaseOffset > max(m.image.Size, compactionFloor)
}

func (m *writerMachine) compactLog(image []byte) {
	m.image = &pb.EventLogImage{Number: m.image.Number + 1, BaseOffset: m.getEndOffset(), Size: uint64(len(image))}
	m.imageContent = image
	for _, r := range m.replicas {
		r.imageChunks = window{timeoutCount: r.imageChunks.timeoutCount}
	}
	m.trimBuffer()
}

// isReady reports whether every backup holds the first image or a later one.
func (m *writerMachine) isReady() bool {
	return !slices.ContainsFunc(m.replicas, func(r *replica) bool { return r.imageNumber < m.firstImageNumber })
}

// handleAcknowledgement needs only the backup's name, because no other incarnation answers a write to this one.
func (m *writerMachine) handleAcknowledgement(now time.Duration, from ids.Node, state *pb.EventLogWriteAcknowledgement) {
	index := slices.IndexFunc(m.replicas, func(r *replica) bool { return r.peer.Name == from })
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
	if state.EndOffset > m.commitOffset {
		m.commitOffset, m.primary = state.EndOffset, r
		count, _ := slices.BinarySearch(m.entryEnds, m.commitOffset+1)
		m.commitIndex, m.entryEnds = m.commitIndex+uint64(count), m.entryEnds[count:]
	}
	m.trimBuffer()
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
	m.sendEntries(now, m.primary)
	deadline, hedgeTime := m.lazyDeadline, m.getHedgeTime()
	for _, r := range m.replicas {
		if r != m.primary {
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

// getHedgeTime returns the time from which the primary is overdue.
func (m *writerMachine) getHedgeTime() time.Duration {
	entries := &m.primary.entries
	switch {
	case m.commitOffset >= m.dueOffset:
		return never
	case entries.timeoutCount > 0 || len(entries.inFlight) == 0:
		// With nothing in flight, the primary still lacks the first image.
		return 0
	default:
		return entries.inFlight[0].sendTime + min(max(2*m.primary.roundTrip, minHedgeDelay), maxHedgeDelay)
	}
}

func (m *writerMachine) sendEntries(now time.Duration, r *replica) {
	if r.imageNumber < m.firstImageNumber || r.entries.sent < m.bufferOffset {
		return // The backup continues from the image, once it has it.
	}
	for {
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
