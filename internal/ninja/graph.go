// Package ninja reads the files of the Ninja build system: manifests, dyndep files and depfiles.
//
// It has no I/O of its own. Every syntax error begins with FILE:LINE.
package ninja

import (
	"fmt"
	"path"
	"strings"
)

// Position is the extent of a statement, with its indented variables.
type Position struct {
	File          string
	Line, EndLine int
}

// NewError returns an error that begins with the position.
func (p Position) NewError(format string, arguments ...any) error {
	return fmt.Errorf("%s:%d: %w", p.File, p.Line, fmt.Errorf(format, arguments...))
}

// Graph is a manifest with all that it includes.
type Graph struct {
	Edges []*Edge
	Nodes []*Node
	// Files lists the manifest and the files that it includes.
	Files    []string
	defaults []*Node
	nodes    map[string]*Node
}

// Node is a path that an edge names.
type Node struct {
	// Index is the position in Graph.Nodes.
	Index int
	// Path is clean, and either absolute or relative to the build directory.
	Path string
	// Producer is nil for a source.
	Producer      *Edge
	firstConsumer *Edge
}

// Pool limits how many edges run at once. A depth of 0 is no limit.
type Pool struct {
	Name  string
	Depth int
}

// Rule is a rule statement.
type Rule struct {
	Position
	Name      string
	variables map[string]template
	// references lists, for each variable, the variables of the rule that it refers to.
	references map[string][]string
}

// Edge is a build statement.
type Edge struct {
	Position
	// Index is the position in Graph.Edges.
	Index int
	Rule  *Rule
	// Pool and Dyndep may be nil.
	Pool   *Pool
	Dyndep *Node
	// Outputs holds the explicit outputs, and then the implicit ones.
	Outputs                                              []*Node
	Inputs, ImplicitInputs, OrderOnlyInputs, Validations []*Node

	explicitOutputCount int
	bindings            []binding
	scope               *scope
}

var (
	phonyRule   = &Rule{Name: "phony"}
	consolePool = &Pool{Name: "console", Depth: 1}
)

// IsPhony reports whether the edge only gives its inputs another name.
func (e *Edge) IsPhony() bool { return e.Rule == phonyRule }

// UsesConsole reports whether the edge is in the console pool.
func (e *Edge) UsesConsole() bool { return e.Pool == consolePool }

// GetName returns the path of the first output.
func (e *Edge) GetName() string { return e.Outputs[0].Path }

// FindNode returns nil if no edge names nodePath.
func (g *Graph) FindNode(nodePath string) *Node { return g.nodes[path.Clean(nodePath)] }

func (g *Graph) addNodes(paths []string) []*Node {
	nodes := make([]*Node, len(paths))
	for index, nodePath := range paths {
		if nodes[index] = g.nodes[nodePath]; nodes[index] == nil {
			nodes[index] = &Node{Index: len(g.Nodes), Path: nodePath}
			g.nodes[nodePath], g.Nodes = nodes[index], append(g.Nodes, nodes[index])
		}
	}
	return nodes
}

func (g *Graph) addOutputs(edge *Edge, paths []string, position Position) error {
	for _, node := range g.addNodes(paths) {
		if other := node.Producer; other != nil {
			return position.NewError("multiple rules generate %s; the first is at %s:%d", node.Path, other.File, other.Line)
		}
		node.Producer, edge.Outputs = edge, append(edge.Outputs, node)
	}
	return nil
}

// ResolveTargets returns the nodes that names select, or the default targets if there is no name.
// PATH^ selects the first output that is built from PATH.
func (g *Graph) ResolveTargets(names []string) ([]*Node, error) {
	if len(names) == 0 {
		return g.listDefaultTargets(), nil
	}
	targets := make([]*Node, len(names))
	for index, name := range names {
		nodePath, selectsConsumer := strings.CutSuffix(name, "^")
		node := g.FindNode(nodePath)
		switch {
		case node == nil:
			return nil, fmt.Errorf("unknown target %q", name)
		case !selectsConsumer:
			targets[index] = node
		case node.firstConsumer == nil:
			return nil, fmt.Errorf("target %q: no edge has the input %s", name, node.Path)
		default:
			targets[index] = node.firstConsumer.Outputs[0]
		}
	}
	return targets, nil
}

func (g *Graph) listDefaultTargets() []*Node {
	if g.defaults != nil {
		return g.defaults
	}
	var targets []*Node
	for _, node := range g.Nodes {
		if node.Producer != nil && node.firstConsumer == nil {
			targets = append(targets, node)
		}
	}
	if targets == nil {
		// Every output is an input, so a walk from all nodes finds the cycle.
		return g.Nodes
	}
	return targets
}

// ListPaths returns the path of each of nodes.
func ListPaths(nodes []*Node) []string {
	paths := make([]string, len(nodes))
	for index, node := range nodes {
		paths[index] = node.Path
	}
	return paths
}

// ResolvePath returns the absolute form of a path in a manifest whose build directory is directory.
func ResolvePath(directory, nodePath string) string {
	if path.IsAbs(nodePath) {
		return path.Clean(nodePath)
	}
	return path.Join(directory, nodePath)
}
