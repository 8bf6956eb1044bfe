package htmlreport

import (
	"context"
	"fmt"
	"slices"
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
	failureGroupLimit  = 10
)

// focus shows the thread that explains the stop.
type focus struct {
	Thread *debugger.Thread
	// Text is the failure, or the error in a breakpoint's condition.
	Text    string
	Frames  []debugger.Frame
	Excerpt []sourceLine
	Locals  []*pb.Variable
	// LocalsError explains why Locals is absent.
	LocalsError string
}

type sourceLine struct {
	Number    int
	Text      string
	IsCurrent bool
}

// newFocus returns nil unless a stopped thread with a stack has hit. It fails only if the revision was replaced.
func newFocus(ctx context.Context, stop *debugger.Stop) (*focus, error) {
	hit := stop.GetPrimaryHit()
	thread, _ := stop.GetThread(hit.GetThread())
	if thread == nil || len(thread.Frames) == 0 {
		return nil, nil
	}
	result := &focus{Thread: thread, Text: strings.TrimSpace(hit.Text), Frames: thread.Frames[:min(len(thread.Frames), frameLimit)]}
	lines, current := client.ListSourceLines(stop.GetProgram(), thread.Frames[0].File), int(thread.Frames[0].Line)
	for number := max(current-excerptRadius, 1); number <= min(current+excerptRadius, len(lines)); number++ {
		result.Excerpt = append(result.Excerpt, sourceLine{number, lines[number-1], number == current})
	}
	locals, err := stop.InspectValue(ctx, debugger.Selector{Scope: debugger.ScopeLocals, Thread: thread.ID}, 0, variableLimit)
	if debugger.IsRevisionReplaced(err) {
		return nil, err
	}
	if result.Locals = locals.GetChildren(); err != nil {
		result.LocalsError = err.Error()
	}
	return result, nil
}

// Failure is the failure of one thread, with its message and stack.
type Failure struct {
	Thread, Text string
}

// failureList holds the first distinct failures, in the order of their occurrence.
type failureList struct {
	Groups       []failureGroup
	OmittedCount int
}

// failureGroup is the first of Count failures with equal text.
type failureGroup struct {
	Failure
	Count int
}

func newFailureList(failures []Failure) failureList {
	var list failureList
	for _, failure := range failures {
		switch index := slices.IndexFunc(list.Groups, func(group failureGroup) bool { return group.Text == failure.Text }); {
		case index >= 0:
			list.Groups[index].Count++
		case len(list.Groups) < failureGroupLimit:
			list.Groups = append(list.Groups, failureGroup{Failure: failure, Count: 1})
		default:
			list.OmittedCount++
		}
	}
	return list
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

// newMailboxList fails only if the revision was replaced.
func newMailboxList(ctx context.Context, stop *debugger.Stop) (mailboxList, error) {
	receivers := stop.ListMailboxes()
	list := mailboxList{OmittedCount: max(len(receivers)-mailboxLimit, 0)}
	for _, receiver := range receivers[:min(len(receivers), mailboxLimit)] {
		samples, err := sampleMessages(ctx, stop, receiver.ID)
		if debugger.IsRevisionReplaced(err) {
			return list, err
		}
		if err != nil {
			samples = []string{"The messages are not available: " + err.Error()}
		}
		list.Mailboxes = append(list.Mailboxes, mailbox{
			Thread: receiver, Percent: 100 * float64(receiver.PendingCount) / float64(receivers[0].PendingCount),
			Samples: samples, Selection: selection{Threads: []uint32{receiver.ID}},
		})
	}
	return list, nil
}

func sampleMessages(ctx context.Context, stop *debugger.Stop, receiver uint32) ([]string, error) {
	messages, err := stop.ListMessages(ctx, receiver)
	if err != nil {
		return nil, err
	}
	var samples []string
	for _, message := range messages {
		if message.To == receiver && len(samples) < messageSampleCount {
			samples = append(samples, fmt.Sprintf("from %s: %s", stop.FormatThread(message.From), truncateText(message.Value, messageWidth)))
		}
	}
	return samples, nil
}

// truncateText returns at most width characters of text, the last of them an ellipsis if any is missing.
func truncateText(text string, width int) string {
	if characters := []rune(text); len(characters) > width {
		return string(characters[:width-1]) + "…"
	}
	return text
}
