package source

import (
	"slices"

	"go.starlark.net/syntax"
)

// anyValue stands for a callee that is known only at run time. It calls each function that is used as a value or by top-level code.
// Each variable, parameter and field calls it in turn.
const anyValue = ""

// callGraph maps a name to the names of the top-level functions that call it. It ignores files and scopes, and
// counts a nested function as part of the one around it. It therefore has extra edges. It lacks only the calls of a field
// whose name is computed, as in struct(**fields), for which a hit can fall into the next stop.
type callGraph map[string]map[string]bool

func (g callGraph) addEdge(caller, callee string) {
	if g[callee] == nil {
		g[callee] = map[string]bool{}
	}
	g[callee][caller] = true
}

// addCalls adds the names in root, which is part of caller.
func (g callGraph) addCalls(caller string, root syntax.Node) {
	// classified holds the identifiers that are not used as values. A node is visited before its children.
	classified := map[*syntax.Ident]bool{}
	syntax.Walk(root, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.LoadStmt:
			for index, name := range node.From {
				g.addEdge(node.To[index].Name, name.Name)
			}
			return false
		case *syntax.DefStmt:
			if caller == anyValue {
				g.addCalls(node.Name.Name, node)
				return false
			}
			classified[node.Name] = true
		case *syntax.CallExpr:
			callee := findCalleeName(node)
			if callee == nil || mayCallArgument(callee.Name, node.Args) {
				g.addEdge(caller, anyValue)
			}
			if callee == nil {
				break
			}
			classified[callee] = true
			g.addEdge(caller, callee.Name)
			if entry := findEntryArgument(callee.Name, node.Args); entry != nil {
				if classified[entry] = true; callee.Name == "continue_as" {
					g.addEdge(caller, entry.Name)
				}
			}
		case *syntax.Ident:
			if !classified[node] {
				g.addEdge(anyValue, node.Name)
				g.addEdge(node.Name, anyValue)
			}
		}
		return true
	})
}

// findCalleeName returns the name of the function, field or method that call calls, or nil.
func findCalleeName(call *syntax.CallExpr) *syntax.Ident {
	if field, isField := call.Fn.(*syntax.DotExpr); isField {
		return field.Name
	}
	name, _ := call.Fn.(*syntax.Ident)
	return name
}

// mayCallArgument reports whether calleeName is a builtin that may get a key function in arguments.
func mayCallArgument(calleeName string, arguments []syntax.Expr) bool {
	return calleeName == "sorted" && len(arguments) > 1 || (calleeName == "min" || calleeName == "max") && slices.ContainsFunc(arguments, func(argument syntax.Expr) bool {
		keyword, isBinary := argument.(*syntax.BinaryExpr)
		expansion, isUnary := argument.(*syntax.UnaryExpr)
		return isBinary && keyword.Op == syntax.EQ || isUnary && expansion.Op == syntax.STARSTAR
	})
}

// findEntryArgument returns the name that a call of calleeName makes the entry function of a thread, or nil.
func findEntryArgument(calleeName string, arguments []syntax.Expr) (entry *syntax.Ident) {
	if len(arguments) > 0 && (calleeName == "spawn_thread" || calleeName == "continue_as") {
		entry, _ = arguments[0].(*syntax.Ident)
	}
	return entry
}

// FindReachingEntries returns, for each index of Functions, whether a thread with that entry function may reach
// one of sites, or call one of builtinNames.
func (x *Index) FindReachingEntries(sites []int, builtinNames ...string) []bool {
	pendingNames := slices.Clone(builtinNames)
	for _, index := range sites {
		site := x.Sites[index]
		for _, function := range x.Functions {
			if function.IsTopLevel && function.File == site.file && function.Line <= site.line && site.line <= function.endLine {
				pendingNames = append(pendingNames, function.Name)
			}
		}
	}
	isReaching := map[string]bool{}
	for index := 0; index < len(pendingNames); index++ {
		if name := pendingNames[index]; !isReaching[name] {
			isReaching[name] = true
			for caller := range x.callers[name] {
				pendingNames = append(pendingNames, caller)
			}
		}
	}
	entries := make([]bool, len(x.Functions))
	for index, function := range x.Functions {
		entries[index] = isReaching[function.Name] || !function.isDef && isReaching[anyValue]
	}
	return entries
}
