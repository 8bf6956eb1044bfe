package backtrace

import (
	"cmp"
	"debug/dwarf"
	"fmt"
	"slices"
	"strings"

	"allstop/internal/exec/condition"
)

// This file resolves the names in a condition by the scope rules of C++.

// maxBlockDepth bounds the recursion over blocks, which damaged debug information can make cyclic.
const maxBlockDepth = 64

// findInBlock returns the variable or enumerator that block, a function or a lexical block, declares. Its enumeration is nil for a variable.
// An inlined call or a constructor shares its static variables with the other instances of its function, so only its abstract origin has them.
func (u *unitIndex) findInBlock(block *dwarf.Entry, name string, depth int) global {
	tree, children := u.getTree(), condition.ListChildren(u, block)
	if offset, hasOrigin := block.Val(dwarf.AttrAbstractOrigin).(dwarf.Offset); hasOrigin {
		reader, isInstantiated := u.NewReader(), map[any]bool{}
		for _, child := range children {
			isInstantiated[child.Val(dwarf.AttrAbstractOrigin)] = true
		}
		reader.Seek(offset)
		origin, _ := reader.Next() // A damaged entry has no children.
		inherited := condition.ListChildren(u, cmp.Or(origin, &dwarf.Entry{}))
		children = append(children, slices.DeleteFunc(inherited, func(child *dwarf.Entry) bool { return isInstantiated[child.Offset] })...)
	}
	hasName := func(entry *dwarf.Entry) bool {
		return tree.findOwner(entry, dwarf.AttrName).Val(dwarf.AttrName) == name
	}
	for _, child := range children {
		if (child.Tag == dwarf.TagVariable || child.Tag == dwarf.TagFormalParameter) && child.Val(dwarf.AttrDeclaration) == nil && hasName(child) {
			return global{entry: child}
		} else if child.Tag == dwarf.TagEnumerationType && child.Val(dwarf.AttrEnumClass) == nil {
			enumerators := condition.ListChildren(u, child)
			if index := slices.IndexFunc(enumerators, hasName); index >= 0 {
				return global{enumerators[index], child}
			}
		}
	}
	// As in GDB, the names of a block without addresses belong to the enclosing one.
	for _, child := range children {
		if child.Tag == dwarf.TagLexDwarfBlock && child.Val(dwarf.AttrLowpc) == nil && child.Val(dwarf.AttrRanges) == nil && depth < maxBlockDepth {
			if found := u.findInBlock(child, name, depth+1); found.entry != nil {
				return found
			}
		}
	}
	return global{}
}

// findGlobal searches the classes and namespaces around function from the inside out. If they lack name, it accepts
// the only other one that has it, for which the source may have a using directive.
func (u *unitIndex) findGlobal(function *dwarf.Entry, name string) (found global, _ error) {
	entries := u.getEntries()
	functionQualifier := "::" + entries.qualifiers[u.getTree().findOwner(function, dwarf.AttrName).Offset]
	bestRank, foundName, otherName := 0, "", ""
	for _, candidate := range entries.globals {
		qualifiedName := u.getQualifiedName(candidate.entry)
		spellings := []string{"::" + qualifiedName}
		if enumerationName, _ := candidate.enumeration.Val(dwarf.AttrName).(string); candidate.entry.Tag == dwarf.TagEnumerator {
			spellings = append(spellings, strings.Replace(spellings[0], "::"+enumerationName+"::", "::", 1))
		}
		rank := 0
		for index, spelling := range spellings {
			if !strings.HasSuffix(spelling, "::"+name) {
				continue
			}
			qualifier, isHiddenByEnumeration := strings.TrimSuffix(spelling, name), index > 0 && candidate.enumeration.Val(dwarf.AttrEnumClass) != nil
			if rank = max(rank, 1); strings.HasPrefix(functionQualifier, qualifier) && !isHiddenByEnumeration {
				rank = max(rank, len(qualifier))
			}
		}
		switch {
		case rank == 0, rank < bestRank:
		case rank > bestRank:
			bestRank, found, foundName, otherName = rank, candidate, qualifiedName, ""
		case qualifiedName == foundName:
			// A definition follows its declaration.
			found = candidate
		default:
			otherName = qualifiedName
		}
	}
	if otherName != "" {
		return global{}, fmt.Errorf("%s may mean %s or %s", name, foundName, otherName)
	}
	return found, nil
}

// classDefinition is zero for a class that a module lacks, or has in different forms.
type classDefinition struct {
	unit  condition.Unit
	entry *dwarf.Entry
}

// NewReader implements condition.Unit.
func (u *unitIndex) NewReader() *dwarf.Reader { return u.getTree().data.Reader() }

// FindDefinition implements condition.Unit.
func (u *unitIndex) FindDefinition(declaration *dwarf.Entry) (condition.Unit, *dwarf.Entry) {
	name := u.getQualifiedName(declaration)
	if _, isKnown := u.info.definitions[name]; !isKnown {
		u.info.definitions[name] = u.info.searchDefinition(name)
	}
	return u.info.definitions[name].unit, u.info.definitions[name].entry
}

func (d *debugInfo) searchDefinition(name string) (found classDefinition) {
	for _, compiled := range d.units {
		unit := newUnitIndex(d, compiled)
		switch entry := unit.getEntries().classes[name]; {
		case entry == nil:
		case found.entry == nil:
			found = classDefinition{unit, entry}
		// In C, each unit may have its own struct of this name.
		case entry.Val(dwarf.AttrByteSize) != found.entry.Val(dwarf.AttrByteSize), entry.Val(dwarf.AttrDeclLine) != found.entry.Val(dwarf.AttrDeclLine):
			return classDefinition{}
		}
	}
	return found
}
