package executor

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/klauspost/compress/s2"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/fileview"
	"allstop/internal/store/workspace"
)

// submission is what an executor knows about its build's origin.
type submission struct {
	owner string
	index *workspace.Index
}

// SetSubmission must precede the first job. The results of a build without an owner are not cached.
func (e *Executor) SetSubmission(owner string, index *workspace.Index) {
	e.submission.Store(&submission{owner, index})
}

func (e *Executor) newViewStore() *fileview.Store {
	return e.Shared.Views.NewStore(fileview.Config{
		Build: e.Build, QueryClient: e.queryClient,
		GetOwner:    func() string { return e.submission.Load().owner },
		ListUploads: func() ([]*pb.WorkspaceFile, error) { return e.submission.Load().index.ListFiles() },
		ReadManifest: func(ctx context.Context, ref *pb.ArtifactRef) (content []byte, err error) {
			err = e.useArtifact(ctx, ref, func(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) (err error) {
				content, err = e.Artifacts.ReadArtifact(ctx, build, ref)
				return err
			})
			return content, err
		},
	})
}

// RemoveViews frees the build's trees and facts. It must follow the end of all commands.
func (e *Executor) RemoveViews() { e.views.Close() }

// fetchPredictedFiles brings the files that a job with a tree is known to need into the node's store.
func (e *Executor) fetchPredictedFiles(ctx context.Context, job *Job) error {
	inputs := fileview.ListInputs(job.tree, job.Request.Cwd, slices.Concat(job.Request.View.Prefetch, job.lostPaths))
	return forEachInput(ctx, inputs, func(ctx context.Context, input *pb.CommandFile) error {
		return e.useArtifact(ctx, input.Artifact, e.Artifacts.PrefetchArtifact)
	})
}

// recordLostInput adds the input that err names to j.lostPaths. It returns false
// if err names no input, or one that is already listed.
func (j *Job) recordLostInput(err error) bool {
	input, found := errors.AsType[*fileview.InputError](err)
	if !found || slices.Contains(j.lostPaths, input.Path) {
		return false
	}
	j.lostPaths = append(j.lostPaths, input.Path)
	return true
}

// startSession adds the observers of job to description. It returns nil for a job that has no tree and is not cached.
func (e *Executor) startSession(ctx context.Context, job *Job, process *command.Command, description *command.Process) (*fileview.Session, error) {
	description.HandleHit, description.ExpectsCrash = e.Host.NewHitHandler(job), job.FollowsShownCrash || job.ExpectsCrash()
	description.ReportsAllCrashes = !job.ShownCrashes.IsEmpty()
	job.ShownCrashes.beginRun()
	if job.userRun != nil {
		return job.userRun.startSession(ctx, process, description)
	}
	if job.tree == nil {
		description.CheckSource = sourceChecker{e, job.Request.Inputs, process.GetDirectory()}.checkSource
	}
	if job.tree == nil && !job.action.IsCacheable() {
		return nil, nil
	}
	inputs := fileview.ListInputs(job.tree, job.Request.Cwd, job.Request.View.GetPrefetch())
	return e.views.StartSession(ctx, job.tree, description, process.KillProcesses, inputs...)
}

// storeChanges adds to result what the ended command of job has done in its tree.
func (e *Executor) storeChanges(job *Job, session *fileview.Session, result *pb.CommandResult) error {
	changes, err := session.ListChanges(e.storeFile)
	if err != nil {
		return err
	}
	for _, change := range changes {
		if ref := change.GetFile(); ref != nil {
			job.addOutput(result, change.Path, ref)
		} else {
			result.Changes = append(result.Changes, change)
		}
	}
	result.Tools, result.Updates = session.ListTools(), session.ListUpdates(changes)
	if !job.Request.View.ListsAccesses {
		return nil
	}
	encoded, err := session.ListAccesses().MarshalVT()
	if err != nil {
		return err
	}
	ref, err := e.Artifacts.PutContent(e.Build, bytes.NewReader(s2.EncodeBetter(nil, encoded)), false)
	if err == nil {
		job.addOutput(result, "", ref)
	}
	return err
}
