package remotecompile

import (
	"path"
	"slices"
	"strings"

	"allstop/internal/base/keyvalue"
	"allstop/internal/build/commandclassifier"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/client/userfiles"
	"allstop/internal/language/ninja"
)

// listCommandWords returns the argument of userfiles.ExclusionHistory.FindExternalRules for the commands that may run in plan or after it.
// It must be called during BeginPlan.
func listCommandWords(plan *ninjabuild.Plan, addedVariables map[string]string) userfiles.JobConfig {
	variables, _ := commandclassifier.SelectVariables(commandclassifier.Config{Directory: plan.Directory, Environment: plan.Environment, AddedVariables: addedVariables})
	config, isListed := userfiles.JobConfig{Directory: plan.Directory, Env: keyvalue.FormatEntries(variables)}, map[string]bool{}
	addWord := func(word string) {
		if (strings.Contains(word, "/") || strings.Contains(word, "..")) && !isListed[word] {
			isListed[word], config.Arguments = true, append(config.Arguments, word)
		}
	}
	addEdge := func(edge *ninja.Edge) {
		// The search covers the directory of a file, so the file itself needs no lookup.
		for _, node := range slices.Concat(edge.Inputs, edge.ImplicitInputs, edge.Outputs) {
			addWord(path.Dir(node.Path) + "/")
			isListed[node.Path] = true
		}
		for _, name := range []string{"command", "rspfile_content"} {
			for _, word := range commandclassifier.SplitResponseFile(edge.GetVariable(name)) {
				addWord(strings.Trim(word, ";&|()<>"))
			}
		}
	}
	// A dyndep file can add any edge to the plan.
	if plan.IsRegeneration || slices.ContainsFunc(plan.Edges, func(edge *ninjabuild.PlannedEdge) bool { return edge.Dyndep != nil }) {
		for _, edge := range plan.Graph.Edges {
			addEdge(edge)
		}
	} else {
		for _, edge := range plan.Edges {
			if edge.HasCommand {
				addEdge(edge.Edge)
			}
		}
	}
	return config
}
