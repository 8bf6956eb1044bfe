package condition

import (
	"debug/dwarf"
	"math"
	"slices"
)

// Values of DW_AT_encoding.
const (
	encodingBoolean      = 2
	encodingFloat        = 4
	encodingSigned       = 5
	encodingSignedChar   = 6
	encodingUnsigned     = 7
	encodingUnsignedChar = 8
	encodingUnicode      = 16
)

// maxTypeDepth bounds chains of type entries, which damaged debug information can make cyclic.
const maxTypeDepth = 64

// Unit is the debug information in one file.
type Unit interface {
	NewReader() *dwarf.Reader
	// FollowReference returns the entry to which attribute of entry refers, or nil.
	FollowReference(entry *dwarf.Entry, attribute dwarf.Attr) *dwarf.Entry
	// FindDefinition returns the definition of the type that entry may only declare, if the module has exactly one, and otherwise entry.
	FindDefinition(entry *dwarf.Entry) (Unit, *dwarf.Entry)
	// IsCPlusPlus reports whether entry describes code in that language.
	IsCPlusPlus(entry *dwarf.Entry) bool
}

// Type is a type without its qualifiers and aliases. Unlike dwarf.Type, it covers references and base classes.
type Type struct {
	unit Unit
	// entry is empty for void.
	entry *dwarf.Entry
	// dimension is the number of indexes that have been applied to an array.
	dimension int
	// isEnumerator is set for the type of an enumerator, whose enumeration is entry.
	isEnumerator bool
}

// FindType returns the type of entry, which belongs to unit.
func FindType(unit Unit, entry *dwarf.Entry) Type {
	aliasTags := []dwarf.Tag{dwarf.TagTypedef, dwarf.TagConstType, dwarf.TagVolatileType, dwarf.TagRestrictType, dwarf.TagAtomicType}
	for range maxTypeDepth {
		if entry = unit.FollowReference(entry, dwarf.AttrType); entry == nil {
			break
		} else if !slices.Contains(aliasTags, entry.Tag) {
			return Type{unit: unit, entry: entry}
		}
	}
	return Type{unit: unit, entry: &dwarf.Entry{}}
}

// NewEnumeratorType returns the type of the enumerators of enumeration, which belongs to unit.
func NewEnumeratorType(unit Unit, enumeration *dwarf.Entry) Type {
	return Type{unit: unit, entry: enumeration, isEnumerator: true}
}

// GetDefinition completes a type that its unit only declares, as compilers do where another unit has its virtual table or constructor.
func (t Type) GetDefinition() (Unit, *dwarf.Entry) { return t.unit.FindDefinition(t.entry) }

func (t Type) listChildren() []*dwarf.Entry { return ListChildren(t.unit, t.entry) }

// ListChildren returns the entries directly below parent, which belongs to unit.
func ListChildren(unit Unit, parent *dwarf.Entry) (children []*dwarf.Entry) {
	if !parent.Children {
		return nil
	}
	reader := unit.NewReader()
	reader.Seek(parent.Offset)
	_, _ = reader.Next() // This is parent.
	for ; ; reader.SkipChildren() {
		child, _ := reader.Next()
		if child == nil || child.Tag == 0 {
			return children
		}
		children = append(children, child)
	}
}

// getTarget returns the type to which a pointer or reference refers, or that of the elements of an array.
func (t Type) getTarget() Type {
	if t.entry.Tag == dwarf.TagArrayType && t.dimension+1 < len(t.listChildren()) {
		return Type{unit: t.unit, entry: t.entry, dimension: t.dimension + 1}
	}
	return FindType(t.unit, t.entry)
}

// getSize returns 0 if the size is unknown.
func (t Type) getSize() int64 {
	elementCount := int64(1)
	for depth := 0; t.entry.Tag == dwarf.TagArrayType && depth < maxTypeDepth; t, depth = t.getTarget(), depth+1 {
		bounds := t.listChildren()[t.dimension]
		count, _ := bounds.Val(dwarf.AttrCount).(int64)
		if lastIndex, isConstant := bounds.Val(dwarf.AttrUpperBound).(int64); isConstant {
			count = lastIndex + 1
		}
		elementCount *= count
	}
	if t.entry.Tag == dwarf.TagPointerType {
		return elementCount * wordSize
	}
	_, definition := t.GetDefinition()
	size, _ := definition.Val(dwarf.AttrByteSize).(int64)
	return elementCount * size
}

func (t Type) getFormat() (format Format, isNumber bool) {
	if t.entry.Tag == dwarf.TagEnumerationType {
		t = FindType(t.GetDefinition())
	}
	switch encoding, _ := t.entry.Val(dwarf.AttrEncoding).(int64); encoding {
	case encodingFloat:
		return Format{Size: int(t.getSize()), IsFloat: true}, t.getSize() == 4 || t.getSize() == wordSize
	case encodingBoolean, encodingSigned, encodingSignedChar, encodingUnsigned, encodingUnsignedChar, encodingUnicode:
		return Format{Size: int(t.getSize()), IsUnsigned: encoding != encodingSigned && encoding != encodingSignedChar}, t.getSize() > 0 && t.getSize() <= wordSize
	}
	return format, false
}

// isPromotedToInt reports whether arithmetic takes a value of t for an int, although its enumeration is unsigned. That holds for an
// enumerator in C, and for any value of an unscoped enumeration in C++, if all enumerators fit in an int.
func (t Type) isPromotedToInt() bool {
	if t.entry.Tag != dwarf.TagEnumerationType || t.getSize() != int64(intFormat.Size) {
		return false
	}
	unit, enumeration := t.GetDefinition()
	return (t.isEnumerator || unit.IsCPlusPlus(enumeration)) && enumeration.Val(dwarf.AttrEnumClass) == nil &&
		!slices.ContainsFunc(ListChildren(unit, enumeration), func(enumerator *dwarf.Entry) bool {
			value, _ := enumerator.Val(dwarf.AttrConstValue).(int64)
			return value > math.MaxInt32
		})
}
