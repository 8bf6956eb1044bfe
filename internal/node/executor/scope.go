package executor

import (
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
)

// RecordJob returns the command of job with its output so far. It returns nil if job is nil.
func (e *Executor) RecordJob(job *Job) *pb.RecordedCommand {
	if job == nil {
		return nil
	}
	command := &pb.RecordedCommand{Argv: job.Request.Argv, Node: e.Node.Peer.Name}
	command.Stdout, command.Stderr = job.readOutput()
	return command
}

// QueryJob answers a query of the debugger's scope Command. job is nil for a thread without a command.
func (e *Executor) QueryJob(job *Job, query *pb.Query) *pb.QueryResult {
	return interpreter.QueryCommand(e.RecordJob(job), query)
}
