package fileview

import (
	"errors"

	"allstop/internal/exec/intercept"
)

var errWriteProtected = errors.New("you do not own it or may not write to it, whereas on a node the command owns every file")

// checkWriteProtection fails if the user's machine may refuse a call with effect on e, which the node would allow.
func (e *entry) checkWriteProtection(effect intercept.Effect) error {
	if e.fact.GetIsWriteProtected() && effect&(intercept.Writes|intercept.Relinks|intercept.ChecksWriteAccess) != 0 {
		return &InputError{Path: e.path, cause: errWriteProtected}
	}
	changesParent := effect&intercept.Relinks != 0 || !e.exists() && effect&(intercept.Writes|intercept.Creates) != 0
	if changesParent && e.parent.fact.GetIsWriteProtected() {
		return &InputError{Path: e.parent.path, cause: errWriteProtected}
	}
	return nil
}
