package dap

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	godap "github.com/google/go-dap"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

// breakpointGroup names the breakpoints that one request replaces: those of a source, or, as the
// zero value, the function breakpoints.
type breakpointGroup struct {
	path      string
	reference int
}

type breakpoint struct {
	group breakpointGroup
	// requested has no file; the source map supplies it.
	requested *pb.Breakpoint
	// resolved is empty for an unverified breakpoint. It has one element for each module that the file is loaded as.
	resolved []*pb.Breakpoint
	// reply is what the client was last sent.
	reply godap.Breakpoint
}

// breakpointTable holds what the client has asked for, also before there is a build.
type breakpointTable struct {
	// list is sorted by id.
	list          []*breakpoint
	lastID        uint32
	stopOnFailure bool
	stopOnEntry   bool
	// nativeStatuses has the status that the reply of each native breakpoint shows, by its id.
	nativeStatuses map[uint32]*pb.BreakpointStatus
	// isDisabled is set by a launch with noDebug.
	isDisabled bool
}

// newBreakpointTable applies the default filter, because Helix sends none.
func newBreakpointTable() breakpointTable {
	return breakpointTable{stopOnFailure: true, nativeStatuses: map[uint32]*pb.BreakpointStatus{}}
}

func (a *adapter) handleSetBreakpoints(request *request, arguments godap.SetBreakpointsArguments) (any, error) {
	group := breakpointGroup{reference: arguments.Source.SourceReference}
	if group.reference <= 0 {
		group = breakpointGroup{path: arguments.Source.Path}
	}
	if group == (breakpointGroup{}) {
		return nil, errors.New("setBreakpoints needs a source with a path or a sourceReference")
	}
	if arguments.Breakpoints == nil {
		for _, line := range arguments.Lines {
			arguments.Breakpoints = append(arguments.Breakpoints, godap.SourceBreakpoint{Line: line})
		}
	}
	var requested []*pb.Breakpoint
	for _, entry := range arguments.Breakpoints {
		requested = append(requested, &pb.Breakpoint{
			Line:      uint32(min(max(a.editor.decodeLine(entry.Line), 0), math.MaxInt32)),
			Condition: entry.Condition, HitCondition: entry.HitCondition, LogMessage: entry.LogMessage,
		})
	}
	return a.enqueueBreakpoints(request, group, requested)
}

func (a *adapter) handleSetFunctionBreakpoints(request *request, arguments godap.SetFunctionBreakpointsArguments) (any, error) {
	var requested []*pb.Breakpoint
	for _, entry := range arguments.Breakpoints {
		requested = append(requested, &pb.Breakpoint{Function: entry.Name, Condition: entry.Condition, HitCondition: entry.HitCondition})
	}
	return a.enqueueBreakpoints(request, breakpointGroup{}, requested)
}

func (a *adapter) handleSetExceptionBreakpoints(request *request, arguments godap.SetExceptionBreakpointsArguments) (any, error) {
	filters := arguments.Filters
	for _, option := range arguments.FilterOptions {
		filters = append(filters, option.FilterId)
	}
	replies := make([]godap.Breakpoint, len(filters))
	for index, filter := range filters {
		if replies[index].Verified = filter == failureFilter; !replies[index].Verified {
			replies[index].Message = fmt.Sprintf("unknown exception filter %.40q, expected %q", filter, failureFilter)
		}
	}
	return enqueueTask(a.commands, request, func(ctx context.Context) (any, error) {
		return a.changeBreakpoints(ctx, func() ([]godap.Breakpoint, error) {
			a.breakpoints.stopOnFailure = slices.Contains(filters, failureFilter)
			return replies, nil
		})
	})
}

func (a *adapter) enqueueBreakpoints(request *request, group breakpointGroup, requested []*pb.Breakpoint) (any, error) {
	return enqueueTask(a.commands, request, func(ctx context.Context) (any, error) {
		body, err := a.changeBreakpoints(ctx, func() ([]godap.Breakpoint, error) { return a.replaceGroup(group, requested) })
		if err == nil {
			a.sendBreakpointReplies(request, body.(godap.SetBreakpointsResponseBody))
		}
		return nil, err
	})
}

