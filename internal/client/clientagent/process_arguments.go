package clientagent

import (
	"os"
	"slices"
	"strings"
)

// withheldArgument replaces an argument that may quote a file which the client does not send.
const withheldArgument = "(withheld)"

// redactArguments applies the policy for output to the argv of one of the command's processes. It keeps the name of the program,
// and the text of the command line, which the pool has in any case.
func (c *localCommand) redactArguments(argv []string) []string {
	commandLine, redacted := strings.Join(c.argv, " "), slices.Clone(argv)
	for index, argument := range argv {
		if !strings.Contains(commandLine, argument) && (index > 0 || !isProgramName(argument)) {
			redacted[index] = withheldArgument
		}
	}
	if slices.Equal(redacted, argv) || !c.isWithheld([]byte(strings.Join(argv, "\n"))) {
		return argv
	}
	return redacted
}

// isProgramName returns false for a process title, which may hold all arguments.
func isProgramName(text string) bool {
	_, err := os.Stat(text)
	return err == nil || !strings.ContainsAny(text, " \n")
}
