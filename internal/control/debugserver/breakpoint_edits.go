package debugserver

import (
	"slices"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// maxEarlierFormCount bounds the edits of one breakpoint that an unpublished hit or an unanswered pass survives.
const maxEarlierFormCount = 256

// maxRemovedLogpointCount bounds pb.DebugSession.RemovedLogpointIds. One request has no more logpoints, since each takes at least 8 bytes.
const maxRemovedLogpointCount = limits.BreakpointSetSize / 8

// listRemovedLogpoints returns the RemovedLogpointIds of the session previous once assigned has replaced its breakpoints.
func listRemovedLogpoints(previous *pb.DebugSession, assigned []*pb.Breakpoint) []uint32 {
	assignedIDs := map[uint32]bool{}
	for _, breakpoint := range assigned {
		assignedIDs[breakpoint.Id] = true
	}
	removedIDs := slices.Clone(previous.RemovedLogpointIds)
	for _, breakpoint := range previous.Breakpoints {
		if breakpoint.LogMessage != "" && !assignedIDs[breakpoint.Id] {
			removedIDs = append(removedIDs, breakpoint.Id)
		}
	}
	return removedIDs[max(len(removedIDs)-maxRemovedLogpointCount, 0):]
}

// linkEarlierForms sets EarlierForms in each breakpoint of assigned. A new breakpoint is an edit of one that the same request
// removes from its location. Several at one location are paired in order, and the last new one also takes the surplus.
func linkEarlierForms(assigned, previous []*pb.Breakpoint) {
	type location struct {
		file, function string
		line           uint32
		isNative       bool
	}
	getLocation := func(b *pb.Breakpoint) location { return location{b.File, b.Function, b.Line, b.IsNative} }
	removed := map[uint32]*pb.Breakpoint{}
	for _, breakpoint := range previous {
		removed[breakpoint.Id] = breakpoint
	}
	added := map[location][]*pb.Breakpoint{}
	for _, breakpoint := range assigned {
		unchanged := removed[breakpoint.Id]
		if breakpoint.EarlierForms = slices.Clone(unchanged.GetEarlierForms()); unchanged == nil {
			added[getLocation(breakpoint)] = append(added[getLocation(breakpoint)], breakpoint)
		}
		delete(removed, breakpoint.Id)
	}
	for _, breakpoint := range previous {
		candidates := added[getLocation(breakpoint)]
		if removed[breakpoint.Id] == nil || len(candidates) == 0 {
			continue
		}
		edited, form := candidates[0], &pb.EarlierBreakpointForm{Id: breakpoint.Id, HitCondition: breakpoint.HitCondition, IsLogpoint: breakpoint.LogMessage != ""}
		edited.EarlierForms = append(append(edited.EarlierForms, breakpoint.EarlierForms...), form)
		if len(candidates) > 1 {
			added[getLocation(breakpoint)] = candidates[1:]
		}
	}
	for _, breakpoint := range assigned {
		breakpoint.EarlierForms = selectNewestForms(breakpoint.EarlierForms, limits.BreakpointSetSize/len(assigned))
	}
}

// selectNewestForms returns the longest suffix of forms within maxEarlierFormCount and maxSize encoded bytes.
func selectNewestForms(forms []*pb.EarlierBreakpointForm, maxSize int) []*pb.EarlierBreakpointForm {
	const fieldOverhead = 2
	size := 0
	for index, form := range slices.Backward(forms) {
		if size += fieldOverhead + form.SizeVT(); size > maxSize || len(forms)-index > maxEarlierFormCount {
			return forms[index+1:]
		}
	}
	return forms
}
