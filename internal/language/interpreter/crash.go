package interpreter

import (
	"strings"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// DescribeCrash returns cause and the output of command so far, which has the message of an assert or the report of a sanitizer.
func DescribeCrash(cause string, command *pb.RecordedCommand) string {
	output := ShortenText(string(command.Stdout)+string(command.Stderr), limits.DiagnosticSize/2)
	return strings.ToValidUTF8(strings.TrimSpace(cause+"\n"+output), "\uFFFD")
}
