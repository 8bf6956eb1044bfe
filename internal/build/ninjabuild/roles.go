package ninjabuild

import (
	"context"
	"path"
	"slices"

	"allstop/internal/base/filetree"
	"allstop/internal/build/commandclassifier"
	"allstop/internal/build/projectroots"
	"allstop/internal/language/ninja"
)

// FindRoots returns the result of projectroots.FindRoots for the inputs of graph. It leaves out a missing workspace unless
// requiresWorkspaces is set, because the regeneration of the manifest may create one.
func FindRoots(buildDirectory string, graph *ninja.Graph, workspaces []string, requiresWorkspaces bool) ([]string, error) {
	// The value is true for the directory of an explicit input that no edge generates.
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
	return projectroots.FindRoots(buildDirectory, directories, slices.DeleteFunc(slices.Clone(workspaces), func(name string) bool {
		_, err := filetree.ResolveRealPath(name)
		return err != nil && !requiresWorkspaces
	}))
}

func (b *build) createClassifier() (*commandclassifier.Classifier, error) {
	roots, err := FindRoots(b.files.path, b.graph, b.Workspaces, false)
	if err != nil {
		return nil, err
	}
	patterns, err := projectroots.ReadPatterns(roots)
	if err != nil {
		return nil, err
	}
	return commandclassifier.NewClassifier(commandclassifier.Config{Directory: b.files.path, Environment: b.environment, Patterns: append(patterns, b.RemotePatterns...)})
}

// findRole is commandclassifier.FindRole for the present command of edge, with or without a pool.
func (b *build) findRole(edge *ninja.Edge) (role commandclassifier.Role, text string, err error) {
	if edge.UsesConsole() || edge.HasVariable("generator") {
		return commandclassifier.RoleScript, "", nil
	}
	if b.classifier == nil {
		if b.classifier, err = b.createClassifier(); err != nil {
			return commandclassifier.RoleScript, "", err
		}
	}
	role, text = b.classifier.FindRole(edge.GetVariable("command"))
	return role, text, nil
}

// prepareLocalCommand sets Job.Argv and Job.Observer of t.
func (r *scheduler) prepareLocalCommand(t *task) error {
	run := t.run
	role, text, err := r.findRole(t.Edge)
	run.job.Argv, run.isScript = []string{"/bin/sh", "-c", run.job.Command}, role == commandclassifier.RoleScript
	if run.isScript {
		r.beginScript(run)
	}
	if run.isScript {
		return err
	}
	// The hits of a compiler cache hide what the compiler reads. It is kept if the depfile is all that earlier runs have shown.
	if role != commandclassifier.RoleCachedCompilation || run.job.Depfile == "" || r.state.runs[t.GetName()].GetIsObserved() {
		run.job.Argv[2] = text
	}
	if caches := r.classifier.FindCaches(run.job.Argv[2]); caches == nil {
		run.job.Observer = newRecorder()
	} else if !caches.HasServer {
		run.job.Observer = &cacheRecorder{newRecorder(), caches}
	}
	return nil
}

// canObserveCommands tries a command, since a tracer of this process or a sandbox may prevent that.
func (b *build) canObserveCommands() bool {
	if b.canObserve == nil {
		ctx, executor, observer := context.Background(), &LocalExecutor{}, newRecorder()
		if executor.BeginPlan(ctx, &Plan{Directory: b.files.path}) == nil {
			// After an error, observer has no path.
			_, _ = executor.RunJob(ctx, &Job{Edge: b.graph.Edges[0], Argv: []string{"/bin/sh", "-c", ":"}, Observer: observer})
			_ = executor.EndPlan(ctx, nil)
		}
		b.canObserve = new(observer.fillResult(&Result{}))
	}
	return *b.canObserve
}
