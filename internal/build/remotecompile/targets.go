package remotecompile

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/build/poolsession"
	"allstop/internal/language/ninja"
)

// failureFrameCount bounds the targets that the text of a failure lists.
const failureFrameCount = 20

// targetTable numbers the edges of a plan for debuggers. It is immutable.
type targetTable struct {
	// edges is parallel to pb.TargetTable.Targets.
	edges   []*ninjabuild.PlannedEdge
	indexes map[*ninja.Edge]int
}

// newTargetTable must be called during BeginPlan.
func newTargetTable(plan *ninjabuild.Plan) *targetTable {
	t := &targetTable{edges: slices.Clone(plan.Edges), indexes: make(map[*ninja.Edge]int, len(plan.Edges))}
	if slices.ContainsFunc(plan.Edges, func(edge *ninjabuild.PlannedEdge) bool { return edge.Dyndep != nil }) {
		// A dyndep file can add any edge to the plan.
		isPlanned := make([]bool, len(plan.Graph.Edges))
		for _, edge := range plan.Edges {
			isPlanned[edge.Index] = true
		}
		for _, edge := range plan.Graph.Edges {
			if !edge.IsPhony() && !isPlanned[edge.Index] {
				t.edges = append(t.edges, &ninjabuild.PlannedEdge{Edge: edge, HasCommand: true})
			}
		}
	}
	slices.SortStableFunc(t.edges, func(a, b *ninjabuild.PlannedEdge) int {
		return cmp.Or(strings.Compare(a.Rule.File, b.Rule.File), cmp.Compare(a.Rule.Line, b.Rule.Line), compareBooleans(a.HasCommand, b.HasCommand))
	})
	for index, edge := range t.edges {
		t.indexes[edge.Edge] = index
	}
	return t
}

func compareBooleans(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

// getEdge returns the index of edge and what the plan says about it. An edge that the table lacks has the index -1.
func (t *targetTable) getEdge(edge *ninja.Edge) (int, *ninjabuild.PlannedEdge) {
	if index, found := t.indexes[edge]; found {
		return index, t.edges[index]
	}
	return -1, &ninjabuild.PlannedEdge{Edge: edge, HasCommand: true}
}

// DescribeTargets adds the text of the Ninja files to workspace. It must be called during BeginPlan.
func (t *targetTable) describeTargets(plan *ninjabuild.Plan, workspace *poolsession.Upload) (*pb.TargetTable, error) {
	table := &pb.TargetTable{}
	ruleNumbers, isNeeded := map[*ninja.Rule]uint32{}, map[string]bool{plan.Graph.Files[0]: true}
	for _, edge := range t.edges {
		target := &pb.Target{EndLine: uint32(edge.EndLine)}
		for _, output := range edge.Outputs[1:] {
			target.OtherOutputs = append(target.OtherOutputs, poolsession.FormatName(output.Path))
		}
		if edge.Parent != nil {
			parentIndex, _ := t.getEdge(edge.Parent.Edge)
			target.Parent = uint32(parentIndex + 1)
		}
		if rule := edge.Rule; edge.HasCommand {
			if ruleNumbers[rule] == 0 {
				table.Rules = append(table.Rules, &pb.Rule{Name: rule.Name, File: poolsession.FormatName(rule.File), Line: uint32(rule.Line), EndLine: uint32(rule.EndLine)})
				ruleNumbers[rule], isNeeded[rule.File] = uint32(len(table.Rules)), true
			}
			target.Rule = ruleNumbers[rule]
		}
		isNeeded[edge.File] = true
		table.Targets = append(table.Targets, target)
		table.Functions = append(table.Functions, &pb.Function{Name: poolsession.FormatName(edge.GetName()), File: poolsession.FormatName(edge.File), Line: uint32(edge.Line)})
	}
	for _, name := range plan.Graph.Files {
		if !isNeeded[name] {
			continue
		}
		delete(isNeeded, name)
		text, err := os.ReadFile(ninja.ResolvePath(plan.Directory, name))
		if err != nil {
			return nil, err
		}
		workspace.AddTargetFile(table, name, text)
	}
	return table, nil
}

// formatChain returns a line for edge and for each target that needs it.
func formatChain(edge *ninjabuild.PlannedEdge) string {
	var text strings.Builder
	for count := 0; edge != nil && count < failureFrameCount; count, edge = count+1, edge.Parent {
		fmt.Fprintf(&text, "\n  at %s (%s:%d)", edge.GetName(), edge.File, edge.Line)
	}
	return text.String()
}
