//go:build !unix

package processgroup

import (
	"errors"
	"syscall"
)

// ContinueSignal is 0, because this system has no job control.
const ContinueSignal syscall.Signal = 0

// NewAttributes returns nil, because this system has no process groups.
func NewAttributes() *syscall.SysProcAttr { return nil }

// NewSessionAttributes returns nil.
func NewSessionAttributes() *syscall.SysProcAttr { return nil }

// NewMemberAttributes returns nil.
func NewMemberAttributes(int) *syscall.SysProcAttr { return nil }

// SendSignal fails.
func SendSignal(int, syscall.Signal) error { return errors.ErrUnsupported }
