package eventlog

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzSplitEntriesKeepsCompleteEntries(f *testing.F) {
	f.Add([]byte("first"), []byte("\x02ab\x05cut"))
	f.Add([]byte{}, bytes.Repeat([]byte{0xff}, 11))
	f.Fuzz(func(t *testing.T, first, rest []byte) {
		stream := append(binary.AppendUvarint(nil, uint64(len(first))), first...)
		require.Empty(t, splitEntries(stream[:len(stream)-1]))
		entries := splitEntries(append(stream, rest...))
		require.Equal(t, string(first), string(entries[0]))
		require.LessOrEqual(t, len(bytes.Join(entries, []byte{0})), len(stream)+len(rest))
	})
}
