package actioncache

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/status"

	"allstop/internal/base/filetree"
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/exec/fileview"
)

// Action is one command's use of the cache. It is not safe for concurrent use.
type Action struct {
	Cache *Cache
	Views *fileview.Store
	Build ids.Build
	// Nothing is cached if User is empty.
	User    string
	Request *pb.CommandRequest
	// RequestTime is as for fileview.Store.FindDifference.
	RequestTime time.Time

	key *Key
}

// IsCacheable reports, after FindResult, whether AddResult needs a session.
func (a *Action) IsCacheable() bool { return a.key != nil }

// FindResult returns the cached result of the command in tree, which may be nil, or else why it must run. That is forceReason, unless it is empty.
func (a *Action) FindResult(ctx context.Context, tree *filetree.Tree, forceReason string) (result *pb.CommandResult, runReason string) {
	switch {
	case !a.Request.Cache || a.User == "":
		return nil, a.Request.ForceReason
	case !a.Views.Sandbox.IsIsolated:
		return nil, "the node caches nothing, because it cannot isolate commands"
	}
	var roots []string
	if tree != nil {
		roots = tree.Roots
	}
	a.key = new(ComputeKey(fmt.Sprint(a.User, " ", describeAccount(a.Views.Sandbox)), a.Request, roots))
	if reason := cmp.Or(a.Request.ForceReason, forceReason); reason != "" {
		return nil, reason
	}
	var newestDependencies []*pb.Dependency
	result, runReason = a.Cache.FindResult(ctx, *a.key, a.Build, func(dependencies []*pb.Dependency) string {
		if newestDependencies == nil {
			newestDependencies = dependencies
		}
		return a.Views.FindDifference(tree, dependencies, a.RequestTime)
	})
	if result != nil {
		result.Cached = true
	} else if tree != nil {
		a.Views.PrefetchDependencies(tree, newestDependencies)
	}
	return result, runReason
}

// AddResult caches the result of a successful run in session, or adds to its reason why it cannot.
func (a *Action) AddResult(ctx context.Context, session *fileview.Session, result *pb.CommandResult) {
	if a.key == nil || result.ExitCode != 0 || len(result.Outputs) < len(a.Request.Outputs) {
		return
	}
	dependencies, uncacheableReason := session.ListDependencies()
	if uncacheableReason == "" {
		uncacheableReason = status.Convert(a.Cache.AddResult(ctx, *a.key, dependencies, result)).Message()
	}
	setUncacheableReason(result, uncacheableReason)
}

func setUncacheableReason(result *pb.CommandResult, uncacheableReason string) {
	if uncacheableReason != "" {
		result.RunReason += "; the result was not cached, because " + uncacheableReason
	}
}
