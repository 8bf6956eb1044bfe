package main

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"allstop/test/simulation/kernel"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

// This file has the user's requests that control a build. Each does nothing once the build has ended.

// maxStopCount is the number of stops after which a build that has not ended counts as hung.
const maxStopCount = 1000

// repeatRequest sends a request until it succeeds or the build has ended.
func (b *build) repeatRequest(name string, send func(context.Context) error) {
	retryUntilSuccess("the request "+name, func(context.Context) error {
		if b.hasEnded() {
			return nil
		}
		return sendRequest(name, send)
	})
}

// startBuild does not always wait for the answer, so that a pause can precede the placement of main.
func (b *build) startBuild() {
	b.isStarted = true
	if rand.N(3) == 0 {
		b.setPassBreakpoints()
	}
	if rand.N(2) == 0 {
		go b.repeatRequest("start", b.session.StartBuild)
	} else {
		b.repeatRequest("start", b.session.StartBuild)
	}
}

func (b *build) setPassBreakpoints() {
	for _, breakpoint := range passBreakpoints {
		b.hits.permanentBreakpoints = append(b.hits.permanentBreakpoints, requireValue(b.session.ResolveBreakpoint(breakpoint)))
	}
	b.setBreakpoints(debugger.Breakpoints{})
}

func (b *build) setBreakpoints(breakpoints debugger.Breakpoints) {
	b.hasBreakpoints = len(breakpoints.List) > 0
	breakpoints.List = append(breakpoints.List, b.hits.permanentBreakpoints...)
	b.repeatRequest("set breakpoints", func(ctx context.Context) error { return b.session.SetBreakpoints(ctx, breakpoints) })
}

// stopBuild uses a breakpoint, which all peers hit at the same time, or a pause.
func (b *build) stopBuild() {
	if rand.N(3) == 0 {
		breakpoint := &pb.Breakpoint{Id: 1, Function: "begin_round", HitCondition: drawElement([]string{"", "", ">=2"})}
		b.setBreakpoints(debugger.Breakpoints{List: []*pb.Breakpoint{requireValue(b.session.ResolveBreakpoint(breakpoint))}, StopOnFailure: rand.N(2) == 0})
		b.waitUntil(2*time.Duration(b.workload.roundMs)*time.Millisecond, b.isStopped)
	}
	b.pauseBuild()
}

// pauseBuild returns once the build is stopped. Unless a controller has a fault, one request and failureDetectionTimeout must suffice.
// Otherwise that timeout begins when the fault has been repaired.
func (b *build) pauseBuild() {
	startTime := time.Now()
	defer func() {
		if extendTime(&startTime, b.pool.controlRecoveryTime); time.Since(startTime) >= failureDetectionTimeout && !b.hasEnded() {
			reportViolation("P3 late stop", "a pause gave no stop within %v after a fault of a controller", failureDetectionTimeout)
		}
	}()
	retryUntilSuccess("a pause", func(context.Context) error {
		if b.isStopped() || b.hasEnded() {
			return nil
		}
		requestTime := time.Now()
		err := sendRequest("pause", func(ctx context.Context) error {
			if rand.N(4) > 0 {
				return b.session.PauseBuild(ctx)
			}
			_, err := debugger.PauseBuild(ctx, b.pool.client, b.session.GetBuild())
			return err
		})
		if err != nil {
			return err
		}
		hasStopped := b.waitUntil(failureDetectionTimeout-time.Since(requestTime), b.isStopped)
		if time.Since(requestTime) >= failureDetectionTimeout && !b.hasEnded() && requestTime.After(b.pool.controlRecoveryTime) {
			reportViolation("P3 late stop", "a pause gave no stop within %v", failureDetectionTimeout)
		}
		if !hasStopped {
			return errors.New("no stop followed the request")
		}
		return nil
	})
}

// resumeBuild ends the present stop. Another may follow at once.
func (b *build) resumeBuild() {
	if b.stopCount > maxStopCount {
		reportViolation("P0 hang", "the build has not ended after %d stops", b.stopCount)
	}
	if b.hasBreakpoints && rand.N(4) > 0 {
		b.setBreakpoints(debugger.Breakpoints{})
	}
	b.repeatRequest("resume", func(ctx context.Context) error {
		stop := b.session.GetStop()
		if stop == nil {
			return nil
		}
		requestTime := time.Now()
		err := b.endStop(stop, false, func() error { return b.session.ResumeBuild(ctx, stop) })
		if err == nil {
			b.resumeTime, b.hasStepped = requestTime, false
		}
		return err
	})
}

