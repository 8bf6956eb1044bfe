package value

import "go.starlark.net/starlark"

// NewStringList returns a new, mutable list of texts.
func NewStringList(texts []string) *starlark.List {
	elements := make([]starlark.Value, len(texts))
	for index, text := range texts {
		elements[index] = starlark.String(text)
	}
	return starlark.NewList(elements)
}
