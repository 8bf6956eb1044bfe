package ninjabuild

import (
	"cmp"
	"os"
	"slices"
	"unicode/utf8"

	"allstop/internal/ninja"
	"allstop/internal/pb"
)

// plan is what main in ninja.star needs to order the edges. Its lists are parallel to the steps of the round.
type plan struct {
	Names        []string                   `json:"names"`
	Reasons      []string                   `json:"reasons"`
	HasCommand   []bool                     `json:"has_command"`
	Dependencies map[dependencyKind][][]int `json:"dependencies"`
	// PoolIndexes index PoolDepths.
	PoolIndexes []int `json:"pool_indexes"`
	PoolDepths  []int `json:"pool_depths"`
	// RestatOutputs holds the absolute outputs of the edges with restat.
	RestatOutputs map[int][]string `json:"restat_outputs"`
	// Dyndeps holds the dyndep files to load, by their producer.
	Dyndeps map[int][]plannedDyndep `json:"dyndeps"`
	// Producers holds the edge of each output that a dyndep file may name and that is not up to date, or -1 if it is not in the plan.
	Producers map[string]int `json:"producers"`
}

type plannedDyndep struct {
	File string `json:"file"`
	Path string `json:"path"`
	// Edges lists the planned edges that name the file. Outputs begins with theirs.
	Edges   []int      `json:"edges"`
	Outputs [][]string `json:"outputs"`
}

// plannedEdge is what run_edge in ninja.star needs.
type plannedEdge struct {
	Rule            string   `json:"rule"`
	Command         string   `json:"command"`
	Description     string   `json:"description"`
	Inputs          []string `json:"inputs"`
	ImplicitInputs  []string `json:"implicit_inputs"`
	OrderOnlyInputs []string `json:"order_only_inputs"`
	Outputs         []string `json:"outputs"`
	IncludePrefix   string   `json:"include_prefix"`
	IsCacheable     bool     `json:"is_cacheable"`
	// The remaining paths are absolute. A cached result that does not create ExpectedPath is not used.
	ResponseFile string   `json:"response_file"`
	HiddenPaths  []string `json:"hidden_paths"`
	// TemporaryDepfile is one that Ninja would delete. The accesses of the command make it redundant.
	TemporaryDepfile string `json:"temporary_depfile"`
	ExpectedPath     string `json:"expected_path"`
}

// estimateDuration returns milliseconds. Before its first run, an edge is judged by the size of its first input.
func (p *planner) estimateDuration(s *step) int64 {
	const startMs, bytesPerMs = 100, 100
	if !s.hasCommand() {
		return 0
	}
	if duration := p.state.Records[s.GetName()].GetDurationMs(); duration > 0 {
		return int64(duration)
	}
	if len(s.Inputs) > 0 {
		if info, err := os.Stat(p.getFile(s.Inputs[0]).Path); err == nil {
			return startMs + info.Size()/bytesPerMs
		}
	}
	return startMs
}

// sortByCriticalPath takes steps in which each follows its dependencies, and puts those first that have the longest way to the end.
func (p *planner) sortByCriticalPath(steps []*step) {
	remainingMs := make([]int64, len(p.steps))
	for _, s := range slices.Backward(steps) {
		remainingMs[s.Index] += p.estimateDuration(s)
		for _, d := range s.dependencies {
			remainingMs[d.producer.Index] = max(remainingMs[d.producer.Index], remainingMs[s.Index])
		}
	}
	slices.SortStableFunc(steps, func(a, b *step) int { return cmp.Compare(remainingMs[b.Index], remainingMs[a.Index]) })
}

func (p *planner) newPlan(steps []*step, indexes map[*ninja.Edge]int) *plan {
	result := &plan{
		Dependencies: map[dependencyKind][][]int{}, PoolDepths: []int{0}, RestatOutputs: map[int][]string{},
		Dyndeps: map[int][]plannedDyndep{}, Producers: map[string]int{},
	}
	poolIndexes := map[*ninja.Pool]int{nil: 0}
	for index, s := range steps {
		if _, found := poolIndexes[s.Pool]; !found {
			poolIndexes[s.Pool], result.PoolDepths = len(result.PoolDepths), append(result.PoolDepths, s.Pool.Depth)
		}
		result.Names, result.Reasons = append(result.Names, s.GetName()), append(result.Reasons, s.reason)
		result.HasCommand, result.PoolIndexes = append(result.HasCommand, s.hasCommand()), append(result.PoolIndexes, poolIndexes[s.Pool])
		for _, kind := range []dependencyKind{dependsOnOrder, dependsOnOutput, dependsOnRun} {
			producers := []int{}
			for _, d := range s.dependencies {
				if d.kind == kind {
					producers = append(producers, indexes[d.producer.Edge])
				}
			}
			slices.Sort(producers)
			result.Dependencies[kind] = append(result.Dependencies[kind], slices.Compact(producers))
		}
		if s.hasCommand() && s.HasVariable("restat") {
			result.RestatOutputs[index] = p.listAbsolutePaths(slices.DeleteFunc(slices.Clone(s.Outputs), func(output *ninja.Node) bool {
				return getDependencyKind(output) != dependsOnOutput
			}))
		}
	}
	p.planDyndeps(result, indexes)
	return result
}

