package kernel

import (
	"path/filepath"
	"regexp"
	"strings"
)

// CorePattern is the host's kernel.core_pattern, which no namespace can override.
type CorePattern string

// CorePatternPath is a variable so that tests can use another pattern without changing the host's.
var CorePatternPath = "/proc/sys/kernel/core_pattern"

// ReadCorePattern returns an empty pattern if the host does not show it.
func ReadCorePattern() CorePattern {
	content, _ := ReadFile(CorePatternPath)
	return CorePattern(strings.TrimSuffix(string(content), "\n"))
}

// IsForwarded reports whether the pattern names no file, but a program or a socket.
func (p CorePattern) IsForwarded() bool { return p == "" || p[0] == '|' || p[0] == '@' }

// IsPrivate reports whether the kernel writes core files into a command's own directory. A core
// file elsewhere would expose the command's memory to the host's other users.
func (p CorePattern) IsPrivate(isIsolated bool) bool {
	directory := filepath.Dir(string(p))
	return !p.IsForwarded() && (directory == "." || isIsolated && (directory == "/tmp" || directory == "/var/tmp"))
}

// CompileName returns a regular expression that matches the base names of the core files.
func (p CorePattern) CompileName() *regexp.Regexp {
	name := regexp.QuoteMeta(strings.ToValidUTF8(filepath.Base(string(p)), "%."))
	return regexp.MustCompile("(?s)^" + regexp.MustCompile(`%\\?.`).ReplaceAllString(name, ".*") + `(\.\d+)?$`)
}

// GetPath returns the file that an isolated command's crash would replace, or "".
func (p CorePattern) GetPath(workPath string) string {
	if !p.IsPrivate(true) {
		return ""
	}
	return filepath.Join(workPath, string(p))
}
