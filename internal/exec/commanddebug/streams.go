package commanddebug

import (
	"errors"
	"os"

	"github.com/creack/pty"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

// streams are the three pipes, or the terminal, of a session's program.
type streams struct {
	// input and outputs are the agent's ends. outputs holds stdout, and stderr unless there is a terminal.
	input   *os.File
	outputs []*os.File
	program *command.Session
}

// openStreams sets the streams of program to a terminal, or to pipes if size is nil. The caller closes them also after an error.
func openStreams(program *command.Session, size *pb.TerminalSize) (*streams, error) {
	s := &streams{program: program}
	if size != nil {
		controller, terminal, err := pty.Open()
		if err != nil {
			return s, err
		}
		s.input, s.outputs = controller, []*os.File{controller}
		program.Stdin, program.Stdout, program.Stderr, program.IsTerminal = terminal, terminal, terminal, true
		return s, s.resizeTerminal(size)
	}
	var failures [3]error
	s.outputs = make([]*os.File, 2)
	program.Stdin, s.input, failures[0] = os.Pipe()
	s.outputs[0], program.Stdout, failures[1] = os.Pipe()
	s.outputs[1], program.Stderr, failures[2] = os.Pipe()
	return s, errors.Join(failures[:]...)
}

func (s *streams) resizeTerminal(size *pb.TerminalSize) error {
	return pty.Setsize(s.input, &pty.Winsize{Rows: uint16(size.RowCount), Cols: uint16(size.ColumnCount)})
}

// forwardInput returns when receive fails. It ignores errors of the streams, because a program need not read its input.
func (s *streams) forwardInput(receive func() (*pb.SessionInput, error)) {
	if !s.program.IsTerminal {
		defer s.input.Close()
	}
	for {
		input, err := receive()
		if err != nil {
			return
		}
		if input.TerminalSize != nil {
			_ = s.resizeTerminal(input.TerminalSize)
		}
		_, _ = s.input.Write(input.Stdin)
	}
}

func (s *streams) closeProgramEnds() {
	for _, file := range []*os.File{s.program.Stdin, s.program.Stdout, s.program.Stderr} {
		file.Close()
	}
}

func (s *streams) close() {
	s.closeProgramEnds()
	for _, file := range append(s.outputs, s.input) {
		file.Close()
	}
}
