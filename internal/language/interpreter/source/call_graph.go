package source

import (
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

const (
	// anyValue stands for a callee that is known only at run time. It calls each function that is used as a value or by top-level code.
	// Each variable, parameter and field calls it in turn.
	anyValue = ""
	// anyMethod is called with each method. It calls anyValue if a struct may have a field with a computed name, which can be that of a method.
	anyMethod = "."
)

// leafBuiltins call no function of the program, whatever their arguments are. A builtin that is not listed calls anyValue.
var leafBuiltins = []string{
	"abs", "all", "any", "bool", "breakpoint", "bytes", "call_client", "cancel_thread", "chr", "compute_sha256", "dict", "dir", "enumerate",
	"fail", "float", "flush_artifact", "get_current_thread", "get_node", "get_param", "get_source", "get_time_ms", "getattr", "glob_sources",
	"hasattr", "hash", "int", "join_thread", "len", "list", "ord", "parse_dyndeps", "print", "publish_value", "range", "read_artifact",
	"receive_message", "repr", "reversed", "run_command", "run_in_tree", "run_on_client", "run_on_user_files", "save_checkpoint",
	"send_message", "set", "sleep_ms", "sleep_until_ms", "str", "struct", "sync_artifact", "tuple", "type", "wait_any_thread",
	"write_artifact", "write_tree", "zip",
}

// leafMethods are the methods of strings and containers, none of which calls a function.
var leafMethods = slices.Concat(starlark.String("").AttrNames(), new(starlark.List).AttrNames(), new(starlark.Dict).AttrNames(), new(starlark.Set).AttrNames())

// callGraph maps a name to the names of the top-level functions that call or spawn it. It ignores files and scopes, and counts a nested
// function as part of the one around it, so it has extra edges. A call goes to anyValue unless its form proves which function it runs.
// The value of an edge is false if the caller only spawns the callee.
type callGraph map[string]map[string]bool

func (g callGraph) addEdge(caller, callee string) { g.addEdgeOfKind(caller, callee, true) }

func (g callGraph) addEdgeOfKind(caller, callee string, isCall bool) {
	if g[callee] == nil {
		g[callee] = map[string]bool{}
	}
	g[callee][caller] = g[callee][caller] || isCall
}

// findCallers returns names, and each name that has a path to one of them.
func (g callGraph) findCallers(names []string, followsSpawns bool) map[string]bool {
	pendingNames, isFound := slices.Clone(names), map[string]bool{}
	for index := 0; index < len(pendingNames); index++ {
		if name := pendingNames[index]; !isFound[name] {
			isFound[name] = true
			for caller, isCall := range g[name] {
				if isCall || followsSpawns {
					pendingNames = append(pendingNames, caller)
				}
			}
		}
	}
	return isFound
}

// fileAnalysis adds the edges of one file.
type fileAnalysis struct {
	callGraph
	// functionNames are the names that a def or a load binds.
	functionNames map[string]bool
	// otherNames are the names that occur other than as a callee, which includes each binding.
	otherNames map[string]bool
	// classified holds the identifiers that are not used as values. A node is visited before its children.
	classified map[*syntax.Ident]bool
}

func (g callGraph) addFile(file *syntax.File) {
	a := fileAnalysis{g, map[string]bool{}, map[string]bool{}, map[*syntax.Ident]bool{}}
	syntax.Walk(file, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.LoadStmt:
			for _, name := range node.To {
				a.functionNames[name.Name] = true
			}
		case *syntax.DefStmt:
			a.functionNames[node.Name.Name] = true
		case *syntax.CallExpr:
			if callee := findCalleeName(node); callee != nil {
				a.classified[callee] = true
			}
		case *syntax.Ident:
			if !a.classified[node] {
				a.otherNames[node.Name] = true
			}
		}
		return true
	})
	if a.otherNames["struct"] {
		g.addEdge(anyMethod, anyValue)
	}
	a.addCalls(anyValue, file)
}

