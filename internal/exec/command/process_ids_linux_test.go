package command

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The first round runs on new supervisors, and the later ones reuse them.
func TestFirstProcessIDIsConstant(t *testing.T) {
	const commandCount, roundCount = 8, 3
	group := newTestRunner(t, Config{Slots: commandCount}).NewGroup("build")
	for range roundCount {
		var commands []*Command
		for range commandCount {
			commands = append(commands, startScript(t, group, "echo $$"))
		}
		for _, command := range commands {
			require.Equal(t, "100\n", waitForSuccess(t, command))
			command.Close()
		}
	}
}
