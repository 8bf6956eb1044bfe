package condition

import (
	"cmp"
	"debug/dwarf"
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

// Type is a type without its qualifiers and aliases. Unlike dwarf.Type, it covers references and base classes.
type Type struct {
	data *dwarf.Data
	// entry is empty for void.
	entry *dwarf.Entry
	// dimension is the number of indexes that have been applied to an array.
	dimension int
}

// FindType returns the type of entry, which belongs to data.
func FindType(data *dwarf.Data, entry *dwarf.Entry) Type {
	aliasTags := []dwarf.Tag{dwarf.TagTypedef, dwarf.TagConstType, dwarf.TagVolatileType, dwarf.TagRestrictType, dwarf.TagAtomicType}
	reader := data.Reader()
	for range maxTypeDepth {
		offset, hasType := entry.Val(dwarf.AttrType).(dwarf.Offset)
		reader.Seek(offset)
		if entry, _ = reader.Next(); entry == nil || !hasType {
			break
		} else if !slices.Contains(aliasTags, entry.Tag) {
			return Type{data: data, entry: entry}
		}
	}
	return Type{data: data, entry: &dwarf.Entry{}}
}

func (t Type) listChildren() (children []*dwarf.Entry) {
	if !t.entry.Children {
		return nil
	}
	reader := t.data.Reader()
	reader.Seek(t.entry.Offset)
	_, _ = reader.Next() // This is t.entry.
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
		return Type{t.data, t.entry, t.dimension + 1}
	}
	return FindType(t.data, t.entry)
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
	size, _ := t.entry.Val(dwarf.AttrByteSize).(int64)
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

// findMember also searches base classes and anonymous members. offset is negative for a member without a fixed byte offset.
func (t Type) findMember(name string, depth int) (member Type, offset int64, found bool) {
	getOffset := func(child *dwarf.Entry) int64 {
		offset, isConstant := cmp.Or(child.Val(dwarf.AttrDataMemberLoc), any(int64(0))).(int64)
		if !isConstant || child.Val(dwarf.AttrBitSize) != nil || child.Val(dwarf.AttrDeclaration) != nil {
			return -1 << 48
		}
		return offset
	}
	children := t.listChildren()
	for _, child := range children {
		if child.Tag == dwarf.TagMember && child.Val(dwarf.AttrName) == name {
			return FindType(t.data, child), getOffset(child), true
		}
	}
	for _, child := range children {
		if depth < maxTypeDepth && (child.Tag == dwarf.TagInheritance || child.Tag == dwarf.TagMember && child.Val(dwarf.AttrName) == nil) {
			if member, offset, found = FindType(t.data, child).findMember(name, depth+1); found {
				return member, offset + getOffset(child), true
			}
		}
	}
	return member, 0, false
}
