package executor

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/status"

	"allstop/internal/actioncache"
	"allstop/internal/pb"
	"allstop/internal/view"
)

// prepareJob returns the result of job if the cache has it. Otherwise it fetches the job's inputs, and returns nil.
func (e *Executor) prepareJob(ctx context.Context, job *Job, requestTime time.Time) (result *pb.CommandResult, err error) {
	if request := job.Request.View; request != nil {
		if job.tree, err = e.views.LoadTree(ctx, request); err != nil {
			return nil, err
		}
	}
	if result, job.runReason = e.findCachedResult(ctx, job, requestTime); result != nil {
		return result, nil
	}
	if job.tree != nil {
		e.views.PrefetchTools(job.tree, job.Request.View.Tools)
	}
	return nil, e.fetchInputs(ctx, job)
}

// findCachedResult sets job.cacheKey if the job's result may be cached.
func (e *Executor) findCachedResult(ctx context.Context, job *Job, requestTime time.Time) (result *pb.CommandResult, runReason string) {
	owner := e.submission.Load().owner
	switch {
	case !job.Request.Cache || owner == "":
		return nil, job.Request.ForceReason
	case !e.Shared.sandbox.IsIsolated:
		return nil, "the node caches nothing, because it cannot isolate commands"
	}
	var roots []string
	if job.tree != nil {
		roots = job.tree.Roots
	}
	job.cacheKey = new(actioncache.ComputeKey(owner, job.Request, roots))
	if reason := cmp.Or(job.Request.ForceReason, job.ForceReason); reason != "" {
		return nil, reason
	}
	var newestDependencies []*pb.Dependency
	result, runReason = e.Shared.Cache.FindResult(ctx, *job.cacheKey, e.Build, func(dependencies []*pb.Dependency) string {
		if newestDependencies == nil {
			newestDependencies = dependencies
		}
		return e.views.FindDifference(job.tree, dependencies, requestTime)
	})
	if result == nil && job.tree != nil {
		e.views.PrefetchDependencies(job.tree, newestDependencies)
	}
	if result != nil {
		result.Cached = true
		for _, output := range result.Outputs {
			output.Artifact.Producer = job.Producer
		}
	}
	return result, runReason
}

// cacheResult adds to the reason in result why a successful command could not be cached.
func (e *Executor) cacheResult(ctx context.Context, job *Job, session *view.Session, result *pb.CommandResult) {
	if job.cacheKey == nil || result.ExitCode != 0 || len(result.Outputs) < len(job.Request.Outputs) {
		return
	}
	dependencies, obstacle := session.ListDependencies()
	if obstacle == "" {
		obstacle = status.Convert(e.Shared.Cache.AddResult(ctx, *job.cacheKey, dependencies, result)).Message()
	}
	if obstacle != "" {
		result.RunReason += "; the result was not cached, because " + obstacle
	}
}
