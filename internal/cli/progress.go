package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"allstop/internal/client"
	"allstop/internal/debugger"
	"allstop/internal/pb"
	"allstop/internal/safetext"
)

const (
	redrawInterval = 100 * time.Millisecond
	// plainInterval separates the status lines that show only counters, when stderr is not a terminal.
	plainInterval = 10 * time.Second
	// conditionDelay hides a stop or a waiting reason that passes at once, such as a debugger's step.
	conditionDelay = 300 * time.Millisecond
	eraseLine      = "\r\x1b[K"
)

// progressPrinter shows the log lines and the status of a build. On a terminal the status is one
// line that is redrawn below the log; otherwise it is an occasional plain line.
type progressPrinter struct {
	writer     io.Writer
	formatLine func(*pb.LogLine) string
	// getWidth returns the terminal's column count. It is nil if writer is not a terminal.
	getWidth func() int

	mu     sync.Mutex
	status *pb.BuildStatus
	// conditionTime is when the result of describeCondition last changed.
	conditionTime    time.Time
	printedCondition string
	printedTime      time.Time
}

func newProgressPrinter(writer io.Writer, now time.Time) *progressPrinter {
	printer := &progressPrinter{writer: writer, formatLine: client.FormatLogLine, printedTime: now}
	if file, isFile := writer.(*os.File); isFile && term.IsTerminal(int(file.Fd())) && os.Getenv("TERM") != "dumb" {
		printer.getWidth = func() int {
			width, _, _ := term.GetSize(int(file.Fd()))
			return cmp.Or(max(width, 0), 80)
		}
	}
	return printer
}

// startRefreshing refreshes the status periodically. The returned function stops that and erases the status line.
func (p *progressPrinter) startRefreshing() (stop func()) {
	stopped := make(chan struct{})
	var refresher sync.WaitGroup
	refresher.Go(func() {
		ticker := time.NewTicker(redrawInterval)
		defer ticker.Stop()
		for {
			select {
			case <-stopped:
				return
			case now := <-ticker.C:
				p.refreshStatus(now)
			}
		}
	})
	return func() {
		close(stopped)
		refresher.Wait()
		p.printLines(nil)
	}
}

func (p *progressPrinter) handleProgress(progress *pb.BuildProgress, now time.Time) {
	if len(progress.Lines) > 0 {
		lines := make([]string, len(progress.Lines))
		for index, line := range progress.Lines {
			lines[index] = p.formatLine(line)
		}
		p.printLines(lines)
	}
	if progress.Status != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		if describeCondition(progress.Status) != describeCondition(p.status) {
			p.conditionTime = now
		}
		p.status = progress.Status
	}
}

// printLines prints lines in place of the status line, which the next refresh draws again.
func (p *progressPrinter) printLines(lines []string) {
	var text strings.Builder
	if p.getWidth != nil {
		text.WriteString(eraseLine)
	}
	for _, line := range lines {
		text.WriteString(line + "\n")
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprint(p.writer, text.String())
}

func (p *progressPrinter) refreshStatus(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.status == nil || p.status.End != nil {
		return
	}
	prefix, suffix := "", "\n"
	if p.getWidth != nil {
		prefix, suffix = eraseLine, ""
	}
	id := client.FormatBuildID(p.status.Build)
	if condition := describeCondition(p.status); condition != p.printedCondition && now.Sub(p.conditionTime) >= conditionDelay {
		p.printedCondition = condition
		fmt.Fprintf(p.writer, "%s%s: %s\n", prefix, id, safetext.EscapeLine(cmp.Or(condition, "running")))
	}
	line := fmt.Sprintf("%s: %s, %s: %s", id, client.FormatBuildState(p.status.State),
		formatDuration(getBuildDuration(p.status, now)), describeThreads(p.status))
	switch {
	case p.getWidth != nil:
		// The line is ASCII, and must not wrap.
		line = line[:min(len(line), p.getWidth()-1)]
	case p.status.State != pb.BuildState_BUILD_STATE_RUNNING || now.Sub(p.printedTime) < plainInterval:
		return
	}
	p.printedTime = now
	fmt.Fprint(p.writer, prefix, line, suffix)
}

// describeCondition explains why the build does not proceed, or returns "".
func describeCondition(status *pb.BuildStatus) string {
	switch {
	case status.GetState() == pb.BuildState_BUILD_STATE_STOPPED:
		return "stopped by " + cmp.Or(status.StoppedBy, "a breakpoint")
	case status.GetWaitingReason() != "":
		return "waiting: " + status.WaitingReason
	default:
		return ""
	}
}

func describeThreads(status *pb.BuildStatus) string {
	text := fmt.Sprintf("%s on %s, %s ended", debugger.FormatCount(int(status.LiveThreadCount), "thread"),
		debugger.FormatCount(int(status.NodeCount), "node"), debugger.FormatNumber(int(status.EndedThreadCount)))
	if status.FailedThreadCount > 0 {
		text += ", " + debugger.FormatNumber(int(status.FailedThreadCount)) + " failed"
	}
	return text
}

// getBuildDuration returns the time from the submission until the end of the build, or until now.
func getBuildDuration(status *pb.BuildStatus, now time.Time) time.Duration {
	if status.End != nil {
		now = time.UnixMilli(status.End.EndTimeUnixMs)
	}
	return now.Sub(time.UnixMilli(status.SubmitTimeUnixMs))
}
