package backtrace

import (
	"cmp"
	"debug/dwarf"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/op"
)

// unknownOffset makes any sum of offsets negative.
const unknownOffset = -1 << 48

// nameQuery is one identifier, with the kind of declaration that it must name.
type nameQuery struct {
	name      string
	isAllowed func(declaration) bool
}

// match is a declaration that a nameQuery has found.
type match struct {
	declaration
	// offset locates a data member in the class that was searched. It is negative for a bit field, and in a virtual base class.
	offset      int64
	isInherited bool
	// hidingClass inherits a static member or an enumerator, and may have a constant of that name that the debug information lacks.
	hidingClass declaration
}

// selectDeclarations returns those of declarations, and of their unscoped enumerators, that have the name. It resolves using declarations.
func (q nameQuery) selectDeclarations(declarations []declaration) (matches []match) {
	for _, d := range declarations {
		if isUnscopedEnumeration(d) {
			matches = append(matches, q.selectDeclarations(d.getDefinition().listChildren())...)
		}
		if target := d.resolveImport(); d.Tag != dwarf.TagImportedModule && q.isAllowed(target) && d.getName() == q.name {
			matches = append(matches, match{declaration: target, offset: getMemberOffset(target)})
		}
	}
	return matches
}

func getMemberOffset(d declaration) int64 {
	offset, isConstant := cmp.Or(d.Val(dwarf.AttrDataMemberLoc), any(int64(0))).(int64)
	// DWARF 2 has a program that adds the offset.
	if program, _ := d.Val(dwarf.AttrDataMemberLoc).([]byte); len(program) > 1 && op.Opcode(program[0]) == op.DW_OP_plus_uconst {
		addend, size := binary.Uvarint(program[1:])
		offset, isConstant = int64(addend), size == len(program)-1
	}
	if !isConstant || d.Val(dwarf.AttrBitSize) != nil {
		return unknownOffset
	}
	return offset
}

// searchClass also searches anonymous members and base classes. incompleteClass is one of those that has no definition in the module.
func (q nameQuery) searchClass(class declaration, depth int) (matches []match, incompleteClass declaration) {
	if class = class.getDefinition(); class.Val(dwarf.AttrDeclaration) != nil || depth == maxBlockDepth {
		incompleteClass = class
	}
	if plainName, _, _ := strings.Cut(class.getName(), "<"); plainName == q.name && q.isAllowed(class) {
		return []match{{declaration: class}}, declaration{}
	}
	var parts, others []declaration
	for _, child := range class.listChildren() {
		switch {
		case child.Tag == dwarf.TagInheritance, child.Tag == dwarf.TagMember && child.getName() == "":
			parts = append(parts, child)
		// A class does not inherit the parameters of a template.
		case depth > 0 && child.hasTag(dwarf.TagTemplateValueParameter, dwarf.TagTemplateTypeParameter):
		// A using declaration does not say where in the object its member is, so that is searched in the base classes.
		case child.Tag != dwarf.TagImportedDeclaration || !isDataMember(child.resolveImport()):
			others = append(others, child)
		}
	}
	if matches = q.selectDeclarations(others); len(matches) > 0 || depth == maxBlockDepth {
		return matches, incompleteClass
	}
	for _, part := range parts {
		partMatches, incompletePart := q.searchClass(part.getType(), depth+1)
		incompleteClass = cmp.Or(incompleteClass, incompletePart)
		for index := range partMatches {
			partMatches[index].offset += getMemberOffset(part)
			partMatches[index].isInherited = partMatches[index].isInherited || part.Tag == dwarf.TagInheritance
			if found := partMatches[index]; found.isInherited && isNamedValue(found.declaration) && !isDataMember(found.declaration) && class.isInGCCTemplate() {
				partMatches[index].hidingClass = class
			}
		}
		// The member of an anonymous union hides those of base classes.
		if part.Tag == dwarf.TagMember && len(partMatches) > 0 {
			return partMatches, declaration{}
		}
		matches = append(matches, partMatches...)
	}
	return matches, incompleteClass
}

// searchNamespaces returns the members of the namespaces of table that are called qualifiedNames.
func (q nameQuery) searchNamespaces(table *declarationTable, qualifiedNames []string) (matches []match) {
	for _, name := range qualifiedNames {
		matches = append(matches, q.selectDeclarations(table.getNamespace(name).members[q.name])...)
	}
	return matches
}

// listNominatedNamespaces returns the qualified names of the namespaces that directives make visible, also through their own directives.
func (t *declarationTable) listNominatedNamespaces(directives []declaration) (names []string) {
	for directives = slices.Clone(directives); len(directives) > 0; directives = directives[1:] {
		if target := directives[0].resolveImport(); target.exists() && !slices.Contains(names, target.getQualifiedName()) {
			names = append(names, target.getQualifiedName())
			directives = append(directives, t.getNamespace(target.getQualifiedName()).directives...)
		}
	}
	return names
}
