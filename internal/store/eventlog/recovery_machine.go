package eventlog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/pb"
)

// A read times out later by twice the last round trip to its backup, up to maxExtraTimeout. On a congested path
// a fixed timeout would make every recovery read a second copy, and double the congestion.
const maxExtraTimeout = 2 * time.Second

// recoveryMachine seals the copies of a log, and reads one that is the longest of a read quorum. It has no lock, clock or
// I/O. After each input the caller runs advanceTime, and runs it again at the deadline that it returns.
type recoveryMachine struct {
	id         ID
	recoveryID uint64
	readQuorum int
	send       sendFunc

	copies       []*remoteCopy
	sealDeadline time.Duration
	// receivedSize counts the bytes that have been read from all copies.
	receivedSize int
	// failures describes each copy with hasFailed.
	failures []string
	err      error
}

// remoteCopy is a recovery's knowledge of one backup.
type remoteCopy struct {
	peer *pb.Peer
	// header is the backup's first answer, and nil until the copy is sealed.
	header *pb.EventLogSealResponse
	// hasFailed is set once the backup can never answer again. If it was sealed before, it still counts towards a read quorum.
	hasFailed bool
	// content is nil unless the copy is being read. Its capacity is the size of the copy.
	content []byte
	reads   window
}

func (c *remoteCopy) isComplete() bool { return c.content != nil && len(c.content) == cap(c.content) }

// compareCopies orders sealed copies, each of which is a prefix of the log, by their length.
func compareCopies(a, b *remoteCopy) int {
	return cmp.Or(cmp.Compare(a.header.EndOffset, b.header.EndOffset), cmp.Compare(a.header.Image.GetNumber(), b.header.Image.GetNumber()))
}

func newRecoveryMachine(id ID, recoveryID uint64, backups []*pb.Peer, isCopy bool, send sendFunc) *recoveryMachine {
	m := &recoveryMachine{id: id, recoveryID: recoveryID, readQuorum: GetReadQuorum(len(backups), isCopy), send: send}
	for _, backup := range backups {
		m.copies = append(m.copies, &remoteCopy{peer: backup})
	}
	if len(backups) == 0 {
		m.err = fmt.Errorf("%w: %s has no backup", ErrIncomplete, id)
	}
	return m
}

func (m *recoveryMachine) isDone() bool {
	return m.err != nil || slices.ContainsFunc(m.copies, (*remoteCopy).isComplete)
}

// classifyCopy reports whether c is readable and the longest of a sealed read quorum, so that it has every committed entry,
// and whether that is still possible.
func (m *recoveryMachine) classifyCopy(c *remoteCopy) (isSufficient, mayBeSufficient bool) {
	coveredCount, pendingCount := 0, 0
	for _, other := range m.copies {
		switch {
		case other.header == nil && other.hasFailed:
		case other.header == nil || c.header == nil:
			pendingCount++
		case compareCopies(c, other) >= 0:
			coveredCount++
		}
	}
	return !c.hasFailed && coveredCount >= m.readQuorum, !c.hasFailed && coveredCount+pendingCount >= m.readQuorum
}

func (m *recoveryMachine) advanceTime(now time.Duration) time.Duration {
	if m.isDone() {
		return never
	}
	for _, c := range m.copies {
		c.reads.rewindIfExpired(now)
	}
	if m.addSource(); m.isDone() {
		return never
	}
	isSealDue := now >= m.sealDeadline
	if isSealDue {
		m.sealDeadline = now + minRetransmitTimeout
	}
	deadline := never
	for _, c := range m.copies {
		switch {
		case c.hasFailed:
		case c.header == nil:
			if deadline = min(deadline, m.sealDeadline); isSealDue {
				m.sendSeal(now, c, 0, 0)
			}
		case c.content != nil:
			m.requestContent(now, c)
			deadline = min(deadline, c.reads.getDeadline())
		}
	}
	return deadline
}

// addSource begins to read a sufficient copy, unless another read is in progress and has not timed out. The first read to complete wins.
func (m *recoveryMachine) addSource() {
	if slices.ContainsFunc(m.copies, func(c *remoteCopy) bool { return c.content != nil && !c.hasFailed && c.reads.timeoutCount == 0 }) {
		return
	}
	for _, c := range m.copies {
		if isSufficient, _ := m.classifyCopy(c); isSufficient && c.content == nil {
			c.content = make([]byte, 0, c.header.Image.GetSize()+c.header.EndOffset-c.header.Image.GetBaseOffset())
			return
		}
	}
}

func (m *recoveryMachine) requestContent(now time.Duration, c *remoteCopy) {
	for size := uint64(cap(c.content)); ; {
		start, end, found := c.reads.takeChunk(now, size, size)
		if !found {
			return
		}
		m.sendSeal(now, c, start, end-start)
	}
}

func (m *recoveryMachine) sendSeal(now time.Duration, c *remoteCopy, offset, size uint64) {
	seal := &pb.EventLogSeal{Address: newAddress(m.id, c.peer), RecoveryId: m.recoveryID, Offset: offset, Size: size, SendTimeNs: int64(now)}
	m.send(c.peer, &pb.EventLogFrame{Kind: &pb.EventLogFrame_Seal{Seal: seal}})
}

func (m *recoveryMachine) handleResponse(now time.Duration, from *pb.Peer, response *pb.EventLogSealResponse) {
	index := slices.IndexFunc(m.copies, func(c *remoteCopy) bool { return c.peer.Name == from.Name })
	if index < 0 || m.isDone() || m.copies[index].hasFailed {
		return
	}
	m.copies[index].reads.extraTimeout = min(2*(now-time.Duration(response.SendTimeNs)), maxExtraTimeout)
	data, err := decompressContent(response.Data, response.DecodedSize)
	switch c := m.copies[index]; {
	case err != nil:
		c.hasFailed, m.failures = true, append(m.failures, fmt.Sprintf("backup %s: %v", from.Name, err))
	case response.Error != "":
		c.hasFailed, m.failures = true, append(m.failures, fmt.Sprintf("backup %s %s", from.Name, response.Error))
	case c.header == nil:
		c.header = response
	case c.content != nil:
		added := getSuffix(response.Offset, data, uint64(len(c.content)))
		added = added[:min(len(added), cap(c.content)-len(c.content))]
		c.content, m.receivedSize = append(c.content, added...), m.receivedSize+len(added)
		c.reads.acknowledgeOffset(now, uint64(len(c.content)))
	}
	if !slices.ContainsFunc(m.copies, func(c *remoteCopy) bool { _, mayBeSufficient := m.classifyCopy(c); return mayBeSufficient }) {
		m.err = fmt.Errorf("%w: %s: %s", ErrIncomplete, m.id, strings.Join(m.failures, "; "))
	}
	m.addSource()
}

// getResult is valid once isDone.
func (m *recoveryMachine) getResult() (image []byte, entries [][]byte, err error) {
	if m.err != nil {
		return nil, nil, m.err
	}
	source := m.copies[slices.IndexFunc(m.copies, (*remoteCopy).isComplete)]
	return splitContent(source.header.Image, source.content)
}

// splitEntries ignores an incomplete last entry, which cannot have been committed.
func splitEntries(stream []byte) (entries [][]byte) {
	for {
		size, prefixSize := binary.Uvarint(stream)
		if prefixSize <= 0 || size > uint64(len(stream)-prefixSize) {
			return entries
		}
		stream = stream[prefixSize:]
		entries, stream = append(entries, stream[:size:size]), stream[size:]
	}
}
