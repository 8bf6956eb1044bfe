package backtrace

import (
	"debug/dwarf"
	"slices"
)

// namespace is all the parts of one namespace in a unit.
type namespace struct {
	// members is indexed by name. It includes using declarations, and the enumerators of unscoped enumerations.
	members map[string][]declaration
	// directives has its using directives, and its anonymous and inline namespaces, which are as good as those.
	directives []declaration
}

// declarationTable is the result of one walk over the entries of a unit.
type declarationTable struct {
	parents map[dwarf.Offset]*dwarf.Entry
	// namespaces and classes are indexed by qualified name. classes has only definitions outside functions.
	namespaces map[string]*namespace
	classes    map[string]declaration
	// constants has the variables and enumerators outside functions, by their plain names.
	constants map[string][]declaration
	// definitions has the variables with a value that belongs to no activation of a function, by their plain names.
	definitions map[string][]declaration
	// orphans has the static variables of functions without a name, as Clang 14 describes those that are always inlined.
	orphans map[string][]declaration
}

// tagsWithParents are the entries whose parent a lookup can need.
var tagsWithParents = []dwarf.Tag{
	dwarf.TagNamespace, dwarf.TagClassType, dwarf.TagStructType, dwarf.TagUnionType, dwarf.TagEnumerationType, dwarf.TagEnumerator, dwarf.TagTypedef,
	dwarf.TagSubprogram, dwarf.TagInlinedSubroutine, dwarf.TagLexDwarfBlock, dwarf.TagVariable, dwarf.TagMember,
	dwarf.TagTemplateValueParameter, dwarf.TagTemplateTypeParameter,
}

// tableLevel is an entry around the one that readDeclarationTable has reached.
type tableLevel struct {
	declaration
	qualifiedName string
	// namespace is the one in which the children of the entry are visible, or nil.
	namespace *namespace
	isLocal   bool
}

func readDeclarationTable(root declaration) *declarationTable {
	t := &declarationTable{
		parents: map[dwarf.Offset]*dwarf.Entry{}, namespaces: map[string]*namespace{}, classes: map[string]declaration{},
		constants: map[string][]declaration{}, definitions: map[string][]declaration{}, orphans: map[string][]declaration{},
	}
	levels, reader := []tableLevel{{declaration: root, namespace: t.getNamespace("")}}, root.file.NewReader()
	reader.Seek(root.Offset)
	_, _ = reader.Next() // This is root.
	for root.Children && len(levels) > 0 {
		switch entry, _ := reader.Next(); {
		case entry == nil:
			return t
		case entry.Tag == 0:
			levels = levels[:len(levels)-1]
		default:
			if inner := t.addDeclaration(declaration{entry, root.file}, levels[len(levels)-1]); entry.Children {
				levels = append(levels, inner)
			}
		}
	}
	return t
}

// getNamespace returns an empty namespace if the unit lacks it.
func (t *declarationTable) getNamespace(qualifiedName string) *namespace {
	if t.namespaces[qualifiedName] == nil {
		t.namespaces[qualifiedName] = &namespace{members: map[string][]declaration{}}
	}
	return t.namespaces[qualifiedName]
}

// addDeclaration returns the level of the children of d.
func (t *declarationTable) addDeclaration(d declaration, outer tableLevel) tableLevel {
	inner := tableLevel{declaration: d, isLocal: outer.isLocal || d.isBlock()}
	if slices.Contains(tagsWithParents, d.Tag) {
		t.parents[d.Offset] = outer.Entry
	}
	if d.Tag == dwarf.TagVariable && (hasStaticAddress(d.Entry) || !outer.isLocal && d.Val(dwarf.AttrConstValue) != nil) {
		name := d.getName()
		t.definitions[name] = append(t.definitions[name], d)
		if outer.isNamelessFunction() {
			t.orphans[name] = append(t.orphans[name], d)
		}
	}
	if d.Tag == dwarf.TagImportedModule && outer.namespace != nil {
		outer.namespace.directives = append(outer.namespace.directives, d)
	}
	// A definition that completes another declaration is visible only where that one is.
	isCompletion := d.Val(dwarf.AttrSpecification) != nil || d.Val(dwarf.AttrAbstractOrigin) != nil
	if inner.isLocal || isCompletion || !isNamedValue(d) && !isNamedScope(d) && d.Tag != dwarf.TagImportedDeclaration {
		return inner
	}
	name := d.getName()
	inner.qualifiedName = joinNames(outer.qualifiedName, name)
	if outer.namespace != nil {
		outer.namespace.members[name] = append(outer.namespace.members[name], d)
	}
	switch {
	case d.Tag == dwarf.TagNamespace:
		inner.namespace = t.getNamespace(inner.qualifiedName)
		if outer.namespace != nil && (name == anonymousNamespaceName || d.Val(dwarf.AttrExportSymbols) != nil) {
			outer.namespace.directives = append(outer.namespace.directives, d)
		}
	case isUnscopedEnumeration(d):
		inner.namespace = outer.namespace
	case d.isClass() && d.Val(dwarf.AttrByteSize) != nil && d.Val(dwarf.AttrDeclaration) == nil:
		t.classes[inner.qualifiedName] = d
	case d.hasTag(dwarf.TagVariable, dwarf.TagEnumerator), d.Tag == dwarf.TagMember && !isDataMember(d):
		t.constants[name] = append(t.constants[name], d)
	}
	return inner
}

func (d declaration) isNamelessFunction() bool {
	return d.hasTag(dwarf.TagSubprogram) && len(d.Field) == 0
}

func isNamedValue(d declaration) bool {
	return d.hasTag(dwarf.TagVariable, dwarf.TagFormalParameter, dwarf.TagMember, dwarf.TagEnumerator, dwarf.TagTemplateValueParameter)
}

// isNamedScope reports whether the name of d can precede `::`.
func isNamedScope(d declaration) bool {
	return d.isClass() || d.hasTag(dwarf.TagNamespace, dwarf.TagEnumerationType, dwarf.TagTypedef, dwarf.TagTemplateTypeParameter)
}

func isUnscopedEnumeration(d declaration) bool {
	return d.hasTag(dwarf.TagEnumerationType) && d.followTypeSignature().getAttribute(dwarf.AttrEnumClass) == nil
}

// isDataMember is false for a static member.
func isDataMember(d declaration) bool {
	return d.hasTag(dwarf.TagMember) && d.Val(dwarf.AttrDeclaration) == nil
}
