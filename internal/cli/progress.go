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

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
	"allstop/internal/threads/trace"
)

const (
	redrawInterval = 100 * time.Millisecond
	// plainInterval separates the status lines that show only counters, when stderr is not a terminal.
	plainInterval = 10 * time.Second
	// conditionDelay hides a stop or a waiting reason that passes at once, such as a debugger's step.
	conditionDelay = 300 * time.Millisecond
	// eraseStatus erases the line of the cursor, which is the first of the status, and the lines below.
	eraseStatus = "\r\x1b[J"
	// With wrapping off, the terminal cuts each row at its width, whatever the width of the characters.
	disableWrapping, enableWrapping = "\x1b[?7l", "\x1b[?7h"
	// shownCommandCount is the number of running commands that the status names.
	shownCommandCount = 5
)

// progressPrinter shows the log lines, the diagnostics and the status of a build. On a terminal the status is
// redrawn below the log; otherwise it is printed every plainInterval.
type progressPrinter struct {
	writer       io.Writer
	isNinjaBuild bool
	// showsOnlyConditions leaves out the counters.
	showsOnlyConditions bool
	// getSize is nil if writer is not a terminal.
	getSize func() (columnCount, rowCount int)

	mu          sync.Mutex
	status      *pb.BuildStatus
	monitor     *trace.Monitor
	diagnostics diagnosticQueue
	// conditionTime is when the result of describeCondition last changed.
	conditionTime    time.Time
	printedCondition string
	printedTime      time.Time
}

func newProgressPrinter(writer io.Writer, now time.Time) *progressPrinter {
	return &progressPrinter{writer: writer, monitor: trace.NewMonitor(), printedTime: now, getSize: newSizeReader(writer)}
}

// newSizeReader returns nil unless writer is a terminal that can be redrawn.
func newSizeReader(writer io.Writer) func() (columnCount, rowCount int) {
	file, isFile := writer.(*os.File)
	if !isFile || !term.IsTerminal(int(file.Fd())) || os.Getenv("TERM") == "dumb" {
		return nil
	}
	return func() (int, int) {
		width, height, _ := term.GetSize(int(file.Fd()))
		return cmp.Or(max(width, 0), 80), cmp.Or(max(height, 0), 24)
	}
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
		p.mu.Lock()
		defer p.mu.Unlock()
		p.printText(p.diagnostics.takeRemainingFailures(p.status))
	}
}

func (p *progressPrinter) handleProgress(progress *pb.BuildProgress, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if progress.Status != nil {
		if describeCondition(progress.Status) != describeCondition(p.status) {
			p.conditionTime = now
		}
		p.status = progress.Status
	}
	var text strings.Builder
	if progress.LogLoss != "" {
		text.WriteString("allstop: lines are missing here: " + safetext.EscapeLine(progress.LogLoss) + "\n")
	}
	for _, line := range progress.Lines {
		if p.isNinjaBuild {
			text.WriteString(formatOutput(string(line.Text)))
		} else {
			text.WriteString(client.FormatLogLine(line) + "\n")
		}
	}
	for _, diagnostic := range p.monitor.AddBatches(progress.Spans) {
		text.WriteString(p.diagnostics.addDiagnostic(diagnostic, now))
	}
	if text.Len() > 0 {
		p.printText(text.String() + p.drawStatus(now))
	}
}

// printText prints text in place of the status on a terminal.
func (p *progressPrinter) printText(text string) {
	if p.getSize != nil {
		text = eraseStatus + text
	}
	if text != "" {
		fmt.Fprint(p.writer, text)
	}
}

func (p *progressPrinter) refreshStatus(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.status == nil || p.status.End != nil {
		return
	}
	text := p.diagnostics.takeFailures(now.Add(-failureDelay))
	if condition := describeCondition(p.status); condition != p.printedCondition && now.Sub(p.conditionTime) >= conditionDelay {
		p.printedCondition = condition
		text += fmt.Sprintf("%s: %s\n", client.FormatBuildID(p.status.Build), safetext.EscapeLine(cmp.Or(condition, "running")))
	}
	if p.getSize == nil && !p.showsOnlyConditions && p.status.State == pb.BuildState_BUILD_STATE_RUNNING && now.Sub(p.printedTime) >= plainInterval {
		p.printedTime = now
		text += strings.Join(p.listStatusRows(now), "\n") + "\n"
	}
	p.printText(text + p.drawStatus(now))
}

// drawStatus returns "" unless the writer is a terminal. It leaves the cursor in the first row, so that erasing the status
// needs no row count, which a resize or another writer would invalidate.
func (p *progressPrinter) drawStatus(now time.Time) string {
	if p.getSize == nil || p.status == nil || p.status.End != nil {
		return ""
	}
	columnCount, rowCount := p.getSize()
	rows := p.listStatusRows(now)
	rows = rows[:min(len(rows), max(rowCount/2, 1))]
	for index, row := range rows {
		rows[index] = fmt.Sprintf("%.*s", columnCount-1, row)
	}
	if len(rows) == 1 {
		return rows[0]
	}
	return fmt.Sprintf("%s\n%s%s\x1b[%dA\r%s", disableWrapping, strings.Join(rows[1:], "\n"), enableWrapping, len(rows)-1, rows[0])
}

// listStatusRows returns the thread counts, the command counts and the commands that have run longest.
func (p *progressPrinter) listStatusRows(now time.Time) []string {
	rows := []string{fmt.Sprintf("%s: %s, %s: %s", client.FormatBuildID(p.status.Build), client.FormatBuildState(p.status.State),
		formatDuration(getBuildDuration(p.status, now)), describeThreads(p.status))}
	activity := p.monitor.GetActivity(now, shownCommandCount)
	if activity.RunningCount+activity.WaitingCount == 0 {
		return rows
	}
	counts := "  " + debugger.FormatCount(activity.RunningCount, "command") + " running"
	if activity.WaitingCount > 0 {
		counts += ", " + debugger.FormatNumber(activity.WaitingCount) + " waiting for a slot"
	}
	rows = append(rows, counts)
	for _, command := range activity.Longest {
		rows = append(rows, formatCommandRow(command, p.isNinjaBuild))
	}
	return rows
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
