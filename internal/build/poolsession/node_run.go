package poolsession

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"go.starlark.net/starlark"

	"allstop/internal/base/pb"
	"allstop/internal/build/outputdownload"
	"allstop/internal/client/userfiles"
	"allstop/internal/store/artifact"
)

// maxNodeRunCount bounds the attempts at one result on nodes, apart from those with more memory.
const maxNodeRunCount = 4

// fallbackError says why a command falls back from the pool to the client.
type fallbackError struct{ reason string }

func (e *fallbackError) Error() string { return e.reason }

// NewFallbackError returns the error that makes RepeatAttempt hand the command to the client, with the formatted reason.
func NewFallbackError(format string, arguments ...any) error {
	return &fallbackError{fmt.Sprintf(format, arguments...)}
}

// repetitionError is why a command runs on the pool once more.
type repetitionError struct{ reason string }

func (e *repetitionError) Error() string { return e.reason }

// RequiresAnotherRun reports whether err, from an attempt, makes RepeatAttempt run the command again or hand it to the client.
func RequiresAnotherRun(err error) bool {
	_, isRepetition := errors.AsType[*repetitionError](err)
	_, isFallback := errors.AsType[*fallbackError](err)
	return isRepetition || isFallback
}

// NodeRun is the state of a task between its attempts on nodes. Its methods may return a *fallbackError or a *repetitionError.
type NodeRun struct {
	*Task
	FileConfig userfiles.JobConfig
	// Fields are those of the remote step that stay the same, and ReadFileClock is as in ninjabuild.Plan.
	Fields        starlark.StringDict
	ReadFileClock func() time.Time
	CPUCount      int
	// ForceReason, if set, bypasses the cache.
	ForceReason string

	fileJob *userfiles.Job
	// BeginTime and hintTime are the clock of WriteTable when fileJob began, and before its last hints. runTime is the file system's
	// clock before those hints.
	BeginTime, hintTime uint64
	runTime             time.Time
	// Accepted is nil unless the changes of a run count as present.
	Accepted *outputdownload.Acceptance
	// LastOutput is that of the last attempt, even if RunAndVerify has rejected it.
	LastOutput []byte
	// LastCall is the end of the last attempt, likewise. It is nil if that attempt had none.
	LastCall *ThreadCall
	// DispatchLatency is the time that the last attempt took to get a thread and its first hints.
	DispatchLatency time.Duration
}

// RepeatAttempt calls attempt until it succeeds. It returns the reason instead if the command must run on the client.
// What an attempt has accepted and not installed is discarded, so that the next one does not see it.
func (r *NodeRun) RepeatAttempt(ctx context.Context, attempt func() error) (localReason string, err error) {
	for runCount := 1; ; runCount++ {
		err := attempt()
		r.finalizeChanges(false)
		_, isRepetition := errors.AsType[*repetitionError](err)
		switch _, isFallback := errors.AsType[*fallbackError](err); {
		case isRepetition && runCount < maxNodeRunCount:
			r.ExplainRun(ctx, "it runs again, because %v", err)
		case isRepetition || isFallback || errors.Is(err, errThreadEnded):
			return err.Error(), nil
		default:
			return "", err
		}
	}
}

// RestartRuns discards all earlier runs, and returns the error that repeats the command.
func (r *NodeRun) RestartRuns(reason string) error {
	r.finalizeChanges(false)
	r.fileJob = nil
	return &repetitionError{reason}
}

// RunAndVerify returns a run whose result, whatever its exit code, is that of the user's machine. If the run lacked an input,
// it calls waitForInputs.
func (r *NodeRun) RunAndVerify(ctx context.Context, waitForInputs func(context.Context) error) (*ThreadCall, *userfiles.Verification, error) {
	if r.fileJob == nil {
		r.BeginTime = r.Writes.ReadClock()
		r.fileJob = r.Files.BeginJob(r.FileConfig)
	}
	call, err := r.runOnNode(ctx)
	if r.LastCall = call; err != nil {
		return nil, nil, err
	}
	r.LastOutput = []byte(call.GetText("stdout"))
	verification, err := r.fileJob.VerifyReport([]byte(call.GetText("report")))
	switch {
	case err != nil:
		return nil, nil, NewFallbackError("%s has sent a malformed report: %v", call.Node, err)
	case verification.FallbackReason != "":
		return nil, nil, NewFallbackError("%s", verification.FallbackReason)
	case verification.ChangedPath != "":
		return nil, nil, &repetitionError{verification.ChangedPath + " differs on this machine"}
	case verification.LostPath != "":
		repetition := r.RestartRuns(verification.LostPath + " was lost")
		if err := waitForInputs(ctx); err != nil {
			return nil, nil, err
		}
		return nil, nil, repetition
	}
	return call, verification, nil
}

