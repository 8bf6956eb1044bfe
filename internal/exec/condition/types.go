package condition

import (
	"cmp"
	"debug/dwarf"
	"fmt"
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

// Unit is the debug information of one compilation.
type Unit interface {
	NewReader() *dwarf.Reader
	// FindDefinition returns the class that declaration, an entry of this unit, names. The entry is nil unless the module has exactly one such class.
	FindDefinition(declaration *dwarf.Entry) (Unit, *dwarf.Entry)
}

// Type is a type without its qualifiers and aliases. Unlike dwarf.Type, it covers references and base classes.
type Type struct {
	unit Unit
	// entry is empty for void.
	entry *dwarf.Entry
	// dimension is the number of indexes that have been applied to an array.
	dimension int
}

// FindType returns the type of entry, which belongs to unit.
func FindType(unit Unit, entry *dwarf.Entry) Type {
	aliasTags := []dwarf.Tag{dwarf.TagTypedef, dwarf.TagConstType, dwarf.TagVolatileType, dwarf.TagRestrictType, dwarf.TagAtomicType}
	reader := unit.NewReader()
	for range maxTypeDepth {
		offset, hasType := entry.Val(dwarf.AttrType).(dwarf.Offset)
		reader.Seek(offset)
		if entry, _ = reader.Next(); entry == nil || !hasType {
			break
		} else if !slices.Contains(aliasTags, entry.Tag) {
			return Type{unit: unit, entry: entry}
		}
	}
	return Type{unit: unit, entry: &dwarf.Entry{}}
}

// getDefinition completes a class that its unit only declares, as compilers do where another unit has its virtual table or constructor.
func (t Type) getDefinition() Type {
	if t.entry.Val(dwarf.AttrDeclaration) != nil {
		if unit, entry := t.unit.FindDefinition(t.entry); entry != nil {
			return Type{unit: unit, entry: entry}
		}
	}
	return t
}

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
		return Type{t.unit, t.entry, t.dimension + 1}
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
	size, _ := t.getDefinition().entry.Val(dwarf.AttrByteSize).(int64)
	return elementCount * size
}

func (t Type) getFormat() (format Format, isNumber bool) {
	if t.entry.Tag == dwarf.TagEnumerationType {
		t = t.getTarget()
	}
	switch encoding, _ := t.entry.Val(dwarf.AttrEncoding).(int64); encoding {
	case encodingFloat:
		return Format{Size: int(t.getSize()), IsFloat: true}, t.getSize() == 4 || t.getSize() == wordSize
	case encodingBoolean, encodingSigned, encodingSignedChar, encodingUnsigned, encodingUnsignedChar, encodingUnicode:
		return Format{Size: int(t.getSize()), IsUnsigned: encoding != encodingSigned && encoding != encodingSignedChar}, t.getSize() > 0 && t.getSize() <= wordSize
	}
	return format, false
}

// member is a data member of a class.
type member struct {
	Type
	// offset is negative for a member without a fixed byte offset.
	offset int64
	// staticName is the name of a static member with that of its class, and otherwise empty.
	staticName string
}

// findMember also searches base classes and anonymous members.
func (t Type) findMember(name string, depth int) (result member, found bool) {
	getOffset := func(child *dwarf.Entry) int64 {
		offset, isConstant := cmp.Or(child.Val(dwarf.AttrDataMemberLoc), any(int64(0))).(int64)
		if !isConstant || child.Val(dwarf.AttrBitSize) != nil {
			return -1 << 48
		}
		return offset
	}
	t = t.getDefinition()
	children := t.listChildren()
	for _, child := range children {
		if child.Val(dwarf.AttrName) != name {
			continue
		}
		if child.Tag == dwarf.TagVariable || child.Tag == dwarf.TagMember && child.Val(dwarf.AttrDeclaration) != nil {
			return member{staticName: fmt.Sprint(t.entry.Val(dwarf.AttrName), "::", name)}, true
		} else if child.Tag == dwarf.TagMember {
			return member{Type: FindType(t.unit, child), offset: getOffset(child)}, true
		}
	}
	for _, child := range children {
		if depth < maxTypeDepth && (child.Tag == dwarf.TagInheritance || child.Tag == dwarf.TagMember && child.Val(dwarf.AttrName) == nil) {
			if result, found = FindType(t.unit, child).findMember(name, depth+1); found {
				result.offset += getOffset(child)
				return result, true
			}
		}
	}
	return result, false
}
