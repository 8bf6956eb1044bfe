package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"allstop/internal/base/wakeup"
)

// endMarker is in the line that a large build prints for each command that has ended.
const endMarker = "command-ended"

// progressMeter counts the commands of a large build that have ended. It is safe for concurrent use.
type progressMeter struct{ endedCount atomic.Int64 }

// filterOutput returns a writer that counts the lines with endMarker, and passes the others on to output.
func (m *progressMeter) filterOutput(output io.Writer) io.Writer {
	return &progressFilter{meter: m, output: output}
}

// reportProgress prints a line after each interval, until ctx ends.
func (m *progressMeter) reportProgress(ctx context.Context, interval time.Duration) {
	startTime, lastCount := time.Now(), int64(0)
	for wakeup.SleepFor(ctx, interval) {
		count := m.endedCount.Load()
		fmt.Printf("%3.0f s: %d commands have ended, %.0f a second\n", time.Since(startTime).Seconds(), count, float64(count-lastCount)/interval.Seconds())
		lastCount = count
	}
}

type progressFilter struct {
	meter       *progressMeter
	output      io.Writer
	partialLine []byte
}

func (f *progressFilter) Write(data []byte) (int, error) {
	f.partialLine = append(f.partialLine, data...)
	end := bytes.LastIndexByte(f.partialLine, '\n') + 1
	for line := range bytes.Lines(f.partialLine[:end]) {
		if bytes.Contains(line, []byte(endMarker)) {
			f.meter.endedCount.Add(1)
		} else if _, err := f.output.Write(line); err != nil {
			return 0, err
		}
	}
	f.partialLine = f.partialLine[end:]
	return len(data), nil
}
