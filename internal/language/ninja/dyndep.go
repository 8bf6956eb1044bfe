package ninja

import (
	"fmt"
	"slices"
	"strings"
)

// Dyndep is what a dyndep file adds to one edge.
type Dyndep struct {
	Position
	// Output identifies the edge.
	Output                          string
	ImplicitOutputs, ImplicitInputs []string
	Restat                          bool
}

// ParseDyndeps reads a dyndep file. edgeOutputs lists the outputs of each edge that names the file, and
// the result has one element for each of those edges.
func ParseDyndeps(file, text string, edgeOutputs [][]string) ([]*Dyndep, error) {
	edgeIndexes := map[string]int{}
	for index, outputs := range edgeOutputs {
		for _, output := range outputs {
			edgeIndexes[output] = index
		}
	}
	s := newScanner(file, text)
	s.findStatement()
	position := s.getPosition()
	s.expectToken("ninja_dyndep_version")
	if version := s.readValue(); version != "1" && version != "1.0" {
		s.setError(position.NewError("ninja_dyndep_version %s is not supported; expected 1", version))
	}
	dyndeps := make([]*Dyndep, len(edgeOutputs))
	for s.findStatement() {
		dyndep := s.readDyndep()
		if index, found := edgeIndexes[dyndep.Output]; !found {
			s.setError(dyndep.NewError("no edge with this dyndep file has the output %s", dyndep.Output))
		} else if dyndeps[index] != nil {
			s.setError(dyndep.NewError("multiple statements for %s", dyndep.Output))
		} else {
			dyndeps[index] = dyndep
		}
	}
	if index := slices.Index(dyndeps, nil); index >= 0 {
		s.setError(fmt.Errorf("%s: the dyndep file has no statement for %s", file, strings.Join(edgeOutputs[index], " ")))
	}
	return dyndeps, s.err
}

func (s *scanner) readDyndep() *Dyndep {
	dyndep := &Dyndep{Position: s.getPosition()}
	getVariable := func(string) string { return "" }
	s.expectToken("build")
	dyndep.Output = s.expandPaths([]template{s.readTemplate(pathSpecialBytes)}, getVariable, dyndep.Position)[0]
	dyndep.ImplicitOutputs = s.expandPaths(s.readPathsAfter("|"), getVariable, dyndep.Position)
	s.expectToken(":")
	s.expectToken("dyndep")
	dyndep.ImplicitInputs = s.expandPaths(s.readPathsAfter("|"), getVariable, dyndep.Position)
	s.readBlock(func(name string, value template, position Position) {
		if dyndep.Restat = value.expandText(getVariable) != ""; name != "restat" {
			s.setError(position.NewError("unexpected variable %q in a dyndep file; expected restat", name))
		}
	})
	return dyndep
}

// ApplyDyndeps adds the text of a dyndep file to edges, which are all that name the file.
func (g *Graph) ApplyDyndeps(edges []*Edge, text string) error {
	edgeOutputs := make([][]string, len(edges))
	for index, edge := range edges {
		edgeOutputs[index] = ListPaths(edge.Outputs)
	}
	dyndeps, err := ParseDyndeps(edges[0].Dyndep.Path, text, edgeOutputs)
	if err != nil {
		return err
	}
	for index, dyndep := range dyndeps {
		edge := edges[index]
		for _, output := range g.AddNodes(dyndep.ImplicitOutputs) {
			if output.Producer != nil {
				return fmt.Errorf("multiple rules generate %s", output.Path)
			}
			output.Producer, edge.Outputs = edge, append(edge.Outputs, output)
		}
		edge.ImplicitInputs = append(edge.ImplicitInputs, g.AddNodes(dyndep.ImplicitInputs)...)
		edge.hasDyndepRestat = dyndep.Restat
	}
	return nil
}
