package dap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	godap "github.com/google/go-dap"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

// pageSize bounds the variables of one response. A larger range is split into range nodes.
const pageSize = debugger.PageSize

// variableKey names a value, or the range of count children of it from start.
type variableKey struct {
	selector     debugger.Selector
	start, count uint32
	// revision is the one that listed the value, if its selector depends on that. Otherwise it is nil.
	revision *debugger.Stop
}

// frameScopes marks as expensive the scopes that clients should fetch only on demand.
var frameScopes = []struct {
	scope       debugger.Scope
	needsFrame  bool
	isExpensive bool
}{
	{debugger.ScopeLocals, true, false},
	{debugger.ScopeGlobals, true, true},
	{debugger.ScopeMessages, false, true},
	{debugger.ScopeCommand, true, false},
	{debugger.ScopeArtifacts, true, true},
	{debugger.ScopeBuild, false, true},
}

func (a *adapter) handleScopes(_ *request, arguments godap.ScopesArguments) (any, error) {
	frame, err := a.getFrame(arguments.FrameId)
	if err != nil {
		return nil, err
	}
	thread, err := a.getThread(frame.thread)
	if err != nil {
		return nil, err
	}
	var scopes []godap.Scope
	if frame.native.IsNative() {
		key := variableKey{selector: debugger.Selector{Scope: debugger.ScopeLocals, Thread: frame.thread, Native: frame.native}}
		scopes = append(scopes, godap.Scope{Name: string(debugger.ScopeLocals), VariablesReference: a.variables.getID(key), PresentationHint: "locals"})
	}
	if frame.nativeHeight > 0 {
		key := variableKey{selector: debugger.Selector{Scope: debugger.ScopeProcesses, Thread: frame.thread}}
		scopes = append(scopes, godap.Scope{Name: string(debugger.ScopeProcesses), VariablesReference: a.variables.getID(key)})
	}
	for _, entry := range frameScopes {
		hasStarlarkVariables := entry.scope == debugger.ScopeLocals || entry.scope == debugger.ScopeGlobals
		if entry.needsFrame && int(frame.index) >= len(thread.Frames) || hasStarlarkVariables && frame.native.IsNative() {
			continue
		}
		selector := debugger.Selector{Scope: entry.scope, Thread: frame.thread}
		if entry.needsFrame {
			selector.Frame = frame.index
		}
		scope := godap.Scope{Name: string(entry.scope), VariablesReference: a.variables.getID(variableKey{selector: selector}), Expensive: entry.isExpensive}
		if entry.scope == debugger.ScopeLocals {
			scope.PresentationHint = "locals"
		}
		scopes = append(scopes, scope)
	}
	return godap.ScopesResponseBody{Scopes: scopes}, nil
}

type variablesArguments struct {
	VariablesReference int    `json:"variablesReference"`
	Filter             string `json:"filter"`
	Start              uint32 `json:"start"`
	Count              uint32 `json:"count"`
}

func (a *adapter) getVariable(reference int) (variableKey, error) {
	if _, err := a.getStop(); err != nil {
		return variableKey{}, err
	}
	key, found := a.variables.getKey(reference)
	if !found {
		return key, fmt.Errorf("variablesReference %d is unknown or belongs to an earlier stop", reference)
	}
	return key, nil
}

func (a *adapter) handleVariables(request *request, arguments variablesArguments) (any, error) {
	key, err := a.getVariable(arguments.VariablesReference)
	if err != nil {
		return nil, err
	}
	return a.enqueueInspection(request, func(ctx context.Context, stop *debugger.Stop) (any, error) {
		parent := key
		if parent.revision == nil && key.selector.DependsOnRevision() {
			parent.revision = stop
		}
		page, err := fetchPage(ctx, cmp.Or(parent.revision, stop), key, arguments)
		if key.revision != nil && debugger.IsRevisionReplaced(err) {
			return nil, fmt.Errorf("variablesReference %d belongs to an earlier revision", arguments.VariablesReference)
		}
		if err != nil {
			return nil, err
		}
		return a.respondWithinEpoch(request, stop, func() any {
			return godap.VariablesResponseBody{Variables: a.describePage(parent, page)}
		})
	})
}

// respondWithinEpoch answers request only if the epoch of stop is still open, because describe allocates ids in it.
func (a *adapter) respondWithinEpoch(request *request, stop *debugger.Stop, describe func() any) (any, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isStopOpen(stop) {
		return nil, errors.New("the stop ended before the value arrived")
	}
	a.sendResponse(request, describe(), nil)
	return nil, nil
}

// page is the range of a value's children from start to end. children is nil if the range exceeds pageSize.
type page struct {
	start, end int
	children   []*pb.Variable
}

func fetchPage(ctx context.Context, stop *debugger.Stop, key variableKey, arguments variablesArguments) (page, error) {
	start := int(key.start) + int(arguments.Start)
	end := math.MaxInt32
	if key.count > 0 {
		end = int(key.start + key.count)
	}
	if arguments.Count > 0 {
		end = min(end, start+int(arguments.Count))
	}
	if start >= end {
		return page{}, nil
	}
	result, err := stop.InspectValue(ctx, key.selector, uint32(start), uint32(min(end-start, pageSize)))
	if err != nil {
		return page{}, err
	}
	// Clients page only what was announced with indexedVariables, which scopes and range nodes are not.
	if isIndexed := result.Variable.GetIndexed() && key.count == 0 && !key.selector.IsScope(); arguments.Filter == "named" && isIndexed ||
		arguments.Filter == "indexed" && !result.Variable.GetIndexed() {
		return page{}, nil
	}
	if end = min(end, int(result.Variable.GetChildCount())); end-start > pageSize {
		return page{start: start, end: end}, nil
	}
	return page{start: start, end: start + len(result.Children), children: result.Children}, nil
}

func (a *adapter) describePage(parent variableKey, page page) []godap.Variable {
	variables := []godap.Variable{}
	if page.children != nil {
		for index, child := range page.children {
			key := variableKey{selector: parent.selector.SelectChild(uint32(page.start + index)), revision: parent.revision}
			variables = append(variables, a.describeVariable(key, child))
		}
		return variables
	}
	rangeSize := pageSize
	for page.end-page.start > rangeSize*pageSize {
		rangeSize *= pageSize
	}
	for start := page.start; start < page.end; start += rangeSize {
		count := min(rangeSize, page.end-start)
		variables = append(variables, godap.Variable{
			Name: fmt.Sprintf("[%d..%d]", start, start+count-1), Value: debugger.FormatCount(count, "element"),
			VariablesReference: a.variables.getID(variableKey{parent.selector, uint32(start), uint32(count), parent.revision}),
			PresentationHint:   &godap.VariablePresentationHint{Kind: "virtual"},
		})
	}
	return variables
}

func (a *adapter) describeVariable(key variableKey, value *pb.Variable) godap.Variable {
	variable := godap.Variable{Name: value.GetName(), Value: value.GetValue(), Type: value.GetType()}
	if key.selector.Scope != debugger.ScopeMessages {
		variable.EvaluateName = value.GetExpression()
	}
	if value.GetChildCount() == 0 {
		return variable
	}
	variable.VariablesReference = a.variables.getID(key)
	// An editor copies a value by evaluating this name, and without one copies the text that it shows.
	if value.Abbreviated && variable.EvaluateName == "" {
		variable.EvaluateName = fmt.Sprint(referencePrefix, variable.VariablesReference)
	}
	if value.Indexed {
		variable.IndexedVariables = int(value.ChildCount)
	} else {
		variable.NamedVariables = int(value.ChildCount)
	}
	return variable
}
