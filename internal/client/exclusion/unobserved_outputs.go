package exclusion

import (
	"maps"
	"math"
	"path"
	"slices"

	"allstop/internal/base/filestamp"
	"allstop/internal/language/ninja"
)

// outputAudit judges the commands that no Tracker has seen, such as those of Ninja itself, and their outputs.
type outputAudit struct {
	*taintSet
	ninjaFiles
	walk      *walk
	graph     *ninja.Graph
	log       *ninja.BuildLog
	deps      *ninja.DepsLog
	generator *ninja.Edge
	// outputs maps the path of each such file to its node, which is nil if the manifest does not name it.
	outputs map[string]*ninja.Node
	// isCleared has the verdicts on outputs, and inputTimes caches readInputTime. Both are valid until newPeriods changes.
	isCleared  map[string]bool
	inputTimes map[string]int64

	// knownRuns is the set of the entries of kindLogged. All other runs have begun after earliestNs.
	knownRuns  map[entry]bool
	earliestNs int64
	runs       []loggedRun
	// newPeriods cover the runs whose indexes are in isDated, and the configuration if hasTaintedConfiguration is set.
	newPeriods              periodList
	isDated                 map[int]bool
	hasTaintedConfiguration bool
}

// auditUnobservedRuns covers the outputs in the manifest and in Ninja's log, which also has those of dyndep files and earlier manifests.
func (s *taintSet) auditUnobservedRuns(h *history) {
	earliestNs := max(h.auditedNs, readBirthNs(h.directory))
	a := &outputAudit{taintSet: s, walk: s.rules.newWalk(), outputs: map[string]*ninja.Node{}, knownRuns: h.knownRuns, earliestNs: earliestNs, isDated: map[int]bool{}}
	a.directory, a.manifestPath = h.directory, a.walk.resolvePath(h.directory, h.manifest)
	a.readOutputs(h.manifest)
	// A new period can taint an input of another output.
	for hasNewPeriod := true; hasNewPeriod; hasNewPeriod = a.addRunPeriods() {
		a.isCleared, a.inputTimes = map[string]bool{}, map[string]int64{}
		for name := range a.outputs {
			a.judgeOutput(name)
		}
	}
	for name, isCleared := range a.isCleared {
		if stamp := filestamp.ReadStamp(name); isCleared {
			s.setFile(entry{kindBuilt, getVersion(stamp), name})
		} else if !s.isReleased(name) {
			s.markUnobserved(name, stamp)
		}
	}
	for _, period := range a.newPeriods {
		s.addPeriod(period)
	}
	if a.hasTaintedConfiguration {
		// A generator may write further files after the manifest.
		a.walk.walkTree(a.directory, false, func(name string) {
			if stamp := filestamp.ReadStamp(name); stamp.IsRegular() && stamp.ChangedNs >= earliestNs && !s.isObserved(name, stamp) && !s.watches.isClientFile(name) {
				s.setFile(entry{kind: kindTainted, path: name})
			}
		})
	}
	if len(a.newPeriods) > 0 || a.hasTaintedConfiguration {
		s.judgeAllFiles()
	}
	if len(h.invocations) == 0 && len(a.graph.Edges) == 0 {
		// Without kindInvocation, an audit has covered only the outputs of Ninja.
		a.earliestNs = 0
	}
	if a.withholdUnaccountedFiles(); h.directory == s.record.directory {
		s.ownLog = &a.ninjaFiles
		s.acceptRuns()
	}
}

