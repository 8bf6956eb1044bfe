package shard

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// GetStoredLineSize returns what line counts against the sizes of buffers, frames and segments.
func GetStoredLineSize(line *pb.LogLine) int {
	return GetLineSize(line) + len(line.ThreadName) + len(line.Node)
}

// ListUnsavedLines returns the log lines that the coordinator has not saved, committed or not.
func (s *Shard) ListUnsavedLines() []*pb.LogLine { return slices.Clone(s.state.lines) }

// DecodeUnsavedLines is ListUnsavedLines for the event log of shard id.
func DecodeUnsavedLines(id ids.Shard, image []byte, entries [][]byte) ([]*pb.LogLine, error) {
	decoded, err := decodeState(id, image, entries)
	if err != nil {
		return nil, err
	}
	return decoded.lines, nil
}
