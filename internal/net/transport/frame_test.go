package transport

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// FuzzFrameDecoder checks that the decoded frames encode to the input, or to a prefix of it after an error.
func FuzzFrameDecoder(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02ab\x00\x00\x00\x00"))
	f.Add([]byte("\x00\x00\x00\x02"))
	f.Add([]byte("\xff\xff\xff\xffab"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		const maxSize = 1000
		decoder := frameDecoder{reader: iotest.HalfReader(bytes.NewReader(stream)), maxSize: maxSize}
		var encoded []byte
		for {
			frame, err := decoder.readFrame()
			if err != nil {
				require.True(t, bytes.HasPrefix(stream, encoded))
				require.Equal(t, len(encoded) == len(stream), errors.Is(err, io.EOF), "error %v", err)
				return
			}
			require.LessOrEqual(t, len(frame), maxSize)
			encoded, err = appendFrame(encoded, RawMessage(frame))
			require.NoError(t, err)
		}
	})
}
