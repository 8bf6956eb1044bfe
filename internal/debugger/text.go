package debugger

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// EscapeLine makes a user's text safe for one line of a terminal: control characters and
// invalid UTF-8 become escape sequences.
func EscapeLine(text string) string {
	return escapeControls(text, "")
}

// EscapeText is EscapeLine for text of several lines: it keeps newlines and tabs.
func EscapeText(text string) string {
	return escapeControls(text, "\n\t")
}

func escapeControls(text, preserved string) string {
	var escaped strings.Builder
	escaped.Grow(len(text))
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		isInvalid := character == utf8.RuneError && size == 1
		isControl := unicode.IsControl(character) || unicode.Is(unicode.Bidi_Control, character)
		if isInvalid || isControl && !strings.ContainsRune(preserved, character) {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		} else {
			escaped.WriteString(text[:size])
		}
		text = text[size:]
	}
	return escaped.String()
}

// FormatCount returns a count with its noun: "1 thread", "3,712 threads".
func FormatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return formatNumber(count) + " " + noun
}

func formatNumber(number int) string {
	if number < 1000 {
		return strconv.Itoa(number)
	}
	return fmt.Sprintf("%s,%03d", formatNumber(number/1000), number%1000)
}

// joinSample formats the first limit elements and counts the rest: "a, b and 7 more".
func joinSample[Element any](elements []Element, limit int, format func(Element) string) string {
	var texts []string
	for _, element := range elements[:min(limit, len(elements))] {
		texts = append(texts, format(element))
	}
	sample := strings.Join(texts, ", ")
	if len(elements) > limit {
		sample += " and " + formatNumber(len(elements)-limit) + " more"
	}
	return sample
}
