package safetext

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func TestEscapeLine(t *testing.T) {
	for text, expected := range map[string]string{
		"plain\ttext, é, 日本, \\n, \ufffd": "plain\ttext, é, 日本, \\n, \ufffd",
		"a\r\nb":                          `a\r\nb`,
		"\x1b]0;title\a\x7f":              `\x1b]0;title\x07\x7f`,
		"\u009b31m \x9b":                  `\u009b31m \x9b`,
		"\u202e \u2028":                   `\u202e \u2028`,
	} {
		require.Equal(t, expected, EscapeLine(text))
	}
}

func TestEscapeLinesKeepsLineBreaks(t *testing.T) {
	require.Equal(t, "a\nb\\rc\n", EscapeLines("a\r\nb\rc\n"))
}

func FuzzEscape(f *testing.F) {
	f.Add("\x1b[2J\u009b\xff\n\u202e\x7f")
	f.Fuzz(func(t *testing.T, text string) {
		isControl := func(r rune) bool { return r != '\t' && unicode.IsControl(r) }
		line := EscapeLine(text)
		require.True(t, utf8.ValidString(line))
		require.False(t, strings.ContainsFunc(line, isControl))
		require.Equal(t, line, EscapeLine(line))

		document, err := json.Marshal(text)
		require.NoError(t, err)
		escaped := EscapeJSON(document)
		require.False(t, strings.ContainsFunc(string(escaped), isControl))
		require.JSONEq(t, string(document), string(escaped))
	})
}
