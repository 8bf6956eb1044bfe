package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/build/poolsession"
	"allstop/internal/client"
	"allstop/internal/threads/trace"
)

// poolLink connects an executor to the pool once that has work, and follows its build.
type poolLink struct {
	app   *application
	flags *poolFlags
	// namesBuild prints the id of the build at its start.
	namesBuild bool
	pool       *client.Client
	// stopWatching must precede a summary, and closePool follow it.
	stopWatching, closePool func()
}

func (app *application) newPoolLink(flags *poolFlags, namesBuild bool) *poolLink {
	return &poolLink{app: app, flags: flags, namesBuild: namesBuild, stopWatching: func() {}, closePool: func() {}}
}

// openPool returns the same client at each successful call.
func (l *poolLink) openPool(ctx context.Context) (*client.Client, error) {
	if l.pool == nil {
		pool, closePool, err := l.app.openPool(ctx, l.flags.nodeCount)
		if err != nil {
			return nil, err
		}
		l.pool, l.closePool = pool, closePool
	}
	return l.pool, nil
}

// connectDuring calls work, and meanwhile connects to a configured pool. The executor meets any failure of that again, and reports it.
func (l *poolLink) connectDuring(ctx context.Context, work func()) {
	ctx, cancel := context.WithCancel(ctx)
	var connection sync.WaitGroup
	connection.Go(func() {
		if l.app.getConfigPath() == "" {
			return
		}
		if pool, err := l.openPool(ctx); err == nil {
			_, _ = pool.ListNodes(ctx)
		}
	})
	work()
	cancel()
	connection.Wait()
}

// newConfig returns the part of a configuration that concerns the pool. onSubmit gets the build before any thread starts.
func (l *poolLink) newConfig(ctx context.Context, onSubmit func(*pb.BuildStatus) error) poolsession.Config {
	return poolsession.Config{
		Options: &pb.BuildOptions{MaxNodes: l.flags.maxNodeCount}, Notices: l.app.Stderr, OpenPool: l.openPool,
		OnSubmit: func(status *pb.BuildStatus, _ *pb.Program) error {
			if l.namesBuild {
				fmt.Fprintf(l.app.Stderr, "%s: started\n", client.FormatBuildID(status.Build))
			}
			l.stopWatching = l.app.watchConditions(ctx, l.pool, status.Build)
			return onSubmit(status)
		},
	}
}

// watchConditions says when build is stopped or waits, until the returned function is called.
func (app *application) watchConditions(ctx context.Context, pool *client.Client, build ids.Build) (stop func()) {
	printer := &progressPrinter{writer: app.Stderr, monitor: trace.NewMonitor(), showsOnlyConditions: true}
	stopRefreshing := printer.startRefreshing()
	ctx, cancel := context.WithCancel(client.WithLongOutageTimeout(ctx))
	var watcher sync.WaitGroup
	watcher.Go(func() {
		// The executor reports the loss of the pool.
		_, _ = pool.WatchBuild(ctx, &pb.WatchBuildRequest{Build: build, Follow: true}, func(progress *pb.BuildProgress) {
			printer.handleProgress(progress, time.Now())
		})
	})
	return func() {
		cancel()
		watcher.Wait()
		stopRefreshing()
	}
}

// explainEarlyEnd adds to err, the outcome of an executor's work, why its build has ended on the pool before that was done.
func explainEarlyEnd(err error, status *pb.BuildStatus) error {
	if errors.Is(err, poolsession.ErrBuildEnded) && status.GetEnd().GetError() != "" {
		return withExitCode(exitBuildFailed, fmt.Errorf("%w: %s", err, status.End.Error))
	}
	return err
}
