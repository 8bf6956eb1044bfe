package value

import (
	"fmt"
	"iter"
	"math"
	"strings"

	"go.starlark.net/starlark"

	"allstop/internal/pb"
)

const (
	// childTextSize bounds the repr of a child, which a debugger shows on one line.
	childTextSize = 1 << 10
	// rootTextSize bounds the repr of the value that a query names.
	rootTextSize = 64 << 10
	// pageSize bounds the children in one result.
	pageSize = 10_000
)

// Variable is a node of the tree that a debugger shows.
type Variable struct {
	Name string
	// Expression evaluates to Value; it is empty if there is no such expression.
	Expression string
	// Value is nil for a scope, which has Members instead.
	Value   starlark.Value
	Members []Variable
}

// InspectVariable answers the path, start and count of query, beginning at root.
func InspectVariable(root Variable, query *pb.Query) *pb.QueryResult {
	for _, index := range query.GetPath() {
		if count, _ := root.countChildren(); int(index) >= count {
			return &pb.QueryResult{Error: fmt.Sprintf("child index %d is out of range: the value has %d children", index, count)}
		}
		for child := range root.listChildren(int(index)) {
			root = child
			break
		}
	}
	result := &pb.QueryResult{Variable: root.describeVariable(rootTextSize)}
	count := int(min(query.GetCount(), pageSize))
	for child := range root.listChildren(int(query.GetStart())) {
		if len(result.Children) == count {
			break
		}
		result.Children = append(result.Children, child.describeVariable(childTextSize))
	}
	return result
}

func (v Variable) describeVariable(textSize int) *pb.Variable {
	count, isIndexed := v.countChildren()
	description := &pb.Variable{
		Name:       strings.ToValidUTF8(v.Name, "\uFFFD"),
		Expression: strings.ToValidUTF8(v.Expression, "\uFFFD"),
		ChildCount: uint32(min(count, math.MaxInt32)),
		Indexed:    isIndexed,
	}
	if v.Value != nil {
		description.Value, description.Type = abbreviateValue(v.Value, textSize), v.Value.Type()
	}
	return description
}

func (v Variable) countChildren() (count int, isIndexed bool) {
	switch container := v.Value.(type) {
	case nil:
		return len(v.Members), false
	case starlark.String, starlark.Bytes, Thread:
		return 0, false
	case starlark.Sequence:
		return container.Len(), true
	case starlark.HasAttrs:
		return len(container.AttrNames()), false
	}
	return 0, false
}

func (v Variable) listChildren(start int) iter.Seq[Variable] {
	return func(yield func(Variable) bool) {
		count, _ := v.countChildren()
		if start >= count {
			return
		}
		switch container := v.Value.(type) {
		case nil:
			for index := start; index < count && yield(v.Members[index]); {
				index++
			}
		case starlark.Indexable:
			for index := start; index < count; index++ {
				name := fmt.Sprintf("[%d]", index)
				if !yield(v.newChild(name, name, container.Index(index))) {
					return
				}
			}
		case *starlark.Dict:
			index := 0
			for key, element := range container.Entries() {
				if index++; index > start && !yield(v.newChild(SummarizeValue(key), formatSubscript(key), element)) {
					return
				}
			}
		case starlark.Iterable:
			index := 0
			for element := range starlark.Elements(container) {
				if index++; index > start && !yield(Variable{Name: fmt.Sprintf("[%d]", index-1), Value: element}) {
					return
				}
			}
		case starlark.HasAttrs:
			for _, name := range container.AttrNames()[start:] {
				if field, err := container.Attr(name); err != nil || !yield(v.newChild(name, "."+name, field)) {
					return
				}
			}
		}
	}
}

func (v Variable) newChild(name, selector string, element starlark.Value) Variable {
	child := Variable{Name: name, Value: element}
	if v.Expression != "" && selector != "" {
		child.Expression = v.Expression + selector
	}
	return child
}

// formatSubscript returns "[key]", or "" if key is not a short literal.
func formatSubscript(key starlark.Value) string {
	switch key.(type) {
	case starlark.String, starlark.Bytes, starlark.Int, starlark.Bool, starlark.NoneType:
		if text, err := FormatValue(key, childTextSize, nil); err == nil {
			return "[" + text + "]"
		}
	}
	return ""
}
