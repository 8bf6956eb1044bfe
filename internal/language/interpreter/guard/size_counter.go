package guard

import (
	"unsafe"

	"go.starlark.net/starlark"

	"allstop/internal/language/interpreter/value"
)

// sharedTextSize is the size from which a SizeCounter recognizes the same string twice.
const sharedTextSize = 64

// SizeCounter adds up the memory of values, and counts each of their shared parts once. The zero value is empty.
type SizeCounter struct {
	// Size is the total so far, in bytes.
	Size    int
	visited visitedSet
	// textSizes is keyed by the end of a string, which counts once together with its suffixes.
	textSizes map[*byte]int
}

// AddValues counts what roots can reach. It calls checkSize after each value, until that returns an error.
func (c *SizeCounter) AddValues(roots []starlark.Value, checkSize func(size int) error) error {
	if c.textSizes == nil {
		c.visited, c.textSizes = newVisitedSet(), map[*byte]int{}
	}
	return c.visited.visitReachable(roots, func(v starlark.Value, isRepeated bool) error {
		if text := value.GetRetainedText(v); len(text) >= sharedTextSize {
			end := unsafe.StringData(text[len(text)-1:])
			if knownSize := c.textSizes[end]; len(text) > knownSize {
				c.textSizes[end] = len(text)
				c.Size += len(text) - knownSize
			}
		} else if bound, isMethod := v.(method); isMethod && !isRepeated {
			c.Size += value.GetRetainedSize(bound.Builtin)
		} else if !isRepeated {
			c.Size += value.GetRetainedSize(v)
		}
		return checkSize(c.Size)
	})
}
