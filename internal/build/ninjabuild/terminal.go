package ninjabuild

import (
	"io"
	"os"
	"regexp"
	"strings"
	"sync"
	"unicode/utf8"

	"golang.org/x/term"
)

// terminal writes status lines, which overwrite each other on a smart terminal, and the output of edges.
type terminal struct {
	writer io.Writer
	// descriptor is valid if isSmart is set.
	descriptor             int
	isSmart, supportsColor bool
	// isMidLine is set if the last write did not end its line.
	isMidLine bool
	// While a console job has the terminal, text waits in bufferedText, and the last status line in bufferedStatus.
	isLocked       bool
	bufferedText   []byte
	bufferedStatus string
}

func newTerminal(writer io.Writer) *terminal {
	t := &terminal{writer: writer}
	if file, isFile := writer.(*os.File); isFile {
		name, isSet := os.LookupEnv("TERM")
		t.descriptor = int(file.Fd())
		t.isSmart = isSet && name != "dumb" && term.IsTerminal(t.descriptor)
	}
	force, isSet := os.LookupEnv("CLICOLOR_FORCE")
	t.supportsColor = t.isSmart || isSet && force != "0"
	return t
}

func (t *terminal) writeText(text string) {
	if t.isLocked {
		t.bufferedText = append(t.bufferedText, text...)
	} else if text != "" {
		_, _ = io.WriteString(t.writer, text) // As in Ninja, a build does not depend on its output.
	}
}

func (t *terminal) printStatus(line string) {
	switch {
	case t.isLocked:
		t.bufferedStatus = line
	case t.isSmart:
		if width, _, err := term.GetSize(t.descriptor); err == nil && width > 0 {
			line = elideMiddle(line, width)
		}
		t.writeText("\r" + line + "\x1b[K")
		t.isMidLine = true
	default:
		t.writeText(line + "\n")
	}
}

// printOnNewLine first ends the present line, and only does that for an empty text.
func (t *terminal) printOnNewLine(text string) {
	if t.isLocked && t.bufferedStatus != "" {
		t.writeText(t.bufferedStatus + "\n")
		t.bufferedStatus = ""
	}
	if t.isMidLine {
		t.writeText("\n")
	}
	t.writeText(text)
	t.isMidLine = text != "" && !strings.HasSuffix(text, "\n")
}

func (t *terminal) lockConsole() {
	t.printOnNewLine("")
	t.isLocked = true
}

func (t *terminal) unlockConsole() {
	if !t.isLocked {
		return
	}
	t.isLocked = false
	if t.printOnNewLine(string(t.bufferedText)); t.bufferedStatus != "" {
		t.printStatus(t.bufferedStatus)
	}
	t.bufferedText, t.bufferedStatus = nil, ""
}

var (
	getColorPattern  = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile("^\x1b\\[[0-9;]*m") })
	getEscapePattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile("\x1b(\\[[^a-zA-Z]*[a-zA-Z]?)?") })
)

// removeEscapes removes ANSI control sequences.
func removeEscapes(text string) string {
	if !strings.Contains(text, "\x1b") {
		return text
	}
	return getEscapePattern().ReplaceAllLiteralString(text, "")
}

// elideMiddle shortens line to width characters. Color sequences have no width, and none is removed.
func elideMiddle(line string, width int) string {
	const ellipsis = "..."
	if len(line) <= width {
		return line
	}
	// forEachToken passes each character with its column, and each color sequence with -1.
	forEachToken := func(visit func(token string, column int)) (columnCount int) {
		for rest := line; rest != ""; {
			_, length := utf8.DecodeRuneInString(rest)
			column := columnCount
			if rest[0] == '\x1b' && getColorPattern().MatchString(rest) {
				length, column = len(getColorPattern().FindString(rest)), -1
			} else {
				columnCount++
			}
			visit(rest[:length], column)
			rest = rest[length:]
		}
		return columnCount
	}
	columnCount := forEachToken(func(string, int) {})
	if columnCount <= width {
		return line
	}
	keptCount := max(width-len(ellipsis), 0)
	gapStart, gapEnd := keptCount/2, columnCount-(keptCount-keptCount/2)
	var elided strings.Builder
	forEachToken(func(token string, column int) {
		if column == gapStart {
			elided.WriteString(ellipsis[:width-keptCount])
		} else if column < gapStart || column >= gapEnd {
			elided.WriteString(token)
		}
	})
	return elided.String()
}
