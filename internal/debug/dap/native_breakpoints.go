package dap

import (
	"fmt"
	"slices"

	godap "github.com/google/go-dap"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/debug/debugger"
)

// findNativeSource returns the source of group, or nil if that is not native code. It has a content only if a stack has shown that.
func (a *adapter) findNativeSource(group breakpointGroup) *pb.Module {
	if file := a.sources.findNativeFile(group.reference); file != nil {
		return file
	} else if debugger.IsNativeSource(group.path) {
		return &pb.Module{Path: group.path}
	}
	return nil
}

func (a *adapter) resolveInNativeSource(requested *pb.Breakpoint, file *pb.Module) (resolution, error) {
	located := requested.CloneVT()
	a.sources.checkout.SetNativeFile(located, file.Path, file.Source)
	return a.resolveInModules(located, &pb.Module{Path: located.File})
}

// describeNativeStatus completes the reply of a native breakpoint, which is verified once a process has had its code.
func (a *adapter) describeNativeStatus(entry *breakpoint) {
	switch status := a.breakpoints.nativeStatuses[entry.requested.Id]; {
	case !entry.resolved[0].IsNative:
	case status == nil:
		entry.reply.Verified, entry.reply.Message = false, debugger.PendingNotice
	default:
		if entry.reply.Verified, entry.reply.Message = status.Problem == "", safetext.EscapeLine(status.Problem); status.Line > 0 && entry.requested.Line > 0 {
			entry.reply.Line = a.editor.encodeLine(status.Line)
		}
	}
}

func (a *adapter) applyBreakpointStatus(status *pb.BreakpointStatus) {
	if status.Problem != "" {
		a.writeConsole(fmt.Sprintf("Breakpoint %d: %s", status.BreakpointId, status.Problem))
	}
	if entry := a.breakpoints.findEntry(status.BreakpointId); entry != nil && len(entry.resolved) > 0 && !entry.reply.Verified {
		a.breakpoints.nativeStatuses[status.BreakpointId] = status
		a.describeNativeStatus(entry)
		a.writer.writeEvent("breakpoint", godap.BreakpointEventBody{Reason: "changed", Breakpoint: entry.reply})
	}
}

// findEntry returns nil if no breakpoint has id.
func (t *breakpointTable) findEntry(id uint32) *breakpoint {
	if index, found := slices.BinarySearchFunc(t.list, id, func(entry *breakpoint, id uint32) int { return int(entry.requested.Id) - int(id) }); found {
		return t.list[index]
	}
	return nil
}

// sendBreakpointReplies answers request with the present replies, since a status can arrive before the installation has returned.
func (a *adapter) sendBreakpointReplies(request *request, body godap.SetBreakpointsResponseBody) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index, reply := range body.Breakpoints {
		body.Breakpoints[index] = a.breakpoints.findEntry(uint32(reply.Id)).reply
	}
	a.sendResponse(request, body, nil)
}
