package ninjabuild

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"allstop/internal/language/ninja"
)

type nodeState struct {
	status fileStatus
	// time is that of status or, for the missing output of a phony edge, that of its newest input.
	time int64
	// hasStatus may be set ahead of isExamined, which is set once the scan depends on status.
	hasStatus, isExamined bool
	// isDirty is set for a source that is missing, and for an output that is or was out of date.
	isDirty bool
}

type visitMark uint8

const (
	markUnvisited visitMark = iota
	markActive
	markVisited
)

// edgeHistory is what the logs say about an edge that is not phony.
type edgeHistory struct {
	// firstEntry is that of the first output, if isLogged is set.
	firstEntry            ninja.LogEntry
	isLogged, usesDepsLog bool
	// commandHash is that of the present command.
	commandHash uint64
	// depsTime and loggedInputs are the record in .ninja_deps. loggedInputs is nil without one.
	depsTime     int64
	loggedInputs []*ninja.Node
}

type edgeState struct {
	mark visitMark
	// isPending is set while the edge, or one that it needs, has yet to run.
	isPending bool
	// lacksDeps is set if the discovered inputs are unknown, so that only a run makes the edge up to date.
	hasLoadedDeps, lacksDeps bool
	history                  edgeHistory
	reason                   string
	discovered               []*ninja.Node
	// task is set for an edge of the plan.
	task *task
}

// scan applies Ninja's rule for what is out of date to the files as they were when it examined them, and holds the resulting plan.
type scan struct {
	*build
	// nodes and edges are parallel to those of the graph. Use getNode, because discovered inputs add nodes.
	nodes []nodeState
	edges []edgeState
	// stack has the outputs of the edges that are being visited.
	stack []*ninja.Node
	// validations have yet to be added as targets.
	validations []*ninja.Node
	// explanations are those that belong to no edge.
	explanations []string
	// sources has the files other than nodes on which the result depends.
	sources observations
	// isIncomplete is set if the result depends on more than a snapshot would have.
	isIncomplete bool
	// roleErr is an error of findRole.
	roleErr error
	// versions is parallel to a prefix of state.versions.
	versions []versionState
	// searchedFiles is keyed by the last element of the path.
	searchedFiles map[string][]searchedFile
	planState
}

// newScan examines all files and looks up all edges in parallel, which is faster than doing so for the needed ones in sequence.
func (b *build) newScan() *scan {
	b.logs.addDepsNodes(b.graph)
	s := &scan{build: b, nodes: make([]nodeState, len(b.graph.Nodes)), edges: make([]edgeState, len(b.graph.Edges))}
	for index, status := range b.files.statNodes(b.graph.Nodes) {
		s.nodes[index].status, s.nodes[index].hasStatus = status, true
	}
	forEachChunk(len(s.edges), func(start, end int) {
		for _, edge := range b.graph.Edges[start:end] {
			if !edge.IsPhony() {
				s.loadHistory(edge, &s.edges[edge.Index].history)
			}
		}
	})
	return s
}

// getNode returns a pointer that is valid until the graph gets another node.
func (s *scan) getNode(node *ninja.Node) *nodeState {
	if node.Index >= len(s.nodes) {
		s.nodes = append(s.nodes, make([]nodeState, len(s.graph.Nodes)-len(s.nodes))...)
	}
	return &s.nodes[node.Index]
}

func (s *scan) loadHistory(edge *ninja.Edge, history *edgeHistory) {
	if history.firstEntry, history.isLogged = s.logs.build.Entries[edge.GetName()]; history.isLogged {
		history.commandHash = ninja.HashCommand(edge, s.logs.build.Version)
	}
	if history.usesDepsLog = edge.HasVariable("deps"); !history.usesDepsLog {
		return
	}
	if record := s.logs.deps.FindRecord(edge.GetName()); record != nil {
		history.depsTime, history.loggedInputs = record.GetTime(), make([]*ninja.Node, 0, record.CountInputs())
		for id := range record.ListInputs() {
			history.loggedInputs = append(history.loggedInputs, s.logs.depsNodes[id])
		}
	}
}

