package terminal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

// breakpoint is one of the user's breakpoints. Its number is resolved.Id.
type breakpoint struct {
	// resolved is never mutated, because the session keeps it.
	resolved    *pb.Breakpoint
	isTemporary bool
	isDisabled  bool
	hitCount    int
	// isIgnoreCountSpent is set by the first hit after `ignore`. resolved keeps the count for the next run.
	isIgnoreCountSpent bool
	// isLoaded is set once a process has had the code of a native breakpoint.
	isLoaded bool
}

// getDefinition returns what the build is to install. It leaves out a spent ignore count, because the
// coordinator counts from zero again whenever a breakpoint is edited or enabled.
func (b *breakpoint) getDefinition() *pb.Breakpoint {
	if !b.isIgnoreCountSpent {
		return b.resolved
	}
	definition := b.resolved.CloneVT()
	definition.HitCondition = ""
	return definition
}

var conditionPattern = regexp.MustCompile(`(^|\s)if(\s|$)`)

func (s *shell) addPermanentBreakpoint(ctx context.Context, arguments string) error {
	return s.addConditionalBreakpoint(ctx, arguments, false)
}

func (s *shell) addTemporaryBreakpoint(ctx context.Context, arguments string) error {
	return s.addConditionalBreakpoint(ctx, arguments, true)
}

func (s *shell) addConditionalBreakpoint(ctx context.Context, arguments string, isTemporary bool) error {
	parts, requested := conditionPattern.Split(arguments, 2), &pb.Breakpoint{}
	if len(parts) == 2 {
		if requested.Condition = strings.TrimSpace(parts[1]); requested.Condition == "" {
			return errors.New("`if` needs a condition")
		}
	}
	return s.addBreakpoint(ctx, strings.TrimSpace(parts[0]), requested, isTemporary)
}

func (s *shell) addLogpoint(ctx context.Context, arguments string) error {
	locationText, message := cutWord(arguments)
	if message == "" {
		return errors.New("expected `logpoint LOCATION TEXT`")
	}
	return s.addBreakpoint(ctx, locationText, &pb.Breakpoint{LogMessage: message}, false)
}

func (s *shell) addBreakpoint(ctx context.Context, locationText string, requested *pb.Breakpoint, isTemporary bool) error {
	location := debugger.Frame{File: locationText}
	if !s.locateNativeBreakpoint(locationText, requested) {
		var err error
		if location, err = s.parseLocation(locationText); err != nil {
			return err
		}
		if requested.Function = location.Function; location.Function == "" {
			requested.File, requested.Line = location.File, location.Line
		}
	}
	requested.Id = s.lastBreakpointID + 1
	resolved, err := s.session.ResolveBreakpoint(requested)
	if err != nil {
		return fmt.Errorf("%s: %w", location.File, err)
	}
	if err := s.replaceBreakpoints(ctx, append(slices.Clip(s.breakpoints), &breakpoint{resolved: resolved, isTemporary: isTemporary})); err != nil {
		return err
	}
	s.lastBreakpointID++
	if resolved.IsNative {
		s.printf("Breakpoint %d at %s, %s.\n", resolved.Id, formatLocation(resolved), debugger.PendingNotice)
	} else {
		s.printf("Breakpoint %d at %s:%d.\n", resolved.Id, location.File, resolved.Line)
	}
	return nil
}

func (s *shell) setCondition(ctx context.Context, arguments string) error {
	number, condition := cutWord(arguments)
	return s.editBreakpoint(ctx, number, func(edited *breakpoint) { edited.resolved.Condition = condition })
}

func (s *shell) setIgnoreCount(ctx context.Context, arguments string) error {
	number, countText := cutWord(arguments)
	count, err := strconv.ParseUint(countText, 10, 31)
	if err != nil {
		return fmt.Errorf("invalid count %q, expected `ignore N COUNT`", countText)
	}
	setHitCondition := func(text string) error {
		return s.editBreakpoint(ctx, number, func(edited *breakpoint) {
			edited.resolved.HitCondition, edited.isIgnoreCountSpent = text, false
		})
	}
	// An unchanged breakpoint would keep its pass count on the coordinator, so the old count is removed first.
	if err := setHitCondition(""); err != nil || count == 0 {
		return err
	}
	return setHitCondition(fmt.Sprintf(">%d", count))
}

func (s *shell) editBreakpoint(ctx context.Context, number string, edit func(*breakpoint)) error {
	index, err := s.findBreakpoint(number)
	if err != nil {
		return err
	}
	edited := *s.breakpoints[index]
	edited.resolved = edited.resolved.CloneVT()
	edit(&edited)
	if edited.resolved, err = s.session.ResolveBreakpoint(edited.resolved); err != nil {
		return err
	}
	breakpoints := slices.Clone(s.breakpoints)
	breakpoints[index] = &edited
	return s.replaceBreakpoints(ctx, breakpoints)
}

func (s *shell) deleteBreakpoints(ctx context.Context, numbers string) error {
	return s.mapBreakpoints(ctx, numbers, func(breakpoint) *breakpoint { return nil })
}

func newEnableCommand(isEnabled bool) func(*shell, context.Context, string) error {
	return func(s *shell, ctx context.Context, numbers string) error {
		return s.mapBreakpoints(ctx, numbers, func(edited breakpoint) *breakpoint {
			edited.isDisabled = !isEnabled
			return &edited
		})
	}
}

