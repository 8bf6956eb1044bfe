// Package gdbmi queries a GDB that runs beside a command, through its machine interface. That GDB has
// only a core file of the process, so no query can run or change the program.
package gdbmi

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/client/clientagent"
)

const (
	// loadTimeout bounds a command that may wait for the core file and the symbols of a large program.
	loadTimeout = 5 * time.Minute
	// valueTimeout bounds a command that reads a value. A pretty-printer can loop forever in a container that is not constructed yet.
	valueTimeout = 15 * time.Second
	// printedElementCount and printedValueSize are GDB's default limits on the characters or elements of one value, and on its bytes.
	printedElementCount, printedValueSize = 200, 64 << 10
)

// Session is one GDB. Only Close and IsClosed are safe for concurrent use.
type Session struct {
	// The cause of ctx is why the session has ended.
	ctx    context.Context
	cancel context.CancelCauseFunc
	inputs chan *pb.SessionInput
	// results delivers one record for each command.
	results chan result
}

// result is a result record after its leading "^". consoleText is what GDB has printed since the previous one.
type result struct{ record, consoleText string }

// StartSession returns at once. start needs its build, target and pid. The caller must close the session.
func StartSession(pool clientagent.SessionPool, start *pb.SessionStart) *Session {
	s := &Session{inputs: make(chan *pb.SessionInput, 1), results: make(chan result)}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	start.Kind = pb.SessionKind_SESSION_KIND_GDB
	start.Argv = []string{"--nx", "--interpreter=mi", "-ex", "set may-write-registers off", "-ex", "set may-write-memory off", "-ex", "set print object on"}
	reader, writer := io.Pipe()
	go func() {
		var stderr lastChunk
		_, err := clientagent.RunSession(s.ctx, pool, client.Session{
			Start: start, Stdout: writer, Stderr: &stderr, HandleStarted: func(context.Context) <-chan *pb.SessionInput { return s.inputs },
		})
		writer.CloseWithError(cmp.Or(err, fmt.Errorf("native variables need GDB on the machine of the command, and it has exited: %.300s", stderr)))
	}()
	go func() {
		defer reader.Close()
		s.cancel(s.readResults(reader))
	}()
	return s
}

// lastChunk is a writer that keeps the last text other than white space.
type lastChunk string

func (c *lastChunk) Write(content []byte) (int, error) {
	*c = cmp.Or(lastChunk(strings.TrimSpace(string(content))), *c)
	return len(content), nil
}

func (s *Session) readResults(reader io.Reader) error {
	lines, consoleText := bufio.NewScanner(reader), []byte(nil)
	for lines.Buffer(nil, limits.ValueSize); lines.Scan(); {
		if record, isResult := strings.CutPrefix(lines.Text(), "^"); isResult {
			select {
			case s.results <- result{record, string(consoleText)}:
			case <-s.ctx.Done():
			}
			consoleText = nil
		} else if quoted, isText := strings.CutPrefix(lines.Text(), `~"`); isText && len(consoleText) < limits.ValueSize {
			text, _, _ := parseString(quoted) // Text with an unknown escape is left out.
			consoleText = append(consoleText, text...)
		}
	}
	return lines.Err()
}

// RunCommand returns the result of the command that fmt.Sprintf forms, with its console output as the text. If ctx ends first, or GDB does not answer, so does the session.
func (s *Session) RunCommand(ctx context.Context, format string, arguments ...any) (Value, error) {
	return s.runWithTimeout(ctx, loadTimeout, format, arguments...)
}

func (s *Session) runWithTimeout(ctx context.Context, timeout time.Duration, format string, arguments ...any) (Value, error) {
	if s.IsClosed() {
		return Value{}, context.Cause(s.ctx)
	}
	s.inputs <- &pb.SessionInput{Stdin: fmt.Appendf(nil, format+"\n", arguments...)}
	select {
	case received := <-s.results:
		value, err := parseResult(received.record)
		value.Text = received.consoleText
		return value, err
	case <-time.After(timeout):
		s.cancel(fmt.Errorf("GDB has not answered within %v, as happens for a container that is not constructed yet", timeout))
	case <-ctx.Done():
		s.cancel(ctx.Err())
	case <-s.ctx.Done():
	}
	return Value{}, context.Cause(s.ctx)
}

// runWithSetting calls run while GDB's setting name has value, and then gives it defaultValue.
func (s *Session) runWithSetting(ctx context.Context, name, value, defaultValue string, run func() error) error {
	if _, err := s.RunCommand(ctx, "-gdb-set %s %s", name, value); err != nil {
		return err
	}
	runErr := run()
	_, err := s.RunCommand(ctx, "-gdb-set %s %s", name, defaultValue)
	return cmp.Or(runErr, err)
}

// IsClosed reports whether the session has ended for any reason.
func (s *Session) IsClosed() bool { return s.ctx.Err() != nil }

// Close does not wait for GDB to exit.
func (s *Session) Close() { s.cancel(errors.New("the stop has ended")) }
