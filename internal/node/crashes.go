package node

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/node/executor"
	"allstop/internal/threads/shard"
)

// crashState is what a thread knows about the crashes and timeouts of its commands. It is not logged, because
// the evidence is lost with the node. Only the crashes at which debuggers stop are, in pb.ThreadImage.ShownCrashes.
type crashState struct {
	// isShown is set from the stop at a crash until a command has ended without one, or the attempt has. The
	// debugger then stops neither for the thread's failure, nor for the crash of a command that repeats the last.
	isShown bool
	// first is the first command of any attempt that has left evidence, or nil. firstJob is nil if it ran on the client.
	first    *pb.ThreadRecording
	firstJob *executor.Job
}

// passShownCrashes precedes the start of job.
func (t *thread) passShownCrashes(job *executor.Job) {
	if len(t.image.ShownCrashes) == 0 {
		job.FollowsShownCrash = t.crashes.isShown
		return
	}
	job.ForceReason = "an earlier run has crashed"
	job.ShownCrashes.AddCrashes(t.image.ShownCrashes...)
}

// recordShownCrash logs a crash of the thread's job. No report has its hit before the commit.
func (t *thread) recordShownCrash(crash *pb.NativeCrash) {
	t.job.IsCrashShown = true
	t.job.ShownCrashes.AddCrashes(crash)
	t.host.applyEffects(t.host.shard.RecordCrash(t.id, crash))
	t.host.holdReport()
}

// recordJobEnd takes a job whose result may be nil.
func (t *thread) recordJobEnd(job *executor.Job, result *pb.CommandResult) {
	hasCrashed := job.NeedsRelease() && job.HasCrashed()
	t.crashes.isShown = (t.crashes.isShown || job.IsCrashShown) && hasCrashed
	if t.crashes.first == nil && !job.ExpectsCrash() && (hasCrashed || job.NeedsRelease() && result.GetTimedOut()) {
		t.crashes.first, t.crashes.firstJob = t.newCrashRecording(t.build.executor.RecordJob(job)), job
	}
}

// recordClientCommandEnd takes nil for a command that has succeeded.
func (t *thread) recordClientCommandEnd(failed *pb.RecordedCommand) {
	if t.crashes.isShown = failed.GetIsCrashShown(); t.crashes.first == nil && failed.GetHasEvidence() {
		t.crashes.first = t.newCrashRecording(proto.CloneOf(failed))
	}
}

// newCrashRecording returns the thread as it is in its call of command.
func (t *thread) newCrashRecording(command *pb.RecordedCommand) *pb.ThreadRecording {
	command.Stdout = []byte(interpreter.ShortenText(string(command.Stdout), limits.RecordedOutputSize))
	command.Stderr = []byte(interpreter.ShortenText(string(command.Stderr), limits.RecordedOutputSize))
	return proto.CloneOf(shard.CompleteRecording(&pb.ThreadRecording{
		Node: t.build.node.record.Peer.Name, IsLastCommandOnClient: command.Node == ids.ClientNode, Command: command, Point: t.interpreter.GetExecutionPoint(),
		Error: interpreter.DescribeCrash(fmt.Sprintf("this command has crashed or timed out on %s, and the thread has gone on", command.Node), command),
	}, t.image))
}

// keepFirstCrash must follow the end of the thread. It lets debuggers find the first evidence, unless the thread has failed with a command.
func (t *thread) keepFirstCrash(recording *pb.ThreadRecording) {
	b := t.build
	if t.crashes.first == nil || recording.Error != "" && recording.Command != nil {
		return
	}
	if len(b.crashedThreads) == limits.CutFailureCount {
		// The coordinator counts the threads that have failed.
		b.omittedCrashCount += uint32(toCount(recording.Error == ""))
		return
	}
	if b.crashedThreads, b.link.hasCrashedThreads = append(b.crashedThreads, t.crashes.first), true; t.crashes.firstJob != nil {
		b.executor.RestoreJob(t.crashes.firstJob)
	}
}