// changeBreakpoints applies change under the mutex and installs the result. A failure undoes the change.
func (a *adapter) changeBreakpoints(ctx context.Context, change func() ([]godap.Breakpoint, error)) (any, error) {
	a.mutex.Lock()
	previous := a.breakpoints
	replies, err := change()
	a.mutex.Unlock()
	if err == nil {
		err = a.installBreakpoints(ctx)
	}
	if err != nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.breakpoints = previous
		return nil, err
	}
	return godap.SetBreakpointsResponseBody{Breakpoints: replies}, nil
}

// replaceGroup keeps the id of each unchanged breakpoint, and with the id its hit count.
func (a *adapter) replaceGroup(group breakpointGroup, requested []*pb.Breakpoint) ([]godap.Breakpoint, error) {
	table := &a.breakpoints
	entries := map[uint32]*breakpoint{}
	var replaced []*breakpoint
	for _, entry := range table.list {
		if entry.group == group {
			replaced = append(replaced, entry)
		} else {
			entries[entry.requested.Id] = entry
		}
	}
	if total := len(entries) + len(requested); total > limits.BreakpointCount {
		return nil, fmt.Errorf("%d breakpoints exceed the limit of %d", total, limits.BreakpointCount)
	}
	replies, resolve := make([]godap.Breakpoint, len(requested)), a.newResolver(group, len(requested) > 0)
	for index, specification := range requested {
		isUnchanged := slices.ContainsFunc(replaced, func(old *breakpoint) bool {
			specification.Id = old.requested.Id
			return entries[specification.Id] == nil && specification.EqualVT(old.requested)
		})
		if !isUnchanged {
			table.lastID++
			specification.Id = table.lastID
		}
		entry := &breakpoint{group: group, requested: specification}
		a.verifyBreakpoint(entry, resolve)
		entries[specification.Id], replies[index] = entry, entry.reply
	}
	table.list = nil
	for _, id := range slices.Sorted(maps.Keys(entries)) {
		table.list = append(table.list, entries[id])
	}
	return replies, nil
}

// verifyEarlyBreakpoints resolves the breakpoints that arrived before the build.
func (a *adapter) verifyEarlyBreakpoints() {
	resolvers := map[breakpointGroup]breakpointResolver{}
	for _, entry := range a.breakpoints.list {
		if resolvers[entry.group] == nil {
			resolvers[entry.group] = a.newResolver(entry.group, true)
		}
		a.verifyBreakpoint(entry, resolvers[entry.group])
		a.writer.writeEvent("breakpoint", godap.BreakpointEventBody{Reason: "changed", Breakpoint: entry.reply})
	}
}

// verifyBreakpoint sets resolved and reply. An unverified reply keeps its line, or Helix would move the breakpoint.
func (a *adapter) verifyBreakpoint(entry *breakpoint, resolve breakpointResolver) {
	entry.reply = godap.Breakpoint{Id: int(entry.requested.Id), Line: max(a.editor.encodeLine(entry.requested.Line), 0)}
	result, err := resolve(entry.requested)
	if entry.resolved = result.breakpoints; err != nil {
		entry.reply.Message = err.Error()
		return
	}
	entry.reply.Verified, entry.reply.Message = true, result.message
	if result.clientLine > 0 {
		entry.reply.Line = a.editor.encodeLine(result.clientLine)
	}
	a.describeNativeStatus(entry)
}

// installBreakpoints sends the table to the coordinator. A launched build needs it only from configurationDone on.
func (a *adapter) installBreakpoints(ctx context.Context) error {
	a.mutex.Lock()
	session, table := a.session, a.breakpoints
	isNeeded := session != nil && !a.hasEnded && (a.isConfigured || !session.IsLaunched())
	a.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	breakpoints := debugger.Breakpoints{StopOnFailure: table.stopOnFailure && !table.isDisabled, StopOnEntry: table.stopOnEntry && !table.isDisabled}
	for _, entry := range table.list {
		breakpoints.List = append(breakpoints.List, entry.resolved...)
	}
	return session.SetBreakpoints(ctx, breakpoints)
}
