package shard

import (
	"fmt"
	"strings"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

const (
	// detailedFailureSize is the size of the first failures, which a shard keeps whole for a later coordinator.
	// A thread that joins a failed one always gets the whole failure, from the log of results.
	detailedFailureSize = 2 << 20
	// abbreviationWidth leaves space for the threads through which a failure has passed.
	abbreviationWidth = 1000
)

// AbbreviateFailure returns failure if it is short, and otherwise a copy with only the start of its first line.
func AbbreviateFailure(failure *pb.ThreadResult) *pb.ThreadResult {
	if len(failure.Error) <= abbreviationWidth {
		return failure
	}
	firstLine, _, _ := strings.Cut(failure.Error, "\n")
	abbreviated := failure.CloneVT()
	abbreviated.Error = fmt.Sprintf("%.*s\n[the rest is omitted, because the build has too many failures]", abbreviationWidth, firstLine)
	return abbreviated
}

// addReportedResult keeps result for ResendState.
func (s *state) addReportedResult(result *pb.ThreadResult) {
	if s.reportedFailureSize >= detailedFailureSize && ids.Thread(result.Thread) != ids.MainThread {
		result = AbbreviateFailure(result)
	}
	s.reportedFailureSize += len(result.Error)
	s.reportedResults = append(s.reportedResults, result)
}
