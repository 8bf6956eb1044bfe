package terminal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/debug/debugger"
)

func (s *shell) getSelectedThread() (*debugger.Thread, error) {
	if s.stop == nil || s.thread == 0 {
		return nil, errors.New("no thread is selected")
	}
	return s.stop.GetThread(s.thread)
}

// getSelectedStack returns the frames of the selected thread, of which there is at least one.
func (s *shell) getSelectedStack() ([]debugger.Frame, error) {
	thread, err := s.getSelectedThread()
	if err != nil {
		return nil, err
	}
	if len(thread.Frames) == 0 {
		return nil, fmt.Errorf("thread %d has no stack; it is %s", thread.ID, thread.DescribeState())
	}
	return thread.Frames, nil
}

func (s *shell) getSelectedFrame() (debugger.Frame, error) {
	frames, err := s.getSelectedStack()
	if err != nil {
		return debugger.Frame{}, err
	}
	if s.frameIndex < 0 {
		return s.nativeFrame.Frame, nil
	}
	return frames[s.frameIndex], nil
}

// printThread names the selected thread, if there is one, with its position.
func (s *shell) printThread() {
	thread, err := s.getSelectedThread()
	if err != nil {
		return
	}
	frame, err := s.getSelectedFrame()
	if err != nil {
		s.printf("Thread %s is %s\n", s.stop.FormatThread(thread.ID), thread.DescribeState())
		return
	}
	activity := ""
	if s.stop.IsInPast(thread.ID) {
		activity = " [past]"
	} else if thread.Activity != pb.Activity_ACTIVITY_CODE {
		activity = " [" + thread.DescribeActivity() + "]"
	}
	position := frame.String()
	if s.frameIndex < 0 {
		position = s.nativeFrame.String()
	}
	s.printf("Thread %s on %s, %s%s\n", s.stop.FormatThread(thread.ID), thread.Node, safetext.EscapeLine(position), activity)
}

func (s *shell) runThreadCommand(ctx context.Context, arguments string) error {
	if word, rest := cutWord(arguments); word == "apply" {
		return s.applyToThreads(ctx, rest)
	}
	if arguments != "" {
		thread, err := s.stop.FindThread(arguments)
		if id, nameErr := debugger.ParseThreadID(arguments); err != nil && nameErr == nil && !errors.Is(err, debugger.ErrAmbiguousNumber) {
			return s.showEndedThread(ctx, id)
		} else if err != nil {
			return err
		}
		s.thread, s.frameIndex = thread.ID, 0
		s.selectNativeHit(ctx)
	}
	if _, err := s.getSelectedThread(); err != nil {
		return err
	}
	s.printThread()
	s.printSourceLine()
	return nil
}

// cutThreads returns the threads that the first words of arguments select, and the remaining text.
// A filter term is recognized by its equals sign, so a bare word other than hit starts that text.
func (s *shell) cutThreads(arguments string) (threads []*debugger.Thread, rest string, err error) {
	var terms []string
	for {
		word, tail := cutWord(arguments)
		switch {
		case word == "all":
			terms = append(terms, "id=*")
		case word == "hit" || strings.Contains(word, "="):
			terms = append(terms, word)
		case word != "" && (word[0] == '@' || word[0] >= '0' && word[0] <= '9'):
			thread, err := s.stop.FindThread(word)
			if err != nil {
				return nil, "", err
			}
			threads = append(threads, thread)
		case word == "" || len(terms)+len(threads) == 0:
			return nil, "", errors.New("expected `thread apply THREADS COMMAND`, where THREADS is `all`, ids, or filter terms such as `function=NAME`")
		default:
			filter, err := debugger.ParseFilter(strings.Join(terms, " "))
			if len(threads) == 0 {
				return s.stop.ListThreads(filter), arguments, err
			}
			return slices.DeleteFunc(threads, func(thread *debugger.Thread) bool { return !filter.MatchesThread(thread) }), arguments, err
		}
		arguments = tail
	}
}

