package logqueue

import (
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledReaderBlocksNoWriteAndLearnsOfDroppedLines(t *testing.T) {
	reader, output := io.Pipe()
	writer := NewWriter(output)
	const lineSize, lineCount = 1024, 3 * maxQueuedSize / 1024
	for range lineCount {
		_, err := writer.Write([]byte(strings.Repeat("x", lineSize-1) + "\n"))
		require.NoError(t, err)
	}
	go func() {
		writer.Close(time.Minute)
		output.Close()
	}()
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	writtenCount, droppedCount := 0, 0
	for line := range strings.Lines(string(content)) {
		var notice struct {
			LineCount int `json:"line_count"`
		}
		if json.Unmarshal([]byte(line), &notice) != nil {
			writtenCount++
		}
		droppedCount += notice.LineCount
	}
	require.Positive(t, droppedCount)
	require.Equal(t, lineCount, writtenCount+droppedCount)
}
