package reapi

import (
	"cmp"
	"context"
	"errors"
	"path"
	"path/filepath"
	"strings"
	"time"

	"cloud.google.com/go/longrunning/autogen/longrunningpb"
	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/anypb"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"allstop/internal/base/wakeup"
)

// Both are well below the 60 s after which clients give up a silent call. A stop of the build may last much longer.
const (
	updateInterval = 10 * time.Second
	lookupTimeout  = 10 * time.Second
)

func (s *server) Execute(request *repb.ExecuteRequest, stream repb.Execution_ExecuteServer) error {
	details := readMetadata(stream.Context())
	v, leave := s.invocations.enterInvocation(details.ToolInvocationId)
	defer leave()
	a, err := s.loadRequestedAction(request.ActionDigest, request.DigestFunction, details)
	if err != nil {
		return convertExecutionError(err).Err()
	}
	o := s.invocations.startOperation(v, request.ActionDigest, func() *repb.ExecuteResponse {
		command := newCommand(a, details)
		command.SkipsCacheLookup = request.SkipCacheLookup
		return s.executeAction(v.ctx, v, a, command)
	})
	return o.sendUpdates(stream)
}

func (s *server) WaitExecution(request *repb.WaitExecutionRequest, stream repb.Execution_WaitExecutionServer) error {
	o := s.invocations.findOperation(request.Name)
	if o == nil {
		return status.Errorf(codes.NotFound, "no operation has the name %.100q", request.Name)
	}
	_, leave := s.invocations.enterInvocation(o.invocation.id)
	defer leave()
	return o.sendUpdates(stream)
}

// GetActionResult asks the pool's cache, which compares the tools outside the input root too. That needs the blobs of the action.
func (s *server) GetActionResult(ctx context.Context, request *repb.GetActionResultRequest) (*repb.ActionResult, error) {
	details := readMetadata(ctx)
	v, leave := s.invocations.enterInvocation(details.ToolInvocationId)
	defer leave()
	_, err := parseDigest(request.ActionDigest)
	if err := cmp.Or(err, checkDigestFunction(request.DigestFunction)); err != nil {
		return nil, err
	}
	errNoResult := status.Error(codes.NotFound, "no result is cached")
	if s.invocations.config.IdleTimeout == 0 {
		return nil, errNoResult
	}
	a, err := s.loadRequestedAction(request.ActionDigest, request.DigestFunction, details)
	if err != nil || a.DoNotCache {
		return nil, errNoResult
	}
	lookupCtx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	o := s.invocations.startOperation(v, request.ActionDigest, func() *repb.ExecuteResponse {
		command := newCommand(a, details)
		command.IsLookupOnly = true
		return s.executeAction(lookupCtx, v, a, command)
	})
	if <-o.done; !o.response.CachedResult || o.response.Status.GetCode() != int32(codes.OK) {
		return nil, errNoResult
	}
	return o.response.Result, nil
}

func (s *server) UpdateActionResult(context.Context, *repb.UpdateActionResultRequest) (*repb.ActionResult, error) {
	return nil, status.Error(codes.PermissionDenied, "only nodes write to the action cache")
}

func (s *server) loadRequestedAction(message *repb.Digest, function repb.DigestFunction_Value, details *repb.RequestMetadata) (*action, error) {
	d, err := parseDigest(message)
	if err := cmp.Or(err, checkDigestFunction(function)); err != nil {
		return nil, err
	}
	a, err := s.blobs.loadAction(d)
	if err == nil {
		a.encodeName = newNameEncoder(details.ToolDetails)
	}
	return a, err
}

func convertExecutionError(err error) *status.Status {
	if missing, isMissing := errors.AsType[missingError](err); isMissing {
		return missing.convertToPrecondition()
	}
	if result, hasStatus := status.FromError(err); hasStatus {
		return result
	}
	if errors.Is(err, context.Canceled) {
		return status.FromContextError(err)
	}
	return status.New(codes.Internal, err.Error())
}

