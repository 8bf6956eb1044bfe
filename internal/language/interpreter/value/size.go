package value

import (
	"unsafe"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"
)

// Approximate sizes in memory, in bytes.
const (
	// ElementSize is the size of an element of a list or tuple.
	ElementSize = 16
	// EntrySize is the size of an entry of a dict or set.
	EntrySize = 64

	headerSize    = 32
	hashTableSize = 512
)

// GetShallowSize approximates the memory of v without the values that it refers to.
func GetShallowSize(v starlark.Value) int {
	switch v := v.(type) {
	case starlark.String:
		return ElementSize + len(v)
	case starlark.Bytes:
		return ElementSize + len(v)
	case starlark.Int:
		return GetBitLength(v) / 8
	case starlark.Tuple:
		return headerSize + len(v)*ElementSize
	case *starlark.List:
		return headerSize + v.Len()*ElementSize
	case *starlark.Dict:
		return hashTableSize + v.Len()*EntrySize
	case *starlark.Set:
		return hashTableSize + v.Len()*EntrySize
	case *starlarkstruct.Struct:
		return headerSize + v.Len()*2*ElementSize
	case *starlark.Function:
		return 2*headerSize + v.NumFreeVars()*2*ElementSize
	}
	return 0
}

// GetTextBytes returns the bytes of text without a copy. Nothing may mutate them.
func GetTextBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// GetBitLength returns the length of an integer beyond 64 bits, and 0 for any other integer.
func GetBitLength(v starlark.Int) int {
	if _, isSmall := v.Int64(); isSmall {
		return 0
	}
	return v.BigInt().BitLen()
}

// IsContainer reports whether v is a list, tuple, dict, set or struct.
func IsContainer(v starlark.Value) bool {
	switch v.(type) {
	case starlark.Tuple, *starlark.List, *starlark.Dict, *starlark.Set, *starlarkstruct.Struct:
		return true
	}
	return false
}

// VisitElements calls visit for each element of a container, and for each key and value of a dict,
// until visit returns an error.
func VisitElements(v starlark.Value, visit func(starlark.Value) error) error {
	switch v := v.(type) {
	case starlark.Tuple:
		for _, element := range v {
			if err := visit(element); err != nil {
				return err
			}
		}
	case *starlark.List:
		for index := range v.Len() {
			if err := visit(v.Index(index)); err != nil {
				return err
			}
		}
	case *starlarkstruct.Struct:
		for index := range v.Len() {
			_, field := v.AttrAt(index)
			if err := visit(field); err != nil {
				return err
			}
		}
	case *starlark.Dict:
		for key, element := range v.Entries() {
			if err := visit(key); err != nil {
				return err
			}
			if err := visit(element); err != nil {
				return err
			}
		}
	case *starlark.Set:
		for element := range v.Elements() {
			if err := visit(element); err != nil {
				return err
			}
		}
	}
	return nil
}
