//go:build unix

// Package processgroup starts a process as the leader of a new group, and signals that group.
package processgroup

import "syscall"

// ContinueSignal resumes a stopped process.
const ContinueSignal = syscall.SIGCONT

// NewAttributes returns the attributes of such a process.
func NewAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// NewSessionAttributes returns the attributes of a process that also leads a new session, which has no controlling terminal.
func NewSessionAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

// NewMemberAttributes returns the attributes of a process that joins the group of leader.
func NewMemberAttributes(leader int) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pgid: leader}
}

// SendSignal signals every process in the group of leader.
func SendSignal(leader int, signal syscall.Signal) error { return syscall.Kill(-leader, signal) }
