package remotecompile

import (
	"path"
	"slices"

	"allstop/internal/base/filetree"
	"allstop/internal/language/ninja"
)

// listInputDirectories returns the directories of the explicit inputs and of the generator's inputs, as the manifest spells them.
// The value is true for the directory of an explicit input that no edge generates.
func listInputDirectories(graph *ninja.Graph) map[string]bool {
	directories := map[string]bool{}
	for _, edge := range graph.Edges {
		inputs, isGenerator := edge.Inputs, !edge.IsPhony() && edge.HasVariable("generator")
		if isGenerator {
			inputs = slices.Concat(inputs, edge.ImplicitInputs)
		}
		for _, input := range inputs {
			if directory, _ := path.Split(input.Path); isGenerator || input.Producer == nil && !edge.IsPhony() {
				directories[directory] = directories[directory] || !isGenerator
			}
		}
	}
	return directories
}

func listExistingPaths(paths []string) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(name string) bool {
		_, err := filetree.ResolveRealPath(name)
		return err != nil
	})
}
