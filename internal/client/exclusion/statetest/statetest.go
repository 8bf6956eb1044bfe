// Package statetest keeps the shared records of tests out of the user's state directory.
package statetest

import (
	"os"
	"testing"
)

// RunTests runs the tests of m with a temporary XDG_STATE_HOME.
func RunTests(m *testing.M) {
	directory, err := os.MkdirTemp("", "allstop-state-")
	if err == nil {
		err = os.Setenv("XDG_STATE_HOME", directory)
	}
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	m.Run()
}
