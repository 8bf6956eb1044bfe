package exclusion

import (
	"math"
	"os"
	"path"
	"slices"

	"allstop/internal/base/filestamp"
	"allstop/internal/language/ninja"
)

// outputAudit judges the outputs that no Tracker has seen being built, such as those of Ninja itself.
type outputAudit struct {
	*taintSet
	walk *walk
	deps *ninja.DepsLog
	// undecided maps the path of each such file to its node, which is nil if the manifest does not name it.
	undecided map[string]*ninja.Node
	// inputTimes caches readInputTime.
	inputTimes map[string]int64
	generator  *ninja.Edge
}

// findUnobservedOutputs covers the outputs in the manifest and in Ninja's log, which also has those of dyndep files and earlier manifests.
func (s *taintSet) findUnobservedOutputs(manifest string) {
	a := &outputAudit{taintSet: s, walk: s.rules.newWalk(), undecided: map[string]*ninja.Node{}, inputTimes: map[string]int64{}}
	graph, err := ninja.ParseManifest(manifest, a.readText)
	if err != nil {
		graph, _ = ninja.ParseManifest(manifest, func(string) (string, error) { return "", nil }) // An empty manifest is valid.
	}
	// An absent log is empty, and the parsers return the entries before any damage.
	logText, _ := a.readText(path.Join(graph.LogDirectory, ".ninja_log"))
	depsText, _ := a.readText(path.Join(graph.LogDirectory, ".ninja_deps"))
	log, _, _ := ninja.ParseBuildLog(logText)
	a.deps, _, _ = ninja.ParseDepsLog([]byte(depsText))
	for _, edge := range graph.Edges {
		for index := 0; index < len(edge.Outputs) && !edge.IsPhony(); index++ {
			log.Entries[edge.Outputs[index].Path] = ninja.LogEntry{}
		}
	}
	if node := graph.FindNode(manifest); node != nil {
		a.generator = node.Producer
	}
	for output := range log.Entries {
		a.walk.visitOutput(s.record.directory, output, func(name string, stamp filestamp.Stamp) {
			if !s.isObserved(name, stamp) && !s.isWithheld(a.walk, name) {
				a.undecided[name] = graph.FindNode(output)
			}
		})
	}
	for name := range a.undecided {
		a.judgeOutput(name)
	}
}

func (a *outputAudit) readText(name string) (string, error) {
	content, err := os.ReadFile(ninja.ResolvePath(a.record.directory, name))
	return string(content), err
}

func (a *outputAudit) judgeOutput(name string) {
	node, isUndecided := a.undecided[name]
	if delete(a.undecided, name); !isUndecided {
		return
	}
	stamp, inputs := filestamp.ReadStamp(name), a.listInputs(node)
	// A depfile says nothing about the earlier content of an input that has changed since.
	if len(inputs) > 0 && !slices.ContainsFunc(inputs, func(input string) bool { return a.readInputTime(input) > stamp.ModifiedNs }) || a.isReleased(name) {
		return
	}
	a.isUnobserved[name] = true
	// The first run of a generator is never observed, and each later one compares its outputs. A watch would taint all that it configures.
	if node == nil || node.Producer == nil || node.Producer != a.generator {
		a.watchFile(name, stamp)
	}
}

// listInputs returns the declared and discovered inputs of the output at node, or nil without a depfile of its present content.
func (a *outputAudit) listInputs(node *ninja.Node) (inputs []string) {
	if node == nil || node.Producer == nil {
		return nil
	}
	edge := node.Producer
	if deps := a.deps.FindRecord(node.Path); deps != nil && deps.GetTime() == filestamp.ReadStamp(ninja.ResolvePath(a.record.directory, node.Path)).ModifiedNs {
		for id := range deps.ListInputs() {
			inputs = append(inputs, a.deps.Paths[id])
		}
	} else if text, err := a.readText(edge.GetPathVariable("depfile")); err == nil && !edge.HasVariable("deps") {
		if depfile, err := ninja.ParseDepfile("", text); err == nil {
			inputs = depfile.Inputs
		}
	}
	if len(inputs) == 0 {
		return nil
	}
	for _, input := range slices.Concat(edge.Inputs, edge.ImplicitInputs) {
		if filestamp.ReadStamp(ninja.ResolvePath(a.record.directory, input.Path)).Exists() {
			inputs = append(inputs, input.Path)
		}
	}
	return inputs
}

// readInputTime returns the modification time of input, or the largest time if it is absent or withheld.
func (a *outputAudit) readInputTime(input string) int64 {
	timeNs, isKnown := a.inputTimes[input]
	if !isKnown {
		name := a.walk.resolvePath(a.record.directory, input)
		a.judgeOutput(name)
		stamp := filestamp.ReadStamp(name)
		if timeNs = stamp.ModifiedNs; !stamp.Exists() || a.isWithheld(a.walk, name) {
			timeNs = math.MaxInt64
		}
		a.inputTimes[input] = timeNs
	}
	return timeNs
}
