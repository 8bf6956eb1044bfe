package debugger

import (
	"fmt"
	"strconv"
	"strings"
)

// FormatCount returns a count with its noun: "1 thread", "3,712 threads".
func FormatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return FormatNumber(count) + " " + noun
}

// FormatNumber returns a number of at least 0 with thousands separators.
func FormatNumber(number int) string {
	if number < 1000 {
		return strconv.Itoa(number)
	}
	return fmt.Sprintf("%s,%03d", FormatNumber(number/1000), number%1000)
}

// joinSample formats the first limit elements and counts the rest: "a, b and 7 more".
func joinSample[Element any](elements []Element, limit int, format func(Element) string) string {
	var texts []string
	for _, element := range elements[:min(limit, len(elements))] {
		texts = append(texts, format(element))
	}
	sample := strings.Join(texts, ", ")
	if len(elements) > limit {
		sample += " and " + FormatNumber(len(elements)-limit) + " more"
	}
	return sample
}
