package ninja

import "strings"

// ParseDepfile returns the prerequisites of all rules in a depfile, which has the syntax that GCC and Clang write for make.
func ParseDepfile(file, text string) ([]string, error) {
	var prerequisites []string
	position := Position{File: file}
	hasTarget, hasColon := false, false
	for line := range strings.Lines(text + "\n\n") {
		position.Line++
		line, isContinued := strings.CutSuffix(strings.TrimRight(line, "\r\n"), `\`)
		for line = strings.TrimLeft(line, " \t"); line != ""; line = strings.TrimLeft(line, " \t") {
			var word string
			if word, line = cutMakeWord(line); hasColon {
				prerequisites = append(prerequisites, word)
			} else {
				hasTarget, hasColon = true, strings.HasSuffix(word, ":")
			}
		}
		if !isContinued {
			if hasTarget && !hasColon {
				return nil, position.NewError("expected ':' after the targets of the depfile")
			}
			hasTarget, hasColon = false, false
		}
	}
	return prerequisites, nil
}

// cutMakeWord removes the escapes of the first word of text. Backslashes are literal unless a space, '#' or ':' follows them.
func cutMakeWord(text string) (word, rest string) {
	for {
		end := strings.IndexAny(text, " \t\\$")
		if end < 0 {
			return word + text, ""
		}
		word, text = word+text[:end], text[end:]
		after := strings.TrimLeft(text, `\`)
		switch count := len(text) - len(after); {
		case text[0] == '$':
			word, text = word+"$", strings.TrimPrefix(text[1:], "$")
		case count == 0:
			return word, text
		case strings.HasPrefix(after, " ") && count%2 == 1:
			word, text = word+text[:count/2]+" ", after[1:]
		case strings.HasPrefix(after, "#"), strings.HasPrefix(after, ":"):
			word, text = word+text[1:count+1], after[1:]
		default:
			word, text = word+text[:count], after
		}
	}
}
