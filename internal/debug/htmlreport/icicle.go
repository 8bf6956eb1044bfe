package htmlreport

import (
	"slices"

	"allstop/internal/debug/debugger"
)

const (
	// icicleGroupLimit is the number of largest stack groups that are drawn. As many again of the smaller
	// ones are drawn if they have a hit or are not stopped; the rest share one cell.
	icicleGroupLimit = 24
	// icicleDepthLimit bounds the rows of one stack, whose middle is elided beyond it.
	icicleDepthLimit = 10
)

// icicleCell is one frame, or at a leaf one status, of the threads whose stacks agree up to it.
type icicleCell struct {
	Title, Detail string
	// Line follows Detail, and is never cut off. It is 0 for a cell that is no frame.
	Line uint32
	// Status is set for a leaf.
	Status      string
	ThreadCount int
	HitCount    int
	Selection   selection
	Children    []*icicleCell
}

// newIcicle merges groups, which are sorted by size, from their outermost frames.
func newIcicle(groups []*debugger.StackGroup) *icicleCell {
	root := &icicleCell{Title: "all threads"}
	notableCount := 0
	for index, group := range groups {
		path := listCells(group)
		if index >= icicleGroupLimit {
			if notableCount < icicleGroupLimit && (group.HitCount > 0 || !group.Threads[0].IsStopped()) {
				notableCount++
			} else {
				path = []icicleCell{{Title: "other stacks"}}
			}
		}
		cell := root
		cell.addGroup(index, group)
		for _, step := range path {
			cell = cell.findOrAddChild(step)
			cell.addGroup(index, group)
		}
	}
	return root
}

// listCells returns the path of group below the root.
func listCells(group *debugger.StackGroup) []icicleCell {
	var path []icicleCell
	for _, frame := range slices.Backward(group.Frames) {
		path = append(path, icicleCell{Title: frame.Function, Detail: frame.File, Line: frame.Line})
	}
	if len(path) > icicleDepthLimit {
		path = slices.Replace(path, icicleDepthLimit/2-1, len(path)-icicleDepthLimit/2, icicleCell{Title: "⋯", Detail: "more frames"})
	}
	return append(path, icicleCell{Title: group.FormatStatus(), Status: group.FormatStatus()})
}

func (c *icicleCell) findOrAddChild(child icicleCell) *icicleCell {
	for _, existing := range c.Children {
		if existing.Title == child.Title && existing.Detail == child.Detail && existing.Line == child.Line {
			return existing
		}
	}
	c.Children = append(c.Children, &child)
	return &child
}

func (c *icicleCell) addGroup(index int, group *debugger.StackGroup) {
	c.ThreadCount += len(group.Threads)
	c.HitCount += group.HitCount
	c.Selection.Groups = append(c.Selection.Groups, index)
}
