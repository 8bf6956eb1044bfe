package backtrace

import (
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"slices"
	"strings"

	"allstop/internal/exec/condition"
)

// anonymousNamespaceName is also what a demangled symbol has.
const anonymousNamespaceName = "(anonymous namespace)"

// declaration is an entry of the debug information. Its references may lead into other units, as they do after link-time optimization.
// The zero value is no declaration.
type declaration struct {
	*dwarf.Entry
	file *declarationFile
}

func (d declaration) exists() bool { return d.Entry != nil }

func (d declaration) hasTag(tags ...dwarf.Tag) bool {
	return d.exists() && slices.Contains(tags, d.Tag)
}

func (d declaration) isClass() bool {
	return d.hasTag(dwarf.TagClassType, dwarf.TagStructType, dwarf.TagUnionType)
}

func (d declaration) isBlock() bool {
	return d.hasTag(dwarf.TagSubprogram, dwarf.TagInlinedSubroutine, dwarf.TagLexDwarfBlock)
}

func (d declaration) isRust() bool {
	const rustLanguage = 0x1c
	return d.file.findRoot(d.getCanonical().Offset).Val(dwarf.AttrLanguage) == int64(rustLanguage)
}

// hasGlobalSymbol reports whether the function d has a symbol that is neither weak nor local, which an inline function never has.
func (d declaration) hasGlobalSymbol() bool {
	table := readSymbols(d.file.index.module, d.file.index.module)
	name := cmp.Or(d.getAttribute(dwarf.AttrLinkageName), d.getAttribute(dwarf.AttrName))
	return slices.ContainsFunc(table.functions, func(symbol elf.Sym64) bool {
		return elf.ST_BIND(symbol.Info) == elf.STB_GLOBAL && string(table.getName(symbol)) == name
	})
}

// followReference returns the declaration to which the first of attributes that d has refers.
func (d declaration) followReference(attributes ...dwarf.Attr) declaration {
	for _, attribute := range attributes {
		if d.exists() && d.Val(attribute) != nil {
			return declaration{d.file.FollowReference(d.Entry, attribute), d.file}
		}
	}
	return declaration{}
}

// listOrigins returns d, and then the abstract instance and the declaration that it completes.
func (d declaration) listOrigins() (origins []declaration) {
	for ; d.exists() && len(origins) < maxReferenceDepth; d = d.followReference(dwarf.AttrAbstractOrigin, dwarf.AttrSpecification) {
		origins = append(origins, d)
	}
	return origins
}

// getCanonical returns the first declaration of what d describes.
func (d declaration) getCanonical() declaration {
	origins := d.listOrigins()
	return origins[len(origins)-1]
}

// findOwner returns the first origin that has attribute, or an empty entry.
func (d declaration) findOwner(attribute dwarf.Attr) declaration {
	if !d.exists() {
		return declaration{&dwarf.Entry{}, d.file}
	}
	return declaration{unitTree{data: d.file.data}.findOwner(d.Entry, attribute), d.file}
}

func (d declaration) getAttribute(attribute dwarf.Attr) any {
	return d.findOwner(attribute).Val(attribute)
}

// getName returns the name under which d is visible. That of a using declaration is the name of what it imports.
func (d declaration) getName() string {
	name, _ := d.getAttribute(dwarf.AttrName).(string)
	switch {
	case name != "":
	case d.hasTag(dwarf.TagNamespace):
		name = anonymousNamespaceName
	case d.hasTag(dwarf.TagImportedDeclaration), d.exists() && d.Val(dwarf.AttrSignature) != nil:
		name, _ = d.resolveImport().followTypeSignature().getAttribute(dwarf.AttrName).(string)
	}
	return name
}

// resolveImport returns what a using declaration or a namespace alias names, and any other declaration itself.
func (d declaration) resolveImport() declaration {
	for range maxReferenceDepth {
		if d.hasTag(dwarf.TagImportedDeclaration, dwarf.TagImportedModule) {
			d = d.followReference(dwarf.AttrImport)
		}
	}
	return d
}

func (d declaration) followTypeSignature() declaration {
	return cmp.Or(d.followReference(dwarf.AttrSignature), d)
}

// getParent returns the block, class, enumeration, namespace or unit around d.
func (d declaration) getParent() declaration {
	return declaration{d.getTable().parents[d.Offset], d.file}
}

