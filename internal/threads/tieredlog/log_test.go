package tieredlog

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// memoryStore names a segment by its index.
type memoryStore struct {
	segments  [][]byte
	readCount int
}

func (s *memoryStore) WriteSegment(content []byte) (*pb.ArtifactRef, error) {
	s.segments = append(s.segments, content)
	return &pb.ArtifactRef{Size: int64(len(s.segments) - 1)}, nil
}

func (s *memoryStore) ReadChunk(chunk *pb.LogChunk) ([]byte, error) {
	s.readCount++
	return s.segments[chunk.Segment.Size][chunk.Offset:][:chunk.Size], nil
}

func spillLog(t *testing.T, log *pb.TieredLog, store Store, duringSpill func()) {
	header := CopyHeader(log)
	duringSpill()
	stored, err := SpillTails([]*pb.TieredLog{header}, store)
	require.NoError(t, err)
	ApplySpill(log, stored[0])
}

func TestLogEqualsAListUnderAppendsSpillsAndTruncations(t *testing.T) {
	type entry struct {
		offset uint64
		data   []byte
	}
	maxLevel := uint32(0)
	for seed := range uint64(20) {
		random, store, log := rand.New(rand.NewPCG(seed, 0)), &memoryStore{}, &pb.TieredLog{}
		reader := NewReader(log, store)
		var entries []entry
		refs := map[*pb.LogEntryRef][]byte{}
		appendEntry := func() {
			data := binary.AppendUvarint(make([]byte, []int{0, 1, 100, 1000, leafSize}[random.IntN(4)+random.IntN(50)/49]), random.Uint64())
			entries = append(entries, entry{GetSize(log), data})
			AppendEntry(log, &pb.Value{Data: data})
		}
		for range 2000 {
			appendEntry()
			chosen := random.IntN(len(entries))
			switch draw := random.IntN(1000); {
			case draw < 300:
				spillLog(t, log, store, appendEntry)
			case draw < 302:
				log, entries = TruncateLog(log, entries[chosen].offset), entries[:chosen]
				reader = NewReader(log, store)
			case draw < 320:
				refs[NewEntryRef(log, entries[chosen].offset)] = entries[chosen].data
			default:
				value := &pb.Value{}
				nextOffset, err := reader.ReadEntry(entries[chosen].offset, value)
				require.NoError(t, err)
				require.Equal(t, entries[chosen].data, value.Data, "seed %d", seed)
				require.Equal(t, append(entries, entry{offset: GetSize(log)})[chosen+1].offset, nextOffset, "seed %d", seed)
			}
		}
		for ref, expected := range refs {
			value := &pb.Value{}
			require.NoError(t, ReadReferencedEntry(ref, store, value))
			require.Equal(t, expected, value.Data, "seed %d", seed)
		}
		maxLevel = max(maxLevel, log.Chunks[0].Level)
	}
	require.GreaterOrEqual(t, maxLevel, uint32(2), "the logs had indexes of indexes")
}

func TestLongLogStaysSmallAndIsReadOnce(t *testing.T) {
	const entryCount = 5000
	store, log := &memoryStore{}, &pb.TieredLog{}
	for index := range uint32(entryCount) {
		AppendEntry(log, &pb.ThreadRef{Id: index})
		spillLog(t, log, store, func() {})
		require.LessOrEqual(t, len(log.Chunks), 4*minIndexLength)
	}
	reader, offset := NewReader(log, store), uint64(0)
	for index := range uint32(entryCount) {
		entry := &pb.ThreadRef{}
		var err error
		offset, err = reader.ReadEntry(offset, entry)
		require.NoError(t, err)
		require.Equal(t, index, entry.Id)
	}
	require.Less(t, store.readCount, entryCount+entryCount/(minIndexLength-1))
}
