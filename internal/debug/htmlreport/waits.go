package htmlreport

import (
	"cmp"
	"fmt"
	"slices"

	"allstop/internal/debug/debugger"
)

const (
	// vertexLimit bounds the boxes of the diagram.
	vertexLimit = 40
	// cycleVertexLimit bounds the members of cycles that get a box of their own.
	cycleVertexLimit = 12
	// rootVertexLimit does the same for the threads at the end of the waits.
	rootVertexLimit = 4
	vertexTextWidth = 34

	// The geometry, in pixels. margin leaves space for edges that point backwards.
	vertexWidth  = 250
	vertexHeight = 46
	columnGap    = 56
	rowGap       = 26
	margin       = 24
)

// waitDiagram is the wait-for graph, with threads of one stack group merged into one vertex. Waiting
// threads are to the left of the threads that they wait for.
type waitDiagram struct {
	Width, Height             int
	VertexWidth, VertexHeight int
	BlockedCount              int
	OmittedCount              int
	Vertices                  []*waitVertex
	Edges                     []waitEdge
}

type waitVertex struct {
	X, Y                  int
	Title, Detail, Status string
	InCycle               bool
	Selection             selection

	threads    []*debugger.Thread
	successors []*waitVertex
	column     int
	isVisited  bool
}

type waitEdge struct {
	// Path is SVG path data.
	Path    string
	InCycle bool
}

func newWaitDiagram(stop *debugger.Stop, graph *debugger.WaitGraph, groups []*debugger.StackGroup) waitDiagram {
	vertices := mergeVertices(graph, groups)
	diagram := waitDiagram{
		VertexWidth: vertexWidth, VertexHeight: vertexHeight, BlockedCount: len(graph.Blocked),
		Vertices: vertices[:min(len(vertices), vertexLimit)], OmittedCount: max(len(vertices)-vertexLimit, 0),
	}
	connectVertices(diagram.Vertices, graph.Blocked)
	assignColumns(diagram.Vertices)
	rowCounts := map[int]int{}
	for _, vertex := range diagram.Vertices {
		vertex.X, vertex.Y = margin+vertex.column*(vertexWidth+columnGap), margin/2+rowCounts[vertex.column]*(vertexHeight+rowGap)
		rowCounts[vertex.column]++
		diagram.Width, diagram.Height = max(diagram.Width, vertex.X+vertexWidth+margin), max(diagram.Height, vertex.Y+vertexHeight+margin)
		vertex.describeThreads(stop)
	}
	for _, from := range diagram.Vertices {
		for _, to := range from.successors {
			diagram.Edges = append(diagram.Edges, waitEdge{Path: formatEdgePath(from, to), InCycle: from.InCycle && to.InCycle})
		}
	}
	return diagram
}

// mergeVertices returns a vertex for each of the first members of cycles and of the first roots. Then each stack group has one
// for its other members of cycles, and one for its other threads that are blocked or waited for.
func mergeVertices(graph *debugger.WaitGraph, groups []*debugger.StackGroup) []*waitVertex {
	isIncluded := map[uint32]bool{}
	for _, thread := range graph.Blocked {
		isIncluded[thread.ID] = true
	}
	for _, root := range graph.Roots {
		isIncluded[root.Thread.ID] = true
	}
	var vertices []*waitVertex
	cycleMembers := interleaveCycles(graph.Cycles)
	for _, thread := range cycleMembers[:min(len(cycleMembers), cycleVertexLimit)] {
		vertices = append(vertices, &waitVertex{threads: []*debugger.Thread{thread}, InCycle: true})
		isIncluded[thread.ID] = false
	}
	for _, root := range graph.Roots[:min(len(graph.Roots), rootVertexLimit)] {
		vertices = append(vertices, &waitVertex{threads: []*debugger.Thread{root.Thread}})
		isIncluded[root.Thread.ID] = false
	}
	isInCycle := map[uint32]bool{}
	for _, thread := range cycleMembers {
		isInCycle[thread.ID] = true
	}
	for _, inCycle := range []bool{true, false} {
		for _, group := range groups {
			threads := slices.DeleteFunc(slices.Clone(group.Threads), func(thread *debugger.Thread) bool { return !isIncluded[thread.ID] || isInCycle[thread.ID] != inCycle })
			if len(threads) > 0 {
				vertices = append(vertices, &waitVertex{threads: threads, InCycle: inCycle})
			}
		}
	}
	return vertices
}