func (d declaration) getTable() *declarationTable { return d.file.getTable(d.file.findRoot(d.Offset)) }

// getQualifiedName returns a name such as std::chrono::seconds, or "" for a unit.
func (d declaration) getQualifiedName() string {
	d = d.getCanonical()
	// An extern declaration in a block names a member of the enclosing namespace.
	isInNamespace := d.Tag == dwarf.TagVariable && d.Val(dwarf.AttrDeclaration) != nil && d.getParent().isBlock()
	var names []string
	for depth := 0; d.exists() && d.getParent().exists() && depth < maxBlockDepth; d, depth = d.getCanonical().getParent(), depth+1 {
		if name := d.getName(); name != "" && (depth == 0 || !isInNamespace || d.Tag == dwarf.TagNamespace) {
			names = append(names, name)
		}
	}
	slices.Reverse(names)
	return strings.Join(names, "::")
}

func joinNames(qualifier, name string) string { return strings.TrimPrefix(qualifier+"::"+name, "::") }

func (d declaration) listChildren() (children []declaration) {
	if d.exists() {
		for _, entry := range condition.ListChildren(d.file, d.Entry) {
			children = append(children, declaration{entry, d.file})
		}
	}
	return children
}

// listInstanceChildren returns the children of a block, and those of its origins that it has no instance of. An inlined call or
// a constructor shares its static variables with the other instances of its function, so only its abstract origin has them.
func (d declaration) listInstanceChildren() (children []declaration) {
	isInstantiated, hasName := map[any]bool{}, map[string]bool{}
	for _, origin := range d.listOrigins() {
		// GCC repeats the parameters of a template without a reference to the first ones.
		added := slices.DeleteFunc(origin.listChildren(), func(child declaration) bool {
			return isInstantiated[child.Offset] || child.hasTag(dwarf.TagTemplateValueParameter, dwarf.TagTemplateTypeParameter) && hasName[child.getName()]
		})
		for _, child := range added {
			isInstantiated[child.Val(dwarf.AttrAbstractOrigin)], hasName[child.getName()] = true, true
		}
		children = append(children, added...)
	}
	return children
}

// getSourcePath returns the file that attribute of d or of an origin names, or "".
func (d declaration) getSourcePath(attribute dwarf.Attr) string {
	owner := d.findOwner(attribute)
	index, hasFile := owner.Val(attribute).(int64)
	if !hasFile {
		return ""
	}
	unit := owner.getUnit()
	if files := d.file.index.listFiles(unit); uint64(index) < uint64(len(files)) {
		return getSourcePath(unit, files[index])
	}
	return ""
}

// getUnit returns the entry that has the line table and the addresses of d.
func (d declaration) getUnit() *dwarf.Entry {
	return cmp.Or(d.file.skeleton, d.file.findRoot(d.Offset))
}

// getType returns the definition of the type of d, without qualifiers and aliases.
func (d declaration) getType() declaration {
	return newTypeDeclaration(condition.FindType(d.file, d.findOwner(dwarf.AttrType).Entry))
}

func newTypeDeclaration(t condition.Type) declaration {
	file, entry := t.GetDefinition()
	return declaration{entry, file.(*declarationFile)}
}

// getDefinition completes a class or an enumeration if the module defines it.
func (d declaration) getDefinition() declaration {
	file, entry := d.file.FindDefinition(d.Entry)
	return declaration{entry, file.(*declarationFile)}
}

// isSameEntity reports whether d and other declare one variable, constant or scope.
func (d declaration) isSameEntity(other declaration) bool {
	if d.file == other.file && d.getCanonical().Offset == other.getCanonical().Offset {
		return true
	}
	return d.hasLinkage() && other.hasLinkage() && d.getQualifiedName() == other.getQualifiedName()
}

// hasLinkage reports whether the qualified name of d identifies it in all units. That of a local static variable does not.
func (d declaration) hasLinkage() bool {
	if d.Tag == dwarf.TagNamespace {
		return true
	}
	first := d.getCanonical()
	return d.getAttribute(dwarf.AttrExternal) != nil && (first.Val(dwarf.AttrDeclaration) != nil || !first.getParent().isBlock())
}
