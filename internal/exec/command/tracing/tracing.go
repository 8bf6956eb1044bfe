// Package tracing makes all of the agent's ptrace calls: it stops the threads of a
// command, follows their events and reads their registers.
package tracing
