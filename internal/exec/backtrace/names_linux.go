package backtrace

import (
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"fmt"
	"slices"
	"strings"
)

// This file resolves the names in a condition by the scope rules of C++. Debug information does not always say whether a
// declaration is visible. Such a one counts only if no other is found, and a name that could mean two is an error.

// maxBlockDepth bounds the recursion over blocks and classes, which damaged debug information can make cyclic.
const maxBlockDepth = 64

// sourcePosition is where a name is looked up.
type sourcePosition struct {
	// blocks has the blocks around the position from the inside out, and last their function.
	blocks []declaration
	// path is empty if the position has no line.
	path string
	line int
	// previousLine is the last one before line at which the function has a statement, or 0.
	previousLine int
}

func (p sourcePosition) getFunction() declaration { return p.blocks[len(p.blocks)-1] }

// getTable returns the table of the unit in which the source has defined the function.
func (p sourcePosition) getTable() *declarationTable {
	definition := p.getFunction()
	for range maxReferenceDepth {
		definition = cmp.Or(definition.followReference(dwarf.AttrAbstractOrigin), definition)
	}
	return definition.getTable()
}

// isDeclaredLater reports whether the local declaration d follows p.
func (p sourcePosition) isDeclaredLater(d declaration) bool {
	// The line of a variable that a lambda of GCC captures is that of its first use.
	isCapture := d.getAttribute(dwarf.AttrArtificial) != nil
	return d.hasTag(dwarf.TagVariable, dwarf.TagEnumerator) && !isCapture && p.getLine(d) > p.line
}

// getLine returns the line of d, or 0 unless that is in the file of p.
func (p sourcePosition) getLine(d declaration) int {
	if d.Tag == dwarf.TagEnumerator {
		d = d.getParent()
	}
	line, _ := d.getAttribute(dwarf.AttrDeclLine).(int64)
	if p.path == "" || d.getSourcePath(dwarf.AttrDeclFile) != p.path {
		return 0
	}
	return int(line)
}

// mayBeHoisted reports whether the source may have declared the child d of block in an inner block. Compilers move enumerations
// out of their blocks. Clang does that with static variables too, and so does GCC in link-time optimization.
func mayBeHoisted(d, block declaration) bool {
	if d.Tag != dwarf.TagVariable || !hasStaticAddress(d.findOwner(dwarf.AttrLocation).Entry) {
		return d.Tag == dwarf.TagEnumerator
	}
	parent := d.getCanonical().getParent()
	return block.Tag != dwarf.TagLexDwarfBlock && (parent.hasTag(dwarf.TagLexDwarfBlock) || parent.isBlock() && d.isFromClang())
}

// resolvedName is the meaning of a name.
type resolvedName struct {
	declaration
	// isInFrame is set for a declaration in the function of the position, whose frame can therefore have its value.
	isInFrame bool
}

// resolveName returns the variable, data member or constant that name, which may be qualified, means at p.
func (p sourcePosition) resolveName(name string) (resolvedName, error) {
	identifiers := strings.Split(name, "::")
	newQuery := func(index int) nameQuery {
		if index == len(identifiers)-1 {
			return nameQuery{identifiers[index], isNamedValue}
		}
		return nameQuery{identifiers[index], isNamedScope}
	}
	search := &nameSearch{sourcePosition: p, nameQuery: newQuery(0), fullName: name}
	found, err := resolvedName{}, error(nil)
	if identifiers[0] != "" {
		if found, err = search.searchEnclosingScopes(); err == nil {
			err = search.checkUsingDeclarations(found)
		}
	}
	for index := 1; index < len(identifiers) && err == nil && (found.exists() || index == 1 && identifiers[0] == ""); index++ {
		if isNamedValue(found.declaration) {
			return found, nil // A symbol has the whole name.
		} else if found.hasTag(dwarf.TagTemplateTypeParameter) && found.getParent().isClass() {
			return resolvedName{}, newClassParameterError(found.getName())
		}
		inner := &nameSearch{sourcePosition: p, nameQuery: newQuery(index), fullName: strings.Join(identifiers[index:], "::")}
		found, err = inner.searchScope(found.declaration)
	}
	if err == nil && !found.exists() {
		found, err = search.searchOtherScopes()
	}
	if found.hasTag(dwarf.TagTemplateValueParameter) && found.getParent().isClass() {
		return resolvedName{}, newClassParameterError(found.getName())
	}
	if err == nil && !found.exists() {
		err = fmt.Errorf("no variable %s is visible here", name)
	}
	return found, err
}

// newClassParameterError refuses the parameter of a class template. A partial specialization has those of the primary template in its entry.
func newClassParameterError(name string) error {
	return fmt.Errorf("a condition cannot read %s, which the debug information names as a parameter of a class template", name)
}

