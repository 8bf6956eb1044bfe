package eventlog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"allstop/internal/base/pb"
)

// recoveryMachine seals every copy of a log, and then reads the longest. It has no lock, clock or
// I/O. After each input the caller runs advanceTime, and runs it again at the deadline that it returns.
type recoveryMachine struct {
	id         ID
	recoveryID uint64
	backups    []*pb.Peer
	send       sendFunc

	sealed       []*pb.EventLogSealResponse // For each backup, its first answer.
	sealDeadline time.Duration
	source       int // The index of the backup with the longest copy; -1 until all are sealed.
	content      []byte
	reads        window
	err          error
}

func newRecoveryMachine(id ID, recoveryID uint64, backups []*pb.Peer, send sendFunc) *recoveryMachine {
	m := &recoveryMachine{id: id, recoveryID: recoveryID, backups: backups, send: send, source: -1}
	m.sealed = make([]*pb.EventLogSealResponse, len(backups))
	if len(backups) == 0 {
		m.err = fmt.Errorf("%w: %s has no backup", ErrIncomplete, id)
	}
	return m
}

func (m *recoveryMachine) isDone() bool {
	return m.err != nil || m.source >= 0 && len(m.content) == cap(m.content)
}

func (m *recoveryMachine) advanceTime(now time.Duration) time.Duration {
	if m.isDone() {
		return never
	}
	if m.source < 0 {
		if now >= m.sealDeadline {
			m.sealDeadline = now + minRetransmitTimeout
			for index, response := range m.sealed {
				if response == nil {
					m.sendSeal(index, 0, 0)
				}
			}
		}
		return m.sealDeadline
	}
	m.reads.rewindIfExpired(now)
	size := uint64(cap(m.content))
	for {
		start, end, found := m.reads.takeChunk(now, size, size)
		if !found {
			return m.reads.getDeadline()
		}
		m.sendSeal(m.source, start, end-start)
	}
}

func (m *recoveryMachine) sendSeal(index int, offset, size uint64) {
	seal := &pb.EventLogSeal{Address: newAddress(m.id, m.backups[index]), RecoveryId: m.recoveryID, Offset: offset, Size: size}
	m.send(m.backups[index], &pb.EventLogFrame{Kind: &pb.EventLogFrame_Seal{Seal: seal}})
}

func (m *recoveryMachine) handleResponse(now time.Duration, from *pb.Peer, response *pb.EventLogSealResponse) {
	index := slices.IndexFunc(m.backups, func(backup *pb.Peer) bool { return backup.Name == from.Name })
	switch {
	case index < 0 || m.isDone():
	case response.Error != "":
		// A backup that was sealed, and is not being read, is no longer needed.
		if m.sealed[index] == nil || index == m.source {
			m.err = fmt.Errorf("%w: %s: backup %s %s", ErrIncomplete, m.id, from.Name, response.Error)
		}
	case m.source < 0:
		m.sealed[index] = response
		if !slices.Contains(m.sealed, nil) {
			m.chooseSource()
		}
	case index == m.source:
		added := getSuffix(response.Offset, response.Data, uint64(len(m.content)))
		m.content = append(m.content, added[:min(len(added), cap(m.content)-len(m.content))]...)
		m.reads.acknowledgeOffset(now, uint64(len(m.content)))
	}
}

func (m *recoveryMachine) chooseSource() {
	longest := slices.MaxFunc(m.sealed, func(a, b *pb.EventLogSealResponse) int {
		return cmp.Or(cmp.Compare(a.EndOffset, b.EndOffset), cmp.Compare(a.Image.GetNumber(), b.Image.GetNumber()))
	})
	m.source = slices.Index(m.sealed, longest)
	m.content = make([]byte, 0, longest.Image.GetSize()+longest.EndOffset-longest.Image.GetBaseOffset())
}

// getResult is valid once isDone.
func (m *recoveryMachine) getResult() (image []byte, entries [][]byte, err error) {
	if m.err != nil {
		return nil, nil, m.err
	}
	stream := m.content
	if header := m.sealed[m.source].Image; header != nil {
		image, stream = stream[:header.Size:header.Size], stream[header.Size:]
	}
	return image, splitEntries(stream), nil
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
