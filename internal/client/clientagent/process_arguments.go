package clientagent

import (
	"os"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
)

// withheldArgument replaces an argument that may quote a file which the client does not send.
const withheldArgument = "(withheld)"

// redactArguments applies the policy for output to the argv of each of the command's processes. It keeps the name of the program,
// and the text of the command line, which the pool has in any case.
func (c *localCommand) redactArguments(processes []*pb.NativeProcess) []*pb.NativeProcess {
	commandLine, redacted := strings.Join(c.argv, " "), make([]*pb.NativeProcess, 0, len(processes))
	var checkedArguments []string
	for _, process := range processes {
		clone := proto.CloneOf(process)
		for index, argument := range process.Argv {
			if !strings.Contains(commandLine, argument) && (index > 0 || !isProgramName(argument)) {
				clone.Argv[index] = withheldArgument
			}
		}
		if redacted = append(redacted, clone); !slices.Equal(clone.Argv, process.Argv) {
			checkedArguments = append(checkedArguments, process.Argv...)
		}
	}
	// Each call of isWithheld may scan the whole project.
	if checkedArguments == nil || !c.isWithheld([]byte(strings.Join(checkedArguments, "\n"))) {
		return processes
	}
	return redacted
}

// isProgramName returns false for a process title, which may hold all arguments.
func isProgramName(text string) bool {
	_, err := os.Stat(text)
	return err == nil || !strings.ContainsAny(text, " \n")
}