func (p *planner) planDyndeps(result *plan, indexes map[*ninja.Edge]int) {
	for file, users := range p.dyndepUsers {
		dyndep := plannedDyndep{File: file.Path, Path: p.getFile(file).Path}
		var otherOutputs [][]string
		for _, user := range users {
			if index, isPlanned := indexes[user]; isPlanned {
				dyndep.Edges, dyndep.Outputs = append(dyndep.Edges, index), append(dyndep.Outputs, ninja.ListPaths(user.Outputs))
			} else {
				otherOutputs = append(otherOutputs, ninja.ListPaths(user.Outputs))
			}
		}
		if dyndep.Outputs = append(dyndep.Outputs, otherOutputs...); dyndep.Edges != nil {
			result.Dyndeps[indexes[file.Producer]] = append(result.Dyndeps[indexes[file.Producer]], dyndep)
		}
	}
	if len(result.Dyndeps) == 0 {
		return
	}
	for _, node := range p.graph.Nodes {
		if index, isPlanned := indexes[node.Producer]; isPlanned {
			result.Producers[node.Path] = index
		} else if node.Producer != nil && (p.steps[node.Producer.Index] == nil || p.steps[node.Producer.Index].isPending()) {
			result.Producers[node.Path] = -1
		}
	}
}

// newPlannedEdge returns nil for a step without a command.
func (p *planner) newPlannedEdge(s *step) (*plannedEdge, error) {
	if !s.hasCommand() {
		return nil, nil
	}
	edge := &plannedEdge{
		Rule: s.Rule.Name, Command: s.GetVariable("command"), Description: p.describeEdge(s.Edge), IsCacheable: !s.isVolatile,
		Inputs: ninja.ListPaths(s.Inputs), ImplicitInputs: ninja.ListPaths(s.ImplicitInputs), OrderOnlyInputs: ninja.ListPaths(s.OrderOnlyInputs),
		Outputs: ninja.ListPaths(s.Outputs), ResponseFile: p.resolveVariable(s.Edge, "rspfile"),
		HiddenPaths: []string{},
	}
	if !utf8.ValidString(edge.Command + p.getFile(s.Outputs[0]).Path) {
		return nil, s.NewError("a command or path that is not valid UTF-8 is not supported")
	}
	if s.HasVariable("deps") {
		edge.TemporaryDepfile = p.resolveVariable(s.Edge, "depfile")
	}
	if s.GetVariable("deps") == "msvc" {
		edge.IncludePrefix = cmp.Or(s.GetVariable("msvc_deps_prefix"), "Note: including file: ")
	}
	if depfile := p.resolveVariable(s.Edge, "depfile"); depfile != "" && !keepsOutputs(s) {
		edge.HiddenPaths = append(edge.HiddenPaths, depfile)
	}
	for _, output := range s.Outputs {
		if file := p.getFile(output); file.Kind == kindMissing || !keepsOutputs(s) && file.Kind != kindDirectory {
			edge.ExpectedPath = cmp.Or(edge.ExpectedPath, file.Path)
			if file.Kind != kindMissing {
				edge.HiddenPaths = append(edge.HiddenPaths, file.Path)
			}
		}
	}
	return edge, nil
}

// addTargets lets debuggers show the threads of program as steps.
func (p *planner) addTargets(program *pb.Program, steps []*step, indexes map[*ninja.Edge]int) {
	program.TargetMap = &pb.TargetMap{Directory: p.state.directory, EntryFunction: "run_edge"}
	ruleNumbers := map[*ninja.Rule]uint32{}
	for _, s := range steps {
		target := &pb.Target{EndLine: uint32(s.EndLine), OtherOutputs: ninja.ListPaths(s.Outputs[1:])}
		for parent := s.parent; parent != nil && parent.isComplete && target.Parent == 0; parent = parent.parent {
			if index, isPlanned := indexes[parent.Edge]; isPlanned {
				target.Parent = uint32(index + 1)
			}
		}
		if rule := s.Rule; s.hasCommand() {
			if ruleNumbers[rule] == 0 {
				program.TargetMap.Rules = append(program.TargetMap.Rules, &pb.Rule{Name: rule.Name, File: rule.File, Line: uint32(rule.Line), EndLine: uint32(rule.EndLine)})
				ruleNumbers[rule] = uint32(len(program.TargetMap.Rules))
			}
			target.Rule = ruleNumbers[rule]
		}
		program.TargetMap.Targets = append(program.TargetMap.Targets, target)
		program.Functions = append(program.Functions, &pb.Function{Name: s.GetName(), File: s.File, Line: uint32(s.Line)})
	}
}
