package cli

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"os"
	"time"

	"golang.org/x/term"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/client"
	"allstop/internal/client/clientagent"
)

// resizePollInterval is how often the terminal's size is read. Windows has no signal for a change.
const resizePollInterval = 200 * time.Millisecond

// getTerminal returns the descriptor of stream if it is a terminal.
func getTerminal(stream any) (descriptor int, isTerminal bool) {
	file, isFile := stream.(*os.File)
	if !isFile {
		return 0, false
	}
	return int(file.Fd()), term.IsTerminal(int(file.Fd()))
}

func readTerminalSize(descriptor int) *pb.TerminalSize {
	columnCount, rowCount, _ := term.GetSize(descriptor) // Programs take 0 for an unknown size.
	return &pb.TerminalSize{RowCount: uint32(rowCount), ColumnCount: uint32(columnCount)}
}

// runInteractiveSession connects a session to this process's streams. It gets a terminal if both stdin and stdout are one.
func (app *application) runInteractiveSession(ctx context.Context, pool *client.Client, start *pb.SessionStart) error {
	stdin, isStdinTerminal := getTerminal(app.Stdin)
	stdout, isStdoutTerminal := getTerminal(app.Stdout)
	if isStdinTerminal && isStdoutTerminal {
		start.TerminalSize, start.TerminalType = readTerminalSize(stdout), cmp.Or(os.Getenv("TERM"), "xterm")
	}
	var originalState *term.State
	exitCode, err := clientagent.RunSession(ctx, pool, client.Session{Start: start, Stdout: app.Stdout, Stderr: app.Stderr,
		HandleStarted: func(ctx context.Context) <-chan *pb.SessionInput {
			input := sessionInput{ctx, make(chan *pb.SessionInput)}
			if start.TerminalSize != nil {
				originalState, _ = term.MakeRaw(stdin) // The session then echoes each line twice.
				go input.sendResizes(stdout, start.TerminalSize)
			}
			go func() {
				// Any error is the end of the input. That of a terminal is a character instead.
				if _, _ = io.Copy(input, app.Stdin); start.TerminalSize == nil {
					close(input.messages)
				}
			}()
			return input.messages
		},
	})
	if originalState != nil {
		err = cmp.Or(err, term.Restore(stdin, originalState))
	}
	if err == nil && exitCode != 0 {
		return &exitError{code: exitCode}
	}
	return err
}

// sessionInput is an io.Writer for the stdin of a session that lasts as long as ctx.
type sessionInput struct {
	ctx      context.Context
	messages chan *pb.SessionInput
}

func (i sessionInput) sendMessage(message *pb.SessionInput) {
	select {
	case i.messages <- message:
	case <-i.ctx.Done():
	}
}

func (i sessionInput) Write(content []byte) (int, error) {
	i.sendMessage(&pb.SessionInput{Stdin: bytes.Clone(content)})
	return len(content), i.ctx.Err()
}

func (i sessionInput) sendResizes(descriptor int, size *pb.TerminalSize) {
	for wakeup.SleepFor(i.ctx, resizePollInterval) {
		if current := readTerminalSize(descriptor); !proto.Equal(current, size) {
			size = current
			i.sendMessage(&pb.SessionInput{TerminalSize: size})
		}
	}
}
