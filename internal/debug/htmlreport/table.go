package htmlreport

import (
	"slices"

	"allstop/internal/base/safetext"
	"allstop/internal/debug/debugger"
)

// threadTable has what the page shows of each thread, as escaped text, and what a filter can match.
type threadTable struct {
	// Rows are arrays of id, name, node, stack group index, pending count, hit, indexes into Frames, and indexes into Attributes.
	Rows   [][]any  `json:"rows"`
	Frames []string `json:"frames"`
	// Attributes are pairs of key and text.
	Attributes [][2]string `json:"attributes"`
	// Statuses has the activity or state of each stack group.
	Statuses   []string             `json:"statuses"`
	FilterKeys []debugger.FilterKey `json:"filterKeys"`
}

func newThreadTable(groups []*debugger.StackGroup) threadTable {
	table := threadTable{Rows: [][]any{}, Attributes: [][2]string{}, FilterKeys: debugger.FilterKeys}
	frameIndexes, attributeIndexes := map[string]int{}, map[[2]string]int{}
	for groupIndex, group := range groups {
		table.Statuses = append(table.Statuses, group.FormatStatus())
		for _, thread := range group.Threads {
			// In a Ninja build, the frames of a thread differ from those of its group.
			stack, attributes := []int{}, []int{}
			for _, frame := range thread.Frames {
				stack = append(stack, internValue(&table.Frames, frameIndexes, safetext.EscapeLine(frame.String())))
			}
			for _, attribute := range thread.ListAttributes() {
				attributes = append(attributes, internValue(&table.Attributes, attributeIndexes, [2]string{attribute.Key, attribute.Text}))
			}
			slices.Sort(attributes)
			table.Rows = append(table.Rows, []any{
				thread.ID, safetext.EscapeLine(thread.Name), safetext.EscapeLine(string(thread.Node)), groupIndex, thread.PendingCount, thread.Hit, stack, slices.Compact(attributes),
			})
		}
	}
	return table
}

// internValue returns the index of value in values, to which it appends a new one.
func internValue[Value comparable](values *[]Value, indexes map[Value]int, value Value) int {
	if _, found := indexes[value]; !found {
		indexes[value], *values = len(*values), append(*values, value)
	}
	return indexes[value]
}
