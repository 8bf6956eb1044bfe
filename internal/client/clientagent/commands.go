package clientagent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/base/processgroup"
	"allstop/internal/exec/command"
	"allstop/internal/exec/commanddebug"
	"allstop/internal/language/interpreter"
)

// WithheldOutputNotice replaces an output that Config.CanSendOutput refuses.
const WithheldOutputNotice = "The client does not send this output, because it may quote a private key, or a file that an .allstopignore excludes."

// CommandResult is the end of a command that ran on the client.
type CommandResult struct {
	command.Exit
	// Output holds stdout and stderr, merged. With command.Process.SplitsOutput, it is Stdout followed by stderr.
	Output, Stdout []byte
	// HasStarted is set if the program was executed. It is valid with an error too.
	HasStarted bool
	// TimedOut is set if RunCommandUntil has ended the command.
	TimedOut bool
	// IsOutputWithheld is set if Output must not reach the pool.
	IsOutputWithheld bool
}

// localCommand is the command of a call.
type localCommand struct {
	argv    []string
	process *command.Command
	// subject, which callTable.mutex guards, names the present thread of the command. It is constant once final is set.
	subject *commanddebug.Subject
	// isWithheld reports whether output must not reach the pool.
	isWithheld func(output []byte) bool
	// final is nil until the command has ended. It has the output up to limits.RecordedOutputSize.
	final    *pb.RecordedCommand
	exitCode int
	// expectsCrash is that of the caller's command.Process. isCrashShown is set if a debugger has stopped at its crash, or at that of the run before.
	expectsCrash bool
	isCrashShown *atomic.Bool
}

// hasFailed is false for a nil command.
func (c *localCommand) hasFailed() bool { return c != nil && c.final != nil && c.exitCode != 0 }

// getRecord returns the command with its output so far.
func (c localCommand) getRecord() *pb.RecordedCommand {
	if c.final != nil {
		return c.final
	}
	stdout, stderr := c.process.ReadOutput()
	output := slices.Concat(stdout, stderr)
	return newRecordedCommand(c.argv, output, c.isWithheld(output))
}

func newRecordedCommand(argv []string, output []byte, isWithheld bool) *pb.RecordedCommand {
	if isWithheld {
		output = []byte(WithheldOutputNotice)
	}
	recorded := &pb.RecordedCommand{Node: ids.ClientNode, Stdout: []byte(interpreter.ShortenText(string(output), limits.RecordedOutputSize))}
	for _, argument := range argv {
		recorded.Argv = append(recorded.Argv, replaceInvalidUTF8(argument))
	}
	return recorded
}

// RunCommand runs process as the command of call, which must be one of run_on_client, and returns once it has ended and
// the gate is open. A stop freezes it. The end of ctx kills it. Debuggers can still examine the most recent ones that have failed.
func (a *Agent) RunCommand(ctx context.Context, call *Call, process command.Process) (CommandResult, error) {
	return a.RunCommandUntil(ctx, call, process, nil)
}

// RunCommandUntil is RunCommand with a timeout. Once expired closes, it saves the processes for debuggers and kills them.
func (a *Agent) RunCommandUntil(ctx context.Context, call *Call, process command.Process, expired <-chan struct{}) (result CommandResult, err error) {
	if !call.IsCommand {
		return result, errors.New("a command can run only for a call of run_on_client")
	}
	local := &localCommand{argv: process.Argv, expectsCrash: process.ExpectsCrash, isCrashShown: &atomic.Bool{}, isWithheld: func(output []byte) bool {
		return a.config.CanSendOutput != nil && !a.config.CanSendOutput(process.Argv, output)
	}}
	if local.process, err = a.config.Commands.NewCommand(); err != nil {
		return result, err
	}
	defer local.process.Close()
	if err := a.RunEffect(ctx, func() { a.addCommand(call, local) }); err != nil {
		return result, err
	}
	defer context.AfterFunc(ctx, local.process.AbortProcesses)()
	stopCatchingInterrupts := func() {}
	if process.IsConsole {
		stopCatchingInterrupts = processgroup.CatchInterrupts()
	}
	a.observeCrashes(call, local, &process)
	err = local.process.StartProcess(ctx, process)
	result.HasStarted = err == nil
	result.TimedOut = waitForCommand(ctx, local.process, expired)
	stopCatchingInterrupts()
	local.process.SaveCrashes()
	if result.Exit = local.process.GetExit(); result.TimedOut {
		result.Code = cmp.Or(result.Code, command.KilledExitCode)
	}
	stdout, stderr := local.process.ReadOutput()
	result.Stdout, result.Output = stdout, append(slices.Clip(stdout), stderr...)
	result.IsOutputWithheld = local.isWithheld(result.Output)
	// The gate opens at the latest when the agent has ended.
	_ = a.RunEffect(context.Background(), func() {
		a.calls.finishCommand(local, result)
		subject := local.subject
		if result.Code == 0 || err != nil || ctx.Err() != nil {
			a.debugger.RemoveSubject(subject)
			a.restoreFirstCrash(subject.Thread)
			return
		}
		if subject.SetFailure(fmt.Sprint("failed with exit code ", result.Code)); result.TimedOut {
			subject.SetFailure("timed out")
		}
		a.failures.Store(subject.Thread, process)
		if a.debugger.RetainSubject(subject); local.final.HasEvidence {
			a.firstCrashes.LoadOrStore(subject.Thread, firstCrash{subject, process})
		}
	})
	if ctx.Err() != nil {
		return result, ctx.Err()
	}
	return result, err
}

