package executor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"path/filepath"
	"slices"
	"strconv"

	"allstop/internal/actioncache"
	"allstop/internal/command"
	"allstop/internal/node/commanddebug"
	"allstop/internal/node/health"
	"allstop/internal/pb"
	"allstop/internal/view"
	"allstop/internal/workspace"
)

// Shared holds what the executors of one node have in common.
type Shared struct {
	Cache          *actioncache.Cache
	Debugger       *commanddebug.Service
	Health         *health.Monitor
	RetainedLayers view.RetainedLayers
	viewDirectory  string
	sandbox        command.Sandbox
	hostFiles      view.HostFiles
}

// OpenShared removes the views that an earlier agent left in dataDirectory, and opens the cache there.
func OpenShared(dataDirectory string, runner *command.Runner, cache actioncache.Config) (_ *Shared, err error) {
	shared := &Shared{viewDirectory: filepath.Join(dataDirectory, "views"), sandbox: runner.DescribeSandbox()}
	if shared.viewDirectory, err = filepath.Abs(shared.viewDirectory); err != nil {
		return nil, err
	}
	if err := command.RemoveTree(shared.viewDirectory); err != nil {
		return nil, fmt.Errorf("remove the views of an earlier agent: %w", err)
	}
	cache.Directory = filepath.Join(dataDirectory, "cache")
	shared.Cache, err = actioncache.Open(cache)
	return shared, err
}

// submission is what an executor knows about its build's origin.
type submission struct {
	owner string
	index *workspace.Index
}

// SetSubmission must precede the first job. The results of a build without an owner are not cached.
func (e *Executor) SetSubmission(owner string, index *workspace.Index) {
	e.submission.Store(&submission{owner, index})
}

func (e *Executor) newViewStore() *view.Store {
	artifacts, build := e.Artifacts, e.Build
	return view.NewStore(view.Config{
		Directory: filepath.Join(e.Shared.viewDirectory, strconv.FormatUint(e.Build, 10)), Sandbox: e.Shared.sandbox, HostFiles: &e.Shared.hostFiles,
		RetainedLayers: &e.Shared.RetainedLayers,
		CopyFile: func(ctx context.Context, ref *pb.ArtifactRef, path string) error {
			return artifacts.CopyToFile(ctx, build, ref, path)
		},
		ReadFile: func(ctx context.Context, ref *pb.ArtifactRef) ([]byte, error) {
			return artifacts.ReadArtifact(ctx, build, ref)
		},
		PrefetchFile: func(ctx context.Context, ref *pb.ArtifactRef) error {
			return artifacts.PrefetchArtifact(ctx, build, ref)
		},
		ReadManifest: func(ctx context.Context, ref *pb.ArtifactRef) (content []byte, err error) {
			err = e.useArtifact(ctx, ref, func(ctx context.Context, build uint64, ref *pb.ArtifactRef) (err error) {
				content, err = e.Artifacts.ReadArtifact(ctx, build, ref)
				return err
			})
			return content, err
		},
		ListUploads: func() ([]*pb.WorkspaceFile, error) { return e.submission.Load().index.ListFiles() },
	})
}

// RemoveViews removes the files of the build's trees. It must follow the end of all commands.
func (e *Executor) RemoveViews() {
	if err := e.views.Close(); err != nil {
		slog.Warn("cannot remove the views of a build", "build", e.Build, "error", err)
	}
}

// fetchPredictedFiles brings the files that a job with a tree is known to need into the node's store.
func (e *Executor) fetchPredictedFiles(ctx context.Context, job *Job) error {
	var inputs []*pb.CommandFile
	for _, name := range slices.Concat(job.Request.View.GetPrefetch(), job.lostPaths) {
		if !path.IsAbs(name) {
			name = job.Request.Cwd + "/" + name
		}
		if ref := job.tree.FindNode(path.Clean(name)).GetArtifact(); ref != nil {
			inputs = append(inputs, &pb.CommandFile{Path: name, Artifact: ref})
		}
	}
	return forEachInput(ctx, &pb.CommandRequest{Inputs: inputs}, func(ctx context.Context, input *pb.CommandFile) error {
		ref, target := input.Artifact, job.regeneratedArtifact
		if bytes.Equal(ref.Digest, target.GetDigest()) && ref.Producer.GetShard() == target.Producer.GetShard() {
			// The regeneration of a copy must not wait for itself.
			return e.Artifacts.PrefetchArtifact(ctx, e.Build, ref)
		}
		return e.useArtifact(ctx, ref, e.Artifacts.PrefetchArtifact)
	})
}

// noteLostInput reports whether err names a file of the tree that the job has not found lost before.
func (j *Job) noteLostInput(err error) bool {
	input, found := errors.AsType[*view.InputError](err)
	if !found || slices.Contains(j.lostPaths, input.Path) {
		return false
	}
	j.lostPaths = append(j.lostPaths, input.Path)
	return true
}

// startSession returns nil for a job that has no tree and is not cached.
func (e *Executor) startSession(ctx context.Context, job *Job, process *command.Command, description *command.Process) (*view.Session, error) {
	if job.tree == nil && job.cacheKey == nil {
		return nil, nil
	}
	return e.views.StartSession(ctx, job.tree, description, process.KillProcesses)
}

// storeChanges adds to result what the ended command of job has done in its tree.
func (e *Executor) storeChanges(job *Job, session *view.Session, result *pb.CommandResult) error {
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
	result.Tools = session.ListTools()
	if !job.Request.View.ListsAccesses {
		return nil
	}
	encoded, err := session.ListAccesses().MarshalVT()
	if err != nil {
		return err
	}
	ref, err := e.Artifacts.PutContent(e.Build, bytes.NewReader(encoded), false)
	if err == nil {
		job.addOutput(result, "", ref)
	}
	return err
}
