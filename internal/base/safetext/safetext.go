// Package safetext makes text from build programs and commands safe to write to a terminal.
//
// Control characters, bidirectional overrides and invalid UTF-8 become visible escapes such as
// \x1b, so text cannot move the cursor, retitle a window or disguise itself. Backslashes are kept as
// they are: ordinary text is unchanged, and escaping is idempotent but not reversible.
package safetext

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// EscapeLine returns text as one line, in which a newline appears as \n.
func EscapeLine(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return isUnsafe(r) || r == utf8.RuneError }) {
		return text
	}
	var escaped strings.Builder
	for text != "" {
		r, size := utf8.DecodeRuneInString(text)
		switch {
		case r == '\n':
			escaped.WriteString(`\n`)
		case r == '\r':
			escaped.WriteString(`\r`)
		case size == 1 && (r == utf8.RuneError || isUnsafe(r)):
			fmt.Fprintf(&escaped, `\x%02x`, text[0])
		case isUnsafe(r):
			fmt.Fprintf(&escaped, `\u%04x`, r)
		default:
			escaped.WriteString(text[:size])
		}
		text = text[size:]
	}
	return escaped.String()
}

// EscapeLines is EscapeLine for text whose line breaks, LF or CRLF, are kept as LF.
func EscapeLines(text string) string {
	lines := strings.Split(strings.ReplaceAll(text, "\r\n", "\n"), "\n")
	for index, line := range lines {
		lines[index] = EscapeLine(line)
	}
	return strings.Join(lines, "\n")
}

// EscapeJSON returns an equivalent JSON document without the unsafe characters that JSON allows in strings.
func EscapeJSON(document []byte) []byte {
	var escaped []byte
	for {
		index := bytes.IndexFunc(document, func(r rune) bool { return r > ' ' && isUnsafe(r) })
		if index < 0 {
			return append(escaped, document...)
		}
		r, size := utf8.DecodeRune(document[index:])
		escaped = fmt.Appendf(append(escaped, document[:index]...), `\u%04x`, r)
		document = document[index+size:]
	}
}

func isUnsafe(r rune) bool {
	if r < utf8.RuneSelf {
		return r != '\t' && unicode.IsControl(r)
	}
	return unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

var plainWordPattern = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// QuoteWords returns a line from which a POSIX shell reads words.
func QuoteWords(words []string) string {
	quoted := slices.Clone(words)
	for index, word := range words {
		if !plainWordPattern.MatchString(word) {
			quoted[index] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(quoted, " ")
}
