package node

import (
	"context"

	"allstop/internal/base/pb"
)

// A thread keeps a command that has failed while it examines and reports the result. It releases the command before it
// waits or does anything that another thread can observe, so no program can tell that a timed-out process outlived its call.
// Such a process has its ports, locks and memory, so it is saved and killed if the examination is not short.

// maxFailedJobStepCount is the computation, about 10 ms, for which a thread keeps the processes of a timed-out command.
const maxFailedJobStepCount = 1 << 20

// prepareFailedJob releases what the thread may not keep of its failed command during request. It returns nil or errInterrupted.
func (t *thread) prepareFailedJob(request *pb.Request) error {
	if !preservesFailedJob(request) {
		return t.releaseFailedJob(false)
	}
	if t.needsArtifactTransfer(request) {
		return t.endFailedProcesses()
	}
	return nil
}

// needsArtifactTransfer reports whether request may wait for the artifact store of another node.
func (t *thread) needsArtifactTransfer(request *pb.Request) bool {
	if ref := request.GetReadArtifact(); ref != nil {
		return ref.Node != t.build.node.record.Peer.Name || ref.Size > maxInlineSize
	}
	return request.GetSyncArtifact() != nil || len(request.GetWriteArtifact()) > maxInlineSize || len(request.TreeMembers) > 0
}

// endFailedProcesses replaces the processes of a timed-out command with core files. It returns nil or errInterrupted.
func (t *thread) endFailedProcesses() error {
	job := t.failedJob
	if job == nil || !job.HasProcesses() || t.isInterrupted() {
		return nil
	}
	b := t.build
	// The operation passes the gate before it returns. The final passGate reports an interruption again.
	_ = t.runIndependentOperation(pb.Activity_ACTIVITY_COMMAND, func(ctx context.Context) error {
		b.executor.SaveProcesses(ctx, job)
		return nil
	})
	// The thread is not at a safe point until the processes are dead, so that they cannot change during a complete stop.
	t.releasePermit()
	b.Unlock()
	job.KillProcesses(b.ctx)
	b.Lock()
	return t.passGate(pb.Activity_ACTIVITY_COMMAND)
}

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
	isEvidence := job == t.crashes.firstJob
	if hasThreadFailed || isEvidence {
		// The job needs its release also after an interruption, for which the caller checks.
		_ = t.endFailedProcesses()
	}
	if t.failedJob = nil; hasThreadFailed {
		t.fatalJob = job
	}
	release := func(ctx context.Context) error {
		if executor.ReleaseJob(ctx, job, hasThreadFailed || isEvidence); !hasThreadFailed {
			executor.HideJob(job)
		}
		return nil
	}
	switch {
	case !job.HasProcesses():
		return release(t.build.ctx)
	case t.storedState == stateClosed:
		go executor.ReleaseJob(t.build.ctx, job, hasThreadFailed)
		return nil
	}
	return t.runIndependentOperation(pb.Activity_ACTIVITY_COMMAND, release)
}
