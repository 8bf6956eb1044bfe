package backtrace

import (
	"debug/dwarf"
	"fmt"
	"slices"
	"strings"
)

// This file keeps a name from falling through a scope whose declaration of it the compiler may have omitted. It can have omitted:
//   - the parameters of a partial specialization;
//   - with GCC, a constant member of a template, a static member that the unit does not use, and a using declaration in a template.

func (d declaration) isFromClang() bool {
	producer, _ := d.file.findRoot(d.Offset).Val(dwarf.AttrProducer).(string)
	return strings.Contains(producer, "clang")
}

// isInGCCTemplate reports whether d or a scope around it is an instance of a template, and GCC has described it.
func (d declaration) isInGCCTemplate() bool {
	return strings.Contains(d.getQualifiedName(), "<") && d.file.IsCPlusPlus(d.getCanonical().Entry) && !d.getCanonical().isFromClang()
}

// isClassTemplateInstance is false for a closure, which GCC may call <lambda()>.
func (d declaration) isClassTemplateInstance() bool {
	return d.isClass() && strings.Index(d.getName(), "<") > 0
}

// checkHidingClass returns an error if a derived class may have a constant that hides m.
func (m match) checkHidingClass() error {
	if !m.hidingClass.exists() {
		return nil
	}
	return fmt.Errorf("%s may mean %s, or a constant of %s that GCC has omitted", m.getName(), describeDeclaration(m.declaration), m.hidingClass.getQualifiedName())
}

// listPassedClasses returns class and its bases, up to those that declare the name.
func (q nameQuery) listPassedClasses(class declaration, depth int) []declaration {
	if matches, _ := q.searchClass(class, depth); len(matches) > 0 && !matches[0].isInherited || depth == maxBlockDepth {
		return nil
	}
	classes := []declaration{class}
	for _, child := range class.getDefinition().listChildren() {
		if child.Tag == dwarf.TagInheritance {
			classes = append(classes, q.listPassedClasses(child.getType(), depth+1)...)
		}
	}
	return classes
}

// searchOmittedMembers adds the static members of class that only other units describe. Without isDeclared and any match so far, it
// sets s.unknownScope if class or a base is a template that may have the name.
func (s *nameSearch) searchOmittedMembers(class declaration, isDeclared bool) {
	passedClasses := s.listPassedClasses(class, 0)
	for _, passed := range passedClasses {
		if name := passed.getQualifiedName(); passed.getName() != "" {
			s.searchOtherUnits([]string{name})
		}
	}
	if isDeclared || len(s.matches) > 0 || s.unknownScope != "" {
		return
	}
	if class.isClassTemplateInstance() {
		s.unknownScope = class.getQualifiedName()
	} else if index := slices.IndexFunc(passedClasses[1:], declaration.isInGCCTemplate); index >= 0 {
		s.unknownScope = passedClasses[1+index].getQualifiedName()
	}
}

// checkUsingDeclarations returns an error if the function may have a using declaration that hides found, which is not local.
// Such a one would name a member of another namespace, which the unit then describes.
func (s *nameSearch) checkUsingDeclarations(found resolvedName) error {
	function := s.getFunction()
	if !found.exists() || found.isInFrame || found.getCanonical().getParent().isBlock() || s.name != s.fullName || !function.isInGCCTemplate() {
		return nil
	}
	for _, other := range s.getTable().constants[s.name] {
		scope := other.getParent()
		if isUnscopedEnumeration(scope) {
			scope = scope.getParent()
		}
		// The names of an enclosing namespace are visible without a using declaration.
		namespaceName, _, _ := strings.Cut(scope.getQualifiedName()+"::", anonymousNamespaceName)
		if scope.hasTag(dwarf.TagNamespace) && !other.isSameEntity(found.declaration) && !strings.HasPrefix(function.getQualifiedName(), namespaceName) {
			return fmt.Errorf("%s may mean %s or %s, since GCC omits the using declarations of a template", s.name, describeDeclaration(found.declaration), describeDeclaration(other))
		}
	}
	return nil
}
