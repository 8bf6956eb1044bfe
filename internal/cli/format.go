package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"strings"
	"text/tabwriter"
	"time"

	"allstop/internal/base/safetext"
)

// writeJSON writes value as one line.
func writeJSON(writer io.Writer, value any) error {
	var document bytes.Buffer
	encoder := json.NewEncoder(&document)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	_, err := writer.Write(safetext.EscapeJSON(document.Bytes()))
	return err
}

// writeText writes text, which may come from a build, and ends it with one newline.
func writeText(writer io.Writer, text string) error {
	_, err := fmt.Fprintln(writer, strings.TrimRight(safetext.EscapeLines(text), "\n"))
	return err
}

// writeTable writes rows in aligned columns. The first row is the header.
func writeTable(writer io.Writer, rows [][]string) error {
	var aligned strings.Builder
	table := tabwriter.NewWriter(&aligned, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for _, cell := range row {
			fmt.Fprint(table, strings.ReplaceAll(safetext.EscapeLine(cell), "\t", " "), "\t")
		}
		fmt.Fprintln(table)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	for line := range strings.Lines(aligned.String()) {
		if _, err := fmt.Fprintln(writer, strings.TrimRight(line, " \n")); err != nil {
			return err
		}
	}
	return nil
}

func formatDuration(duration time.Duration) string {
	if duration < 10*time.Second {
		return fmt.Sprintf("%.1fs", max(duration, 0).Seconds())
	}
	return duration.Round(time.Second).String()
}

var shellWordPattern = regexp.MustCompile(`^[\w./-]+$`)

// quoteForShell returns text as one word of a POSIX shell.
func quoteForShell(text string) string {
	if shellWordPattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
