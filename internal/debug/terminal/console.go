package terminal

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"golang.org/x/term"

	"allstop/internal/base/safetext"
)

const prompt = "(allstop) "

// console is the source of commands and the destination of output. Output is allowed during readLine.
type console interface {
	// readLine returns io.EOF at the end of the input. An empty line repeats the last command.
	readLine() (string, error)
	// echoLine shows a line from readLine, if the user has not seen it.
	echoLine(line string)
	getOutput() io.Writer
	getErrorOutput() io.Writer
	close()
}

// completer returns the candidates that can replace line[start:].
type completer = func(line string) (start int, candidates []string)

func newConsole(options Options, complete completer) console {
	input, isInputFile := options.Input.(*os.File)
	output, isOutputFile := options.Output.(*os.File)
	if isInputFile && isOutputFile && term.IsTerminal(int(input.Fd())) && term.IsTerminal(int(output.Fd())) {
		return newEditingConsole(input, output, options.HistoryPath, complete)
	}
	return &scriptConsole{scanner: bufio.NewScanner(options.Input), output: options.Output, errorOutput: options.ErrorOutput}
}

// scriptConsole reads a script, without its empty lines and comments. Its output reads as a transcript.
type scriptConsole struct {
	scanner             *bufio.Scanner
	output, errorOutput io.Writer
}

func (c *scriptConsole) readLine() (string, error) {
	for c.scanner.Scan() {
		if line := strings.TrimSpace(strings.TrimPrefix(c.scanner.Text(), "\ufeff")); line != "" && !strings.HasPrefix(line, "#") {
			return line, nil
		}
	}
	if err := c.scanner.Err(); err != nil {
		return "", fmt.Errorf("read a command of at most %d bytes: %w", bufio.MaxScanTokenSize, err)
	}
	return "", io.EOF
}

func (c *scriptConsole) echoLine(line string) {
	if line != "" {
		fmt.Fprintln(c.output, prompt+safetext.EscapeLine(line))
	}
}

func (c *scriptConsole) getOutput() io.Writer      { return c.output }
func (c *scriptConsole) getErrorOutput() io.Writer { return c.errorOutput }
func (c *scriptConsole) close()                    {}

// editingConsole has line editing, history and completion. The terminal is in raw mode only during
// readLine, so that Ctrl-C raises SIGINT while a command runs.
type editingConsole struct {
	input, output *os.File
	editor        *term.Terminal
	history       *history
	// isCancelled is set if Ctrl-C ended the line being read.
	isCancelled bool

	modeMutex sync.Mutex
	// cookedState is nil unless the terminal is in raw mode.
	cookedState *term.State
}

func newEditingConsole(input, output *os.File, historyPath string, complete completer) *editingConsole {
	c := &editingConsole{input: input, output: output, history: loadHistory(historyPath)}
	c.editor = term.NewTerminal(c, prompt)
	c.editor.History = editorHistory{c.history}
	c.editor.AutoCompleteCallback = func(line string, cursor int, key rune) (string, int, bool) {
		if key != '\t' {
			return "", 0, false
		}
		start, candidates := complete(line[:cursor])
		prefix := line[:cursor]
		if completed := line[:start] + findCommonPrefix(candidates); len(completed) > len(prefix) {
			prefix = completed
		} else if len(candidates) > 1 {
			fmt.Fprintln(c.editor, safetext.EscapeLine(strings.Join(candidates, "  ")))
		}
		return prefix + line[cursor:], len(prefix), true
	}
	return c
}

// Read turns Ctrl-C into Enter, because the editor would report it as the end of the input.
func (c *editingConsole) Read(buffer []byte) (int, error) {
	const keyCtrlC = 3
	// Single bytes leave what the user typed ahead in the terminal, not in the editor.
	count, err := c.input.Read(buffer[:1])
	if count == 1 && buffer[0] == keyCtrlC {
		buffer[0], c.isCancelled = '\r', true
	}
	return count, err
}

func (c *editingConsole) Write(buffer []byte) (int, error) { return c.output.Write(buffer) }

func (c *editingConsole) readLine() (string, error) {
	if err := c.enterRawMode(); err != nil {
		return "", err
	}
	defer c.close()
	for {
		if width, height, err := term.GetSize(int(c.output.Fd())); err == nil && width > 0 {
			_ = c.editor.SetSize(width, height)
		}
		c.isCancelled = false
		line, err := c.editor.ReadLine()
		if errors.Is(err, io.EOF) {
			fmt.Fprint(c.output, "quit\r\n")
			// The editor still regards the line as open, and repeats the prompt after any output.
			c.editor.SetPrompt("")
		}
		if err != nil {
			return "", err
		}
		if !c.isCancelled {
			c.history.addLine(line)
			return line, nil
		}
		fmt.Fprintln(c.editor, "Quit")
	}
}

func (c *editingConsole) enterRawMode() (err error) {
	c.modeMutex.Lock()
	defer c.modeMutex.Unlock()
	c.cookedState, err = term.MakeRaw(int(c.input.Fd()))
	return err
}

func (c *editingConsole) echoLine(string)           {}
func (c *editingConsole) getOutput() io.Writer      { return c.editor }
func (c *editingConsole) getErrorOutput() io.Writer { return c.editor }

// close leaves raw mode.
func (c *editingConsole) close() {
	c.modeMutex.Lock()
	defer c.modeMutex.Unlock()
	if c.cookedState != nil {
		_ = term.Restore(int(c.input.Fd()), c.cookedState)
		c.cookedState = nil
	}
}

func findCommonPrefix(words []string) string {
	if len(words) == 0 {
		return ""
	}
	prefix := []rune(words[0])
	for _, word := range words[1:] {
		for !strings.HasPrefix(word, string(prefix)) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return string(prefix)
}
