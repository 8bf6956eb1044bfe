package commandclassifier

import (
	"path"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// MayHaveHiddenFlags reports whether a compiler in command may get flags that are neither in its text nor in a variable or response file:
// from a command substitution, or from a wrapper, which is any program that is not a compiler cache, a tool or a utility.
func (c *Classifier) MayHaveHiddenFlags(command string) (mayHaveFlags bool) {
	parser := parsers.Get().(*syntax.Parser)
	defer parsers.Put(parser)
	file, err := parser.Parse(strings.NewReader(command), "")
	if err != nil {
		return true
	}
	a := analysis{Classifier: c, workingDirectory: c.directory}
	syntax.Walk(file, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.CmdSubst:
			mayHaveFlags = true
		case *syntax.CallExpr:
			mayHaveFlags = mayHaveFlags || a.mayCallWrapper(node.Args)
		}
		return !mayHaveFlags
	})
	return mayHaveFlags
}

// mayCallWrapper takes the words of a simple command. One without words assigns a shell variable, which may hold flags.
func (a *analysis) mayCallWrapper(words []*syntax.Word) bool {
	for _, word := range words {
		program, name := word.Lit(), path.Base(word.Lit())
		if _, isKnown := utilities[name]; isKnown || slices.Contains(shellBuiltins, program) || program == "cd" {
			return false
		}
		found := a.findExecutable(program)
		if found == nil || !found.isBinary || !slices.Contains(compilerCaches, name) {
			return !found.isKnownTool()
		}
	}
	return true
}