func (s *scan) examineNode(node *ninja.Node) (*nodeState, error) {
	state := s.getNode(node)
	if state.isExamined {
		return state, nil
	}
	if !state.hasStatus || s.hasBegun {
		state.status = s.files.statFile(node.Path)
	}
	state.time, state.hasStatus, state.isExamined = state.status.time, true, true
	state.isDirty = node.Producer == nil && !state.status.exists()
	if state.status.errno != 0 {
		return state, fmt.Errorf("stat(%s): %w", node.Path, syscall.Errno(state.status.errno))
	}
	return state, nil
}

// listInputs returns the inputs of edge. Only the last list is order-only.
func (s *scan) listInputs(edge *ninja.Edge) [4][]*ninja.Node {
	return [4][]*ninja.Node{edge.Inputs, edge.ImplicitInputs, s.edges[edge.Index].discovered, edge.OrderOnlyInputs}
}

const orderOnlyIndex = 3

// visitNode decides whether node and all that it needs are out of date.
func (s *scan) visitNode(node *ninja.Node) error {
	if node.Producer == nil {
		_, err := s.examineNode(node)
		return err
	}
	state := &s.edges[node.Producer.Index]
	switch state.mark {
	case markVisited:
		return nil
	case markActive:
		start := slices.IndexFunc(s.stack, func(other *ninja.Node) bool { return other.Producer == node.Producer })
		cycle := slices.Concat([]*ninja.Node{node}, s.stack[start+1:], []*ninja.Node{node})
		return s.newEdgeError(node.Producer, "dependency cycle: %s", strings.Join(ninja.ListPaths(cycle), " -> "))
	case markUnvisited:
	}
	state.mark, s.stack = markActive, append(s.stack, node)
	err := s.visitEdge(node.Producer, state)
	state.mark, s.stack = markVisited, s.stack[:len(s.stack)-1]
	return err
}

func (s *scan) visitEdge(edge *ninja.Edge, state *edgeState) error {
	if err := s.visitDyndep(edge); err != nil {
		return err
	}
	for _, output := range edge.Outputs {
		if _, err := s.examineNode(output); err != nil {
			return err
		}
	}
	if !state.hasLoadedDeps {
		reason, err := s.loadDiscoveredInputs(edge, state)
		if state.hasLoadedDeps, state.lacksDeps, state.reason = true, reason != "", reason; err != nil {
			return err
		}
	}
	for _, validation := range edge.Validations {
		if validation.Producer != nil {
			s.validations = append(s.validations, validation)
		}
	}
	var dirtyInput *ninja.Node
	inputCount := 0
	for listIndex, inputs := range s.listInputs(edge) {
		inputCount += len(inputs)
		for _, input := range inputs {
			// Most inputs are headers that another edge has examined.
			if input.Producer != nil || !s.getNode(input).isExamined {
				if err := s.visitNode(input); err != nil {
					return err
				}
			}
			state.isPending = state.isPending || input.Producer != nil && s.edges[input.Producer.Index].isPending
			if dirtyInput == nil && listIndex != orderOnlyIndex && s.nodes[input.Index].isDirty {
				dirtyInput = input
			}
		}
	}
	switch {
	case state.reason != "":
	case dirtyInput != nil:
		state.reason = dirtyInput.Path + " is dirty"
	default:
		state.reason = s.findOutputReason(edge)
	}
	if state.reason != "" {
		for _, output := range edge.Outputs {
			s.getNode(output).isDirty = true
		}
		// A phony edge without inputs makes others out of date, but has nothing to wait for.
		state.isPending = state.isPending || !edge.IsPhony() || inputCount > 0
	}
	return nil
}

// visitDyndep loads the dyndep file of edge unless that has yet to be built, in which case the scheduler loads it.
func (s *scan) visitDyndep(edge *ninja.Edge) error {
	if edge.Dyndep == nil || s.dyndepUsers[edge.Dyndep] == nil {
		return nil
	}
	if err := s.visitNode(edge.Dyndep); err != nil {
		return err
	}
	if producer := edge.Dyndep.Producer; producer != nil && s.edges[producer.Index].isPending {
		return nil
	}
	_, err := s.applyDyndeps(edge.Dyndep)
	return err
}

func (s *scan) applyDyndeps(file *ninja.Node) ([]*ninja.Edge, error) {
	if s.Explains {
		s.explanations = append(s.explanations, fmt.Sprintf("loading dyndep file '%s'", file.Path))
	}
	return s.loadDyndeps(file)
}