func (a *outputAudit) readOutputs(manifest string) {
	graph, err := ninja.ParseManifest(manifest, a.readText)
	if err != nil {
		graph, _ = ninja.ParseManifest(manifest, func(string) (string, error) { return "", nil }) // An empty manifest is valid.
	}
	a.graph = graph
	// An absent log is empty, and the parsers return the entries before any damage.
	a.logPath = ninja.ResolvePath(a.directory, path.Join(graph.LogDirectory, ".ninja_log"))
	logText, _ := a.readText(a.logPath)
	depsText, _ := a.readText(path.Join(graph.LogDirectory, ".ninja_deps"))
	a.log, _, _ = ninja.ParseBuildLog(logText)
	a.deps, _, _ = ninja.ParseDepsLog([]byte(depsText))
	a.runs = parseRuns(logText)
	outputs := maps.Clone(a.log.Entries)
	for _, edge := range graph.Edges {
		for index := 0; index < len(edge.Outputs) && !edge.IsPhony(); index++ {
			outputs[edge.Outputs[index].Path] = ninja.LogEntry{}
		}
	}
	if node := graph.FindNode(manifest); node != nil {
		a.generator = node.Producer
	}
	for output := range outputs {
		a.walk.visitOutput(a.directory, output, func(name string, stamp filestamp.Stamp) {
			if !a.isObserved(name, stamp) && !a.isWithheld(a.walk, name) {
				a.outputs[name] = graph.FindNode(output)
			}
		})
	}
}

// judgeOutput returns whether name, which is one of a.outputs, derives from no withheld file.
func (a *outputAudit) judgeOutput(name string) (isCleared bool) {
	if isCleared, isKnown := a.isCleared[name]; isKnown {
		return isCleared
	}
	// A cycle ends at this entry.
	a.isCleared[name] = false
	if node := a.outputs[name]; node != nil && node.Producer != nil && node.Producer == a.generator {
		// The declared inputs of the manifest count as the depfile of its generator.
		a.isCleared[name] = !a.hasWithheldGeneratorInput()
	} else {
		// A depfile says nothing about the earlier content of an input that has changed since.
		stamp, inputs := filestamp.ReadStamp(name), a.listInputs(node)
		a.isCleared[name] = len(inputs) > 0 && !slices.ContainsFunc(inputs, func(input string) bool { return a.readInputTime(input) > stamp.ModifiedNs })
	}
	return a.isCleared[name]
}

func (a *outputAudit) hasWithheldGeneratorInput() bool {
	inputs := a.listInputs(a.generator.Outputs[0])
	for _, input := range slices.Concat(a.generator.Inputs, a.generator.ImplicitInputs) {
		inputs = append(inputs, input.Path)
	}
	return slices.ContainsFunc(inputs, func(input string) bool { return a.isWithheldInput(a.walk.resolvePath(a.directory, input)) })
}

func (a *outputAudit) isWithheldInput(name string) bool {
	if _, isOutput := a.outputs[name]; isOutput {
		return !a.judgeOutput(name) && !a.isReleased(name)
	}
	stamp := filestamp.ReadStamp(name)
	return a.isWithheld(a.walk, name) || stamp.IsRegular() && a.newPeriods.containsChange(stamp) && !a.isObserved(name, stamp) && !a.isReleased(name)
}

// listInputs returns the declared and discovered inputs of the output at node, or nil without a depfile of its present content.
func (a *outputAudit) listInputs(node *ninja.Node) (inputs []string) {
	if node == nil || node.Producer == nil {
		return nil
	}
	edge := node.Producer
	if deps := a.deps.FindRecord(node.Path); deps != nil && deps.GetTime() == filestamp.ReadStamp(ninja.ResolvePath(a.directory, node.Path)).ModifiedNs {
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
		if filestamp.ReadStamp(ninja.ResolvePath(a.directory, input.Path)).Exists() {
			inputs = append(inputs, input.Path)
		}
	}
	return inputs
}

// readInputTime returns the modification time of input, or the largest time if it is absent or withheld.
func (a *outputAudit) readInputTime(input string) int64 {
	timeNs, isKnown := a.inputTimes[input]
	if !isKnown {
		name := a.walk.resolvePath(a.directory, input)
		stamp := filestamp.ReadStamp(name)
		if timeNs = stamp.ModifiedNs; !stamp.Exists() || a.isWithheldInput(name) {
			timeNs = math.MaxInt64
		}
		a.inputTimes[input] = timeNs
	}
	return timeNs
}
