package workspace

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	gitIgnoreName     = ".gitignore"
	allstopIgnoreName = ".allstopignore"
)

// ignoreFile tells where rules come from.
type ignoreFile struct {
	// prefix is the path from the workspace to the file's directory. For a file above the workspace,
	// outerPrefix is the path from that directory to the workspace. Each is empty or ends in a slash.
	prefix, outerPrefix string
	isAllstop           bool
	// isHiddenFromGit is true for a file that Git cannot read: one in UTF-16, or whose lines end in CR alone.
	isHiddenFromGit bool
}

// ignoreRule is one line of an ignore file, with the semantics of gitignore(5).
type ignoreRule struct {
	*ignoreFile
	// pattern matches the path from the file's directory if isAnchored, and otherwise the last element.
	pattern         pattern
	isAnchored      bool
	isNegated       bool
	isDirectoryOnly bool
	// admitsCredential is true for a negation in .allstopignore that has no wildcard.
	admitsCredential bool
}

// readIgnoreFile follows links, also out of the workspace: the content only selects files.
func readIgnoreFile(filePath string, origin ignoreFile) ([]ignoreRule, error) {
	content, err := readRegularFile(os.OpenFile(filePath, readFlags, 0))
	if err != nil {
		return nil, fmt.Errorf("read ignore file: %w", err)
	}
	if origin.isAllstop {
		if err := checkEncoding(string(content)); err != nil {
			// The other rules still exclude the targets of their links.
			return parseIgnoreFile(origin, string(content)), fmt.Errorf("%s: %w; save the file as UTF-8", filePath, err)
		}
	}
	return parseIgnoreFile(origin, string(content)), nil
}

// decodeText converts UTF-16, which PowerShell's redirection writes, and removes a BOM.
func decodeText(content string) string {
	content, _, _ = transform.String(unicode.BOMOverride(transform.Nop), content) // The decoder replaces invalid input.
	return content
}

// checkEncoding fails if a rule in content would not match the names that its author has written.
func checkEncoding(content string) error {
	if offset := findLineOutsideUTF16(content); offset >= 0 {
		return fmt.Errorf("the line at byte offset %d may not be in UTF-16 like the file's start", offset)
	}
	for index, line := range strings.Split(decodeText(content), "\n") {
		if strings.Contains(line, "\x00") || !strings.HasPrefix(line, "#") && (!utf8.ValidString(line) || strings.ContainsRune(line, utf8.RuneError)) {
			return fmt.Errorf("line %d has a NUL byte or is not valid UTF-8", index+1)
		}
	}
	return nil
}

// findLineOutsideUTF16 returns the byte offset of the first line of a file in UTF-16 that is also a line of text in an 8-bit encoding, or -1.
// Pairs of such bytes are valid UTF-16, so the decoder does not notice them. Any ASCII character in UTF-16, also the newline, has a NUL byte.
func findLineOutsideUTF16(content string) int {
	isLittleEndian := strings.HasPrefix(content, "\xff\xfe")
	if !isLittleEndian && !strings.HasPrefix(content, "\xfe\xff") {
		return -1
	}
	const unitSize = 2
	isControl := func(character rune) bool { return character < ' ' && character != '\t' && character != '\r' }
	for start := unitSize; start < len(content); {
		line, rest, _ := strings.Cut(content[start:], "\n")
		hasWideNewline := isLittleEndian && strings.HasPrefix(rest, "\x00")
		if hasWideNewline {
			rest = rest[1:]
		}
		if !strings.ContainsFunc(line, isControl) && (!hasWideNewline || (start+len(line))%unitSize != 0) {
			return start
		}
		start = len(content) - len(rest)
	}
	return -1
}

