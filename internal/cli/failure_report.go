package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
	"allstop/internal/debug/htmlreport"
)

// failurePageLimit bounds the stops and the memory that a build with many handled failures pays for a report.
const failurePageLimit = 50

// failurePageLimitWarning is on the last page that failurePageLimit allows.
var failurePageLimitWarning = fmt.Sprintf("Only the first %d stops at failures are recorded, and this report shows the last of them. "+
	"A later failure may have ended the build.", failurePageLimit)

// failurePage is the report of one stop in which threads failed.
type failurePage struct {
	// threadID is that of the failed thread that the page focuses on.
	threadID uint32
	content  []byte
	// failureCount counts the threads that failed in that stop for a reason of their own.
	failureCount int
}

// runWithFailureReport runs a build under a debug session that renders a page at each failure of a
// thread and resumes. A failure may be retried or collected, so the page to keep is known only at the end.
func (app *application) runWithFailureReport(ctx context.Context, pool *client.Client, submission client.Submission, flags *runFlags) error {
	if _, err := os.Stat(filepath.Dir(flags.reportPath)); err != nil {
		return newUsageError("directory of --report-on-failure: %w", err)
	}
	recordCtx, stopRecording := context.WithCancel(ctx)
	defer stopRecording()
	stops := make(chan *debugger.Stop)
	session, err := debugger.LaunchBuild(ctx, pool, submission, func(event debugger.Event) {
		if event.Kind == debugger.EventStopped {
			select {
			case stops <- event.Stop:
			case <-recordCtx.Done():
			}
		}
	}, app.printNotice)
	if err != nil {
		return err
	}
	defer session.Close()
	if err = session.SetBreakpoints(ctx, debugger.Breakpoints{StopOnFailure: true}); err == nil {
		err = session.StartBuild(ctx)
	}
	if err != nil {
		_, killErr := session.KillBuild(context.WithoutCancel(ctx))
		return errors.Join(err, killErr)
	}
	var pages []failurePage
	var recorder sync.WaitGroup
	recorder.Go(func() {
		pages = app.recordFailures(recordCtx, session, stops)
		// The build still ends with this command after the session has detached.
		pool.SetCleanup(client.Cleanup{Build: session.GetBuild()})
	})
	status, err := app.superviseBuild(ctx, pool, session.GetBuild())
	stopRecording()
	recorder.Wait()
	if err != nil {
		return err
	}
	if status.State == pb.BuildState_BUILD_STATE_FAILED {
		if err := app.writeFailureReport(flags.reportPath, pages, status.End); err != nil {
			_ = writeText(app.Stderr, err.Error())
		}
	}
	return app.finishRun(ctx, pool, status, flags)
}

func (app *application) writeFailureReport(path string, pages []failurePage, end *pb.BuildEnd) error {
	if len(pages) == 0 {
		return writeText(app.Stderr, "No report was written, because no thread stopped at a failure.")
	}
	cause := end.GetError()[:max(len(end.GetError())-int(end.GetOtherFailuresSize()), 0)]
	index := selectFailurePage(pages, cause)
	content, laterCount := pages[index].content, 0
	for _, later := range pages[index+1:] {
		laterCount += later.failureCount
	}
	if laterCount > 0 {
		content = htmlreport.AddWarning(content, "At least "+debugger.FormatCount(laterCount, "more failure")+" followed this stop.")
	}
	if err := app.writePage(path, content); err != nil || index < failurePageLimit-1 {
		return err
	}
	return writeText(app.Stderr, failurePageLimitWarning)
}

// recordFailures handles stops until ctx ends or the limit is reached, and returns their pages in order.
func (app *application) recordFailures(ctx context.Context, session *debugger.Session, stops <-chan *debugger.Stop) (pages []failurePage) {
	var failures []htmlreport.Failure
	for len(pages) < failurePageLimit {
		var stop *debugger.Stop
		select {
		case stop = <-stops:
		case <-ctx.Done():
			return pages
		}
		if hit := stop.GetPrimaryHit(); hit.GetReason() == pb.HitReason_HIT_REASON_FAILURE {
			var warnings []string
			if len(pages) == failurePageLimit-1 {
				warnings = append(warnings, failurePageLimitWarning)
			}
			// Rendering fails only if ctx has ended or another user has resumed the build.
			_ = stop.InspectNewestRevision(ctx, func(revised *debugger.Stop) error {
				content, err := htmlreport.RenderPage(ctx, revised, failures, warnings...)
				if err == nil {
					pages = append(pages, failurePage{threadID: revised.GetPrimaryHit().GetThread(), content: content, failureCount: len(revised.ListRootFailures())})
				}
				return err
			})
		}
		for _, hit := range stop.ListRootFailures() {
			failures = append(failures, htmlreport.Failure{Thread: stop.FormatThread(hit.Thread), Text: strings.TrimSpace(hit.Text)})
		}
		// This session causes the stops at failures and at breakpoint(). Any other belongs to a user.
		isOwnStop := slices.ContainsFunc(stop.GetSnapshot().Hits, func(hit *pb.Hit) bool {
			return hit.Reason == pb.HitReason_HIT_REASON_FAILURE || hit.Reason == pb.HitReason_HIT_REASON_BUILTIN
		})
		if isOwnStop && stop.GetSnapshot().PausedBy == "" {
			// A refusal means that another user has resumed; the progress shows a build that stays stopped.
			_ = session.ResumeBuild(ctx, stop)
		}
	}
	if err := session.DetachFromBuild(ctx, false); err != nil && ctx.Err() == nil {
		_ = writeText(app.Stderr, "Detach the session of --report-on-failure: "+err.Error())
	}
	return pages
}

// selectFailurePage returns the index of the first page that shows the last attempt of a thread which
// buildError names: the root cause, which the failures of its joiners quote. Without such a page it
// returns the last index. Messages cannot identify the page, because threads often fail with equal ones.
func selectFailurePage(pages []failurePage, buildError string) int {
	for index, page := range pages {
		wasRetried := slices.ContainsFunc(pages[index+1:], func(later failurePage) bool { return later.threadID == page.threadID })
		if !wasRetried && strings.Contains(buildError, fmt.Sprintf("thread %d (", page.threadID)) {
			return index
		}
	}
	return len(pages) - 1
}
