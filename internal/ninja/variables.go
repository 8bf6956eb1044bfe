package ninja

import (
	"slices"
	"strings"
)

// template is text as a manifest spells it, whose escapes the scanner has checked.
type template string

type binding struct{ name, value string }

// scope holds the variables and rules of a file and of those that it includes. A subninja has a child scope.
type scope struct {
	parent    *scope
	variables map[string]string
	rules     map[string]*Rule
}

func newScope(parent *scope) *scope {
	return &scope{parent: parent, variables: map[string]string{}, rules: map[string]*Rule{}}
}

func (s *scope) getVariable(name string) string {
	for ; s != nil; s = s.parent {
		if value, found := s.variables[name]; found {
			return value
		}
	}
	return ""
}

func (s *scope) findRule(name string) *Rule {
	for ; s != nil; s = s.parent {
		if rule := s.rules[name]; rule != nil {
			return rule
		}
	}
	return nil
}

func (t template) expandText(getVariable func(name string) string) string {
	literal, rest, hasEscape := strings.Cut(string(t), "$")
	if !hasEscape {
		return literal
	}
	parts := make([]string, 0, 32)
	for ; hasEscape; literal, rest, hasEscape = strings.Cut(rest, "$") {
		text, name, length := decodeEscape(rest)
		if name != "" {
			text = getVariable(name)
		}
		parts, rest = append(parts, literal, text), rest[length:]
	}
	return strings.Join(append(parts, literal), "")
}

// findVariableCycle returns the names through which a variable of the edge's rule refers to itself, or nil.
// chain ends with the variable to examine.
func (e *Edge) findVariableCycle(chain []string) (cycle []string) {
	last := chain[len(chain)-1]
	if _, isOverridden := e.findBinding(last); isOverridden {
		return nil
	}
	if slices.Index(chain, last) < len(chain)-1 {
		return chain
	}
	for _, name := range e.Rule.references[last] {
		if cycle := e.findVariableCycle(append(chain, name)); cycle != nil {
			return cycle
		}
	}
	return nil
}

// GetVariable returns the value of a variable, in which the paths of $in and $out are quoted for a shell.
func (e *Edge) GetVariable(name string) string { return e.expandVariable(name, quoteWord) }

// GetPathVariable returns the value of a variable that holds one path, such as depfile.
func (e *Edge) GetPathVariable(name string) string {
	return e.expandVariable(name, func(word string) string { return word })
}

// HasVariable reports whether a variable such as restat is not empty.
func (e *Edge) HasVariable(name string) bool { return e.GetVariable(name) != "" }

func (e *Edge) expandVariable(name string, quote func(string) string) string {
	switch name {
	case "in":
		return joinPaths(e.Inputs, " ", quote)
	case "in_newline":
		return joinPaths(e.Inputs, "\n", quote)
	case "out":
		return joinPaths(e.Outputs[:e.explicitOutputCount], " ", quote)
	}
	if value, found := e.findBinding(name); found {
		return value
	}
	if text, found := e.Rule.variables[name]; found {
		return text.expandText(func(name string) string { return e.expandVariable(name, quote) })
	}
	return e.scope.getVariable(name)
}

func (e *Edge) findBinding(name string) (value string, found bool) {
	for _, b := range slices.Backward(e.bindings) {
		if b.name == name {
			return b.value, true
		}
	}
	return "", false
}

func joinPaths(nodes []*Node, separator string, quote func(string) string) string {
	words := make([]string, 0, 4)
	for _, node := range nodes {
		words = append(words, quote(node.Path))
	}
	return strings.Join(words, separator)
}

func quoteWord(word string) string {
	if shellBytes.measurePrefix(word) == len(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
