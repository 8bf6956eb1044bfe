package remoteaction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.starlark.net/starlark"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/keyvalue"
	"allstop/internal/base/pb"
	"allstop/internal/build/poolsession"
	"allstop/internal/build/reapi"
	"allstop/internal/client/userfiles"
	"allstop/internal/exec/command"
	"allstop/internal/language/interpreter/value"
)

// actionRun is the task of an action.
type actionRun struct {
	*poolsession.Task
	build   *Build
	command *reapi.Command
	labels  map[string]string
}

// RunCommand implements reapi.Build. The end of ctx cancels only the action, unless that is running on the client.
func (b *Build) RunCommand(ctx context.Context, command *reapi.Command) (*reapi.Result, error) {
	labels, err := b.selectLabels(ctx, command.Properties)
	if err != nil {
		return nil, err
	}
	// Bazel gives each local action this variable, and declares it for none.
	if _, isDeclared := command.Env["TMPDIR"]; !isDeclared {
		command.Env["TMPDIR"] = "/tmp"
	}
	r := &actionRun{build: b, command: command, labels: labels}
	r.Task = b.NewTask(command.Name, r.listActionVariables)
	r.IsRepetition, r.HasPrivateDirectory = command.IsLookupOnly, true
	defer r.CloseTask(b.ctx)
	// The user may have removed the directory of the staging area.
	if err := b.Staging.RestoreDirectory(); err != nil {
		return nil, err
	}
	result, err := r.runThread(ctx)
	switch {
	case errors.Is(err, poolsession.ErrBuildEnded):
		// Clients would repeat the call after most other codes.
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	case result == nil:
	case result.IsCached:
		b.cachedCount.Add(1)
	case result.Worker == clientWorker:
		b.localCount.Add(1)
	default:
		b.remoteCount.Add(1)
	}
	return result, err
}

// runThread runs the command again whenever a debugger restarts the thread at its failure.
func (r *actionRun) runThread(ctx context.Context) (*reapi.Result, error) {
	for {
		result, err := r.runOnce(ctx)
		switch {
		case r.command.HasLostFiles():
			return nil, reapi.ErrFilesLost
		case err != nil:
			return nil, err
		case result == nil || result.ExitCode == 0 && !result.TimedOut:
			r.FinishThread("")
			return result, nil
		}
		heading := fmt.Sprint("the action has failed, with exit code ", result.ExitCode)
		if result.TimedOut {
			heading = "the action has timed out"
		}
		failure := poolsession.NewFailureStep(heading, "", result.ExitCode, result.TimedOut, slices.Concat(result.Stdout, result.Stderr))
		if isFinal, err := r.FailThread(ctx, failure); isFinal || err != nil {
			return result, err
		}
		if err := r.command.ResetFiles(); err != nil {
			return nil, err
		}
	}
}

// listActionVariables returns the arguments of run_action.
func (r *actionRun) listActionVariables() (starlark.Tuple, int) {
	c := r.command
	env, size := poolsession.NewShownList(keyvalue.FormatEntries(c.Env))
	return starlark.Tuple{
		starlark.MakeInt(-1), starlark.String(poolsession.FormatName(c.Target)), starlark.String(poolsession.FormatName(c.Mnemonic)),
		value.NewStringList(c.Argv), starlark.String(c.Directory), env, r.getTimeout(), poolsession.NewStringDict(r.labels),
	}, size + len(strings.Join(c.Argv, " "))
}

func (r *actionRun) getTimeout() starlark.Value {
	if r.command.Timeout == 0 {
		return starlark.None
	}
	return starlark.MakeInt64(max(r.command.Timeout.Milliseconds(), 1))
}

