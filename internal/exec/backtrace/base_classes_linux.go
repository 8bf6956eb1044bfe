package backtrace

import (
	"cmp"
	"debug/dwarf"
	"fmt"
	"slices"

	"allstop/internal/exec/condition"
)

// FindBaseOffsets implements condition.Scope.
func (v *variableScope) FindBaseOffsets(left, right condition.Type) (offsets [2]int64, _ error) {
	classes := [2]declaration{newTypeDeclaration(left), newTypeDeclaration(right)}
	if !classes[0].isClass() || !classes[1].isClass() || !classes[0].file.IsCPlusPlus(classes[0].Entry) {
		return offsets, nil
	}
	var incompleteClass declaration
	for index, derived := range classes {
		base := classes[1-index]
		found, incompletePart := derived.listBaseOffsets(base, 0)
		if incompleteClass = cmp.Or(incompleteClass, incompletePart); len(found) == 0 {
			continue
		} else if len(found) > 1 || slices.Min(found) < 0 {
			return offsets, fmt.Errorf("a condition cannot convert a pointer to %s to its virtual or repeated base class %s", derived.getQualifiedName(), base.getQualifiedName())
		}
		offsets[index] = found[0]
		return offsets, nil
	}
	if incompleteClass.exists() {
		return offsets, fmt.Errorf("a condition cannot compare pointers to %s and %s, since the debug information lacks the definition of %s",
			classes[0].getQualifiedName(), classes[1].getQualifiedName(), incompleteClass.getQualifiedName())
	}
	return offsets, nil
}

// isSameClass compares names only for declarations and across units, since Clang can omit the arguments from the name of a template's instance.
func (d declaration) isSameClass(other declaration) bool {
	if d.file == other.file && d.Offset == other.Offset {
		return true
	}
	areDefinitions := d.Val(dwarf.AttrDeclaration) == nil && other.Val(dwarf.AttrDeclaration) == nil
	isSameUnit := d.file == other.file && d.file.findRoot(d.Offset) == d.file.findRoot(other.Offset)
	return (!areDefinitions || !isSameUnit) && d.getName() != "" && d.getQualifiedName() == other.getQualifiedName()
}

// listBaseOffsets returns the offset of each object of class base in the class d, which is negative below a virtual base class.
// incompleteClass is d or one of its other base classes, if that has no definition in the module.
func (d declaration) listBaseOffsets(base declaration, depth int) (offsets []int64, incompleteClass declaration) {
	switch {
	case !d.isClass():
		return nil, declaration{}
	case d.isSameClass(base):
		return []int64{0}, declaration{}
	case d.Val(dwarf.AttrDeclaration) != nil || depth == maxBlockDepth:
		return nil, d
	}
	for _, child := range d.listChildren() {
		if child.Tag == dwarf.TagInheritance {
			partOffsets, incompletePart := child.getType().listBaseOffsets(base, depth+1)
			for _, offset := range partOffsets {
				offsets = append(offsets, offset+getMemberOffset(child))
			}
			incompleteClass = cmp.Or(incompleteClass, incompletePart)
		}
	}
	return offsets, incompleteClass
}
