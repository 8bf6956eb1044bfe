package poolexecutor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"go.starlark.net/starlark"

	"allstop/internal/base/pb"
	"allstop/internal/client/userfiles"
	"allstop/internal/store/artifact"
)

// maxNodeRunCount bounds the attempts at one result on nodes, apart from those with more memory.
const maxNodeRunCount = 4

// fallbackError says why a command falls back from the pool to the client.
type fallbackError struct{ reason string }

func (e *fallbackError) Error() string { return e.reason }

func newFallbackError(format string, arguments ...any) error {
	return &fallbackError{fmt.Sprintf(format, arguments...)}
}

// repetitionError is why a command runs on the pool once more.
type repetitionError struct{ reason string }

func (e *repetitionError) Error() string { return e.reason }

// nodeRun is the state of a task between its attempts on nodes. Its methods may return a *fallbackError or a *repetitionError.
type nodeRun struct {
	*task
	fileConfig userfiles.JobConfig
	// fields are those of the remote step that stay the same, and readFileClock is as in ninjabuild.Plan.
	fields        starlark.StringDict
	readFileClock func() time.Time
	cpuCount      int
	// forceReason, if set, bypasses the cache.
	forceReason string

	fileJob *userfiles.Job
	// beginTime and hintTime are the clock of writeTable when fileJob began, and before its last hints. runTime is the file system's
	// clock before those hints.
	beginTime, hintTime uint64
	runTime             time.Time
	// accepted is nil unless the changes of a run count as present.
	accepted *acceptance
}

// repeatAttempt calls attempt until it succeeds. It returns the reason instead if the command must run on the client.
func (r *nodeRun) repeatAttempt(ctx context.Context, attempt func() error) (localReason string, err error) {
	defer r.finalizeChanges(false)
	for runCount := 1; ; runCount++ {
		err := attempt()
		_, isRepetition := errors.AsType[*repetitionError](err)
		switch _, isFallback := errors.AsType[*fallbackError](err); {
		case isRepetition && runCount < maxNodeRunCount:
			r.explainRun(ctx, "it runs again, because %v", err)
		case isRepetition || isFallback || errors.Is(err, errThreadEnded):
			return err.Error(), nil
		default:
			return "", err
		}
	}
}

// restartRuns discards all earlier runs, and returns the error that repeats the command.
func (r *nodeRun) restartRuns(reason string) error {
	r.finalizeChanges(false)
	r.fileJob = nil
	return &repetitionError{reason}
}

// runAndVerify returns a run whose result, whatever its exit code, is that of the user's machine. If the run lacked an input,
// it calls waitForInputs.
func (r *nodeRun) runAndVerify(ctx context.Context, waitForInputs func(context.Context) error) (*threadCall, *userfiles.Verification, error) {
	if r.fileJob == nil {
		r.beginTime = r.writes.readClock()
		r.fileJob = r.files.BeginJob(r.fileConfig)
	}
	call, err := r.runOnNode(ctx)
	if err != nil {
		return nil, nil, err
	}
	verification, err := r.fileJob.VerifyReport([]byte(call.getText("report")))
	switch {
	case err != nil:
		return nil, nil, newFallbackError("%s has sent a malformed report: %v", call.Node, err)
	case verification.FallbackReason != "":
		return nil, nil, newFallbackError("%s", verification.FallbackReason)
	case verification.ChangedPath != "":
		return nil, nil, &repetitionError{verification.ChangedPath + " differs on this machine"}
	case verification.LostPath != "":
		repetition := r.restartRuns(verification.LostPath + " was lost")
		if err := waitForInputs(ctx); err != nil {
			return nil, nil, err
		}
		return nil, nil, repetition
	}
	return call, verification, nil
}

// runOnNode gives a command that runs out of memory twice the CPU slots, up to a whole node.
func (r *nodeRun) runOnNode(ctx context.Context) (*threadCall, error) {
	if r.thread == nil {
		if _, err := r.takeStep(ctx, step{kind: stepAsk}); err != nil {
			return nil, err
		}
	}
	for {
		r.hintTime, r.runTime = r.writes.readClock(), r.readFileClock()
		hints, err := r.fileJob.EncodeHints()
		if err != nil {
			return nil, newFallbackError("%v", err)
		}
		fields := starlark.StringDict{"hints": starlark.Bytes(hints), "cpus": starlark.MakeInt(r.cpuCount), "force": starlark.String(r.forceReason)}
		maps.Copy(fields, r.fields)
		call, err := r.takeStep(ctx, newRemoteStep(fields))
		if err != nil || call.getField("out_of_memory") != starlark.True {
			return call, err
		}
		maxCPUCount := r.capacity.getSize().maxSlotCount
		if r.cpuCount >= maxCPUCount {
			return nil, newFallbackError("it ran out of memory on %s", call.Node)
		}
		r.cpuCount = min(2*r.cpuCount, maxCPUCount)
		r.explainRun(ctx, "it runs again with %d CPU slots, because it ran out of memory", r.cpuCount)
	}
}

// acceptChanges makes the changes of verification count as present. isNew is false if they only replace lost copies, so that whatever
// has been built on those remains valid. isReleased is as for writeTable.acceptRun.
func (r *nodeRun) acceptChanges(verification *userfiles.Verification, isReleased bool) (isNew bool, err error) {
	if r.accepted != nil && r.writes.replaceCopies(r.accepted, verification) {
		return false, nil
	}
	r.finalizeChanges(false)
	// The time of the verification only follows the inputs that the command has used.
	if verification.Time.Before(r.runTime) {
		verification.Time = r.runTime
	}
	for _, change := range verification.Changes {
		if change.Kind == pb.FileKind_FILE_KIND_REGULAR || change.Kind == pb.FileKind_FILE_KIND_LINK {
			change.ModifiedNs = verification.Time.UnixNano() + int64(change.TimeRank)
		}
	}
	r.accepted, err = r.writes.acceptRun(verification, r.hintTime, isReleased, r.expediteDownloads)
	return true, err
}

// finalizeChanges does nothing unless a run is accepted.
func (r *nodeRun) finalizeChanges(isInstalled bool) {
	if r.accepted != nil {
		r.writes.finalizeRun(r.accepted, isInstalled)
	}
	r.accepted = nil
}

// installAcceptedChanges downloads them, and installs them once waitForInstalledInputs has returned nil. isOutput is as for installChanges.
func (r *nodeRun) installAcceptedChanges(ctx context.Context, isOutput map[string]bool, waitForInstalledInputs func(context.Context) error) error {
	staged, err := r.stageChanges(ctx, r.accepted.verification.Changes)
	defer staged.removeFiles()
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, artifact.ErrLost), errors.Is(err, artifact.ErrUnreachable):
		r.forceReason = "its output was lost"
		return &repetitionError{r.forceReason}
	case err != nil:
		return newFallbackError("its outputs cannot be downloaded: %v", err)
	}
	if err := waitForInstalledInputs(ctx); err != nil {
		return err
	}
	if isValid, err := r.accepted.waitForPredecessors(ctx); err != nil {
		return err
	} else if !isValid {
		return r.restartRuns("a command that wrote the same file has run again")
	}
	if gateErr := r.RunEffect(ctx, func() { err = r.installChanges(staged, isOutput, r.runTime) }); gateErr != nil {
		return gateErr
	} else if err != nil {
		return newFallbackError("%v", err)
	}
	r.finalizeChanges(true)
	return nil
}
