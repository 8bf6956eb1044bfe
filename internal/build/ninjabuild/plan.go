package ninjabuild

import (
	"fmt"
	"slices"
	"time"

	"allstop/internal/language/ninja"
)

// task is an edge of the plan: one that is out of date, or needs one that is.
type task struct {
	PlannedEdge
	// isDirty is cleared when restat shows that the edge need not run.
	isDirty bool
	// dirtyInputIndex counts the first inputs that restat has shown to be unchanged.
	dirtyInputIndex int
	// producers are the tasks that this one needs, and dependents those that need it.
	producers, dependents []*task
	// linkedTo is the task whose producers have last been extended by this one.
	linkedTo *task
	// depth is the number of commands on the longest chain from this task to a target.
	depth int
	taskProgress
}

type planState struct {
	// tasks has each task after its producers, unless a dyndep file has added those.
	tasks []*task
	// commandCount is the number of tasks with a command.
	commandCount int
	// hasBegun is set once commands may have changed files.
	hasBegun bool
}

// addTargets plans targets, and the validations of all that they need.
func (s *scan) addTargets(targets []*ninja.Node) error {
	for targets = slices.Concat(targets, s.validations); len(targets) > 0; targets = s.validations {
		s.validations = nil
		for _, target := range targets {
			if err := s.visitNode(target); err != nil {
				return err
			}
			if t, err := s.addTask(target, nil); err != nil {
				return err
			} else if t != nil {
				t.IsTarget = true
			}
		}
	}
	return s.roleErr
}

// addTask returns the task that produces the visited node, or nil if there is nothing to wait for.
func (s *scan) addTask(node *ninja.Node, parent *task) (*task, error) {
	edge := node.Producer
	switch {
	case edge == nil && (!s.getNode(node).isDirty || !s.graph.IsDeclared(node)):
		return nil, nil
	case edge == nil && parent == nil:
		return nil, fmt.Errorf("'%s' missing and no known rule to make it", node.Path)
	case edge == nil:
		return nil, s.newEdgeError(parent.Edge, "'%s', needed by '%s', missing and no known rule to make it", node.Path, parent.GetName())
	}
	state := &s.edges[edge.Index]
	if !state.isPending || state.task != nil {
		return state.task, nil
	}
	t := &task{PlannedEdge: PlannedEdge{Edge: edge}}
	if state.task = t; parent != nil {
		t.Parent = &parent.PlannedEdge
	}
	err := s.linkTask(t)
	s.tasks = append(s.tasks, t)
	return t, err
}

// linkTask plans what t needs. After a dyndep file has changed the graph, it adds what is new.
func (s *scan) linkTask(t *task) error {
	s.setDirty(t, s.edges[t.Index].reason != "")
	var producers []*task
	for _, inputs := range s.listInputs(t.Edge) {
		for _, input := range inputs {
			producer, err := s.addTask(input, t)
			if err != nil {
				return err
			} else if producer != nil {
				producers = append(producers, producer)
			}
		}
	}
	for _, producer := range t.producers {
		producer.linkedTo = t
	}
	for _, producer := range producers {
		if producer.linkedTo != t {
			producer.linkedTo, producer.dependents, t.producers = t, append(producer.dependents, t), append(t.producers, producer)
			t.countProducer(producer)
		}
	}
	return nil
}

func (s *scan) setDirty(t *task, isDirty bool) {
	if t.isDirty == isDirty {
		return
	}
	t.isDirty, t.HasCommand = isDirty, isDirty && !t.IsPhony()
	if t.HasCommand {
		t.Duration = s.estimateDuration(t.Edge)
		s.commandCount++
	} else if !t.IsPhony() {
		s.commandCount--
	}
	if s.hasBegun && !t.IsPhony() {
		s.printer.countEdge(t.Duration, isDirty)
	}
}

// estimateDuration returns the duration of the last run, or else one that grows with the size of the first input.
func (s *scan) estimateDuration(edge *ninja.Edge) time.Duration {
	const startDuration, durationPerByte, maxDuration = 100 * time.Millisecond, 10 * time.Microsecond, time.Minute
	if history := &s.edges[edge.Index].history; history.isLogged {
		return time.Duration(max(history.firstEntry.EndMs-history.firstEntry.StartMs, 1)) * time.Millisecond
	}
	if len(edge.Inputs) == 0 {
		return startDuration
	}
	return min(startDuration+time.Duration(s.getNode(edge.Inputs[0]).status.size)*durationPerByte, maxDuration)
}

