// Package tracing is the agent's one use of ptrace: it holds the threads of a command, follows them and reads their registers.
package tracing