// newCommand leaves out the paths.
func newCommand(a *action, details *repb.RequestMetadata) *Command {
	name := strings.TrimSpace(details.TargetId + " " + details.ActionMnemonic)
	return &Command{
		Name: cmp.Or(name, path.Base(a.command.Arguments[0])+" "+a.digest.hash[:8]), Target: details.TargetId, Mnemonic: details.ActionMnemonic,
		Argv: a.command.Arguments, Env: a.env, Properties: a.properties, Timeout: a.Timeout.AsDuration(), IsCacheable: !a.DoNotCache,
	}
}

func (s *server) executeAction(ctx context.Context, v *invocation, a *action, command *Command) *repb.ExecuteResponse {
	response := &repb.ExecuteResponse{}
	if err := s.runAction(ctx, v, a, command, response); err != nil {
		response.Status = convertExecutionError(err).Proto()
	}
	return response
}

// runAction sets all of response but its status.
func (s *server) runAction(ctx context.Context, v *invocation, a *action, command *Command, response *repb.ExecuteResponse) (err error) {
	queuedTime := timestamppb.Now()
	build, err := v.getBuild()
	if err != nil {
		return err
	}
	select {
	case v.activeSlots <- struct{}{}:
		defer func() { <-v.activeSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	root, err := s.roots.reserveRoot(a.digest)
	if err != nil {
		return err
	}
	defer func() {
		// Outputs that are missing for that reason must not be the result.
		if root.isRemoved() {
			response.Result, err = nil, ErrFilesLost
		}
		root.removeRoot()
	}()
	command.HasLostFiles = root.isRemoved
	command.ResetFiles = func() error { return root.writeInputs(s.blobs, a) }
	if err := command.ResetFiles(); err != nil {
		return err
	}
	command.Directory, command.Inputs = filepath.Join(root.path, a.command.WorkingDirectory), root.files
	for _, output := range a.outputs {
		command.Outputs = append(command.Outputs, filepath.Join(command.Directory, output))
	}
	startTime := timestamppb.Now()
	run, err := build.RunCommand(ctx, command)
	if run == nil || err != nil {
		return err
	}
	endTime := timestamppb.Now()
	result := &repb.ActionResult{ExitCode: int32(run.ExitCode), ExecutionMetadata: &repb.ExecutedActionMetadata{
		Worker: run.Worker, QueuedTimestamp: queuedTime, WorkerStartTimestamp: startTime, WorkerCompletedTimestamp: endTime,
		ExecutionStartTimestamp: timestamppb.New(endTime.AsTime().Add(-run.Duration)), ExecutionCompletedTimestamp: endTime, VirtualExecutionDuration: durationpb.New(run.Duration),
	}}
	var stdoutErr, stderrErr error
	result.StdoutDigest, stdoutErr = s.blobs.storeContent(run.Stdout)
	result.StderrDigest, stderrErr = s.blobs.storeContent(run.Stderr)
	if err := cmp.Or(stdoutErr, stderrErr, root.collectOutputs(s.blobs, a, result)); err != nil {
		return err
	}
	if response.Result, response.CachedResult = result, run.IsCached; run.TimedOut {
		return status.Errorf(codes.DeadlineExceeded, "the command has exceeded its timeout of %v", command.Timeout)
	}
	return nil
}

// sendUpdates returns once it has sent the response of o.
func (o *operation) sendUpdates(stream grpc.ServerStreamingServer[longrunningpb.Operation]) error {
	for {
		message, err := o.convertToMessage()
		if err == nil {
			err = stream.Send(message)
		}
		if err != nil || message.Done {
			return err
		}
		select {
		case <-o.done:
		case <-time.After(updateInterval):
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		}
	}
}

func (o *operation) convertToMessage() (message *longrunningpb.Operation, err error) {
	message = &longrunningpb.Operation{Name: o.name, Done: wakeup.IsClosed(o.done)}
	state := &repb.ExecuteOperationMetadata{Stage: repb.ExecutionStage_EXECUTING, ActionDigest: o.actionDigest}
	if message.Done {
		response, err := anypb.New(o.response)
		if err != nil {
			return nil, err
		}
		state.Stage, message.Result = repb.ExecutionStage_COMPLETED, &longrunningpb.Operation_Response{Response: response}
	}
	message.Metadata, err = anypb.New(state)
	return message, err
}
