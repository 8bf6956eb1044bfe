package ninjabuild

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"allstop/internal/ninja"
	"allstop/internal/pb"
)

// dependencyKind says when a finished edge makes one that waits for it run.
type dependencyKind string

const (
	dependsOnOrder dependencyKind = "order"
	// dependsOnOutput applies unless the producer has restat and leaves its declared outputs untouched.
	dependsOnOutput dependencyKind = "output"
	// dependsOnRun is for a file that the producer writes without declaring it, or beside a symbol file.
	dependsOnRun dependencyKind = "run"
)

type dependency struct {
	producer *step
	kind     dependencyKind
}

// step is the verdict on one edge.
type step struct {
	*ninja.Edge
	// parent is the step that first needed this one, or nil.
	parent     *step
	isComplete bool
	// reason says why the edge must run. It is empty if that depends on other edges, or if it is up to date.
	reason string
	// dependencies lists the pending steps that this one waits for.
	dependencies []dependency
	// mayChange is set if the edge may run or, for a phony one, if an input may change.
	mayChange bool
	// isLocal is set if the edge may run, and would run on the client.
	isLocal bool
	// isBlocked is set if the edge has failed, or waits for one that has failed or is local.
	isBlocked bool

	// trigger, if set, is a reason for every edge that has an output of this one as an input.
	trigger string
	// isVolatile is set if the edge is out of date in every build, so that its result must not be cached.
	isVolatile bool
	// newestInput is the input that changed last, or nil.
	newestInput *pb.NinjaFile
}

func (s *step) isPending() bool { return s.mayChange || s.isBlocked || len(s.dependencies) > 0 }

func (s *step) hasCommand() bool { return s.mayChange && !s.IsPhony() }

func (s *step) addDependency(producer *step, kind dependencyKind) {
	if producer != nil && producer.isPending() {
		s.dependencies = append(s.dependencies, dependency{producer, kind})
		s.mayChange = s.mayChange || producer.mayChange && kind != dependsOnOrder
		s.isBlocked = s.isBlocked || producer.isBlocked || producer.isLocal
	}
}

func (s *step) noteInput(file *pb.NinjaFile) {
	if file.GetGeneration() > s.newestInput.GetGeneration() {
		s.newestInput = file
	}
}

// planner decides which edges must run for a list of targets.
type planner struct {
	*Driver
	// steps is parallel to the graph's edges, with nil for those that are not needed.
	steps []*step
	// pending lists the pending steps, each after those that it waits for.
	pending     []*step
	validations []*ninja.Node
	// producers holds, by the index of a file, the edge that declares or has written it.
	producers []producer
	// inputDirectories has all that findRoots has found, also those within another.
	inputDirectories []string
}

type producer struct {
	edge *ninja.Edge
	kind dependencyKind
}

type cycleError struct{ error }

func (d *Driver) newPlanner() *planner {
	p := &planner{Driver: d, steps: make([]*step, len(d.graph.Edges)), producers: make([]producer, len(d.state.Files))}
	for _, edge := range d.graph.Edges {
		for index := range decodeIndexes(d.state.Records[edge.GetName()].GetSideOutputs()) {
			p.producers[index] = cmp.Or(p.producers[index], producer{edge, dependsOnRun})
		}
		for _, output := range edge.Outputs {
			if index := d.fileIndexes[output.Index]; !edge.IsPhony() && d.state.Files[index].Kind != kindDirectory {
				p.producers[index] = producer{edge, getDependencyKind(output)}
			}
		}
	}
	return p
}

