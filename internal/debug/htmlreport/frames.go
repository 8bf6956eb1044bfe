package htmlreport

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

const (
	// frameLimit bounds the Starlark frames of a thread, and separately those of each native thread. The middle of a deeper stack is omitted.
	frameLimit = 100
	// expandedFrameLimit bounds the frames of each kind that are expanded at first.
	expandedFrameLimit = 5
	excerptRadius      = 3
	variableLimit      = 100
	// sourceWidth and valueWidth are in characters.
	sourceWidth = 400
	valueWidth  = 4000
	// outputLineLimit is the number of last lines that the page shows of a command's stdout and of its stderr.
	outputLineLimit = 40
)

type frameDetail struct {
	Title, Function string
	IsExpanded      bool
	// IsHeading is set for the name of the native thread whose frames follow.
	IsHeading bool
	Excerpt   []sourceLine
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

// outputTail is the end of what a command has written to one stream.
type outputTail struct {
	Stream, Text     string
	OmittedLineCount int
}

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
		locals, err := f.fetchVariables(ctx, debugger.Selector{Scope: debugger.ScopeLocals, Thread: thread.ID, Frame: uint32(index)})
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
	if err := f.fetchCommandScope(ctx, detail); err != nil {
		return err
	}
	frames, err := f.stop.ListNativeFrames(ctx, thread)
	if err == nil && len(f.commands[thread.ID].GetProcesses()) > 0 {
		detail.Processes, err = f.stop.RunReport(ctx, fmt.Sprint("processes ", thread.ID))
	}
	for len(frames) > 0 {
		// In a joined stack, the label of a native thread follows its frames.
		count := slices.IndexFunc(frames, func(frame debugger.NativeFrame) bool { return frame.EndsThread })
		if count < 0 {
			detail.addNativeFrames(frames)
			break
		}
		detail.Frames = append(detail.Frames, frameDetail{Title: strings.Trim(frames[count].Function, "<>"), IsHeading: true})
		detail.addNativeFrames(frames[:count])
		if frames = frames[count+1:]; len(frames) == 1 {
			detail.Frames = append(detail.Frames, frameDetail{Title: "build thread", IsHeading: true})
		}
	}
	detail.NativeError, err = splitError(err)
	return err
}

func (d *threadDetail) addNativeFrames(frames []debugger.NativeFrame) {
	excerptCount := 0
	for index, frame := range frames {
		if !d.omitFrame(index, len(frames)) {
			excerpt := newExcerpt(client.SplitSourceLines(frame.Source), int(frame.Line))
			d.Frames = append(d.Frames, frameDetail{Title: frame.String(), IsExpanded: excerptCount < expandedFrameLimit, Excerpt: excerpt})
			excerptCount += min(len(excerpt), 1)
		}
	}
}

// fetchCommandScope shows the command's output as text, and its other variables as values.
func (f *frameFetcher) fetchCommandScope(ctx context.Context, detail *threadDetail) (err error) {
	scope := debugger.Selector{Scope: debugger.ScopeCommand, Thread: detail.Thread.ID}
	if detail.Command, err = f.fetchVariables(ctx, scope); err != nil {
		return err
	}
	variables := detail.Command.Variables
	detail.Command.Variables = nil
	for index, child := range variables {
		if child.Name != "stdout" && child.Name != "stderr" {
			detail.Command.Variables = append(detail.Command.Variables, child)
			continue
		}
		text, err := f.stop.ReadString(ctx, scope.SelectChild(uint32(index)))
		if err != nil {
			detail.Command.Error, err = splitError(err)
			return err
		}
		if text != "" {
			detail.Outputs = append(detail.Outputs, newOutputTail(child.Name, text))
		}
	}
	return nil
}

func newOutputTail(stream, text string) outputTail {
	lines := strings.Split(strings.TrimSuffix(text, "\n"), "\n")
	omittedCount := max(len(lines)-outputLineLimit, 0)
	lines = lines[omittedCount:]
	for index, line := range lines {
		// A long diagnostic begins with its location, and a progress bar ends with its newest part.
		if characters := []rune(line); len(characters) > sourceWidth {
			lines[index] = string(characters[:sourceWidth/2]) + "…" + string(characters[len(characters)-sourceWidth/2:])
		}
	}
	return outputTail{stream, strings.Join(lines, "\n"), omittedCount}
}

// fetchVariables returns the variables of scope. It requests a longer text of each abbreviated value.
func (f *frameFetcher) fetchVariables(ctx context.Context, scope debugger.Selector) (list variableList, err error) {
	result, err := f.stop.InspectValue(ctx, scope, 0, variableLimit)
	for index, child := range result.GetChildren() {
		if child.Abbreviated {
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
