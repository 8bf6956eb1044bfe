package fileview

import (
	"errors"

	"allstop/internal/exec/intercept"
)

// errUncheckedTerminal describes a call that kernel.pty.max can refuse unnoticed, since the node reads only the result of an open for writing.
var errUncheckedTerminal = errors.New("it opens a pseudo-terminal only for reading")

// checkTerminalUse returns an error if a call with effect on e, which may be nil, must be made on the client.
func (s *Session) checkTerminalUse(e *entry, effect intercept.Effect) error {
	if e == nil || e.path != "/dev/ptmx" && e.path != "/dev/pts/ptmx" || effect&(intercept.Reads|intercept.Writes) != intercept.Reads {
		return nil
	}
	if s.recordSideEffect(errUncheckedTerminal.Error()); s.tracer == nil {
		return nil
	}
	return errUncheckedTerminal
}