func (p *planner) planTargets(targets []*ninja.Node) error {
	for ; len(targets) > 0; targets, p.validations = p.validations, nil {
		for _, target := range targets {
			if _, err := p.visitNode(target, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// visitNode returns the step of the producer of node, or nil for a source.
func (p *planner) visitNode(node *ninja.Node, parent *step) (*step, error) {
	switch {
	case node.Producer != nil:
		return p.visitEdge(node.Producer, parent)
	case p.getFile(node).Kind != kindMissing:
		return nil, nil
	case parent == nil:
		return nil, fmt.Errorf("%s is missing, and no rule makes it", node.Path)
	}
	return nil, parent.NewError("%s, needed by %s, is missing, and no rule makes it", node.Path, parent.GetName())
}

func (p *planner) visitEdge(edge *ninja.Edge, parent *step) (*step, error) {
	if s := p.steps[edge.Index]; s != nil && s.isComplete {
		return s, nil
	} else if s != nil {
		names := []string{edge.GetName()}
		for ; parent != s.parent; parent = parent.parent {
			names = append(names, parent.GetName())
		}
		slices.Reverse(names)
		return nil, cycleError{edge.NewError("dependency cycle: %s", strings.Join(names, " -> "))}
	}
	s := &step{Edge: edge, parent: parent}
	p.steps[edge.Index] = s
	if err := p.evaluateStep(s); err != nil {
		p.steps[edge.Index] = nil
		return nil, err
	}
	s.isComplete, p.validations = true, append(p.validations, edge.Validations...)
	if s.isPending() {
		p.pending = append(p.pending, s)
	}
	return s, nil
}

func (p *planner) evaluateStep(s *step) error {
	if err := p.visitDyndep(s); err != nil {
		return err
	}
	if err := p.visitInputs(s); err != nil {
		return err
	}
	if s.mayChange && p.outcomes[s.GetName()] != outcomeFailed {
		// If the edge has run in an earlier round, an input has turned out to be out of date since.
		delete(p.outcomes, s.GetName())
	}
	if outcome, hasRun := p.outcomes[s.GetName()]; hasRun {
		*s = step{Edge: s.Edge, parent: s.parent, newestInput: s.newestInput, isVolatile: s.isVolatile, isBlocked: outcome == outcomeFailed}
		if outcome == outcomeChanged {
			s.trigger = s.GetName() + " was rebuilt"
		}
		return nil
	}
	if s.IsPhony() {
		if len(s.Inputs)+len(s.ImplicitInputs)+len(s.OrderOnlyInputs)+len(s.Validations) == 0 && p.getFile(s.Outputs[0]).Kind == kindMissing {
			s.trigger, s.isVolatile = s.GetName()+" is phony and has no inputs", true
		}
		return nil
	}
	s.reason, s.trigger = cmp.Or(p.findReason(s), s.trigger), ""
	if err := p.visitRecordedInputs(s); err != nil {
		return err
	}
	s.mayChange = s.mayChange || s.reason != ""
	s.isLocal = s.mayChange && p.isLocalEdge(s.Edge)
	return nil
}

// visitDyndep loads the dyndep file of s if that is up to date. Otherwise the build loads it.
func (p *planner) visitDyndep(s *step) error {
	if p.dyndepUsers[s.Dyndep] == nil {
		return nil
	}
	producer, err := p.visitNode(s.Dyndep, s)
	if err != nil || producer != nil && (producer.mayChange || producer.isBlocked) {
		s.mayChange = true
		return err
	}
	text, err := os.ReadFile(p.getFile(s.Dyndep).Path)
	if err != nil {
		return s.NewError("%w", err)
	}
	if err := p.graph.ApplyDyndeps(p.dyndepUsers[s.Dyndep], string(text)); err != nil {
		return err
	}
	delete(p.dyndepUsers, s.Dyndep)
	p.state.examineFiles(p.indexNewNodes(), false)
	return nil
}

func (p *planner) visitInputs(s *step) error {
	for index, input := range slices.Concat(s.Inputs, s.ImplicitInputs, s.OrderOnlyInputs) {
		producer, err := p.visitNode(input, s)
		if err != nil {
			return err
		}
		if index >= len(s.Inputs)+len(s.ImplicitInputs) {
			s.addDependency(producer, dependsOnOrder)
			continue
		}
		s.addDependency(producer, getDependencyKind(input))
		s.noteInput(p.getFile(input))
		if producer == nil {
			continue
		}
		if findSymbolOutput(producer.Edge) != input {
			s.trigger = cmp.Or(s.trigger, producer.trigger)
		}
		if producer.IsPhony() {
			s.isVolatile = s.isVolatile || producer.isVolatile
			s.noteInput(producer.newestInput)
		}
	}
	return nil
}

// visitRecordedInputs makes s wait for the producers of the files that its last run used, unless that closes a cycle.
func (p *planner) visitRecordedInputs(s *step) error {
	record := p.state.Records[s.GetName()]
	for index := range decodeIndexes(record.GetFailedLookups()) {
		// A failed lookup is no reason to build a file that the targets do not need.
		if producer := p.producers[index]; producer.edge != nil && p.state.Files[index].Kind == kindMissing {
			if other := p.steps[producer.edge.Index]; other != nil && other.isComplete {
				s.addDependency(other, producer.kind)
			}
		}
	}
	for index := range decodeIndexes(record.GetDependencies()) {
		producer := p.producers[index]
		if producer.edge == nil || producer.edge == s.Edge {
			continue
		}
		other, err := p.visitEdge(producer.edge, s)
		if _, isCycle := errors.AsType[cycleError](err); err != nil && !isCycle {
			return err
		}
		s.addDependency(other, producer.kind)
	}
	return nil
}

// findReason returns why s is out of date as the files are now, or "".
func (p *planner) findReason(s *step) string {
	for _, output := range s.Outputs {
		if p.getFile(output).Kind == kindMissing {
			return output.Path + " does not exist"
		}
	}
	record := p.state.Records[s.GetName()]
	switch {
	case s.HasVariable("generator"):
		return p.findGeneratorReason(s.Edge, record)
	case len(record.GetCommandHash()) == 0:
		return "no earlier run is recorded"
	case !bytes.Equal(record.CommandHash, p.commandHashes[s.Index]):
		return "the command or the list of inputs changed"
	}
	for _, output := range s.Outputs {
		s.noteInput(p.getFile(output))
	}
	for index := range decodeIndexes(record.Dependencies) {
		s.noteInput(p.state.Files[index])
	}
	if s.newestInput.GetGeneration() > record.Generation {
		return s.newestInput.Path + " changed"
	}
	// Only edits count, or two edges that append to one file would outdate each other forever.
	for index := range decodeIndexes(record.SideOutputs) {
		if file := p.state.Files[index]; !file.IsGenerated && file.EditGeneration > record.Generation {
			return file.Path + " changed"
		}
	}
	for index := range decodeIndexes(record.FailedLookups) {
		if file := p.state.Files[index]; file.KindGeneration > record.Generation && file.Kind != kindMissing {
			return file.Path + " was added"
		}
	}
	return p.state.findHostReason(record)
}

// wouldRunAgain reports whether another invocation would find s out of date. s may be nil.
func (p *planner) wouldRunAgain(s *step) bool {
	if s == nil {
		return false
	}
	_, hasRun := p.outcomes[s.GetName()]
	return hasRun && (s.isVolatile || p.findReason(s) != "")
}
