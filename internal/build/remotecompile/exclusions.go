package remotecompile

import (
	"path"
	"slices"
	"strings"

	"allstop/internal/base/keyvalue"
	"allstop/internal/build/commandclassifier"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/client"
	"allstop/internal/client/exclusion"
	"allstop/internal/client/userfiles"
	"allstop/internal/exec/intercept"
	"allstop/internal/language/ninja"
)

// Exclusions applies an exclusion.Tracker to all plans of an invocation, also to those without a pool.
type Exclusions struct {
	options    ninjabuild.Options
	workspaces []string
	// tracker is nil before the first plan. The other fields describe the start of the last one.
	tracker       *exclusion.Tracker
	roots         []string
	hasExclusions bool
}

// TrackExclusions sets options.Tracker. workspaces is as in poolsession.Config. Close must follow.
func TrackExclusions(options *ninjabuild.Options, workspaces []string) *Exclusions {
	e := &Exclusions{options: *options, workspaces: workspaces}
	options.Tracker = e
	return e
}

// BeginPlan implements ninjabuild.JobTracker.
func (e *Exclusions) BeginPlan(plan *ninjabuild.Plan) (err error) {
	if e.roots, err = ninjabuild.FindRoots(plan.Directory, plan.Graph, e.workspaces, !plan.IsRegeneration); err != nil {
		return &client.ProgramError{Err: err}
	}
	if e.tracker == nil {
		e.tracker = exclusion.NewTracker(plan.Directory, plan.Graph.Files[0])
	}
	userfiles.ReadRules(e.tracker, e.roots, listCommandWords(plan, e.options.Env))
	// The graph also has the inputs in the depfiles of earlier builds.
	e.tracker.ReadInputRules(ninja.ListPaths(plan.Graph.Nodes))
	e.hasExclusions = e.tracker.HasExclusions()
	return nil
}

// BeginJob implements ninjabuild.JobTracker.
func (e *Exclusions) BeginJob(job *ninjabuild.Job) (observer intercept.Handler, endJob func(), err error) {
	if !e.hasExclusions && !e.tracker.HasRules() {
		return job.Observer, func() {}, nil
	}
	return e.tracker.BeginCommand(describeCommand(job))
}

// HandleDiscoveredInputs implements ninjabuild.JobTracker. Nothing else shows the headers of a compilation on this machine.
func (e *Exclusions) HandleDiscoveredInputs(paths []string) { e.tracker.ReadInputRules(paths) }

// Close releases the tracker.
func (e *Exclusions) Close() {
	if e.tracker != nil {
		e.tracker.AcceptLog()
		e.tracker.Close()
	}
}

func describeCommand(job *ninjabuild.Job) exclusion.Command {
	return exclusion.Command{Inputs: job.Inputs, Outputs: job.Outputs, Observer: job.Observer, AllowsObserver: !job.UsesConsole}
}

// listCommandWords returns the argument of userfiles.ReadRules for the commands that may run in plan or after it.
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
			commandclassifier.VisitScriptWords(edge.GetVariable(name), plan.Environment, addWord)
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
