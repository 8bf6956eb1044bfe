// Package ninja reads the files of the Ninja build system: manifests, dyndep files, depfiles and logs.
//
// It has no I/O of its own. Every syntax error begins with FILE:LINE.
package ninja

import (
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/agnivade/levenshtein"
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
	Files []string
	// LogDirectory is the value of builddir, which may be empty.
	LogDirectory string
	// PhonyCycles lists the phony edges that named their output as an input, which the parser has dropped.
	PhonyCycles []*Edge

	// declaredCount is the number of nodes that the manifest names, which come first.
	declaredCount int
	defaults      []*Node
	nodes         map[string]*Node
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
	hasDyndepRestat     bool
	bindings            []binding
	scope               *scope
	// replacedCommand, unless empty, is the value of the variable command.
	replacedCommand string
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

// IsDeclared reports whether the manifest names node, and not only a depfile or a dyndep file.
func (g *Graph) IsDeclared(node *Node) bool { return node.Index < g.declaredCount }

// AddNode returns the node of cleanPath, which it adds if it is new.
func (g *Graph) AddNode(cleanPath string) *Node {
	node := g.nodes[cleanPath]
	if node == nil {
		node = &Node{Index: len(g.Nodes), Path: cleanPath}
		g.nodes[cleanPath], g.Nodes = node, append(g.Nodes, node)
	}
	return node
}

// AddNodes is AddNode for each of cleanPaths.
func (g *Graph) AddNodes(cleanPaths []string) []*Node {
	nodes := make([]*Node, len(cleanPaths))
	for index, cleanPath := range cleanPaths {
		nodes[index] = g.AddNode(cleanPath)
	}
	return nodes
}

func (g *Graph) addOutputs(edge *Edge, paths []string, position Position) error {
	for _, node := range g.AddNodes(paths) {
		if other := node.Producer; other != nil {
			return position.NewError("multiple rules generate %s; the first is at %s:%d", node.Path, other.File, other.Line)
		}
		node.Producer, edge.Outputs = edge, append(edge.Outputs, node)
	}
	return nil
}

// ResolveTargets returns the nodes that names select, or the default targets if there is no name.
// PATH^ selects the first output that is built from PATH, according to the manifest or else to deps, which may be nil.
func (g *Graph) ResolveTargets(names []string, deps *DepsLog) ([]*Node, error) {
	if len(names) == 0 {
		return g.listDefaultTargets(), nil
	}
	targets := make([]*Node, len(names))
	for index, name := range names {
		nodePath, selectsConsumer := strings.CutSuffix(path.Clean(name), "^")
		switch node := g.nodes[nodePath]; {
		case name == "":
			return nil, errors.New("empty path")
		case node == nil:
			return nil, fmt.Errorf("unknown target '%s'%s", nodePath, g.suggestTarget(nodePath))
		case !selectsConsumer:
			targets[index] = node
		case node.firstConsumer != nil:
			targets[index] = node.firstConsumer.Outputs[0]
		default:
			if targets[index] = g.nodes[deps.findFirstConsumer(nodePath)]; targets[index] == nil {
				return nil, fmt.Errorf("'%s' has no out edge", nodePath)
			}
		}
	}
	return targets, nil
}

// suggestTarget returns the end of the message about an unknown target, which may be empty.
func (g *Graph) suggestTarget(name string) string {
	const maxDistance = 3
	suggestion, bestDistance := map[string]string{"clean": "ninja -t clean", "help": "ninja -h"}[name], maxDistance+1
	if suggestion == "" {
		for _, node := range g.Nodes {
			if max(len(node.Path)-len(name), len(name)-len(node.Path)) >= bestDistance {
				continue
			}
			if distance := levenshtein.ComputeDistance(name, node.Path); distance < bestDistance {
				suggestion, bestDistance = node.Path, distance
			}
		}
	}
	if suggestion == "" {
		return ""
	}
	return ", did you mean '" + suggestion + "'?"
}

func (g *Graph) listDefaultTargets() []*Node {
	if g.defaults != nil {
		return g.defaults
	}
	var targets []*Node
	for _, edge := range g.Edges {
		for _, node := range edge.Outputs {
			if node.firstConsumer == nil {
				targets = append(targets, node)
			}
		}
	}
	if targets == nil {
		// Every output is an input, so a walk from all nodes finds the cycle.
		return g.Nodes[:g.declaredCount]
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
