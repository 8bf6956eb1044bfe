package epoch

import (
	"slices"

	"allstop/internal/base/pb"
)

// editedBreakpoints maps the id of each earlier form to its present breakpoint.
type editedBreakpoints map[uint32]*pb.Breakpoint

func indexEditedBreakpoints(set *pb.BreakpointSet) editedBreakpoints {
	edited := editedBreakpoints{}
	for _, breakpoint := range set.GetBreakpoints() {
		for _, form := range breakpoint.EarlierForms {
			edited[form.Id] = breakpoint
		}
	}
	return edited
}

// updateBreakpointIDs returns hit, or a copy with the present ids of its edited breakpoints. A thread does not test
// a breakpoint twice in one pass, so discarding the hit of an earlier form would lose that pass.
func (e editedBreakpoints) updateBreakpointIDs(hit *pb.Hit) *pb.Hit {
	// A logpoint stops only for an error in its condition.
	isInherited := func(id uint32) bool { return e[id] != nil && (e[id].LogMessage == "" || hit.Text != "") }
	if !slices.ContainsFunc(hit.BreakpointIds, isInherited) {
		return hit
	}
	updated := hit.CloneVT()
	for index, id := range hit.BreakpointIds {
		if isInherited(id) {
			updated.BreakpointIds[index] = e[id].Id
		}
	}
	slices.Sort(updated.BreakpointIds)
	updated.BreakpointIds = slices.Compact(updated.BreakpointIds)
	return updated
}