// nameSearch is the search for the first identifier of fullName, from the inside out. It ends with the first certain match.
type nameSearch struct {
	sourcePosition
	nameQuery
	fullName string

	// matches has the uncertain matches so far, and then the certain ones.
	matches []resolvedName
	isEnded bool
	// laterLocal is the innermost match that the function declares after the position.
	laterLocal resolvedName
	// unknownScope describes a scope on the way whose names the debug information lacks.
	unknownScope string
	// directives has the using directives on the way.
	directives []declaration
	err        error
}

func (s *nameSearch) addMatches(matches []match, isInFrame, isCertain bool) {
	for _, found := range matches {
		if !slices.ContainsFunc(s.matches, func(other resolvedName) bool { return other.isSameEntity(found.declaration) }) {
			s.matches = append(s.matches, resolvedName{found.declaration, isInFrame})
		}
		s.isEnded, s.err = s.isEnded || isCertain, cmp.Or(s.err, found.checkHidingClass())
	}
}

func (s *nameSearch) getResult() (resolvedName, error) {
	switch {
	case s.err != nil:
		return resolvedName{}, s.err
	case len(s.matches) == 0:
		return s.laterLocal, nil
	case len(s.matches) > 1:
		return resolvedName{}, fmt.Errorf("%s may mean %s or %s", s.name, describeDeclaration(s.matches[0].declaration), describeDeclaration(s.matches[1].declaration))
	case s.unknownScope != "" && s.name == s.fullName:
		return resolvedName{}, fmt.Errorf("%s may mean %s, or belong to %s, whose names the debug information lacks", s.name, describeDeclaration(s.matches[0].declaration), s.unknownScope)
	}
	return s.matches[0], nil
}

// describeDeclaration returns the name by which a condition can select d, if there is one.
func describeDeclaration(d declaration) string {
	if d.Tag == dwarf.TagEnumerator && d.getParent().getParent().isBlock() {
		return fmt.Sprint("the enumerator of line ", d.getParent().getAttribute(dwarf.AttrDeclLine))
	} else if d.Tag == dwarf.TagTemplateValueParameter {
		return "the parameter of the template"
	} else if parent := d.getCanonical().getParent(); parent.isBlock() || !parent.exists() {
		return fmt.Sprint("the variable of line ", d.getAttribute(dwarf.AttrDeclLine))
	}
	return "::" + strings.ReplaceAll(d.getQualifiedName(), anonymousNamespaceName+"::", "")
}

func (s *nameSearch) searchEnclosingScopes() (resolvedName, error) {
	if s.searchFunction(); s.isEnded {
		return s.getResult()
	}
	if s.getFunction().isRust() {
		s.searchRustModule()
		return s.getResult()
	}
	s.searchBefriendingClasses()
	if function := s.getFunction(); function.Val(dwarf.AttrAbstractOrigin) != nil {
		s.addMatches(s.selectDeclarations(s.getTable().orphans[s.name]), false, false)
	}
	scope := s.getFunction().getCanonical().getParent()
	for depth := 0; scope.exists() && !s.isEnded && depth < maxBlockDepth; scope, depth = scope.getCanonical().getParent(), depth+1 {
		switch {
		case scope.isClass():
			s.searchEnclosingClass(scope)
		case scope.isBlock():
			s.searchEnclosingBlock(scope)
		default:
			s.searchEnclosingNamespace(scope.getQualifiedName())
		}
	}
	return s.getResult()
}

// listBlockChildren also notes the using directives of block.
func (s *nameSearch) listBlockChildren(block declaration) []declaration {
	children := block.listInstanceChildren()
	for _, child := range children {
		if child.Tag == dwarf.TagImportedModule {
			s.directives = append(s.directives, child)
		}
	}
	return children
}

