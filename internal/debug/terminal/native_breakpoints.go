package terminal

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/debug/debugger"
)

// locateNativeBreakpoint sets the location of requested and returns true, if text names one in native code.
func (s *shell) locateNativeBreakpoint(text string, requested *pb.Breakpoint) bool {
	location, err := s.parseLocation(text)
	isNative := err == nil && location.Function == "" && location.File != "" && location.File == s.nativeFrame.File
	var shownContent []byte
	if isNative {
		shownContent = s.nativeFrame.Source
	}
	name, isForced := strings.CutPrefix(text, debugger.NativePrefix)
	if index := strings.LastIndexByte(name, ':'); err != nil && index > 0 {
		line, err := strconv.ParseUint(name[index+1:], 10, 31)
		location.File, location.Line = name[:index], uint32(line)
		isNative = err == nil && (isForced || debugger.IsNativeSource(location.File))
	}
	if isNative {
		requested.Line = location.Line
		s.session.NewCheckout("").SetNativeFile(requested, location.File, shownContent)
		if isForced {
			requested.Source = nil
		}
	} else if debugger.IsNativeFunction(s.session.GetProgram(), text) {
		requested.IsNative, requested.Function = true, text
	}
	return requested.IsNative
}

func (s *shell) applyBreakpointStatus(status *pb.BreakpointStatus) {
	index := slices.IndexFunc(s.breakpoints, func(b *breakpoint) bool { return b.resolved.Id == status.BreakpointId })
	if index >= 0 && status.Problem == "" {
		s.breakpoints[index].isLoaded = true
	} else if index >= 0 {
		s.printf("Breakpoint %d: %s.\n", status.BreakpointId, safetext.EscapeLine(status.Problem))
	}
}

// selectNativeHit selects the frame in which the selected thread has hit, if that is a native one.
func (s *shell) selectNativeHit(ctx context.Context) {
	if s.stop.GetHit(s.thread).GetNative() == nil {
		return
	}
	if frames := s.fetchNativeFrames(ctx); len(frames) > 0 {
		index := 0
		if s.stop.GetHit(s.thread).Reason == pb.HitReason_HIT_REASON_FAILURE {
			// The frames of abort or of a sanitizer have no source.
			index = max(slices.IndexFunc(frames, func(frame debugger.NativeFrame) bool { return frame.Source != nil || frame.EndsThread }), 0)
			if frames[index].EndsThread {
				index = 0
			}
		}
		s.frameIndex, s.nativeFrame = index-len(frames), frames[index]
	}
}

// newSelector returns the selector of scope in the selected frame. The variables of a label are those of the caller of run_command.
func (s *shell) newSelector(scope debugger.Scope) debugger.Selector {
	if s.frameIndex < 0 {
		return debugger.Selector{Scope: scope, Thread: s.thread, Native: s.nativeFrame.Position}
	}
	return debugger.Selector{Scope: scope, Thread: s.thread, Frame: uint32(s.frameIndex)}
}
