package remotemake

import "fmt"

// inputReadExitCode is that of a script from guardStandardInput whose command has succeeded, and has read its standard input.
const inputReadExitCode = 113

// guardStandardInput returns a script that gives command one line as its standard input, and fails if that line is gone afterwards.
// A node lacks the real input, and a failed run is neither cached nor installed.
func guardStandardInput(command string) string {
	return fmt.Sprintf("{ %s && { read -r line || exit %d; }; } <<'END'\n\nEND", command, inputReadExitCode)
}
