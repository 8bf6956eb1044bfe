package node

import (
	"cmp"
	"fmt"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/node/gate"
)

// inheritance is what debuggers see, until the resume, of the commands that have ended with a handover. The build's lock guards it.
type inheritance struct {
	commands map[ids.Thread]*pb.RecordedCommand
	// reportedThreads have a report in the node's command debugger.
	reportedThreads []uint32
}

// recordCommand returns the thread's present or failed command with its output so far, or nil.
func (t *thread) recordCommand() *pb.RecordedCommand {
	return cmp.Or(t.client.failedCommand, t.build.executor.RecordJob(cmp.Or(t.job, t.failedJob)), t.build.inheritance.commands[t.id])
}

// inheritStop keeps what a stop may have shown of a shard that has been handed over to host: the positions of its threads, and their commands.
func (b *build) inheritStop(host *shardHost, frozen *pb.FrozenShard) {
	if b.gate.GetPhase() == gate.Open {
		return
	}
	for _, t := range host.threads {
		b.replays.setAwaited(t, false)
	}
	if b.inheritance.commands == nil {
		b.inheritance.commands = map[ids.Thread]*pb.RecordedCommand{}
	}
	for id, command := range frozen.Commands {
		b.inheritance.commands[ids.Thread(id)] = command
	}
	for _, report := range frozen.NativeCommands {
		if report.Error != "" {
			continue
		}
		if report.Notice = fmt.Sprintf("the command has ended, because its thread has left %s", report.Node); report.Failure == "" {
			report.Notice += "; it starts again after the resume"
		}
		b.node.shared.Debugger.KeepReport(b.id, report)
		b.inheritance.reportedThreads = append(b.inheritance.reportedThreads, report.Thread)
	}
}

// dropInheritance is called when the gate opens.
func (b *build) dropInheritance() {
	for _, thread := range b.inheritance.reportedThreads {
		b.node.shared.Debugger.DropReport(b.id, thread)
	}
	b.inheritance = inheritance{}
}