// runOnNode gives a command that runs out of memory twice the CPU slots, up to a whole node.
func (r *NodeRun) runOnNode(ctx context.Context) (*ThreadCall, error) {
	startTime := r.Clock.ReadTime()
	if err := r.EnsureThread(ctx); err != nil {
		return nil, err
	}
	for r.DispatchLatency = 0; ; {
		r.hintTime, r.runTime = r.Writes.ReadClock(), r.ReadFileClock()
		hints, err := r.fileJob.EncodeHints()
		if err != nil {
			return nil, NewFallbackError("%v", err)
		}
		fields := starlark.StringDict{"hints": starlark.Bytes(hints), "cpus": starlark.MakeInt(r.CPUCount), "force": starlark.String(r.ForceReason)}
		maps.Copy(fields, r.Fields)
		r.DispatchLatency = cmp.Or(r.DispatchLatency, r.Clock.ReadTime()-startTime)
		call, err := r.takeStep(ctx, newRemoteStep(fields))
		if err != nil || call.GetField("out_of_memory") != starlark.True {
			return call, err
		}
		maxCPUCount := r.Capacity.GetSize().MaxSlotCount
		if r.CPUCount >= maxCPUCount {
			return nil, NewFallbackError("it ran out of memory on %s", call.Node)
		}
		r.CPUCount = min(2*r.CPUCount, maxCPUCount)
		r.ExplainRun(ctx, "it runs again with %d CPU slots, because it ran out of memory", r.CPUCount)
	}
}

// AcceptChanges makes the changes of verification count as present, and returns r.Accepted. isReleased is as for WriteTable.AcceptRun.
func (r *NodeRun) AcceptChanges(verification *userfiles.Verification, isReleased bool) (_ *outputdownload.Acceptance, err error) {
	// The time of the verification only follows the inputs that the command has used.
	if verification.Time.Before(r.runTime) {
		verification.Time = r.runTime
	}
	for _, change := range verification.Changes {
		if change.Kind == pb.FileKind_FILE_KIND_REGULAR || change.Kind == pb.FileKind_FILE_KIND_LINK {
			// A test may have set a time of its own.
			if !r.FileConfig.IsTest || change.ModifiedNs == 0 {
				change.ModifiedNs = verification.Time.UnixNano() + int64(change.TimeRank)
			}
		}
	}
	r.Accepted, err = r.Writes.AcceptRun(verification, r.hintTime, isReleased, r.Downloads.ExpediteDownloads)
	if conflict, isConflict := errors.AsType[*outputdownload.ConflictError](err); isConflict && conflict.IsStale {
		return nil, &repetitionError{err.Error()}
	} else if err != nil {
		return nil, NewFallbackError("%v", err)
	}
	return r.Accepted, nil
}

// finalizeChanges does nothing unless a run is accepted.
func (r *NodeRun) finalizeChanges(isInstalled bool) {
	if r.Accepted != nil {
		r.Writes.FinalizeRun(r.Accepted, isInstalled)
	}
	r.Accepted = nil
}

// InstallAcceptedChanges downloads the changes of r.Accepted, and installs them once waitForInstalledInputs has returned nil.
// isOutput is the set of declared outputs.
func (r *NodeRun) InstallAcceptedChanges(ctx context.Context, isOutput map[string]bool, waitForInstalledInputs func(context.Context) error) error {
	staged, err := r.Downloads.StageChanges(ctx, r.downloader, r.Staging, r.Accepted.Verification.Changes)
	defer staged.RemoveFiles()
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, artifact.ErrLost), errors.Is(err, artifact.ErrUnreachable):
		r.ForceReason = "its output was lost"
		return r.RestartRuns(r.ForceReason)
	case err != nil:
		return NewFallbackError("its outputs cannot be downloaded: %v", err)
	}
	if err := waitForInstalledInputs(ctx); err != nil {
		return err
	}
	if isValid, err := r.Accepted.WaitForPredecessors(ctx); err != nil {
		return err
	} else if !isValid {
		return r.RestartRuns("a command that wrote the same file has run again")
	}
	var notices []string
	gateErr := r.RunEffect(ctx, func() { notices, err = r.Writes.InstallChanges(r.Accepted, staged, r.Staging, isOutput, r.runTime) })
	switch {
	case gateErr != nil:
		return gateErr
	case errors.Is(err, outputdownload.ErrPartlyInstalled):
		return fmt.Errorf("%s: %w", r.name, err)
	case err != nil:
		return NewFallbackError("%v", err)
	}
	r.finalizeChanges(true)
	for _, notice := range notices {
		r.PrintNotice(ctx, "allstop: %s: %s", r.name, notice)
	}
	return nil
}