// mapBreakpoints replaces the numbered breakpoints, or all if there is no number. A nil result deletes one.
func (s *shell) mapBreakpoints(ctx context.Context, numbers string, convert func(breakpoint) *breakpoint) error {
	selected := map[int]bool{}
	for number := range strings.FieldsSeq(numbers) {
		index, err := s.findBreakpoint(number)
		if err != nil {
			return err
		}
		selected[index] = true
	}
	var breakpoints []*breakpoint
	for index, breakpoint := range s.breakpoints {
		if len(selected) == 0 || selected[index] {
			breakpoint = convert(*breakpoint)
		}
		if breakpoint != nil {
			breakpoints = append(breakpoints, breakpoint)
		}
	}
	return s.replaceBreakpoints(ctx, breakpoints)
}

func (s *shell) findBreakpoint(number string) (index int, err error) {
	index = slices.IndexFunc(s.breakpoints, func(b *breakpoint) bool { return strconv.Itoa(int(b.resolved.Id)) == number })
	if index < 0 {
		return 0, fmt.Errorf("no breakpoint number %q; `info breakpoints` lists them", number)
	}
	return index, nil
}

func (s *shell) setFailureCatch(ctx context.Context, arguments string) error {
	event, mode := cutWord(arguments)
	if event != "failure" || mode != "" && mode != "on" && mode != "root" && mode != "off" {
		return errors.New("expected `catch failure on`, `catch failure root` or `catch failure off`")
	}
	s.stopOnFailure, s.skipsPropagatedFailures = mode != "off", mode == "root"
	return s.replaceBreakpoints(ctx, s.breakpoints)
}

// replaceBreakpoints installs breakpoints in the build, and adopts them if that succeeds.
func (s *shell) replaceBreakpoints(ctx context.Context, breakpoints []*breakpoint) error {
	if s.endStatus == nil {
		if err := s.session.SetBreakpoints(ctx, s.selectBreakpoints(breakpoints)); err != nil {
			return err
		}
	}
	s.breakpoints = breakpoints
	return nil
}

func (s *shell) selectBreakpoints(breakpoints []*breakpoint) debugger.Breakpoints {
	selected := debugger.Breakpoints{StopOnFailure: s.stopOnFailure}
	for _, breakpoint := range breakpoints {
		if !breakpoint.isDisabled {
			selected.List = append(selected.List, breakpoint.getDefinition())
		}
	}
	return selected
}

// reinstallBreakpoints carries the breakpoints over to a new session, whose source may have changed.
func (s *shell) reinstallBreakpoints(ctx context.Context) error {
	return s.mapBreakpoints(ctx, "", func(carried breakpoint) *breakpoint {
		resolved, err := s.session.ResolveBreakpoint(carried.resolved)
		if err != nil {
			s.printErrorf("Deleted breakpoint %d: %v\n", carried.resolved.Id, err)
			return nil
		}
		carried.resolved, carried.hitCount, carried.isIgnoreCountSpent, carried.isLoaded = resolved, 0, false, false
		return &carried
	})
}

// countBreakpointHits adds the hits of a new stop, and deletes the temporary breakpoints among them. A hit in the past does not count.
func (s *shell) countBreakpointHits(ctx context.Context, isReplayed bool) error {
	hitCounts := map[uint32]int{}
	for _, hit := range s.stop.GetSnapshot().Hits {
		for _, breakpoint := range s.session.ListHitBreakpoints(s.stop, hit) {
			hitCounts[breakpoint.Id]++
		}
	}
	var remaining []*breakpoint
	for _, breakpoint := range s.breakpoints {
		count := hitCounts[breakpoint.resolved.Id]
		if count > 0 && !isReplayed {
			breakpoint.hitCount += count
			breakpoint.isIgnoreCountSpent = true
		}
		if !breakpoint.isTemporary || breakpoint.hitCount+count == 0 {
			remaining = append(remaining, breakpoint)
		}
	}
	if len(remaining) == len(s.breakpoints) {
		return nil
	}
	return s.replaceBreakpoints(ctx, remaining)
}

func (s *shell) printBreakpoints(context.Context, string) error {
	if len(s.breakpoints) == 0 {
		s.printf("No breakpoints.\n")
	}
	for _, breakpoint := range s.breakpoints {
		s.printf("%s\n", breakpoint.describeBreakpoint())
	}
	if s.skipsPropagatedFailures {
		s.printf("The build stops where a thread fails, except by joining a failed thread.\n")
	} else if s.stopOnFailure {
		s.printf("The build stops where any thread fails; `catch failure off` changes that.\n")
	}
	return nil
}

func formatLocation(breakpoint *pb.Breakpoint) string {
	return cmp.Or(breakpoint.Function, fmt.Sprintf("%s:%d", breakpoint.File, breakpoint.Line))
}

func (b *breakpoint) describeBreakpoint() string {
	parts := []string{fmt.Sprintf("%-3d %s", b.resolved.Id, formatLocation(b.resolved))}
	addPart := func(isPresent bool, text string) {
		if isPresent {
			parts = append(parts, text)
		}
	}
	addPart(b.resolved.Condition != "", "if "+b.resolved.Condition)
	addPart(b.getDefinition().HitCondition != "", "on hits "+b.resolved.HitCondition)
	addPart(b.resolved.LogMessage != "", "logs "+b.resolved.LogMessage)
	addPart(b.resolved.IsNative, "native")
	addPart(b.resolved.IsNative && !b.isLoaded, "pending")
	addPart(b.isTemporary, "temporary")
	addPart(b.isDisabled, "disabled")
	addPart(b.hitCount > 0, "hit "+debugger.FormatCount(b.hitCount, "time"))
	return strings.Join(parts, ", ")
}
