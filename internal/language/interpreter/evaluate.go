package interpreter

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"allstop/internal/base/limits"
	"allstop/internal/language/interpreter/guard"
	"allstop/internal/language/interpreter/source"
	"allstop/internal/language/interpreter/value"
)

// evaluator runs a debugger's expressions beside a thread. They cannot call impure builtins, mutate
// the thread's values or trap, and are bounded by steps, not time, so that they always give the same answer.
type evaluator struct {
	thread *Thread
	meter  *guard.Meter
	// arguments is reused, so that a condition allocates little.
	arguments starlark.Tuple
}

func (e *evaluator) getProgram() *Program { return e.thread.program }
func (*evaluator) ReachSite(int) error    { return nil }

func (e *evaluator) PollThread() error {
	if e.meter.GetStepCount() > limits.EvaluationSteps {
		return fmt.Errorf("the expression exceeds the limit of %d steps", limits.EvaluationSteps)
	}
	return nil
}

// expression is compiled as a function whose parameters are the variables that it uses.
type expression struct {
	function  *starlark.Function
	variables []variable
}

// siteExpression is the condition or message of a breakpoint. Every frame at one site has the same
// variables, so the first thread that gets there compiles it for all.
type siteExpression struct {
	text     string
	once     sync.Once
	compiled *expression
	err      error
}

func newSiteExpression(text string) *siteExpression {
	if text == "" {
		return nil
	}
	return &siteExpression{text: text}
}

// evaluateCondition returns the truth of a breakpoint's condition.
func (t *Thread) evaluateCondition(condition *siteExpression) (bool, error) {
	defer t.endEvaluation()
	result, err := t.evaluateAtSite(condition)
	return err == nil && bool(result.Truth()), err
}

// formatLogMessage returns the text of a logpoint, or that of its error.
func (t *Thread) formatLogMessage(message *siteExpression) (text string) {
	defer t.endEvaluation()
	parts, err := t.evaluateAtSite(message)
	if err == nil {
		text, err = t.evaluator.meter.FormatArguments(parts.(starlark.Tuple), "", limits.LogLineSize)
	}
	if err != nil && !errors.Is(err, value.ErrTruncated) {
		text = fmt.Sprintf("error in the log message: %s", formatEvaluationError(err))
	}
	// The text may be a part of a large string, which it would keep in memory.
	return strings.Clone(strings.ToValidUTF8(text, "\uFFFD"))
}

// endEvaluation must follow evaluateExpression before the thread blocks, because heap scans wait for it.
func (t *Thread) endEvaluation() {
	if t.evaluator != nil {
		t.evaluator.meter.EndEvaluation()
	}
}

func (t *Thread) evaluateAtSite(e *siteExpression) (starlark.Value, error) {
	var frame guard.Frame
	if len(t.unwoundFrames) > 0 {
		frame = t.unwoundFrames[0]
	} else {
		frame, _ = t.meter.GetFrame(0)
	}
	e.once.Do(func() { e.compiled, e.err = t.program.compileExpression(e.text, frame) })
	if e.err != nil {
		return nil, e.err
	}
	return t.evaluateExpression(e.compiled, frame)
}

func (p *Program) compileExpression(text string, frame guard.Frame) (*expression, error) {
	body, err := source.ParseExpression(text)
	if err != nil {
		return nil, err
	}
	usedNames := map[string]bool{}
	syntax.Walk(body, func(node syntax.Node) bool {
		if identifier, isIdentifier := node.(*syntax.Ident); isIdentifier {
			usedNames[identifier.Name] = true
		}
		return true
	})
	variables := slices.DeleteFunc(p.listVariables(frame), func(v variable) bool { return !usedNames[v.name] })
	const functionName = "$expression"
	position := syntax.Start(body)
	definition := &syntax.DefStmt{Def: position, Name: &syntax.Ident{Name: functionName}, Body: []syntax.Stmt{&syntax.ReturnStmt{Result: body}}}
	for _, v := range variables {
		definition.Params = append(definition.Params, &syntax.Ident{Name: v.name})
	}
	file := &syntax.File{Path: source.ExpressionFile, Stmts: []syntax.Stmt{definition}, Options: source.Options}
	guard.RewriteFile(file, guard.RewriteOptions{HasLoopHooks: true, HasIndexHooks: true})
	scope := p.getModule(frame).scope
	compiled, err := starlark.FileProgram(file, scope.Has)
	if err != nil {
		return nil, err
	}
	globals, err := compiled.Init(new(starlark.Thread), scope)
	if err != nil {
		return nil, err
	}
	return &expression{function: globals[functionName].(*starlark.Function), variables: variables}, nil
}

func (t *Thread) evaluateExpression(compiled *expression, frame guard.Frame) (starlark.Value, error) {
	if t.evaluator == nil {
		t.evaluator = &evaluator{thread: t}
		t.evaluator.meter = guard.NewMeter(t.evaluator)
	}
	e := t.evaluator
	e.arguments = e.arguments[:0]
	for _, v := range compiled.variables {
		// An unassigned variable is nil, which the interpreter reports if the expression reads it.
		e.arguments = append(e.arguments, v.getValue(frame))
	}
	defer clear(e.arguments)
	e.meter.ProtectValues(e.arguments)
	return e.meter.RunMetered(func() (starlark.Value, error) {
		return starlark.Call(&e.meter.Thread, compiled.function, e.arguments, nil)
	})
}

// formatEvaluationError leaves out positions within the expression, which is short.
func formatEvaluationError(err error) string {
	const sizeLimit = 4 << 10
	if list := resolve.ErrorList(nil); errors.As(err, &list) {
		return ShortenText(list[0].Msg, sizeLimit)
	}
	return ShortenText(err.Error(), sizeLimit)
}
