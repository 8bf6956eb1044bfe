package source

import (
	"go.starlark.net/syntax"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/guard"
)

// Function is a def, a lambda or the top level of a file.
type Function struct {
	Name, File string
	Line       int32
	// IsTopLevel is set for a def or lambda outside all other functions.
	IsTopLevel bool
	isDef      bool
	endLine    int32
	// entrySite is reached once in each call of a def, before its first statement.
	entrySite int
}

// SiteKind specifies which debugger operations stop at a site.
type SiteKind uint8

const (
	// SiteStatement precedes the first statement of a line, and each test of a while loop.
	SiteStatement SiteKind = iota
	// SiteIteration ends an iteration of a for loop. Only steps stop there.
	SiteIteration
	// SiteEntry precedes a while loop that begins a function. Only function breakpoints stop there.
	SiteEntry
)

// Site is a point in a def at which a thread can trap.
type Site struct {
	Kind SiteKind
	file string
	// line and endLine enclose the statement, without the body of a compound one.
	line, endLine int32
}

// Index numbers the functions and sites of a program.
type Index struct {
	// Files holds the syntax tree of each path, with a hook at every site. They are not resolved.
	Files     map[string]*syntax.File
	Functions []*Function
	Sites     []Site

	functionIndexes map[syntax.Position]uint32
	callGraph       callGraph
	// comprehensions maps the position of each variable of a comprehension to its scope.
	comprehensions map[syntax.Position]comprehensionScope
}

// comprehensionScope is a comprehension without `in ITERABLE` of its first clause, which is evaluated in the enclosing scope.
// It includes the keyword for, which is the position of a thread between two iterations.
type comprehensionScope struct {
	start, iterableStart, iterableEnd, end syntax.Position
}

func (s comprehensionScope) containsPosition(position syntax.Position) bool {
	return isBefore(s.start, position) && isBefore(position, s.iterableStart) || !isBefore(position, s.iterableEnd) && isBefore(position, s.end)
}

// NewIndex parses and instruments modules.
func NewIndex(modules []*pb.Module) (*Index, error) {
	index := &Index{
		Files:           map[string]*syntax.File{},
		functionIndexes: map[syntax.Position]uint32{},
		callGraph:       callGraph{},
		comprehensions:  map[syntax.Position]comprehensionScope{},
	}
	for _, module := range modules {
		if module.IsTargetFile {
			continue
		}
		file, err := ParseModule(module)
		if err != nil {
			return nil, err
		}
		index.Files[file.Path] = file
		index.callGraph.addFile(file)
		index.addFile(file)
	}
	return index, nil
}

// ReleaseSyntaxTrees leaves only the paths in Files.
func (x *Index) ReleaseSyntaxTrees() {
	for path := range x.Files {
		x.Files[path] = nil
	}
}

// ListFunctions returns the function table of a pb.Program.
func (x *Index) ListFunctions() []*pb.Function {
	functions := make([]*pb.Function, len(x.Functions))
	for index, function := range x.Functions {
		functions[index] = &pb.Function{Name: function.Name, File: function.File, Line: uint32(function.Line)}
	}
	return functions
}

// FindFunction returns the index of the function whose def or lambda keyword is at position.
func (x *Index) FindFunction(position syntax.Position) (index uint32, found bool) {
	index, found = x.functionIndexes[position]
	return index, found
}

// GetScope reports whether the variable bound at binding belongs to a comprehension, and whether
// it is visible at position.
func (x *Index) GetScope(binding, position syntax.Position) (isComprehension, isVisible bool) {
	scope, isComprehension := x.comprehensions[binding]
	return isComprehension, !isComprehension || scope.containsPosition(position)
}

func isBefore(a, b syntax.Position) bool { return a.Line < b.Line || a.Line == b.Line && a.Col < b.Col }

func (x *Index) addFile(file *syntax.File) {
	x.Functions = append(x.Functions, &Function{Name: "<toplevel>", File: file.Path, Line: 1})
	definitions := map[*Function]*syntax.DefStmt{}
	firstFunction := len(x.Functions)
	var outermostEnd syntax.Position
	addFunction := func(name string, node syntax.Node) *Function {
		start, end := node.Span()
		function := &Function{Name: name, File: file.Path, Line: start.Line, endLine: end.Line, IsTopLevel: !isBefore(start, outermostEnd)}
		if function.IsTopLevel {
			outermostEnd = end
		}
		x.functionIndexes[start] = uint32(len(x.Functions))
		x.Functions = append(x.Functions, function)
		return function
	}
	syntax.Walk(file, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.DefStmt:
			definitions[addFunction(node.Name.Name, node)] = node
		case *syntax.LambdaExpr:
			addFunction("lambda", node)
		case *syntax.Comprehension:
			x.addComprehension(node)
		}
		return true
	})
	// Outer functions come first, so each def is measured before its body has hooks.
	for _, function := range x.Functions[firstFunction:] {
		if definition := definitions[function]; definition != nil {
			x.instrumentFunction(function, definition)
		}
	}
}

