//go:build linux

package harness

import (
	"os"
	"syscall"

	"github.com/stretchr/testify/require"
)

// BeginDeparture sends the node SIGTERM.
func (d *Daemon) BeginDeparture() { d.SendSignal(syscall.SIGTERM) }

// WaitForExit returns once the daemon has exited by itself, with code 0.
func (d *Daemon) WaitForExit() {
	command := d.command
	d.command = nil
	require.NoError(d.t, command.Wait())
}

// WaitForExitCode returns once the daemon has exited by itself.
func (d *Daemon) WaitForExitCode() int {
	command := d.command
	d.command = nil
	_ = command.Wait() // The exit code tells.
	return command.ProcessState.ExitCode()
}

// ReadLog returns the log of all runs of the daemon.
func (d *Daemon) ReadLog() string {
	content, err := os.ReadFile(d.logPath)
	require.NoError(d.t, err)
	return string(content)
}

// LeavePool ends each of nodes with SIGTERM, all at once, and requires a complete handover of each.
func LeavePool(nodes ...*Daemon) {
	for _, node := range nodes {
		node.BeginDeparture()
	}
	for _, node := range nodes {
		node.WaitForExit()
		require.NotContains(node.t, node.ReadLog(), "exiting without a complete handover")
	}
}
