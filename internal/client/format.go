package client

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"allstop/internal/base/ids"
	"allstop/internal/base/keyvalue"
	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/language/interpreter"
)

const buildIDPrefix = "b-"

// ParseBuildID parses an id such as "b-12". The prefix is optional.
func ParseBuildID(text string) (ids.Build, error) {
	build, err := strconv.ParseUint(strings.TrimPrefix(text, buildIDPrefix), 10, 64)
	if err != nil || build == noBuild {
		return 0, fmt.Errorf("invalid build id %q, expected an id such as b-12", text)
	}
	return ids.Build(build), nil
}

// FormatBuildID returns the id as users see it.
func FormatBuildID(build ids.Build) string {
	return buildIDPrefix + strconv.FormatUint(uint64(build), 10)
}

// FormatBuildState returns "queued", "running", "stopped", "succeeded", "failed" or "cancelled".
func FormatBuildState(state pb.BuildState) string {
	return strings.ToLower(strings.TrimPrefix(state.String(), "BUILD_STATE_"))
}

// BuildSummary is the object that `allstop run --json` prints. Absent values are null.
type BuildSummary struct {
	Build  string          `json:"build"`
	State  string          `json:"state"`
	Result json.RawMessage `json:"result"`
	Error  *string         `json:"error"`
}

// NewBuildSummary returns the summary of status.
func NewBuildSummary(status *pb.BuildStatus) BuildSummary {
	summary := BuildSummary{Build: FormatBuildID(status.Build), State: FormatBuildState(status.State)}
	message := status.End.GetError()
	if value := status.End.GetResult(); value != nil {
		var err error
		if summary.Result, err = interpreter.ConvertToJSON(value, nil); err != nil {
			message = fmt.Sprintf("convert the result to JSON: %v", err)
		}
	}
	if message != "" {
		summary.Error = &message
	}
	return summary
}

// GetExitCode returns 1 for a build that failed or was cancelled, and otherwise 0.
func GetExitCode(status *pb.BuildStatus) int {
	if status.State == pb.BuildState_BUILD_STATE_FAILED || status.State == pb.BuildState_BUILD_STATE_CANCELLED {
		return 1
	}
	return 0
}

// FormatLogLine returns one line that is safe for a terminal and ends in the printed text.
func FormatLogLine(line *pb.LogLine) string {
	return safetext.EscapeLine(fmt.Sprintf("[%s #%d %s] %s", line.ThreadName, line.Thread, line.Node, line.Text))
}

// ListSourceLines returns the lines of the module file, without line endings or a byte order mark.
func ListSourceLines(program *pb.Program, file string) []string {
	for _, module := range program.Modules {
		if module.Path == file {
			return SplitSourceLines(module.Source)
		}
	}
	return nil
}

// SplitSourceLines returns the lines of source without their endings.
func SplitSourceLines(source []byte) (lines []string) {
	for line := range strings.Lines(strings.TrimPrefix(string(source), "\ufeff")) {
		lines = append(lines, strings.TrimRight(line, "\r\n"))
	}
	return lines
}

// FormatLabels returns the labels as sorted KEY=VALUE pairs, separated by commas.
func FormatLabels(labels map[string]string) string {
	return strings.Join(keyvalue.FormatEntries(labels), ",")
}