// computePriorities sets the critical paths of tasks, none of which may precede one of its producers.
func computePriorities(tasks []*task) {
	for _, t := range slices.Backward(tasks) {
		for _, dependent := range t.dependents {
			t.CriticalPath, t.depth = max(t.CriticalPath, dependent.CriticalPath), max(t.depth, dependent.depth)
		}
		if t.CriticalPath += t.Duration; !t.IsPhony() {
			t.depth++
		}
	}
}

// describeTasks returns Plan.Edges. They are copies, which restat and dyndep files do not change.
func (s *scan) describeTasks() []*PlannedEdge {
	edges := make([]*PlannedEdge, len(s.tasks))
	copies := make(map[*PlannedEdge]*PlannedEdge, len(s.tasks))
	for index, t := range s.tasks {
		edge := t.PlannedEdge
		edge.HasOutputs = !slices.ContainsFunc(t.Outputs, func(output *ninja.Node) bool { return !s.getNode(output).status.exists() })
		edge.HasHistory = s.edges[t.Index].history.isLogged
		for _, producer := range t.producers {
			edge.Producers = append(edge.Producers, copies[&producer.PlannedEdge])
		}
		edges[index], copies[&t.PlannedEdge] = &edge, &edge
	}
	for _, edge := range edges {
		edge.Parent = copies[edge.Parent]
	}
	return edges
}

// cleanDependents removes from the plan the commands that were out of date only because of outputs of t, which have since
// turned out unchanged.
func (s *scan) cleanDependents(t *task) {
	for _, dependent := range t.dependents {
		state := &s.edges[dependent.Index]
		if !dependent.isDirty || state.lacksDeps || s.hasDirtyInput(dependent) {
			continue
		}
		if state.reason = s.findOutputReason(dependent.Edge); state.reason == "" {
			for _, output := range dependent.Outputs {
				s.getNode(output).isDirty = false
			}
			s.setDirty(dependent, false)
			s.cleanDependents(dependent)
		}
	}
}

// hasDirtyInput resumes where its last call for t has stopped, so that an edge with many inputs takes linear time.
func (s *scan) hasDirtyInput(t *task) bool {
	lists, offset := s.listInputs(t.Edge), 0
	for _, inputs := range lists[:orderOnlyIndex] {
		for ; t.dirtyInputIndex-offset < len(inputs); t.dirtyInputIndex++ {
			if s.getNode(inputs[t.dirtyInputIndex-offset]).isDirty {
				return true
			}
		}
		offset += len(inputs)
	}
	return false
}

// extendPlan loads a dyndep file that writer has made ready, and decides again about all that waits for it. It returns the new tasks.
func (s *scan) extendPlan(writer *task, file *ninja.Node) ([]*task, error) {
	outputCounts := map[*ninja.Edge]int{}
	for _, user := range s.dyndepUsers[file] {
		outputCounts[user] = len(user.Outputs)
	}
	users, err := s.applyDyndeps(file)
	if err != nil {
		return nil, err
	}
	var affected []*task
	unmarkTask := func(t *task) {
		if t != nil && t.run == nil && !t.isReleased && s.edges[t.Index].mark == markVisited {
			s.edges[t.Index].mark, t.dirtyInputIndex, affected = markUnvisited, 0, append(affected, t)
		}
	}
	// formerSources are the new outputs that the scan has examined as the inputs of other edges.
	formerSources := map[*ninja.Node]bool{}
	for _, user := range users {
		unmarkTask(s.edges[user.Index].task)
		for _, output := range user.Outputs[outputCounts[user]:] {
			if s.getNode(output).isExamined {
				formerSources[output] = true
			}
		}
	}
	for _, dependent := range writer.dependents {
		unmarkTask(dependent)
	}
	for index := 0; index < len(s.tasks) && len(formerSources) > 0; index++ {
		for _, inputs := range s.listInputs(s.tasks[index].Edge) {
			if slices.ContainsFunc(inputs, func(input *ninja.Node) bool { return formerSources[input] }) {
				unmarkTask(s.tasks[index])
			}
		}
	}
	for index := 0; index < len(affected); index++ {
		for _, dependent := range affected[index].dependents {
			unmarkTask(dependent)
		}
	}
	oldCount := len(s.tasks)
	for _, t := range affected {
		if err := s.visitNode(t.Outputs[0]); err != nil {
			return nil, err
		}
	}
	for _, t := range affected {
		if err := s.linkTask(t); err != nil {
			return nil, err
		}
	}
	err = s.addTargets(nil)
	computePriorities(s.tasks[oldCount:])
	return s.tasks[oldCount:], err
}
