package interpreter

import (
	"maps"
	"slices"

	"go.starlark.net/starlark"

	"allstop/internal/base/hitcondition"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/source"
)

// breakpoint is a pb.Breakpoint at one site.
type breakpoint struct {
	id              uint32
	hasHitCondition bool
	// condition and message are nil if absent. A breakpoint with a message is a logpoint.
	condition, message *siteExpression
	// targetRanges is as in pb.Breakpoint.
	targetRanges []uint32
	earlierForms []*pb.EarlierBreakpointForm
}

// ResolveBreakpoint returns the line of the statement at which a breakpoint stops, or the reason
// why it stops nowhere.
func ResolveBreakpoint(program *pb.Program, breakpoint *pb.Breakpoint) (line uint32, err error) {
	if text := breakpoint.GetHitCondition(); text != "" {
		if _, err := hitcondition.ParseCondition(text); err != nil {
			return 0, err
		}
	}
	index, err := source.NewIndex(program.GetModules())
	if err != nil {
		return 0, err
	}
	resolved, err := resolveInSource(index, program.GetTargetMap(), breakpoint)
	return resolved.Line, err
}

// SetBreakpoints replaces the breakpoints, and ignores those that ResolveBreakpoint refuses. Any
// goroutine may call it at any time. The program keeps set, which must not be mutated.
func (p *Program) SetBreakpoints(set *pb.BreakpointSet) {
	p.breakpointMutex.Lock()
	defer p.breakpointMutex.Unlock()
	if p.breakpointSet.Load().EqualVT(set) {
		return
	}
	armedSites := map[int][]*breakpoint{}
	for _, definition := range set.GetBreakpoints() {
		resolved, err := resolveInSource(p.index, p.targets, definition)
		if err != nil || definition.IsNative {
			continue
		}
		for _, site := range resolved.Sites {
			armedSites[site] = append(armedSites[site], &breakpoint{
				id:              definition.GetId(),
				hasHitCondition: definition.GetHitCondition() != "",
				condition:       newSiteExpression(formatCondition(p.targets, definition)),
				message:         newSiteExpression(resolved.Message),
				targetRanges:    definition.GetTargetRanges(),
				earlierForms:    definition.GetEarlierForms(),
			})
		}
	}
	for site := range p.siteBreakpoints {
		if armedSites[site] != nil {
			p.siteBreakpoints[site].Store(new(armedSites[site]))
		} else if p.siteBreakpoints[site].Load() != nil {
			p.siteBreakpoints[site].Store(nil)
		}
	}
	p.reachingEntries.Store(new(p.index.FindReachingEntries(slices.Collect(maps.Keys(armedSites)), "breakpoint")))
	p.hittingEntries.Store(new(p.findHittingEntries(armedSites)))
	p.breakpointSet.Store(set)
}

func (p *Program) findHittingEntries(armedSites map[int][]*breakpoint) (entries []uint32) {
	var sites []int
	for site, breakpoints := range armedSites {
		if slices.ContainsFunc(breakpoints, func(b *breakpoint) bool { return b.message == nil }) {
			sites = append(sites, site)
		}
	}
	for index, isCalling := range p.index.FindCallingEntries(sites, "breakpoint") {
		if isCalling && p.index.Functions[index].IsTopLevel {
			entries = append(entries, uint32(index))
		}
	}
	return entries
}

// ListHittingEntries returns the indexes of the entry functions whose own calls can reach breakpoint() or a breakpoint other than a logpoint.
// The result must not be mutated.
func (p *Program) ListHittingEntries() []uint32 {
	if entries := p.hittingEntries.Load(); entries != nil {
		return *entries
	}
	return nil
}

// MayReachBreakpoint is false if a thread whose entry function has the index entryFunction can reach neither a breakpoint nor breakpoint().
func (p *Program) MayReachBreakpoint(entryFunction uint32) bool {
	entries := p.reachingEntries.Load()
	return entries == nil || int(entryFunction) >= len(*entries) || (*entries)[entryFunction]
}

// trapAtSite traps if one of breakpoints, which may be nil, applies or the step ends at site.
func (t *Thread) trapAtSite(site int, breakpoints *[]*breakpoint) error {
	completesStep := t.doesStepEndAt(site)
	if breakpoints == nil && !completesStep || t.isReplaying() {
		return nil
	}
	t.recordInstructionPoint()
	t.point.precedesBreakpoints = true
	trap := Trap{Reason: pb.HitReason_HIT_REASON_STEP}
	if breakpoints != nil {
		applyBreakpoint := t.beginPass(*breakpoints)
		for _, b := range *breakpoints {
			isHit, err := applyBreakpoint(t, b)
			if err != nil {
				trap.Text = "error in the condition of the breakpoint: " + formatEvaluationError(err)
			}
			if isHit || err != nil {
				trap.Reason, trap.BreakpointIDs = pb.HitReason_HIT_REASON_BREAKPOINT, append(trap.BreakpointIDs, b.id)
			}
		}
	}
	// The step may have been cleared while the host counted a hit or wrote a logpoint.
	if trap.CompletesStep = completesStep && t.doesStepEndAt(site); trap.CompletesStep {
		t.endStep()
	} else if trap.BreakpointIDs == nil {
		return t.checkAborted()
	}
	return t.trapToHost(trap)
}

// applyBreakpoint reports whether b stops the thread, or the error of its condition.
func (t *Thread) applyBreakpoint(b *breakpoint) (isHit bool, err error) {
	if len(b.targetRanges) > 0 && (t.isRepetition || !containsTarget(b.targetRanges, t.target)) {
		return false, nil
	}
	if b.condition != nil {
		if isTrue, err := t.evaluateCondition(b.condition); !isTrue {
			return false, err
		}
	}
	if b.hasHitCondition && !t.host.CountHit(b.id) {
		return false, nil
	}
	return t.completePass(b), nil
}

// completePass follows a pass that meets the conditions of b. It reports whether b stops the thread.
func (t *Thread) completePass(b *breakpoint) (isHit bool) {
	if b.message != nil {
		t.host.WriteLogpoint(b.id, t.formatLogMessage(b.message))
	}
	return b.message == nil
}

// callBreakpoint implements breakpoint().
func callBreakpoint(t *Thread, c call) (starlark.Value, error) {
	if err := c.unpackArguments(); err != nil {
		return nil, err
	}
	if t.pinnedFrames != nil {
		if err := t.EndReplay(); err != nil {
			return nil, err
		}
	}
	if !t.program.breakpointSet.Load().GetAttached() || t.isReplaying() {
		return starlark.None, nil
	}
	return starlark.None, t.trapToHost(Trap{Reason: pb.HitReason_HIT_REASON_BUILTIN})
}