// applyToThreads runs a command in each of the threads that arguments start with, and keeps the selection.
func (s *shell) applyToThreads(ctx context.Context, arguments string) error {
	threads, line, err := s.cutThreads(arguments)
	if err != nil {
		return err
	}
	if len(threads) == 0 {
		return errors.New("no thread matches the filter")
	}
	word, rest := cutWord(line)
	command, err := findCommand(listCommands(), word)
	if err != nil {
		return err
	}
	if command.awaitsStop {
		return fmt.Errorf("`thread apply` cannot run %s, which ends the stop", command.name)
	}
	defer func(thread uint32, frameIndex int) { s.thread, s.frameIndex = thread, frameIndex }(s.thread, s.frameIndex)
	defer func(frame debugger.NativeFrame) { s.nativeFrame = frame }(s.nativeFrame)
	for _, thread := range threads {
		s.thread, s.frameIndex = thread.ID, 0
		s.selectNativeHit(ctx)
		s.printf("\nThread %s:\n", s.stop.FormatThread(thread.ID))
		if err := command.run(s, ctx, rest); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			s.printf("%v\n", err)
		}
	}
	return nil
}

func (s *shell) printBacktrace(ctx context.Context, mode string) error {
	if mode != "" && mode != "full" {
		return fmt.Errorf("invalid argument %q, expected `bt` or `bt full`", mode)
	}
	nativeFrames := s.fetchNativeFrames(ctx)
	frames, err := s.getSelectedStack()
	if err != nil {
		return err
	}
	for index, frame := range nativeFrames {
		s.printFrame(index, frame)
	}
	for index, frame := range frames {
		s.printFrame(len(nativeFrames)+index, frame)
		if mode == "full" {
			if err := s.printScope(ctx, debugger.Selector{Scope: debugger.ScopeLocals, Thread: s.thread, Frame: uint32(index)}, "        "); err != nil {
				return err
			}
		}
	}
	if thread, _ := s.getSelectedThread(); thread.HasSpawnSite() {
		s.printf("Spawned by thread %s in %s\n", s.stop.FormatThread(thread.Parent), safetext.EscapeLine(thread.SpawnSite.String()))
	}
	s.printFailedCommand(ctx)
	return nil
}

func (s *shell) printFrame(index int, frame fmt.Stringer) {
	s.printf("#%-2d %s\n", index, safetext.EscapeLine(frame.String()))
}

func (s *shell) selectFrame(ctx context.Context, indexText string) error {
	if indexText == "" {
		return s.moveToFrame(s.fetchNativeFrames(ctx), s.frameIndex)
	}
	if word, name := cutWord(indexText); word == "function" {
		return s.selectFunctionFrame(ctx, name)
	}
	index, err := strconv.Atoi(indexText)
	if err != nil {
		return fmt.Errorf("invalid frame number %q, expected an integer", indexText)
	}
	nativeFrames := s.fetchNativeFrames(ctx)
	return s.moveToFrame(nativeFrames, index-len(nativeFrames))
}

// selectFunctionFrame selects the innermost frame of the function called name.
func (s *shell) selectFunctionFrame(ctx context.Context, name string) error {
	nativeFrames := s.fetchNativeFrames(ctx)
	if number := slices.IndexFunc(nativeFrames, func(frame debugger.NativeFrame) bool { return frame.Function == name }); number >= 0 {
		return s.moveToFrame(nativeFrames, number-len(nativeFrames))
	}
	frames, err := s.getSelectedStack()
	if index := slices.IndexFunc(frames, func(frame debugger.Frame) bool { return frame.Function == name }); index >= 0 {
		return s.moveToFrame(nativeFrames, index)
	}
	return cmp.Or(err, fmt.Errorf("the thread has no frame of the function %q", name))
}

func newFrameMoveCommand(direction int) func(*shell, context.Context, string) error {
	return func(s *shell, ctx context.Context, countText string) error {
		count, err := parseCount(countText)
		if err != nil {
			return err
		}
		return s.moveToFrame(s.fetchNativeFrames(ctx), s.frameIndex+direction*count)
	}
}

func (s *shell) moveToFrame(nativeFrames []debugger.NativeFrame, index int) error {
	frames, err := s.getSelectedStack()
	if err != nil {
		return err
	}
	number := len(nativeFrames) + index
	if number < 0 || index >= len(frames) {
		return fmt.Errorf("no frame %d: the thread has frames 0 to %d", number, len(nativeFrames)+len(frames)-1)
	}
	if s.frameIndex = index; index < 0 {
		s.nativeFrame = nativeFrames[number]
		s.printFrame(number, s.nativeFrame)
	} else {
		s.printFrame(number, frames[index])
	}
	s.printSourceLine()
	return nil
}
