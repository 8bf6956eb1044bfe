package terminal

import (
	"os"
	"path/filepath"
	"strings"
)

const historyLimit = 1000

// history holds the last command lines, oldest first. Its file is plain text, one command a line.
// The history is a convenience, so errors of that file are ignored.
type history struct {
	path  string
	lines []string
}

func loadHistory(path string) *history {
	content, _ := os.ReadFile(path)
	return &history{path: path, lines: strings.FieldsFunc(string(content), func(r rune) bool { return r == '\n' })}
}

func (h *history) addLine(line string) {
	if strings.TrimSpace(line) == "" || len(h.lines) > 0 && h.lines[len(h.lines)-1] == line {
		return
	}
	h.lines = append(h.lines[max(len(h.lines)+1-historyLimit, 0):], line)
	if h.path != "" && os.MkdirAll(filepath.Dir(h.path), 0o700) == nil {
		_ = os.WriteFile(h.path, []byte(strings.Join(h.lines, "\n")+"\n"), 0o600)
	}
}

// editorHistory implements term.History. It ignores Add, which the editor also calls for a cancelled line.
type editorHistory struct{ *history }

func (editorHistory) Add(string)            {}
func (h editorHistory) Len() int            { return len(h.lines) }
func (h editorHistory) At(index int) string { return h.lines[len(h.lines)-1-index] }