// interleaveCycles returns the first member of each cycle, then the second of each, and so on, so that a long cycle displaces no other from a prefix.
func interleaveCycles(cycles [][]*debugger.Thread) (members []*debugger.Thread) {
	for index := 0; len(cycles) > 0; index++ {
		cycles = slices.DeleteFunc(slices.Clone(cycles), func(cycle []*debugger.Thread) bool { return index >= len(cycle) })
		for _, cycle := range cycles {
			members = append(members, cycle[index])
		}
	}
	return members
}

// truncateMiddle returns at most width characters of text. It keeps more of the end, in which the paths that name threads differ.
func truncateMiddle(text string, width int) string {
	characters, headWidth := []rune(text), width/3
	if len(characters) <= width {
		return text
	}
	return string(characters[:headWidth]) + "…" + string(characters[len(characters)-(width-headWidth-1):])
}

func connectVertices(vertices []*waitVertex, blocked []*debugger.Thread) {
	verticesByThread := map[uint32]*waitVertex{}
	for _, vertex := range vertices {
		for _, thread := range vertex.threads {
			verticesByThread[thread.ID] = vertex
		}
	}
	for _, thread := range blocked {
		for _, id := range thread.WaitsFor {
			if from, to := verticesByThread[thread.ID], verticesByThread[id]; from != nil && to != nil && !slices.Contains(from.successors, to) {
				from.successors = append(from.successors, to)
			}
		}
	}
}

// assignColumns gives each vertex the length of the longest path to it, ignoring the edges that
// close a cycle: those that point backwards in the reverse postorder of a depth-first search.
func assignColumns(vertices []*waitVertex) {
	var order []*waitVertex
	var visit func(*waitVertex)
	visit = func(vertex *waitVertex) {
		if !vertex.isVisited {
			vertex.isVisited = true
			for _, successor := range vertex.successors {
				visit(successor)
			}
			order = append(order, vertex)
		}
	}
	// Starting at the lowest thread id puts main, and parents in general, on the left.
	for _, vertex := range slices.SortedFunc(slices.Values(vertices), func(a, b *waitVertex) int { return cmp.Compare(a.threads[0].ID, b.threads[0].ID) }) {
		visit(vertex)
	}
	slices.Reverse(order)
	for index, vertex := range order {
		for _, successor := range vertex.successors {
			if slices.Index(order, successor) > index {
				successor.column = max(successor.column, vertex.column+1)
			}
		}
	}
}

func (v *waitVertex) describeThreads(stop *debugger.Stop) {
	first := v.threads[0]
	v.Title, v.Status = stop.FormatThread(first.ID), debugger.MergeStacks(v.threads[:1])[0].FormatStatus()
	if len(v.threads) > 1 {
		v.Title = debugger.FormatCount(len(v.threads), "thread") + " like " + v.Title
	}
	if v.Detail = v.Status; len(first.Frames) > 0 {
		line := fmt.Sprint(":", first.Frames[0].Line)
		v.Detail = truncateText(v.Status+" at "+first.Frames[0].File, vertexTextWidth-len(line)) + line
	}
	v.Title, v.Detail = truncateMiddle(v.Title, vertexTextWidth), truncateText(v.Detail, vertexTextWidth)
	for _, thread := range v.threads {
		v.Selection.Threads = append(v.Selection.Threads, thread.ID)
	}
}

// formatEdgePath joins the sides of two boxes or, for an edge that points backwards, their undersides.
func formatEdgePath(from, to *waitVertex) string {
	if to.column > from.column {
		x1, y1, x2, y2 := from.X+vertexWidth, from.Y+vertexHeight/2, to.X, to.Y+vertexHeight/2
		return fmt.Sprintf("M%d %d C%d %d %d %d %d %d", x1, y1, x1+columnGap/2, y1, x2-columnGap/2, y2, x2, y2)
	}
	x1, y1, x2, y2 := from.X+vertexWidth/2+margin, from.Y+vertexHeight, to.X+vertexWidth/2-margin, to.Y+vertexHeight
	return fmt.Sprintf("M%d %d C%d %d %d %d %d %d", x1, y1, x1, y1+rowGap, x2, y2+rowGap, x2, y2)
}
