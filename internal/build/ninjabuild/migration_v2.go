package ninjabuild

import (
	"slices"

	"allstop/internal/build/commandclassifier"
	"allstop/internal/language/ninja"
)

// migrateStateV2 makes compilers and linkers run once more, because the writer of version 2 could accept a wrong result for them.
// It leaves out those whose new outputs would make a script run, because a second run of a script can fail or destroy edits.
func (b *build) migrateStateV2() error {
	if b.files.isStateReadOnly && !b.IsDryRun {
		// Each build would repeat the migration.
		return nil
	}
	precedesScript := map[*ninja.Edge]bool{nil: true}
	var markEdge func(*ninja.Edge)
	markEdge = func(edge *ninja.Edge) {
		if !precedesScript[edge] {
			precedesScript[edge] = true
			for _, input := range slices.Concat(edge.Inputs, edge.ImplicitInputs) {
				markEdge(input.Producer)
			}
		}
	}
	for _, edge := range b.graph.Edges {
		// An edge without an output file runs in any case.
		if edge.IsPhony() || !b.files.statFile(edge.GetName()).exists() {
			continue
		}
		if role, _, err := b.findRole(edge); err != nil {
			return err
		} else if role == commandclassifier.RoleScript {
			markEdge(edge)
		}
	}
	for _, edge := range b.graph.Edges {
		// Version 2 has no record of an output in the source directory, from which an edit could be detected.
		writesSource := slices.ContainsFunc(edge.Outputs, func(output *ninja.Node) bool { return !b.files.containsPath(output.Path) })
		if run := b.state.runs[edge.GetName()]; run != nil && !precedesScript[edge] && !writesSource {
			run.Reason = []byte("an earlier release has built " + edge.GetName())
		}
	}
	b.state.hasVersion2 = false
	return b.state.rewriteState(b.logs.build)
}
