package backtrace

import "regexp"

// WorkDirectory is the working directory of an isolated command.
const WorkDirectory = "/allstop/work"

// workDirectoryPattern matches the working directory of a command, with and without isolation.
var workDirectoryPattern = regexp.MustCompile(`^(/allstop|/tmp/allstop-commands-\d+/[^/]+)/work/`)

// TrimWorkDirectory returns the name that a source file had among the inputs of its compiler.
func TrimWorkDirectory(file string) string {
	return workDirectoryPattern.ReplaceAllString(file, "")
}