func (x *Index) addComprehension(comprehension *syntax.Comprehension) {
	scope := comprehensionScope{start: comprehension.Lbrack, end: comprehension.Rbrack}
	firstClause := comprehension.Clauses[0].(*syntax.ForClause)
	scope.iterableStart, scope.iterableEnd = firstClause.In, syntax.End(firstClause.X)
	for _, clause := range comprehension.Clauses {
		if loop, isLoop := clause.(*syntax.ForClause); isLoop {
			syntax.Walk(loop.Vars, func(node syntax.Node) bool {
				if variable, isVariable := node.(*syntax.Ident); isVariable {
					x.comprehensions[variable.NamePos] = scope
				}
				return true
			})
		}
	}
}

// instrumenter adds the sites of one def.
type instrumenter struct {
	index *Index
	// lastLine is the line of the latest site. Further statements on that line get none.
	lastLine int32
}

func (x *Index) instrumentFunction(function *Function, definition *syntax.DefStmt) {
	i := instrumenter{index: x}
	body := definition.Body
	if statement, isExpression := body[0].(*syntax.ExprStmt); isExpression && len(body) > 1 {
		if _, isDocstring := statement.X.(*syntax.Literal); isDocstring {
			body = body[1:]
		}
	}
	function.isDef, function.entrySite = true, len(x.Sites)
	definition.Body = nil
	if loop, isLoop := body[0].(*syntax.WhileStmt); isLoop {
		definition.Body = append(definition.Body, &syntax.ExprStmt{X: i.addSite(SiteEntry, loop.While, loop.While)})
	}
	definition.Body = append(definition.Body, i.instrumentBlock(body, nil)...)
}

func (i *instrumenter) addSite(kind SiteKind, start, end syntax.Position) syntax.Expr {
	i.index.Sites = append(i.index.Sites, Site{Kind: kind, file: start.Filename(), line: start.Line, endLine: end.Line})
	return guard.NewSiteHook(len(i.index.Sites)-1, start)
}

// instrumentBlock returns block with hooks. loop is the innermost loop around it, if that is a for loop.
func (i *instrumenter) instrumentBlock(block []syntax.Stmt, loop *syntax.ForStmt) []syntax.Stmt {
	var instrumented []syntax.Stmt
	for _, statement := range block {
		if start, end := getHeaderSpan(statement); start.Line != i.lastLine {
			i.lastLine = start.Line
			hook := i.addSite(SiteStatement, start, end)
			if while, isWhile := statement.(*syntax.WhileStmt); isWhile {
				while.Cond = &syntax.BinaryExpr{X: hook, Op: syntax.AND, Y: while.Cond}
			} else {
				instrumented = append(instrumented, &syntax.ExprStmt{X: hook})
			}
		}
		switch s := statement.(type) {
		case *syntax.IfStmt:
			s.True, s.False = i.instrumentBlock(s.True, loop), i.instrumentBlock(s.False, loop)
		case *syntax.WhileStmt:
			s.Body = i.instrumentBlock(s.Body, nil)
		case *syntax.ForStmt:
			s.Body = append(i.instrumentBlock(s.Body, s), &syntax.ExprStmt{X: i.addSite(SiteIteration, s.For, s.For)})
		case *syntax.BranchStmt:
			if s.Token == syntax.CONTINUE && loop != nil {
				instrumented = append(instrumented, &syntax.ExprStmt{X: i.addSite(SiteIteration, loop.For, loop.For)})
			}
		}
		instrumented = append(instrumented, statement)
	}
	return instrumented
}

func getHeaderSpan(statement syntax.Stmt) (start, end syntax.Position) {
	switch s := statement.(type) {
	case *syntax.IfStmt:
		return s.If, syntax.End(s.Cond)
	case *syntax.WhileStmt:
		return s.While, syntax.End(s.Cond)
	case *syntax.ForStmt:
		return s.For, syntax.End(s.X)
	case *syntax.DefStmt:
		return s.Def, s.Rparen
	}
	return statement.Span()
}
