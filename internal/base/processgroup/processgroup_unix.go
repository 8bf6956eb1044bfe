//go:build unix

// Package processgroup starts a process as the leader of a new group, and signals that group.
package processgroup

import "syscall"

// NewAttributes returns the attributes of such a process.
func NewAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// SendSignal signals every process in the group of leader.
func SendSignal(leader int, signal syscall.Signal) error { return syscall.Kill(-leader, signal) }

// continueProcess resumes the child pid if job control has stopped it.
func continueProcess(pid int) { _ = syscall.Kill(pid, syscall.SIGCONT) } // A child exists until it is reaped.