func (s *scan) takeExplanations() (explanations []string) {
	explanations, s.explanations = s.explanations, nil
	return explanations
}

// loadDiscoveredInputs returns a reason if they are unknown.
func (s *scan) loadDiscoveredInputs(edge *ninja.Edge, state *edgeState) (reason string, err error) {
	if edge.IsPhony() {
		return "", nil
	}
	history := &state.history
	if !history.usesDepsLog {
		if file := edge.GetPathVariable("depfile"); file != "" {
			return s.loadDepfile(edge, state, file)
		}
		return "", nil
	}
	if history.loggedInputs == nil {
		return "deps for '" + edge.GetName() + "' are missing", nil
	}
	if outputTime := s.getNode(edge.Outputs[0]).time; outputTime > history.depsTime {
		return fmt.Sprintf("stored deps info out of date for '%s' (%d vs %d)", edge.GetName(), history.depsTime, outputTime), nil
	}
	state.discovered = history.loggedInputs
	return "", nil
}

func (s *scan) loadDepfile(edge *ninja.Edge, state *edgeState, file string) (reason string, err error) {
	text, err := s.files.readText(file, &s.sources)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	} else if text == "" {
		return "depfile '" + file + "' is missing", nil
	}
	depfile, err := ninja.ParseDepfile(file, text)
	switch {
	case err != nil:
		return "", err
	case len(depfile.Outputs) == 0:
		return "", fmt.Errorf("%s: no outputs declared", file)
	case depfile.Outputs[0] != edge.GetName():
		return fmt.Sprintf("expected depfile '%s' to mention '%s', got '%s'", file, edge.GetName(), depfile.Outputs[0]), nil
	}
	for _, output := range depfile.Outputs {
		if node := s.graph.FindNode(output); node == nil || node.Producer != edge {
			return "", fmt.Errorf("%s: depfile mentions '%s' as an output, but no such output was declared", file, output)
		}
	}
	state.discovered = s.graph.AddNodes(depfile.Inputs)
	return "", nil
}

// findNewestInput leaves out order-only inputs. It returns nil and 0 if there is no other.
func (s *scan) findNewestInput(edge *ninja.Edge) (newest *ninja.Node, timeNs int64) {
	lists := s.listInputs(edge)
	for _, inputs := range lists[:orderOnlyIndex] {
		for _, input := range inputs {
			if inputTime := s.nodes[input.Index].time; inputTime > timeNs {
				newest, timeNs = input, inputTime
			}
		}
	}
	return newest, timeNs
}

// findOutputReason returns why edge is out of date although none of its inputs is, or "".
func (s *scan) findOutputReason(edge *ninja.Edge) string {
	newest, inputTime := s.findNewestInput(edge)
	if edge.IsPhony() {
		for _, output := range edge.Outputs {
			if state := s.getNode(output); state.status.exists() {
				continue
			} else if state.time = inputTime; len(edge.Inputs)+len(edge.ImplicitInputs)+len(edge.OrderOnlyInputs) == 0 {
				return "output " + output.Path + " of phony edge with no inputs doesn't exist"
			}
		}
		return ""
	}
	isGenerator, history := edge.HasVariable("generator"), &s.edges[edge.Index].history
	for index, output := range edge.Outputs {
		outputTime, entry, isLogged := s.getNode(output).time, history.firstEntry, history.isLogged
		if index > 0 {
			entry, isLogged = s.logs.build.Entries[output.Path]
		}
		switch {
		case outputTime == 0:
			return "output " + output.Path + " doesn't exist"
		// An edge with restat may leave an output older than its inputs, so only its logged time counts.
		case outputTime < inputTime && (!isLogged || !edge.IsRestat()):
			return fmt.Sprintf("output %s older than most recent input %s (%d vs %d)", output.Path, newest.Path, outputTime, inputTime)
		case !isLogged && !isGenerator:
			return "command line not found in log for " + output.Path
		case !isGenerator && entry.CommandHash != history.commandHash:
			return "command line changed for " + output.Path
		case isLogged && entry.TimeNs < inputTime:
			return fmt.Sprintf("recorded mtime of %s older than most recent input %s (%d vs %d)", output.Path, newest.Path, entry.TimeNs, inputTime)
		}
	}
	return s.findRecordedReason(edge)
}
