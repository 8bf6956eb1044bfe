package htmlreport

import (
	"context"
	"fmt"
	"strings"

	"allstop/internal/client"
	"allstop/internal/debugger"
	"allstop/internal/pb"
)

// Limits that keep the page small.
const (
	frameLimit         = 30
	excerptRadius      = 4
	variableLimit      = 50
	mailboxLimit       = 8
	messageSampleCount = 2
	messageWidth       = 120
)

// focus shows the thread that explains the stop.
type focus struct {
	Thread *debugger.Thread
	// Text is the failure, or the error in a breakpoint's condition.
	Text    string
	Frames  []debugger.Frame
	Excerpt []sourceLine
	Locals  []*pb.Variable
	// LocalsError says why Locals is absent.
	LocalsError string
}

type sourceLine struct {
	Number    int
	Text      string
	IsCurrent bool
}

// newFocus returns nil unless a stopped thread with a stack has hit.
func newFocus(ctx context.Context, stop *debugger.Stop) *focus {
	hit := stop.GetPrimaryHit()
	thread, err := stop.GetThread(hit.GetThread())
	if err != nil || len(thread.Frames) == 0 {
		return nil
	}
	result := &focus{Thread: thread, Text: strings.TrimSpace(hit.Text), Frames: thread.Frames[:min(len(thread.Frames), frameLimit)]}
	lines, current := client.ListSourceLines(stop.GetProgram(), thread.Frames[0].File), int(thread.Frames[0].Line)
	for number := max(current-excerptRadius, 1); number <= min(current+excerptRadius, len(lines)); number++ {
		result.Excerpt = append(result.Excerpt, sourceLine{number, lines[number-1], number == current})
	}
	locals, err := stop.Inspect(ctx, debugger.Selector{Scope: debugger.ScopeLocals, Thread: thread.ID}, 0, variableLimit)
	if result.Locals = locals.GetChildren(); err != nil {
		result.LocalsError = err.Error()
	}
	return result
}

// mailboxList holds the fullest mailboxes.
type mailboxList struct {
	Mailboxes    []mailbox
	OmittedCount int
}

type mailbox struct {
	Thread *debugger.Thread
	// Percent is the length of the bar, relative to the fullest mailbox.
	Percent float64
	// Samples are the first messages, or the reason why they are absent.
	Samples   []string
	Selection selection
}

func newMailboxList(ctx context.Context, stop *debugger.Stop) mailboxList {
	receivers := stop.ListMailboxes()
	list := mailboxList{OmittedCount: max(len(receivers)-mailboxLimit, 0)}
	for _, receiver := range receivers[:min(len(receivers), mailboxLimit)] {
		list.Mailboxes = append(list.Mailboxes, mailbox{
			Thread: receiver, Percent: 100 * float64(receiver.PendingCount) / float64(receivers[0].PendingCount),
			Samples: sampleMessages(ctx, stop, receiver.ID), Selection: selection{Threads: []uint32{receiver.ID}},
		})
	}
	return list
}

func sampleMessages(ctx context.Context, stop *debugger.Stop, receiver uint32) []string {
	messages, err := stop.ListMessages(ctx, receiver)
	if err != nil {
		return []string{"The messages are not available: " + err.Error()}
	}
	var samples []string
	for _, message := range messages {
		if message.To == receiver && len(samples) < messageSampleCount {
			samples = append(samples, fmt.Sprintf("from %s: %s", stop.FormatThread(message.From), truncateText(message.Value, messageWidth)))
		}
	}
	return samples
}

// truncateText returns at most width characters of text, the last of them an ellipsis if any is missing.
func truncateText(text string, width int) string {
	if characters := []rune(text); len(characters) > width {
		return string(characters[:width-1]) + "…"
	}
	return text
}
