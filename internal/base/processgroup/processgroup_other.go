//go:build !unix

package processgroup

import (
	"errors"
	"syscall"
)

// NewAttributes returns nil, because this system has no process groups.
func NewAttributes() *syscall.SysProcAttr { return nil }

// SendSignal fails.
func SendSignal(int, syscall.Signal) error { return errors.ErrUnsupported }

func continueProcess(int) {}
