package testsuite

import (
	"os"
	"syscall"

	"allstop/internal/exec/command"
)

// ShareTerminal gives the CTest tests of s the controlling terminal of this process, if it has one, as ctest would. The tests then also
// get its Ctrl-C, so the terminal must belong to nothing else, such as a debugger. It must precede RunSuite.
func (s *Suite) ShareTerminal() {
	terminal, err := os.OpenFile("/dev/tty", os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	terminal.Close()
	for _, test := range s.Tests {
		test.SharesTerminal = test.Convention == command.ConventionCTest
	}
}
