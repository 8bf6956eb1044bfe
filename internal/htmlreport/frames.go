package htmlreport

import (
	"context"
	"fmt"
	"sync"

	"allstop/internal/client"
	"allstop/internal/debugger"
	"allstop/internal/pb"
)

const (
	// frameLimit bounds the Starlark frames of a thread, and separately its native ones. The middle of a deeper stack is omitted.
	frameLimit = 100
	// expandedFrameLimit bounds the frames of each kind that are expanded at first.
	expandedFrameLimit = 5
	excerptRadius      = 3
	variableLimit      = 100
	// sourceWidth and valueWidth are in characters.
	sourceWidth = 400
	valueWidth  = 4000
)

type frameDetail struct {
	Title, Function string
	IsExpanded      bool
	Excerpt         []sourceLine
	// Locals is nil for a native frame.
	Locals *variableList
}

type sourceLine struct {
	Number    int
	Text      string
	IsCurrent bool
}

type variableList struct {
	Variables    []variable
	OmittedCount int
	// Error explains why Variables is absent.
	Error string
}

type variable struct{ Name, Value string }

// frameFetcher is safe for concurrent use. Its methods fail only if the revision was replaced, and put other errors in their results.
type frameFetcher struct {
	stop *debugger.Stop
	// commands maps a thread id to its frozen or failed command.
	commands map[uint32]*pb.NativeCommand
	// sources splits each file at most once, because a Ninja manifest can have millions of lines.
	sources map[string]func() []string
}

func newFrameFetcher(stop *debugger.Stop, commands []*pb.NativeCommand) *frameFetcher {
	fetcher := &frameFetcher{stop, map[uint32]*pb.NativeCommand{}, map[string]func() []string{}}
	for _, command := range commands {
		fetcher.commands[command.Thread] = command
	}
	for _, module := range stop.GetProgram().Modules {
		fetcher.sources[module.Path] = sync.OnceValue(func() []string { return client.SplitSourceLines(module.Source) })
	}
	return fetcher
}

// fetchFrames fills in the command and the frames of detail.
func (f *frameFetcher) fetchFrames(ctx context.Context, detail *threadDetail) error {
	thread := detail.Thread
	if thread.MayHaveCommand() {
		if err := f.fetchCommand(ctx, detail); err != nil {
			return err
		}
	}
	for index, frame := range thread.Frames {
		if detail.omitFrame(index, len(thread.Frames)) {
			continue
		}
		shown := frameDetail{Title: frame.String(), Function: frame.Function, IsExpanded: index < expandedFrameLimit}
		locals, err := f.fetchVariables(ctx, debugger.Selector{Scope: debugger.ScopeLocals, Thread: thread.ID, Frame: uint32(index)}, shown.IsExpanded)
		if err != nil {
			return err
		}
		if listLines := f.sources[frame.File]; listLines != nil {
			shown.Excerpt = newExcerpt(listLines(), int(frame.Line))
		}
		shown.Locals = &locals
		detail.Frames = append(detail.Frames, shown)
	}
	return nil
}

func (f *frameFetcher) fetchCommand(ctx context.Context, detail *threadDetail) (err error) {
	thread := detail.Thread
	// The abbreviation of a command's output is its end, which a longer text would replace with its start.
	if detail.Command, err = f.fetchVariables(ctx, debugger.Selector{Scope: debugger.ScopeCommand, Thread: thread.ID}, false); err != nil {
		return err
	}
	frames, err := f.stop.ListNativeFrames(ctx, thread)
	if err == nil && len(f.commands[thread.ID].GetProcesses()) > 0 {
		detail.Processes, err = f.stop.RunReport(ctx, fmt.Sprint("processes ", thread.ID))
	}
	excerptCount := 0
	for index, frame := range frames {
		if !detail.omitFrame(index, len(frames)) {
			excerpt := newExcerpt(client.SplitSourceLines(frame.Source), int(frame.Line))
			detail.Frames = append(detail.Frames, frameDetail{Title: frame.String(), IsExpanded: excerptCount < expandedFrameLimit, Excerpt: excerpt})
			excerptCount += min(len(excerpt), 1)
		}
	}
	detail.NativeError, err = splitError(err)
	return err
}

// fetchVariables returns the variables of scope. If extendsValues is set, it requests a longer text of each abbreviated value.
func (f *frameFetcher) fetchVariables(ctx context.Context, scope debugger.Selector, extendsValues bool) (list variableList, err error) {
	result, err := f.stop.InspectValue(ctx, scope, 0, variableLimit)
	for index, child := range result.GetChildren() {
		if child.Abbreviated && extendsValues {
			var extended *pb.QueryResult
			if extended, err = f.stop.InspectValue(ctx, scope.SelectChild(uint32(index)), 0, 0); err != nil {
				break
			}
			child = &pb.Variable{Name: child.Name, Value: extended.Variable.Value}
		}
		list.Variables = append(list.Variables, variable{child.Name, truncateText(child.Value, valueWidth)})
	}
	list.OmittedCount = int(result.GetVariable().GetChildCount()) - len(result.GetChildren())
	list.Error, err = splitError(err)
	return list, err
}

// splitError returns err itself if the revision was replaced, and otherwise its text for the page. err may be nil.
func splitError(err error) (text string, replacedErr error) {
	if err == nil || debugger.IsRevisionReplaced(err) {
		return "", err
	}
	return err.Error(), nil
}

// omitFrame reports whether frameLimit excludes the frame at index. For the first such frame, it appends a placeholder.
func (d *threadDetail) omitFrame(index, frameCount int) bool {
	isOmitted := index >= frameLimit/2 && index < frameCount-frameLimit/2
	if isOmitted && index == frameLimit/2 {
		d.Frames = append(d.Frames, frameDetail{Title: "Not shown: " + debugger.FormatCount(frameCount-frameLimit, "frame")})
	}
	return isOmitted
}

func newExcerpt(lines []string, currentNumber int) (excerpt []sourceLine) {
	for number := max(currentNumber-excerptRadius, 1); number <= min(currentNumber+excerptRadius, len(lines)); number++ {
		excerpt = append(excerpt, sourceLine{number, truncateText(lines[number-1], sourceWidth), number == currentNumber})
	}
	return excerpt
}