// readOuterRules returns the rules of the checkout at checkoutRoot that are not in directory or below it.
// prefix is the path from the workspace to directory. globalPath is that of the global excludes, or empty.
func readOuterRules(checkoutRoot, directory, prefix, globalPath string) (rules []ignoreRule, err error) {
	excludePath, err := findExcludeFile(checkoutRoot)
	if err != nil {
		return nil, err
	}
	addFile := func(base, filePath string) {
		relative, _ := filepath.Rel(base, directory) // Both are absolute.
		origin := ignoreFile{prefix: prefix, outerPrefix: getPrefix(filepath.ToSlash(relative))}
		fileRules, readErr := readIgnoreFile(filePath, origin)
		if !errors.Is(readErr, fs.ErrNotExist) && !errors.Is(readErr, syscall.ENOTDIR) {
			rules, err = slices.Concat(fileRules, rules), errors.Join(err, readErr)
		}
	}
	for base := directory; base != checkoutRoot; {
		base = filepath.Dir(base)
		addFile(base, filepath.Join(base, gitIgnoreName))
	}
	addFile(checkoutRoot, excludePath)
	// Git skips global excludes that it cannot read, such as /dev/null.
	if info, statErr := os.Stat(globalPath); statErr == nil && info.Mode().IsRegular() {
		addFile(checkoutRoot, globalPath)
	}
	return rules, err
}

// getPrefix returns what the paths below directory start with.
func getPrefix(directory string) string { return strings.TrimPrefix(directory+"/", "./") }

// parseIgnoreFile returns the rules in content. Like Git, it skips invalid patterns.
func parseIgnoreFile(origin ignoreFile, content string) []ignoreRule {
	origin.isHiddenFromGit = strings.HasPrefix(content, "\xff\xfe") || strings.HasPrefix(content, "\xfe\xff")
	if content = decodeText(content); origin.isAllstop {
		// An appended file brings its own BOM.
		content = strings.ReplaceAll(content, "\n\ufeff", "\n")
	}
	// In a file with LF, a CR may be part of a name, such as macOS's "Icon\r".
	if !strings.Contains(content, "\n") && strings.Contains(strings.TrimRight(content, "\r"), "\r") {
		origin.isHiddenFromGit, content = true, strings.ReplaceAll(content, "\r", "\n")
	}
	var rules []ignoreRule
	for line := range strings.SplitSeq(content, "\n") {
		text := trimTrailingSpaces(strings.TrimSuffix(line, "\r"))
		if strings.HasPrefix(text, "#") {
			continue
		}
		rule := ignoreRule{ignoreFile: &origin}
		text, rule.isNegated = strings.CutPrefix(text, "!")
		text, rule.isDirectoryOnly = strings.CutSuffix(text, "/")
		rule.isAnchored = strings.Contains(text, "/")
		rule.admitsCredential = rule.isNegated && origin.isAllstop && !strings.ContainsAny(text, "*?[")
		if rule.pattern = compilePattern(strings.TrimPrefix(text, "/")); rule.pattern != nil {
			rules = append(rules, rule)
		}
	}
	return rules
}

// trimTrailingSpaces keeps a space that a backslash escapes.
func trimTrailingSpaces(line string) string {
	trimmed := strings.TrimRight(line, " ")
	if backslashCount := len(trimmed) - len(strings.TrimRight(trimmed, `\`)); backslashCount%2 == 1 && trimmed != line {
		return trimmed + " "
	}
	return trimmed
}

// findRules returns the last of rules that matches entryPath, and the last such rule of an
// .allstopignore. Either may be nil. The rules come from the ancestors of entryPath.
func findRules(rules []ignoreRule, entryPath string, isDirectory bool) (last, lastAllstop *ignoreRule) {
	name := path.Base(entryPath)
	for index := len(rules) - 1; index >= 0; index-- {
		rule := &rules[index]
		if last != nil && !rule.isAllstop || rule.isDirectoryOnly && !isDirectory {
			continue
		}
		subject := name
		if rule.isAnchored {
			subject = rule.outerPrefix + entryPath[len(rule.prefix):]
		}
		if !rule.pattern.matchText(subject) {
			continue
		}
		if last == nil {
			last = rule
		}
		if rule.isAllstop {
			return last, rule
		}
	}
	return last, nil
}