// waitForCommand returns once process is done, and reports whether expired has ended it.
func waitForCommand(ctx context.Context, process *command.Command, expired <-chan struct{}) bool {
	select {
	case <-process.Done():
		return false
	case <-expired:
	}
	process.HoldProcesses()
	select {
	case <-process.GetHeldChannel():
		process.EndHeldProcesses(ctx)
	case <-process.Done():
	}
	// The exit code says nothing, because the first process may have exited long before a descendant that kept the output open.
	return true
}

// SetEndCause makes the agent call EndProcesses with cause for its commands when it ends, instead of killing them.
func (a *Agent) SetEndCause(cause command.EndCause) { a.endCause.Store(&cause) }

func (a *Agent) interruptCommands() {
	cause := a.endCause.Load()
	processes := a.calls.listCommands()
	if cause == nil {
		processes = slices.DeleteFunc(processes, func(process *command.Command) bool { return !process.DeletesPartialOutputs() })
		if cause = (&command.EndCause{}); len(processes) == 0 {
			return
		}
	}
	a.gate.removeBreakpoints()
	a.config.Commands.ThawCommands()
	var terminations sync.WaitGroup
	for _, process := range processes {
		terminations.Go(func() { process.EndProcesses(*cause) })
	}
	terminations.Wait()
}

// listCommands returns those that have not ended.
func (t *callTable) listCommands() []*command.Command {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.commandThreads))
}

func (t *callTable) finishCommand(local *localCommand, result CommandResult) {
	final := newRecordedCommand(local.argv, result.Output, result.IsOutputWithheld)
	hasCrashed := !result.TimedOut && local.process.HasCrashed()
	final.HasEvidence, final.IsCrashShown = !local.expectsCrash && (hasCrashed || result.TimedOut), hasCrashed && local.isCrashShown.Load()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.commandThreads, local.process)
	local.final, local.exitCode = final, result.Code
}

// listCommandThreads returns the thread of each of commands, in ascending order.
func (t *callTable) listCommandThreads(commands map[*command.Command]struct{}) (threads []uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for process := range commands {
		threads = append(threads, uint32(t.commandThreads[process]))
	}
	slices.Sort(threads)
	return threads
}

// recordCommands returns the command of the latest call of thread, or of each thread if that is 0.
func (t *callTable) recordCommands(thread ids.Thread) map[uint32]*pb.RecordedCommand {
	commands := map[ids.Thread]localCommand{}
	t.mutex.Lock()
	for id, entry := range t.threads {
		if entry.call != nil && entry.call.command != nil && (thread == 0 || thread == id) {
			commands[id] = *entry.call.command
		}
	}
	t.mutex.Unlock()
	recorded := make(map[uint32]*pb.RecordedCommand, len(commands))
	for id, local := range commands {
		recorded[uint32(id)] = local.getRecord()
	}
	return recorded
}

func (a *Agent) inspectCommands(ctx context.Context, request *pb.InspectCommandsRequest) []*pb.NativeCommand {
	var threads []uint32
	for _, target := range request.Targets {
		threads = append(threads, target.Thread)
	}
	return a.debugger.InspectThreads(ctx, a.build, threads, request.Detail)
}

// answerInspection serves a debugger's request for the scope Command, or for the client's part of a dump.
func (a *Agent) answerInspection(request *pb.NodeRequest) *pb.NodeResponse {
	response := &pb.NodeResponse{Id: request.Id}
	if query := request.GetQuery(); query != nil {
		response.Query = interpreter.QueryCommand(a.calls.recordCommands(ids.Thread(query.Thread))[query.Thread], query)
	} else {
		response.Dump = encodeDump(&pb.NodeDump{ClientCommands: a.calls.recordCommands(ids.Thread(request.GetDump().GetThread()))})
	}
	if !a.gate.isClosedSince(request.RunCount) {
		return &pb.NodeResponse{Id: request.Id, Error: "the client has resumed since that stop"}
	}
	return response
}
