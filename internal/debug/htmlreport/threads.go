package htmlreport

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

// selection is the set of threads that a click on an element shows in the thread table.
type selection struct {
	// Groups holds indexes into the result of debugger.MergeStacks.
	Groups  []int    `json:"groups,omitempty"`
	Threads []uint32 `json:"threads,omitempty"`
	Node    string   `json:"node,omitempty"`
	Status  string   `json:"status,omitempty"`
}

// formatJSON returns JSON without HTML metacharacters, control characters and bidirectional overrides.
func formatJSON(value any) (string, error) {
	encoded, err := json.Marshal(value)
	return string(safetext.EscapeJSON(encoded)), err
}

// statusCount is the number of threads with one activity or, if they are not stopped, one state.
type statusCount struct {
	Status    string
	Count     int
	Selection selection
}

// countStatuses returns the counts of threads, the largest first.
func countStatuses(threads []*debugger.Thread) []statusCount {
	counts := map[string]int{}
	for _, group := range debugger.MergeStacks(threads) {
		counts[group.FormatStatus()] += len(group.Threads)
	}
	var statuses []statusCount
	for _, status := range slices.Sorted(maps.Keys(counts)) {
		statuses = append(statuses, statusCount{status, counts[status], selection{Status: status}})
	}
	slices.SortStableFunc(statuses, func(a, b statusCount) int { return cmp.Compare(b.Count, a.Count) })
	return statuses
}

// nodeMap has one tile for each node of the build.
type nodeMap struct {
	Tiles []nodeTile
	// Unstopped repeats the tiles of the nodes that are not stopped, to name them.
	Unstopped []nodeTile
}

type nodeTile struct {
	Name, State, Labels string
	ThreadCount         int
	HasHit              bool
	Statuses            []statusCount
	Selection           selection
}

func newNodeMap(snapshot *pb.Snapshot, threads []*debugger.Thread) nodeMap {
	threadsByNode := map[string][]*debugger.Thread{}
	for _, thread := range threads {
		threadsByNode[string(thread.Node)] = append(threadsByNode[string(thread.Node)], thread)
	}
	// Ordering by length first puts node-9 before node-10.
	sorted := slices.SortedFunc(slices.Values(snapshot.Nodes), func(a, b *pb.SnapshotNode) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), strings.Compare(string(a.Name), string(b.Name)))
	})
	var nodes nodeMap
	for _, node := range sorted {
		if node.Name == "" {
			continue
		}
		threads := threadsByNode[string(node.Name)]
		tile := nodeTile{
			Name: string(node.Name), State: debugger.FormatState(node.State), Labels: client.FormatLabels(node.Labels),
			ThreadCount: len(threads), Statuses: countStatuses(threads), Selection: selection{Node: safetext.EscapeLine(string(node.Name))},
			HasHit: slices.ContainsFunc(threads, func(thread *debugger.Thread) bool { return thread.Hit }),
		}
		nodes.Tiles = append(nodes.Tiles, tile)
		if node.State != pb.ThreadState_THREAD_STATE_STOPPED {
			nodes.Unstopped = append(nodes.Unstopped, tile)
		}
	}
	return nodes
}