// searchFunction searches s.blocks. An optimized block can lack addresses, and then may or may not be around the position.
func (s *nameSearch) searchFunction() {
	var hoisted []match
	var variables []declaration
	hasNoAddress := func(block declaration) bool {
		return block.Val(dwarf.AttrLowpc) == nil && block.Val(dwarf.AttrRanges) == nil
	}
	certainLine := 0
	for _, block := range s.blocks {
		children, isHidden := s.listBlockChildren(block), s.isEnded
		// A block has two variables of one name for a pattern of Rust with a guard.
		for _, found := range s.removeLaterLocals(s.selectDeclarations(children)) {
			if mayBeHoisted(found.declaration, block) {
				hoisted = append(hoisted, found)
			} else if !isHidden {
				s.addMatches([]match{found}, true, true)
				certainLine = s.getLine(found.declaration)
			}
		}
		if !s.isEnded {
			s.addMatches(s.removeLaterLocals(s.searchInnerBlocks(children, hasNoAddress, 0)), true, false)
		}
		variables = append(variables, slices.DeleteFunc(children, func(child declaration) bool { return child.Tag != dwarf.TagVariable })...)
	}
	// Of two visible declarations in a function, the later one hides the other.
	slices.SortFunc(hoisted, func(a, b match) int { return s.getLine(b.declaration) - s.getLine(a.declaration) })
	for _, found := range hoisted {
		line := s.getLine(found.declaration)
		if line > 0 && line < certainLine {
			return
		}
		// A static variable has an address only if a statement in its scope uses it. The enumeration of a visible variable is visible.
		isCertain := found.Tag == dwarf.TagVariable && line > s.previousLine || found.Tag == dwarf.TagEnumerator &&
			slices.ContainsFunc(variables, func(variable declaration) bool {
				return !s.isDeclaredLater(variable) && variable.getType().isSameEntity(found.getParent())
			})
		if isCertain && certainLine > 0 && line > certainLine {
			s.matches = slices.DeleteFunc(s.matches, func(other resolvedName) bool { return s.getLine(other.declaration) == certainLine })
		}
		if s.addMatches([]match{found}, true, isCertain); isCertain {
			return
		}
	}
}

// removeLaterLocals sets s.laterLocal.
func (s *nameSearch) removeLaterLocals(matches []match) []match {
	return slices.DeleteFunc(matches, func(found match) bool {
		if s.isDeclaredLater(found.declaration) {
			s.laterLocal = cmp.Or(s.laterLocal, resolvedName{found.declaration, true})
			return true
		}
		return false
	})
}

// searchInnerBlocks returns the matches in those blocks among children, at any depth, that isIncluded accepts.
func (s *nameSearch) searchInnerBlocks(children []declaration, isIncluded func(declaration) bool, depth int) (matches []match) {
	for _, child := range children {
		if child.Tag == dwarf.TagLexDwarfBlock && isIncluded(child) && depth < maxBlockDepth {
			grandchildren := child.listInstanceChildren()
			matches = slices.Concat(matches, s.selectDeclarations(grandchildren), s.searchInnerBlocks(grandchildren, isIncluded, depth+1))
		}
	}
	return matches
}

// searchEnclosingBlock searches a block around a lambda or a local class. Compilers move those out of inner blocks.
func (s *nameSearch) searchEnclosingBlock(block declaration) {
	children, isLater := s.listBlockChildren(block), func(found match) bool { return s.isDeclaredLater(found.declaration) }
	s.addMatches(slices.DeleteFunc(s.searchInnerBlocks(children, func(declaration) bool { return true }, 0), isLater), false, false)
	for _, found := range slices.DeleteFunc(s.selectDeclarations(children), isLater) {
		s.addMatches([]match{found}, false, !mayBeHoisted(found.declaration, block))
	}
	if block.isNamelessFunction() && !s.isEnded {
		s.unknownScope = "the enclosing function"
	}
}

func (s *nameSearch) searchEnclosingClass(class declaration) {
	matches, incompleteClass := s.searchClass(class, 0)
	if len(matches) == 0 && incompleteClass.exists() {
		s.unknownScope = cmp.Or(incompleteClass.getQualifiedName(), "the enclosing class")
	}
	s.searchOmittedMembers(class, len(matches) > 0)
	// A template does not see the members of a base class that depends on its parameters.
	s.addMatches(matches, false, len(matches) == 0 || !matches[0].isInherited || !strings.Contains(class.getQualifiedName(), "<"))
}

// searchBefriendingClasses refuses a static member that the function would see as a friend that is defined in its class. The debug
// information has such a friend in the namespace. It is inline, and only a parameter of that class can make it callable.
func (s *nameSearch) searchBefriendingClasses() {
	function := s.getFunction()
	if function.getCanonical().getParent().isClass() || !function.file.IsCPlusPlus(function.getCanonical().Entry) {
		return
	}
	for _, parameter := range function.listInstanceChildren() {
		if parameter.Tag != dwarf.TagFormalParameter {
			continue
		}
		class := parameter.getType()
		if class.hasTag(dwarf.TagPointerType, dwarf.TagReferenceType, dwarf.TagRvalueReferenceType) {
			class = class.getType()
		}
		if class.isClass() && s.getLine(class) > 0 && s.getLine(class) <= s.line {
			matches, _ := s.searchClass(class, 0)
			if len(matches) > 0 && !isDataMember(matches[0].declaration) && s.name == s.fullName && !function.hasGlobalSymbol() {
				s.err = fmt.Errorf("%s needs a qualifier, since it means %s if this function is defined in that class", s.name, describeDeclaration(matches[0].declaration))
			}
		}
	}
}