// addCalls adds the names in root, which is part of caller.
func (a fileAnalysis) addCalls(caller string, root syntax.Node) {
	syntax.Walk(root, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.LoadStmt:
			for index, name := range node.From {
				a.addEdge(node.To[index].Name, name.Name)
			}
			return false
		case *syntax.DefStmt:
			if caller == anyValue {
				a.addCalls(node.Name.Name, node)
				return false
			}
			a.classified[node.Name] = true
		case *syntax.CallExpr:
			if callee := findCalleeName(node); callee != nil {
				a.addEdge(caller, callee.Name)
			}
			if !a.addKnownCall(caller, node) {
				a.addEdge(caller, anyValue)
			}
		case *syntax.Ident:
			if !a.classified[node] {
				a.addEdge(anyValue, node.Name)
				a.addEdge(node.Name, anyValue)
			}
		}
		return true
	})
}

// addKnownCall adds the edges that call needs besides the one to its callee's name, and reports whether they are complete.
func (a fileAnalysis) addKnownCall(caller string, call *syntax.CallExpr) bool {
	if field, isField := call.Fn.(*syntax.DotExpr); isField {
		a.addEdge(caller, anyMethod)
		return slices.Contains(leafMethods, field.Name.Name)
	}
	callee, isName := call.Fn.(*syntax.Ident)
	if !isName {
		return false
	}
	hasOnlyPositionalArguments := !slices.ContainsFunc(call.Args, func(argument syntax.Expr) bool {
		keyword, isBinary := argument.(*syntax.BinaryExpr)
		return isBinary && keyword.Op == syntax.EQ || isExpansion(argument)
	})
	switch callee.Name {
	case "min", "max":
		return hasOnlyPositionalArguments
	case "sorted":
		return hasOnlyPositionalArguments && len(call.Args) == 1
	case "continue_as", "spawn_thread":
		return a.addEntry(caller, callee.Name, call.Args)
	case "struct":
		if slices.ContainsFunc(call.Args, isExpansion) {
			a.addEdge(anyMethod, anyValue)
		}
	}
	return a.functionNames[callee.Name] || slices.Contains(leafBuiltins, callee.Name)
}

// addEntry adds an edge to the entry function in arguments, if that is a name and the file does not shadow builtinName.
func (a fileAnalysis) addEntry(caller, builtinName string, arguments []syntax.Expr) bool {
	if len(arguments) == 0 || a.otherNames[builtinName] {
		return false
	}
	entry, isName := arguments[0].(*syntax.Ident)
	if isName {
		a.classified[entry] = true
		a.addEdgeOfKind(caller, entry.Name, builtinName != "spawn_thread")
	}
	return isName
}

func isExpansion(argument syntax.Expr) bool {
	expansion, isUnary := argument.(*syntax.UnaryExpr)
	return isUnary && (expansion.Op == syntax.STAR || expansion.Op == syntax.STARSTAR)
}

// findCalleeName returns the name of the function, field or method that call calls, or nil.
func findCalleeName(call *syntax.CallExpr) *syntax.Ident {
	if field, isField := call.Fn.(*syntax.DotExpr); isField {
		return field.Name
	}
	name, _ := call.Fn.(*syntax.Ident)
	return name
}

// FindReachingEntries returns, for each index of Functions, whether a thread with that entry function may reach
// one of sites or call one of builtinNames, or may spawn a thread that does. Messages and joins are not edges, since their
// receivers are unknown: a stop awaits those that are under way by its marker and delivery rounds.
func (x *Index) FindReachingEntries(sites []int, builtinNames ...string) []bool {
	return x.findEntries(sites, builtinNames, true)
}

// FindCallingEntries is FindReachingEntries without the entry functions that only spawn such a thread.
func (x *Index) FindCallingEntries(sites []int, builtinNames ...string) []bool {
	return x.findEntries(sites, builtinNames, false)
}

func (x *Index) findEntries(sites []int, builtinNames []string, followsSpawns bool) []bool {
	names := slices.Clone(builtinNames)
	for _, index := range sites {
		site := x.Sites[index]
		for _, function := range x.Functions {
			if function.IsTopLevel && function.File == site.file && function.Line <= site.line && site.line <= function.endLine {
				names = append(names, function.Name)
			}
		}
	}
	isReaching := x.callGraph.findCallers(names, followsSpawns)
	entries := make([]bool, len(x.Functions))
	for index, function := range x.Functions {
		entries[index] = isReaching[function.Name] || !function.isDef && isReaching[anyValue]
	}
	return entries
}
