package ninja

import (
	"slices"
	"strings"
	"sync"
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
	if !strings.Contains(string(t), "$") {
		return string(t)
	}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = t.appendText((*buffer)[:0], func(buffer []byte, name string) []byte { return append(buffer, getVariable(name)...) })
	return string(*buffer)
}

func (t template) appendText(buffer []byte, appendVariable func(buffer []byte, name string) []byte) []byte {
	for rest := string(t); rest != ""; {
		literal, escape, _ := strings.Cut(rest, "$")
		text, name, length := decodeEscape(escape)
		if buffer, rest = append(append(buffer, literal...), text...), escape[length:]; name != "" {
			buffer = appendVariable(buffer, name)
		}
	}
	return buffer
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

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// GetVariable returns the value of a variable, in which the paths of $in and $out are quoted for a shell.
func (e *Edge) GetVariable(name string) string { return e.expandVariable(name, true) }

// GetPathVariable returns the value of a variable that holds one path, such as depfile.
func (e *Edge) GetPathVariable(name string) string { return e.expandVariable(name, false) }

// HasVariable reports whether a variable such as generator is not empty.
func (e *Edge) HasVariable(name string) bool { return e.GetVariable(name) != "" }

// IsRestat reports whether the manifest or a dyndep file sets restat.
func (e *Edge) IsRestat() bool { return e.hasDyndepRestat || e.HasVariable("restat") }

// ReplaceCommand sets the variable command. Unlike a binding, it changes the lookup of no other variable.
func (e *Edge) ReplaceCommand(command string) { e.replacedCommand = command }

// lookUpVariable returns either a value, or the template of the rule.
func (e *Edge) lookUpVariable(name string) (value string, text template) {
	if e.replacedCommand != "" && name == "command" {
		return e.replacedCommand, ""
	}
	if value, found := e.findBinding(name); found {
		return value, ""
	}
	text, found := e.Rule.variables[name]
	if !found {
		return e.scope.getVariable(name), ""
	}
	// In Ninja, an edge without variables uses the scope of its file as its own, which precedes the rule.
	if value, found := e.scope.variables[name]; found && len(e.bindings) == 0 {
		return value, ""
	}
	return "", text
}

func (e *Edge) expandVariable(name string, quotesPaths bool) string {
	if name != "in" && name != "in_newline" && name != "out" {
		if value, text := e.lookUpVariable(name); !strings.Contains(string(text), "$") {
			return value + string(text)
		}
	}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = e.appendVariable((*buffer)[:0], name, quotesPaths)
	return string(*buffer)
}

func (e *Edge) appendVariable(buffer []byte, name string, quotesPaths bool) []byte {
	switch name {
	case "in":
		return appendPaths(buffer, e.Inputs, ' ', quotesPaths)
	case "in_newline":
		return appendPaths(buffer, e.Inputs, '\n', quotesPaths)
	case "out":
		return appendPaths(buffer, e.Outputs[:e.explicitOutputCount], ' ', quotesPaths)
	}
	value, text := e.lookUpVariable(name)
	return text.appendText(append(buffer, value...), func(buffer []byte, name string) []byte { return e.appendVariable(buffer, name, quotesPaths) })
}

func (e *Edge) findBinding(name string) (value string, found bool) {
	for _, b := range slices.Backward(e.bindings) {
		if b.name == name {
			return b.value, true
		}
	}
	return "", false
}

func appendPaths(buffer []byte, nodes []*Node, separator byte, quotesPaths bool) []byte {
	for index, node := range nodes {
		if index > 0 {
			buffer = append(buffer, separator)
		}
		if quotesPaths && shellBytes.measurePrefix(node.Path) < len(node.Path) {
			buffer = append(buffer, "'"+strings.ReplaceAll(node.Path, "'", `'\''`)+"'"...)
		} else {
			buffer = append(buffer, node.Path...)
		}
	}
	return buffer
}

// ExpandText expands the variables in text, which has the syntax of a value in a manifest.
func ExpandText(text string, getVariable func(name string) string) (string, error) {
	s := newScanner("format", text)
	parsed := s.readTemplate(newByteSet("$"))
	return parsed.expandText(getVariable), s.err
}
