package debugger

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"allstop/internal/pb"
)

// FilterHelp describes the syntax that ParseFilter accepts.
const FilterHelp = `A FILTER is a list of terms, all of which must match:
  name=P  node=P  label=KEY=P  activity=P  state=P  function=P  file=P  id=P
  hit     threads that hit in this epoch
  WORD    threads whose name contains WORD
In a pattern P, * matches any text and a comma separates alternatives.`

// Filter selects threads. The zero Filter matches all.
type Filter struct {
	text  string
	terms []func(*Thread) bool
}

// ParseFilter parses the syntax of FilterHelp.
func ParseFilter(text string) (Filter, error) {
	words := strings.Fields(strings.ToValidUTF8(text, "?"))
	filter := Filter{text: strings.Join(words, " ")}
	for _, word := range words {
		term, err := parseTerm(word)
		if err != nil {
			return Filter{}, err
		}
		filter.terms = append(filter.terms, term)
	}
	return filter, nil
}

func (f Filter) String() string { return f.text }

// IsEmpty reports whether the filter has no terms.
func (f Filter) IsEmpty() bool { return len(f.terms) == 0 }

// MatchesThread reports whether thread satisfies every term.
func (f Filter) MatchesThread(thread *Thread) bool {
	for _, matches := range f.terms {
		if !matches(thread) {
			return false
		}
	}
	return true
}

func parseTerm(word string) (func(*Thread) bool, error) {
	key, pattern, hasKey := strings.Cut(word, "=")
	if word == "hit" {
		return func(thread *Thread) bool { return thread.Hit }, nil
	}
	if !hasKey {
		key, pattern = "name", "*"+strings.ReplaceAll(word, ",", "*,*")+"*"
	}
	var label string
	if key == "label" {
		var hasValue bool
		if label, pattern, hasValue = strings.Cut(pattern, "="); !hasValue {
			return nil, fmt.Errorf("filter term %q has no label value; expected label=KEY=VALUE", word)
		}
	}
	expression, err := regexp.Compile("(?s)^(" + strings.NewReplacer(`\*`, ".*", ",", "|").Replace(regexp.QuoteMeta(pattern)) + ")$")
	if err != nil {
		return nil, fmt.Errorf("filter term %q: %w", word, err)
	}
	matches := expression.MatchString
	switch key {
	case "id":
		return func(thread *Thread) bool { return matches(strconv.Itoa(int(thread.ID))) }, nil
	case "name":
		return func(thread *Thread) bool { return matches(thread.Name) }, nil
	case "node":
		return func(thread *Thread) bool { return matches(thread.Node) }, nil
	case "label":
		return func(thread *Thread) bool {
			value, found := thread.Labels[label]
			return found && matches(value)
		}, nil
	case "state":
		return func(thread *Thread) bool { return matches(FormatState(thread.State)) }, checkAlternatives(word, pattern, ListStateNames())
	case "activity":
		err := checkAlternatives(word, pattern, ListActivityNames())
		return func(thread *Thread) bool { return thread.IsStopped() && matches(FormatActivity(thread.Activity)) }, err
	case "function":
		return func(thread *Thread) bool {
			return slices.ContainsFunc(thread.Frames, func(frame Frame) bool { return matches(frame.Function) })
		}, nil
	case "file":
		return func(thread *Thread) bool {
			return slices.ContainsFunc(thread.Frames, func(frame Frame) bool { return matches(frame.File) })
		}, nil
	}
	return nil, fmt.Errorf("filter term %q has unknown key %q; expected name, node, label, activity, state, function, file or id", word, key)
}

// ListStateNames returns the values of the filter key state.
func ListStateNames() []string { return listEnumNames(pb.ThreadState_name, FormatState) }

// ListActivityNames returns the values of the filter key activity.
func ListActivityNames() []string { return listEnumNames(pb.Activity_name, FormatActivity) }

func listEnumNames[Enum ~int32](enumNames map[int32]string, format func(Enum) string) (names []string) {
	for _, number := range slices.Sorted(maps.Keys(enumNames)) {
		if name := format(Enum(number)); name != "unspecified" {
			names = append(names, name)
		}
	}
	return names
}

// checkAlternatives refuses an alternative of pattern that has no wildcard and is not in names.
func checkAlternatives(word, pattern string, names []string) error {
	for alternative := range strings.SplitSeq(pattern, ",") {
		if !strings.Contains(alternative, "*") && !slices.Contains(names, alternative) {
			return fmt.Errorf("filter term %q has unknown value %q; expected one of %s", word, alternative, strings.Join(names, ", "))
		}
	}
	return nil
}