// searchRustModule searches the items of the function and of its module. The debug information has no `use` and no constant, so
// a name in any other module needs its path. Functions, closures and impl blocks are namespaces, the last two with a name in braces.
func (s *nameSearch) searchRustModule() {
	scope, table := s.getFunction().getCanonical(), s.getTable()
	for isFunction := true; scope.exists() && !s.isEnded; scope = scope.getParent() {
		name, _, _ := strings.Cut(scope.getName(), "<")
		s.addMatches(s.searchNamespaces(table, []string{strings.TrimSuffix(scope.getQualifiedName(), scope.getName()) + name}), false, true)
		isNested := strings.HasPrefix(name, "{")
		if !isFunction && !isNested && scope.Tag == dwarf.TagNamespace {
			return
		}
		isFunction = isNested && !strings.HasPrefix(name, "{impl")
	}
}

// searchEnclosingNamespace includes the names that a using directive on the way nominates, if they come from within the namespace.
func (s *nameSearch) searchEnclosingNamespace(qualifiedName string) {
	table := s.getTable()
	s.directives = append(s.directives, table.getNamespace(qualifiedName).directives...)
	names := slices.DeleteFunc(table.listNominatedNamespaces(s.directives), func(name string) bool {
		return qualifiedName != "" && !strings.HasPrefix(name, qualifiedName+"::")
	})
	names = append(names, qualifiedName)
	if s.addMatches(s.searchNamespaces(table, names), false, true); !s.isEnded {
		s.searchOtherUnits(names)
	}
}

// searchOtherUnits finds a variable that another unit defines. Clang describes no extern declaration, and GCC only those that are used.
func (s *nameSearch) searchOtherUnits(namespaceNames []string) {
	index := s.getFunction().file.index
	for _, namespaceName := range namespaceNames {
		qualifiedName := joinNames(namespaceName, s.fullName)
		symbols := index.listObjectSymbols(qualifiedName)
		if len(symbols) == 0 {
			continue
		}
		definitions := index.listVariableDefinitions(qualifiedName[strings.LastIndex(qualifiedName, ":")+1:])
		if found := slices.IndexFunc(definitions, func(d declaration) bool {
			return d.getAttribute(dwarf.AttrExternal) != nil && d.getQualifiedName() == qualifiedName
		}); found >= 0 {
			s.addMatches([]match{{declaration: definitions[found]}}, false, false)
		} else if slices.ContainsFunc(symbols, func(symbol elf.Symbol) bool { return elf.ST_BIND(symbol.Info) != elf.STB_LOCAL }) {
			s.err, s.isEnded = fmt.Errorf("a condition cannot read %s, which has no debug information or belongs to another library", qualifiedName), true
		}
	}
}

// searchScope finds the identifier that follows the name of scope, or a leading `::` if that is no declaration.
func (s *nameSearch) searchScope(scope declaration) (resolvedName, error) {
	if scope.hasTag(dwarf.TagTypedef, dwarf.TagTemplateTypeParameter) {
		scope = scope.getType()
	}
	switch {
	case scope.isClass():
		matches, _ := s.searchClass(scope, 0)
		s.addMatches(matches, false, true)
	case scope.hasTag(dwarf.TagEnumerationType):
		s.addMatches(s.selectDeclarations(scope.getDefinition().listChildren()), false, true)
	case !scope.exists(), scope.Tag == dwarf.TagNamespace:
		table, names := s.getTable(), []string{""}
		if scope.exists() {
			names[0] = scope.getQualifiedName()
		}
		if s.addMatches(s.searchNamespaces(table, names), false, true); !s.isEnded {
			s.searchOtherUnits(names)
			s.addMatches(s.searchNamespaces(table, table.listNominatedNamespaces(table.getNamespace(names[0]).directives)), false, true)
		}
	}
	return s.getResult()
}

// searchOtherScopes accepts the only variable or constant of the unit whose qualified name ends with fullName. A name without a
// qualifier may be a macro or a constant that the debug information lacks, so the error only suggests that one.
func (s *nameSearch) searchOtherScopes() (resolvedName, error) {
	s.matches = nil
	for _, d := range s.getTable().constants[s.fullName[strings.LastIndex(s.fullName, ":")+1:]] {
		if strings.HasSuffix("::"+d.getQualifiedName(), "::"+s.fullName) {
			s.addMatches([]match{{declaration: d}}, false, true)
		}
	}
	if len(s.matches) > 0 && s.name == s.fullName {
		return resolvedName{}, fmt.Errorf("no variable %s is visible here; the program has %s", s.name, describeDeclaration(s.matches[0].declaration))
	}
	return s.getResult()
}
