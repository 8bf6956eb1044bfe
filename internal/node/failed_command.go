package node

import (
	"context"

	"allstop/internal/base/pb"
)

// A thread keeps a command that has failed while it examines and reports the result. It releases the command before it
// waits or does anything that another thread can observe, so no program can tell that a timed-out process outlived its call.

// preservesFailedJob reports whether a thread may keep its failed command during request.
func preservesFailedJob(request *pb.Request) bool {
	switch request.Kind.(type) {
	case *pb.Request_Print, *pb.Request_GetTime, *pb.Request_GetNode, *pb.Request_RecordNumber,
		*pb.Request_ReadArtifact, *pb.Request_WriteArtifact, *pb.Request_FlushArtifact, *pb.Request_SyncArtifact:
		return true
	case *pb.Request_ClientCall:
		// The client decides whether the failure is that of the thread.
		return true
	}
	return false
}

// releaseFailedJob returns nil or errInterrupted.
func (t *thread) releaseFailedJob(hasThreadFailed bool) error {
	job, executor := t.failedJob, t.build.executor
	if job == nil {
		return nil
	}
	if t.failedJob = nil; hasThreadFailed {
		t.fatalJob = job
	}
	release := func(ctx context.Context) error {
		executor.ReleaseJob(ctx, job, hasThreadFailed)
		return nil
	}
	switch {
	case !job.HasProcesses():
		return release(t.build.ctx)
	case t.isClosed:
		go executor.ReleaseJob(t.build.ctx, job, hasThreadFailed)
		return nil
	}
	return t.runIndependentOperation(pb.Activity_ACTIVITY_COMMAND, release)
}
