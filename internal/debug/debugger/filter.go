package debugger

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"allstop/internal/base/pb"
)

// FilterHelp describes the syntax that ParseFilter accepts.
const FilterHelp = `A FILTER is a list of terms, all of which must match:
  name=P  node=P  label=KEY=P  activity=P  state=P  function=P  file=P  id=P
  hit     threads that hit in this epoch
  WORD    threads whose name contains WORD
In a pattern P, * matches any text and a comma separates alternatives.`

// FilterKey is a key of a filter's terms.
type FilterKey struct {
	Name string `json:"name"`
	// Values lists the texts that the key can have, or is nil for any.
	Values []string `json:"values"`
}

// FilterKeys is in the order of FilterHelp.
var FilterKeys = []FilterKey{
	{Name: "name"}, {Name: "node"}, {Name: "label"}, {"activity", listEnumNames(pb.Activity_name, FormatActivity)},
	{"state", listEnumNames(pb.ThreadState_name, FormatState)}, {Name: "function"}, {Name: "file"}, {Name: "id"},
}

// Attribute is one thing that a filter can match. The key of a label is "label=KEY".
type Attribute struct{ Key, Text string }

// ListAttributes returns all that any filter, here or in an HTML report, knows of the thread.
func (t *Thread) ListAttributes() []Attribute {
	attributes := []Attribute{{"id", strconv.Itoa(int(t.ID))}, {"name", t.Name}, {"node", string(t.Node)}, {"state", FormatState(t.State)}}
	if t.IsStopped() {
		attributes = append(attributes, Attribute{"activity", FormatActivity(t.Activity)})
	}
	if t.Hit {
		attributes = append(attributes, Attribute{Key: "hit"})
	}
	for _, key := range slices.Sorted(maps.Keys(t.Labels)) {
		attributes = append(attributes, Attribute{"label=" + key, t.Labels[key]})
	}
	for _, frame := range t.Frames {
		attributes = append(attributes, Attribute{"function", frame.Function}, Attribute{"file", frame.File})
	}
	return attributes
}

// Filter selects threads. The zero Filter matches all.
type Filter struct {
	text  string
	terms []filterTerm
}

// filterTerm matches a thread that has an attribute with key whose text matches pattern.
type filterTerm struct {
	key     string
	pattern *regexp.Regexp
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
	if f.IsEmpty() {
		return true
	}
	attributes := thread.ListAttributes()
	return !slices.ContainsFunc(f.terms, func(term filterTerm) bool { return !slices.ContainsFunc(attributes, term.matchesAttribute) })
}

func (t filterTerm) matchesAttribute(attribute Attribute) bool {
	return attribute.Key == t.key && t.pattern.MatchString(attribute.Text)
}

func parseTerm(word string) (filterTerm, error) {
	key, pattern, hasKey := strings.Cut(word, "=")
	index := slices.IndexFunc(FilterKeys, func(known FilterKey) bool { return known.Name == key })
	switch {
	case word == "hit":
	case !hasKey:
		key, pattern = "name", "*"+strings.ReplaceAll(word, ",", "*,*")+"*"
	case index < 0:
		return filterTerm{}, fmt.Errorf("filter term %q has unknown key %q; expected name, node, label, activity, state, function, file or id", word, key)
	case key == "label":
		label, value, hasValue := strings.Cut(pattern, "=")
		if key, pattern = "label="+label, value; !hasValue {
			return filterTerm{}, fmt.Errorf("filter term %q has no label value; expected label=KEY=VALUE", word)
		}
	case FilterKeys[index].Values != nil:
		if err := checkAlternatives(word, pattern, FilterKeys[index].Values); err != nil {
			return filterTerm{}, err
		}
	}
	expression, err := regexp.Compile("(?s)^(" + strings.NewReplacer(`\*`, ".*", ",", "|").Replace(regexp.QuoteMeta(pattern)) + ")$")
	if err != nil {
		return filterTerm{}, fmt.Errorf("filter term %q: %w", word, err)
	}
	return filterTerm{key, expression}, nil
}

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
