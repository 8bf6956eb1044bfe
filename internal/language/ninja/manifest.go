package ninja

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Version is the newest Ninja whose language this package implements.
const (
	Version                    = "1.13.2"
	majorVersion, minorVersion = 1, 13
)

// typicalBytesPerNode sizes the table of nodes, which then need not grow.
const typicalBytesPerNode = 200

var ruleVariables = []string{
	"command", "depfile", "deps", "description", "dyndep", "generator", "msvc_deps_prefix", "pool", "restat", "rspfile", "rspfile_content",
}

// parser reads one file of a manifest.
type parser struct {
	*scanner
	graph    *Graph
	scope    *scope
	pools    map[string]*Pool
	readFile func(path string) (string, error)
	// openFiles lists the files that are being read, the outermost first.
	openFiles []string
}

// ParseManifest reads the manifest file and all that it includes. readFile takes paths as manifests spell them.
func ParseManifest(file string, readFile func(path string) (string, error)) (*Graph, error) {
	text, err := readFile(file)
	if err != nil {
		return nil, err
	}
	p := parser{graph: &Graph{nodes: make(map[string]*Node, len(text)/typicalBytesPerNode)}, scope: newScope(nil), pools: map[string]*Pool{consolePool.Name: consolePool}, readFile: readFile}
	p.scope.rules[phonyRule.Name] = phonyRule
	err = p.parseFile(path.Clean(file), text)
	p.graph.LogDirectory, p.graph.declaredCount = p.scope.getVariable("builddir"), len(p.graph.Nodes)
	return p.graph, err
}

// parseFile works on a copy of its receiver.
func (p parser) parseFile(file, text string) error {
	p.scanner, p.openFiles = newScanner(file, text), append(p.openFiles, file)
	p.graph.Files = append(p.graph.Files, file)
	for p.findStatement() {
		position := p.getPosition()
		switch keyword := p.readName("a statement"); keyword {
		case "build":
			p.parseEdge(position)
		case "rule":
			p.parseRule(position)
		case "pool":
			p.parsePool(position)
		case "default":
			p.parseDefault(position)
		case "include":
			p.parseInclusion(position, p.scope)
		case "subninja":
			p.parseInclusion(position, newScope(p.scope))
		default:
			p.parseVariable(position, keyword)
		}
	}
	return p.err
}

func (p *parser) parseVariable(position Position, name string) {
	value := p.readValue().expandText(p.scope.getVariable)
	p.scope.variables[name] = value
	if name == "ninja_required_version" {
		var major, minor int
		_, _ = fmt.Sscanf(value, "%d.%d", &major, &minor) // As in Ninja, a missing number is 0.
		if major > majorVersion || major == majorVersion && minor > minorVersion {
			p.setError(position.NewError("ninja_required_version %s is not supported; expected at most %d.%d", value, majorVersion, minorVersion))
		}
	}
}

func (p *parser) parseInclusion(position Position, fileScope *scope) {
	text := p.readTemplate(pathSpecialBytes)
	p.expectNewline()
	file := p.expandPaths([]template{text}, p.scope.getVariable, position)[0]
	if slices.Contains(p.openFiles, file) {
		p.setError(position.NewError("inclusion cycle: %s -> %s", strings.Join(p.openFiles, " -> "), file))
	}
	if p.err != nil {
		return
	}
	content, err := p.readFile(file)
	if err != nil {
		p.setError(position.NewError("%w", err))
		return
	}
	child := *p
	child.scope = fileScope
	p.setError(child.parseFile(file, content))
}

func (p *parser) parseDefault(position Position) {
	names := p.expandPaths(p.readPaths(), p.scope.getVariable, position)
	if len(names) == 0 {
		p.reportUnexpected("a target")
	}
	p.expectNewline()
	for _, name := range names {
		if p.graph.nodes[name] == nil {
			p.setError(position.NewError("unknown target %q", name))
		}
		p.graph.defaults = append(p.graph.defaults, p.graph.nodes[name])
	}
}

func (p *parser) parsePool(position Position) {
	pool := &Pool{Name: p.readName("the name of the pool"), Depth: -1}
	p.readBlock(func(name string, value template, position Position) {
		text := value.expandText(p.scope.getVariable)
		depth, err := strconv.ParseUint(strings.TrimSpace(text), 10, 31)
		if pool.Depth = int(depth); name != "depth" {
			p.setError(position.NewError("unexpected variable %q in a pool; expected depth", name))
		} else if err != nil {
			p.setError(position.NewError("the pool depth is %q; expected an integer of at least 0", text))
		}
	})
	if p.pools[pool.Name] != nil {
		p.setError(position.NewError("duplicate pool %q", pool.Name))
	} else if pool.Depth < 0 {
		p.setError(position.NewError("pool %q has no depth", pool.Name))
	}
	p.pools[pool.Name] = pool
}

