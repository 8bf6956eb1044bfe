package terminal

import (
	"bufio"
	"fmt"
	"io"
	"testing"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"
)

func TestNoPromptFollowsTheEndOfTheInput(t *testing.T) {
	keyboard, device, err := pty.Open()
	require.NoError(t, err)
	defer keyboard.Close()
	defer device.Close()
	console := newEditingConsole(device, device, "", nil)
	readError := make(chan error, 1)
	go func() {
		_, err := console.readLine()
		fmt.Fprintln(console.getOutput(), "Detached.")
		fmt.Fprint(device, "$")
		readError <- err
	}()
	screen := bufio.NewReader(keyboard)
	_, err = screen.ReadString(')') // The prompt appears once the terminal is in raw mode.
	require.NoError(t, err)
	_, err = keyboard.WriteString("\x04")
	require.NoError(t, err)
	text, err := screen.ReadString('$')
	require.NoError(t, err)
	require.ErrorIs(t, <-readError, io.EOF)
	require.Contains(t, text, "Detached.")
	require.NotContains(t, text, prompt)
}
