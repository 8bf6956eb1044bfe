package commandclassifier

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// PatternFileName is the name of a file with one pattern on each line.
const PatternFileName = ".allstopremote"

// ReadPatterns returns the patterns of the file PatternFileName in each of directories that has one.
// It skips blank lines and those that begin with #. A pattern that begins with ./ or ../ is relative to its file.
func ReadPatterns(directories ...string) (patterns []string, err error) {
	for _, directory := range directories {
		file := path.Join(directory, PatternFileName)
		content, err := os.ReadFile(file)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		// PowerShell's redirection writes UTF-16. The decoder replaces invalid input, and does not fail.
		text, _, _ := transform.String(unicode.BOMOverride(transform.Nop), string(content))
		for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n") {
			if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
				continue
			}
			if err := validatePattern(line); err != nil {
				return nil, fmt.Errorf("%s:%d: %w", file, index+1, err)
			}
			if hasAnyPrefix(line, "./", "../") {
				line = path.Join(escapePattern(directory), line)
			}
			patterns = append(patterns, line)
		}
	}
	return patterns, nil
}

func validatePattern(pattern string) error {
	if pattern == "" || !doublestar.ValidatePattern(pattern) {
		return fmt.Errorf("the pattern %q of a remote program is not a valid glob", pattern)
	}
	return nil
}

var patternEscaper = strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`, "{", `\{`)

func escapePattern(name string) string { return patternEscaper.Replace(name) }

// matchesPattern reports whether a pattern matches program as the command spells it, its absolute path, or the last components of that.
func (a *analysis) matchesPattern(program, absolutePath string) bool {
	return slices.ContainsFunc(a.patterns, func(pattern string) bool {
		if doublestar.MatchUnvalidated(pattern, program) {
			return true
		}
		if !hasAnyPrefix(pattern, "/", "./", "../") {
			return doublestar.MatchUnvalidated("/**/"+pattern, absolutePath)
		}
		if !path.IsAbs(pattern) {
			pattern = path.Join(escapePattern(a.directory), pattern)
		}
		return doublestar.MatchUnvalidated(pattern, absolutePath)
	})
}
