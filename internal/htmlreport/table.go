package htmlreport

import (
	"encoding/json"
	"fmt"

	"allstop/internal/debugger"
	"allstop/internal/safetext"
)

// threadTable has everything about the threads that a filter can match.
type threadTable struct {
	// Rows are arrays of id, name, index into Nodes, stack group index, pending count, hit, and indexes into Frames.
	Rows [][]any `json:"rows"`
	// Nodes are arrays of name and labels.
	Nodes [][]any `json:"nodes"`
	// Frames are arrays of function, file and line.
	Frames [][]any `json:"frames"`
	// Statuses has the activity or state of each stack group.
	Statuses []string `json:"statuses"`
	// FilterValues has the valid values of the filter keys that are enumerations.
	FilterValues map[string][]string `json:"filterValues"`
}

// filterText is text that a filter matches unchanged, and that the page shows escaped.
type filterText string

// MarshalJSON returns an array of the text and, if that differs, its escaped form.
func (t filterText) MarshalJSON() ([]byte, error) {
	forms := []string{string(t)}
	if escaped := safetext.EscapeLine(string(t)); escaped != string(t) {
		forms = append(forms, escaped)
	}
	return json.Marshal(forms)
}

func newThreadTable(groups []*debugger.StackGroup) threadTable {
	table := threadTable{
		Rows:         [][]any{},
		FilterValues: map[string][]string{"state": debugger.ListStateNames(), "activity": debugger.ListActivityNames()},
	}
	nodeIndexes, frameIndexes := map[string]int{}, map[debugger.Frame]int{}
	for groupIndex, group := range groups {
		table.Statuses = append(table.Statuses, group.FormatStatus())
		for _, thread := range group.Threads {
			// In a Ninja build, the frames of a thread differ from those of its group.
			stack := make([]int, len(thread.Frames))
			for index, frame := range thread.Frames {
				stack[index] = internRow(&table.Frames, frameIndexes, frame, filterText(frame.Function), filterText(frame.File), frame.Line)
			}
			node := internRow(&table.Nodes, nodeIndexes, fmt.Sprintf("%q%q", thread.Node, thread.Labels), filterText(thread.Node), thread.Labels)
			table.Rows = append(table.Rows, []any{thread.ID, filterText(thread.Name), node, groupIndex, thread.PendingCount, thread.Hit, stack})
		}
	}
	return table
}

// internRow returns the index in rows of the row for key, and appends fields as that row if there is none.
func internRow[Key comparable](rows *[][]any, indexes map[Key]int, key Key, fields ...any) int {
	if _, found := indexes[key]; !found {
		indexes[key], *rows = len(*rows), append(*rows, fields)
	}
	return indexes[key]
}