// runOnce returns no result for a lookup that has found none.
func (r *actionRun) runOnce(ctx context.Context) (result *reapi.Result, err error) {
	attempts := r.newNodeRun()
	isRestarted := false
	localReason, err := attempts.RepeatAttempt(ctx, func() (err error) {
		result, err = r.runAndInstall(ctx, attempts)
		isRestarted = errors.Is(err, poolsession.ErrThreadRestarted)
		return err
	})
	switch {
	case localReason == "" || r.command.IsLookupOnly:
		return result, err
	case r.command.HasLostFiles():
		return nil, reapi.ErrFilesLost
	case len(r.labels) > 0 && isRestarted:
		r.Files.RefreshCaches(r.build.startTime)
		return r.runOnce(ctx)
	case len(r.labels) > 0:
		return nil, status.Errorf(codes.FailedPrecondition, "the action has platform properties, and cannot run on a node because %s", localReason)
	}
	r.ExplainRun(ctx, "it runs on this machine, because %s", localReason)
	return r.runLocally(ctx)
}

func (r *actionRun) newNodeRun() *poolsession.NodeRun {
	c := r.command
	options := &pb.ActionOptions{
		HasNoFallback: len(r.labels) > 0, Outputs: c.Outputs, HostName: []byte(r.build.hostName),
	}
	run := &poolsession.NodeRun{
		Task: r.Task, ReadFileClock: r.Staging.ReadFileClock, CPUCount: 1,
		Fields: starlark.StringDict{"env": poolsession.NewStringDict(c.Env), "timeout_ms": r.getTimeout(), "cache": starlark.Bool(c.IsCacheable)},
		FileConfig: userfiles.JobConfig{
			Directory: c.Directory, Programs: c.Argv[:1], Arguments: c.Argv[1:], Env: keyvalue.FormatEntries(c.Env), Inputs: c.Inputs, Outputs: c.Outputs,
			IsAction: true, IsLookupOnly: c.IsLookupOnly, ActionOptions: options,
		},
	}
	if c.SkipsCacheLookup {
		run.ForceReason = "skip_cache_lookup is set"
	}
	return run
}

// runAndInstall is one attempt on a node. It installs the files of a failed command too.
func (r *actionRun) runAndInstall(ctx context.Context, attempts *poolsession.NodeRun) (*reapi.Result, error) {
	proceed := func(context.Context) error { return nil }
	call, verification, err := attempts.RunAndVerify(ctx, proceed)
	if err != nil {
		return nil, err
	}
	if _, err := attempts.AcceptChanges(verification, false); err != nil {
		return nil, err
	}
	if err := attempts.InstallAcceptedChanges(ctx, nil, proceed); err != nil {
		return nil, err
	}
	output := attempts.LastOutput
	stdoutSize := min(verification.StdoutSize, len(output))
	result := &reapi.Result{
		ExitCode: call.GetInteger("exit_code"), TimedOut: call.GetField("timed_out") == starlark.True, IsCached: call.GetField("cached") == starlark.True,
		Stdout: output[:stdoutSize], Stderr: output[stdoutSize:], Worker: string(call.Node), Duration: call.GetDuration(),
	}
	if result.IsCached {
		r.ExplainRun(ctx, "cache hit")
	} else {
		r.ExplainRun(ctx, "it ran on %s, because %s", call.Node, cmp.Or(call.GetText("reason"), "do_not_cache is set"))
	}
	return result, nil
}

// clientWorker is the worker of a command on the client. No node can have this name.
const clientWorker = "this machine"

func (r *actionRun) runLocally(ctx context.Context) (*reapi.Result, error) {
	if err := r.build.localSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.build.localSlots.Release(1)
	c := r.command
	process := command.Process{Argv: c.Argv, Env: append([]string{}, keyvalue.FormatEntries(c.Env)...), WorkPath: c.Directory, SplitsOutput: true, Convention: command.ConventionBazel}
	var resetErr error
	run, err := r.RunOnClient(ctx, process, c.Timeout, func() {
		if r.HasInterruptedCommand {
			resetErr = errors.Join(resetErr, c.ResetFiles())
		}
	})
	if failure, isStartError := errors.AsType[*poolsession.StartError](err); isStartError {
		return nil, status.Error(codes.InvalidArgument, failure.Error())
	} else if err := errors.Join(err, resetErr); err != nil {
		return nil, err
	}
	return &reapi.Result{
		ExitCode: run.Code, TimedOut: run.TimedOut, Stdout: run.Stdout, Stderr: run.Output[min(len(run.Stdout), len(run.Output)):], Worker: clientWorker, Duration: run.Duration,
	}, nil
}
