package value

import (
	"fmt"
	"iter"
	"math"
	"strings"
	"unicode/utf8"

	"go.starlark.net/starlark"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

const (
	// childTextSize bounds the repr of a child, which a debugger shows on one line.
	childTextSize = 1 << 10
	// rootTextSize bounds the repr of the value that a query names.
	rootTextSize = 64 << 10
	// textPartSize is the approximate size of the children of a string, bytes or int that is abbreviated as a child.
	textPartSize = 1 << 10
	// keyTextSize bounds the repr of a dict key in the name of its entry.
	keyTextSize = 200
	// pageSize bounds the children in one result.
	pageSize = 10_000
)

// Variable is a node of the tree that a debugger shows.
type Variable struct {
	Name string
	// Expression evaluates to Value; it is empty if there is no such expression.
	Expression string
	// Value is nil for a scope. Members, unless nil, replace the children of Value.
	Value   starlark.Value
	Members []Variable
	// isPart is set for a part of a long text, which is never abbreviated.
	isPart bool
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
	textSize := rootTextSize
	if query.GetWholeText() {
		textSize = limits.ValueSize
	}
	result := &pb.QueryResult{Variable: root.describeVariable(textSize)}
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
	if v.isPart {
		textSize = math.MaxInt
	}
	if v.Value != nil {
		description.Type = v.Value.Type()
		description.Value, description.Abbreviated = abbreviateValue(v.Value, textSize)
	}
	return description
}

// getLongText returns the text that the children of v divide, or "" if v is no string, bytes or int that is abbreviated as a child.
func (v Variable) getLongText() string {
	var text string
	switch scalar := v.Value.(type) {
	case starlark.String:
		text = string(scalar)
	case starlark.Bytes:
		text = string(scalar)
	case starlark.Int:
		text = scalar.String()
	default:
		return ""
	}
	if _, isAbbreviated := abbreviateValue(v.Value, childTextSize); !isAbbreviated || v.isPart {
		return ""
	}
	return text
}

// newTextPart returns the child with this index of a long text. No part divides a character.
func (v Variable) newTextPart(text string, index int) Variable {
	findBoundary := func(offset int) int {
		for limit := offset + utf8.UTFMax - 1; offset > 0 && offset < min(limit, len(text)) && !utf8.RuneStart(text[offset]); {
			offset++
		}
		return min(offset, len(text))
	}
	start, end := findBoundary(index*textPartSize), findBoundary((index+1)*textPartSize)
	name := fmt.Sprintf("[%d:%d]", start, end)
	part := v.newChild(name, name, starlark.String(text[start:end]))
	switch v.Value.(type) {
	case starlark.Bytes:
		part.Value = starlark.Bytes(text[start:end])
	case starlark.Int:
		part.Expression = ""
	}
	part.isPart = true
	return part
}

// newEntry returns the child with this index of a dict. If key is too long for a name, the child has the
// key and the element as its members.
func (v Variable) newEntry(index int, key, element starlark.Value) Variable {
	name, isAbbreviated := abbreviateValue(key, keyTextSize)
	entry := v.newChild(name, formatSubscript(key), element)
	if isAbbreviated {
		entry.Name = "value"
		entry = Variable{Name: fmt.Sprintf("%s #%d", name, index), Expression: entry.Expression, Value: element, Members: []Variable{{Name: "key", Value: key}, entry}}
	}
	return entry
}

func (v Variable) countChildren() (count int, isIndexed bool) {
	if v.Value == nil || v.Members != nil {
		return len(v.Members), false
	}
	switch container := v.Value.(type) {
	case starlark.String, starlark.Bytes, starlark.Int:
		count = (len(v.getLongText()) + textPartSize - 1) / textPartSize
		return count, count > 0
	case Thread:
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
		if v.Members != nil {
			for index := start; index < count && yield(v.Members[index]); {
				index++
			}
			return
		}
		switch container := v.Value.(type) {
		case starlark.String, starlark.Bytes, starlark.Int:
			for text, index := v.getLongText(), start; index < count && yield(v.newTextPart(text, index)); {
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
				if index++; index > start && !yield(v.newEntry(index-1, key, element)) {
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
