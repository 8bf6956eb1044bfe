package terminal

import (
	"context"

	"allstop/internal/base/safetext"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

// A thread's native frames lie above its Starlark frames, and have the negative values of frameIndex. The user sees
// numbers from 0. Only the commands that show or take such a number fetch the native frames, so a stop does not wait for them.

// fetchNativeFrames returns the native frames of the selected thread, or none if its node fails.
func (s *shell) fetchNativeFrames(ctx context.Context) (frames []debugger.NativeFrame) {
	err := s.inspectStop(ctx, func() error {
		thread, err := s.getSelectedThread()
		if err != nil {
			return nil //nolint:nilerr // The caller reports that there is no stack.
		}
		frames, err = s.stop.ListNativeFrames(ctx, thread)
		return err
	})
	if err != nil {
		s.printf("No native frames: %v\n", err)
	}
	return frames
}

// printFailedCommand prints the stacks of an unchecked command that the selected thread still has.
func (s *shell) printFailedCommand(ctx context.Context) {
	thread, err := s.getSelectedThread()
	if err != nil {
		return
	}
	frames, _ := s.stop.ListFailedCommandFrames(ctx, thread) // The thread's own stack is complete without them.
	if len(frames) > 0 {
		s.printf("Its last command has failed in:\n")
	}
	for _, frame := range frames {
		s.printf("    %s\n", safetext.EscapeLine(frame.String()))
	}
}

// listSourceLines returns the lines of a file of the program, or of the last native frame that was selected.
func (s *shell) listSourceLines(file string) (lines []string) {
	if file != s.nativeFrame.File {
		return client.ListSourceLines(s.session.GetProgram(), file)
	}
	for _, line := range client.SplitSourceLines(s.nativeFrame.Source) {
		lines = append(lines, safetext.EscapeLine(line))
	}
	return lines
}
