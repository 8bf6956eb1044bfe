// Package remoteaction runs the actions of a Remote Execution API client on the pool. It implements reapi.Build with a poolsession.Session.
package remoteaction

import (
	"context"
	"fmt"
	"maps"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/build/poolsession"
	"allstop/internal/client/exclusion"
	"allstop/internal/client/userfiles"
	"allstop/internal/language/interpreter"
	"allstop/internal/threads/shard"
)

// Build is one invocation as a build on the pool.
type Build struct {
	*poolsession.Session
	// ctx is that of the whole build, which its end kills.
	ctx        context.Context
	exclusions *exclusion.Tracker
	// localSlots bounds the commands that run on the client.
	localSlots *semaphore.Weighted
	// knownLabels is the set of the formatted labels that a node has had.
	knownLabels                          sync.Map
	remoteCount, cachedCount, localCount atomic.Int64
	startTime                            time.Time
	hostName                             string
	// HandleEnd, unless nil, is the last step of EndBuild.
	HandleEnd func()
}

// StartBuild submits a build whose commands have their files below the existing directory. workspace is as in sourcecheck.Config.
func StartBuild(ctx context.Context, config poolsession.Config, directory, workspace string) (*Build, error) {
	hostName, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	roots, exclusions := []string{directory}, exclusion.NewTracker(directory, "build.ninja")
	userfiles.ReadRules(exclusions, roots)
	b := &Build{Session: poolsession.New(config, directory), ctx: ctx, startTime: time.Now(), hostName: hostName, exclusions: exclusions, localSlots: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))}
	if err := b.StartBuild(ctx, poolsession.BuildDescription{
		Roots: roots, Exclusions: exclusions, Workspace: workspace, Variables: map[string]string{}, EntryFunction: interpreter.ActionFunction,
		DescribeTargets: func(*poolsession.Upload) (*pb.TargetTable, error) { return &pb.TargetTable{}, nil },
	}); err != nil {
		exclusions.Close()
		return nil, err
	}
	return b, nil
}

// GetCounts returns how many actions have ended on a node, as a cache hit and on the client.
func (b *Build) GetCounts() (remoteCount, cachedCount, localCount int) {
	return int(b.remoteCount.Load()), int(b.cachedCount.Load()), int(b.localCount.Load())
}

// EndBuild implements reapi.Build. The build fails if an action has, unless ForgiveFailures was called.
func (b *Build) EndBuild() {
	var outcome *poolsession.BuildOutcome
	if remoteCount, cachedCount, localCount := b.GetCounts(); b.ctx.Err() == nil {
		outcome = &poolsession.BuildOutcome{Result: map[string]int{"actions": remoteCount + cachedCount + localCount, "cached": cachedCount}}
	}
	if err := b.Session.EndBuild(b.ctx, outcome); err != nil {
		fmt.Fprintln(b.Config.Notices, "allstop:", err)
	}
	if b.exclusions.Close(); b.HandleEnd != nil {
		b.HandleEnd()
	}
}

// selectLabels returns the labels of the nodes that satisfy the platform properties.
func (b *Build) selectLabels(ctx context.Context, properties map[string]string) (map[string]string, error) {
	labels := maps.Clone(properties)
	// A command sees the user's files, so it has the user's operating system on any node.
	if strings.EqualFold(labels["OSFamily"], runtime.GOOS) {
		delete(labels, "OSFamily")
	}
	text := shard.FormatLabels(labels)
	if _, isKnown := b.knownLabels.Load(text); isKnown || len(labels) == 0 {
		return labels, nil
	}
	if hasNode, err := b.HasNodeWithLabels(ctx, labels); err != nil {
		return nil, err
	} else if !hasNode {
		return nil, status.Errorf(codes.InvalidArgument, "unsupported platform properties: no node has the labels %s; `allstop nodes` lists those that exist", text)
	}
	b.knownLabels.Store(text, nil)
	return labels, nil
}
