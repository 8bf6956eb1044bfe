package actioncache

import (
	"path"
	"strings"
	"unicode"
)

// RemoveShell returns the words of a compiler's call if argv only has a shell run that call, and otherwise argv.
// The shell would add a tenth to the time of a small compilation.
func RemoveShell(argv []string) []string {
	// Unlike a shell, the parser takes a carriage return for a space.
	if !isShellCall(argv) || strings.ContainsFunc(argv[2], unicode.IsControl) {
		return argv
	}
	if calls := parseCalls(argv[2]); len(calls) == 1 && toolPattern.MatchString(path.Base(calls[0][0])) {
		return calls[0]
	}
	return argv
}

func isShellCall(argv []string) bool {
	return len(argv) == 3 && argv[0] == "/bin/sh" && argv[1] == "-c"
}