// stepThread steps a random thread, and pauses the build if the step takes long.
func (b *build) stepThread() {
	if !b.isStopped() {
		return
	}
	for _, thread := range b.stop.stoppedThreads {
		revision, kind := b.stop.revision, drawElement([]pb.StepKind{pb.StepKind_STEP_KIND_IN, pb.StepKind_STEP_KIND_OVER, pb.StepKind_STEP_KIND_OUT})
		b.hasStepped, b.hits.stepThread, b.hits.stepKind, b.hits.isStepLost = true, thread.ID, kind, false
		logEvent("step %s: %v", thread.Name, kind)
		err := sendRequest("step", func(ctx context.Context) error {
			return b.endStop(revision, true, func() error { return b.session.StepThread(ctx, revision, thread.ID, kind) })
		})
		if err != nil {
			b.resumeBuild()
		}
		b.waitUntil(time.Duration(b.workload.roundMs)*time.Millisecond, b.isStopped)
		if b.pauseBuild(); err == nil && !b.hasEnded() {
			b.checkStepOutcome(thread.Name, revision.GetSnapshot().Epoch)
		}
		return
	}
}

func (b *build) refreshStop(ctx context.Context) error {
	stop, err := debugger.RefreshStop(ctx, b.pool.client, b.id)
	if err == nil {
		b.recordHits(stop)
	}
	return err
}

// refreshPartialStop may admit some late nodes before others.
func (b *build) refreshPartialStop() {
	for b.isStopped() && !b.stop.revision.GetSnapshot().Complete && rand.N(4) > 0 {
		// sendRequest has logged and counted any error.
		_ = sendRequest("log", b.inspectLog)
		time.Sleep(rand.N(300 * time.Millisecond))
		_ = sendRequest("refresh", b.refreshStop)
	}
}

// replaceSession detaches, with or without a resume, and attaches a new session.
func (b *build) replaceSession() {
	stayStopped := rand.N(2) == 0
	b.isObserved, b.hasBreakpoints = false, false
	retryUntilSuccess("the replacement of the session", func(ctx context.Context) error {
		if status, _ := b.pool.client.GetBuild(ctx, b.id); status.GetEnd() != nil {
			b.finalStatus = status
			return nil
		}
		return sendRequest("detach and attach", func(ctx context.Context) error {
			if !stayStopped {
				b.releaseStop()
			}
			if err := b.session.DetachFromBuild(ctx, stayStopped); err != nil {
				return err
			}
			time.Sleep(kernel.DrawDuration(time.Second))
			session, err := debugger.AttachToBuild(ctx, b.pool.client, b.id, func(event debugger.Event) {
				// If the build has ended meanwhile, the session has only the cut of its failure, which has no epoch.
				if event.Stop == nil || event.Stop.GetSnapshot().Epoch != 0 {
					b.handleEvent(event)
				}
			})
			if err == nil && session.IsPostMortem() {
				return errors.New("the build has ended")
			}
			b.session = cmp.Or(session, b.session)
			return err
		})
	})
	if stayStopped && !b.waitUntil(hangTimeout, b.isStopped) {
		reportViolation("P1 stop lost", "a new session was not told of the stop that the last one left")
	}
}

func (b *build) restartTask(ctx context.Context) error {
	for name, thread := range b.stop.stoppedThreads {
		if strings.HasPrefix(name, "task-") {
			counts["tasks restarted"]++
			return b.session.RestartThread(ctx, thread.ID)
		}
		if strings.HasPrefix(name, "local-") {
			counts["local threads restarted"]++
			b.agent.restartCounts[name]++
			return b.session.RestartThread(ctx, thread.ID)
		}
	}
	return nil
}

// inspectStop sends a random selection of the requests that leave the build stopped.
func (b *build) inspectStop() {
	for name, send := range map[string]func(context.Context) error{
		"snapshot": b.inspectSnapshot, "variables": b.inspectVariables, "log": b.inspectLog, "refresh": b.refreshStop, "restart": b.restartTask,
		"hits": b.inspectHits,
	} {
		if b.isStopped() && rand.N(4) == 0 && (name != "restart" || rand.N(8) == 0) {
			_ = sendRequest(name, send) // It has logged and counted the error.
		}
	}
}
