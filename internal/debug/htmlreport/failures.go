package htmlreport

import "slices"

// failureGroupLimit bounds the distinct earlier failures on the page.
const failureGroupLimit = 10

// Failure is the failure of one thread, with its message and stack.
type Failure struct {
	Thread, Text string
}

// failureList holds the first distinct failures, in the order of their occurrence.
type failureList struct {
	Groups       []failureGroup
	OmittedCount int
}

// failureGroup is the first of Count failures with equal text.
type failureGroup struct {
	Failure
	Count int
}

func newFailureList(failures []Failure, groupLimit int) failureList {
	var list failureList
	for _, failure := range failures {
		switch index := slices.IndexFunc(list.Groups, func(group failureGroup) bool { return group.Text == failure.Text }); {
		case index >= 0:
			list.Groups[index].Count++
		case len(list.Groups) < groupLimit:
			list.Groups = append(list.Groups, failureGroup{Failure: failure, Count: 1})
		default:
			list.OmittedCount++
		}
	}
	return list
}