func (p *parser) parseRule(position Position) {
	rule := &Rule{Position: position, Name: p.readName("the name of the rule"), variables: map[string]template{}, references: map[string][]string{}}
	rule.EndLine = p.readBlock(func(name string, value template, position Position) {
		if rule.variables[name] = value; !slices.Contains(ruleVariables, name) {
			p.setError(position.NewError("unexpected variable %q in a rule; expected one of %s", name, strings.Join(ruleVariables, ", ")))
		}
	})
	for name, value := range rule.variables {
		value.expandText(func(reference string) string {
			if rule.variables[reference] != "" && !slices.Contains(rule.references[name], reference) {
				rule.references[name] = append(rule.references[name], reference)
			}
			return ""
		})
	}
	switch {
	case p.scope.rules[rule.Name] != nil:
		p.setError(position.NewError("duplicate rule %q", rule.Name))
	case rule.variables["command"] == "":
		p.setError(position.NewError("rule %q has no command", rule.Name))
	case (rule.variables["rspfile"] == "") != (rule.variables["rspfile_content"] == ""):
		p.setError(position.NewError("rule %q needs both rspfile and rspfile_content, or neither", rule.Name))
	}
	p.scope.rules[rule.Name] = rule
}

func (p *parser) parseEdge(position Position) {
	outputs, implicitOutputs := p.readPaths(), p.readPathsAfter("|")
	if len(outputs)+len(implicitOutputs) == 0 {
		p.reportUnexpected("an output")
	}
	p.expectToken(":")
	ruleName := p.readName("the name of a rule")
	edge := &Edge{Position: position, Index: len(p.graph.Edges), Rule: p.scope.findRule(ruleName), explicitOutputCount: len(outputs), scope: p.scope}
	if edge.Rule == nil {
		p.setError(position.NewError("unknown build rule %q", ruleName))
		return
	}
	inputs, implicitInputs, orderOnlyInputs, validations := p.readPaths(), p.readPathsAfter("|"), p.readPathsAfter("||"), p.readPathsAfter("|@")
	bindings := make([]binding, 0, 16)
	edge.EndLine = p.readBlock(func(name string, value template, _ Position) {
		bindings = append(bindings, binding{name, value.expandText(p.scope.getVariable)})
	})
	edge.bindings = append(edge.bindings, bindings...)
	expandPaths := func(templates []template) []string {
		return p.expandPaths(templates, func(name string) string {
			if value, found := edge.findBinding(name); found {
				return value
			}
			return p.scope.getVariable(name)
		}, position)
	}
	addInputs := func(templates []template) []*Node {
		nodes := p.graph.AddNodes(expandPaths(templates))
		// Old versions of CMake make a phony edge its own input, which Ninja ignores.
		if edge.IsPhony() && len(edge.Outputs) == 1 && len(implicitOutputs)+len(implicitInputs) == 0 && slices.Contains(nodes, edge.Outputs[0]) {
			nodes = slices.DeleteFunc(nodes, func(node *Node) bool { return node == edge.Outputs[0] })
			p.graph.PhonyCycles = append(p.graph.PhonyCycles, edge)
		}
		for _, node := range nodes {
			if node.firstConsumer == nil {
				node.firstConsumer = edge
			}
		}
		return nodes
	}
	p.setError(p.graph.addOutputs(edge, expandPaths(append(outputs, implicitOutputs...)), position))
	edge.Inputs, edge.ImplicitInputs, edge.OrderOnlyInputs = addInputs(inputs), addInputs(implicitInputs), addInputs(orderOnlyInputs)
	edge.Validations = p.graph.AddNodes(expandPaths(validations))
	p.graph.Edges = append(p.graph.Edges, edge)
	if p.err == nil {
		p.setError(p.resolveVariables(edge))
	}
}

// resolveVariables checks the variables of edge, and sets its pool and dyndep file.
func (p *parser) resolveVariables(edge *Edge) error {
	for name := range edge.Rule.references {
		if cycle := edge.findVariableCycle([]string{name}); cycle != nil {
			return edge.NewError("cycle in the variables of rule %q: %s", edge.Rule.Name, strings.Join(cycle, " -> "))
		}
	}
	if name := edge.GetVariable("pool"); name != "" {
		if edge.Pool = p.pools[name]; edge.Pool == nil {
			return edge.NewError("unknown pool %q", name)
		}
	}
	if format := edge.GetVariable("deps"); format != "" && format != "gcc" && format != "msvc" {
		return edge.NewError("deps = %s is not supported; expected gcc or msvc", format)
	}
	if file := edge.GetPathVariable("dyndep"); file != "" {
		edge.Dyndep = p.graph.FindNode(file)
		if !slices.Contains(slices.Concat(edge.Inputs, edge.ImplicitInputs, edge.OrderOnlyInputs), edge.Dyndep) {
			return edge.NewError("the dyndep file %s is not an input", file)
		}
	}
	return nil
}
