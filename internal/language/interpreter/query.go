package interpreter

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"go.starlark.net/starlark"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/guard"
	"allstop/internal/language/interpreter/value"
)

// AnswerQuery reads values of the thread, for every root but command. It cannot change the build, takes
// bounded time, and gives the same answer to the same query until the thread runs again.
func (t *Thread) AnswerQuery(query *pb.Query) *pb.QueryResult {
	t.meter.WaitForOperation()
	defer t.endEvaluation()
	root, err := t.findRoot(query)
	if err != nil {
		return &pb.QueryResult{Error: formatEvaluationError(err)}
	}
	return value.InspectVariable(root, query)
}

func (t *Thread) findRoot(query *pb.Query) (value.Variable, error) {
	frames := slices.Collect(t.listFrames())
	if t.target >= 0 && len(frames) > 0 {
		// The variables of a target are those of its entry function.
		frames = frames[len(frames)-1:]
	}
	return t.findRootInFrames(query, frames)
}

func (t *Thread) findRootInFrames(query *pb.Query, frames []guard.Frame) (value.Variable, error) {
	if _, isArtifacts := query.GetRoot().(*pb.Query_Artifacts); isArtifacts {
		return value.Variable{Name: "Artifacts", Members: t.listArtifacts(frames)}, nil
	}
	if int(query.GetFrame()) >= len(frames) {
		return value.Variable{}, fmt.Errorf("frame %d is out of range: the thread has %d frames", query.GetFrame(), len(frames))
	}
	frame := frames[query.GetFrame()]
	switch root := query.GetRoot().(type) {
	case *pb.Query_Locals:
		return value.Variable{Name: "Locals", Members: t.listLocals(frame)}, nil
	case *pb.Query_Globals:
		return value.Variable{Name: "Globals", Members: t.listGlobals(frame)}, nil
	case *pb.Query_Expression:
		result, err := t.evaluateText(root.Expression, frame)
		expression := strings.TrimSpace(root.Expression)
		if !getSelectorPattern().MatchString(expression) {
			expression = "(" + expression + ")"
		}
		return value.Variable{Name: root.Expression, Expression: expression, Value: result}, err
	case *pb.Query_Complete:
		return value.Variable{Members: t.listCompletions(root.Complete, frame)}, nil
	}
	return value.Variable{}, errors.New("the query has no root that a thread can answer")
}

func (t *Thread) evaluateText(text string, frame guard.Frame) (starlark.Value, error) {
	compiled, err := t.program.compileExpression(text, frame)
	if err != nil {
		return nil, err
	}
	return t.evaluateExpression(compiled, frame)
}

func (t *Thread) listLocals(frame guard.Frame) []value.Variable {
	var locals []value.Variable
	for _, v := range t.program.listVariables(frame) {
		if current := v.getValue(frame); current != nil && (t.target < 0 || slices.Contains(targetVariables, v.name)) {
			locals = append(locals, value.Variable{Name: v.name, Expression: v.name, Value: current})
		}
	}
	return locals
}

func (t *Thread) listGlobals(frame guard.Frame) []value.Variable {
	m := t.program.getModule(frame)
	names := slices.AppendSeq(m.globals.Keys(), maps.Keys(m.loadedNames))
	slices.Sort(names)
	locals := t.program.listVariables(frame)
	globals := make([]value.Variable, len(names))
	for index, name := range names {
		globals[index] = value.Variable{Name: name, Value: m.scope[name]}
		if !slices.ContainsFunc(locals, func(local variable) bool { return local.name == name }) {
			globals[index].Expression = name
		}
	}
	return globals
}

// listArtifacts returns each artifact that the variables of frames can reach, named after the
// first variable that reaches it, and after its frame if an inner one has used that name.
func (t *Thread) listArtifacts(frames []guard.Frame) []value.Variable {
	var artifacts []value.Variable
	isListed := map[value.Identity]bool{}
	nameCounts, visitCount := map[string]int{}, 0
	errLimit := errors.New("the limit is reached")
	for frameIndex, frame := range frames {
		for _, local := range t.listLocals(frame) {
			err := guard.VisitReachable([]starlark.Value{local.Value}, func(v starlark.Value, _ bool) error {
				if artifact, isArtifact := v.(value.Artifact); isArtifact && !isListed[artifact.GetIdentity()] {
					isListed[artifact.GetIdentity()] = true
					name := local.Name
					if _, isDirect := local.Value.(value.Artifact); !isDirect {
						name = fmt.Sprintf("%.6x in %s", artifact.Ref.GetDigest(), local.Name)
					}
					if nameCounts[name]++; nameCounts[name] > 1 {
						name = fmt.Sprintf("%s (frame %d)", name, frameIndex)
					}
					artifacts = append(artifacts, value.Variable{Name: name, Value: artifact})
				}
				if visitCount++; visitCount > limits.EvaluationSteps/10 {
					return errLimit
				}
				return nil
			})
			if err != nil {
				return append(artifacts, value.Variable{Name: "...", Value: starlark.String("the variables are too large to search further")})
			}
		}
	}
	return artifacts
}

const selectorSyntax = `[\pL_][\pL\d_]*(?:\.[\pL_][\pL\d_]*|\[[^\[\]]*\])*`

var (
	// The pattern of getSelectorPattern matches a variable followed by attributes and subscripts.
	getSelectorPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^` + selectorSyntax + `$`) })
	// The pattern of getCompletionPattern captures the receiver, if there is one, and the prefix of the last name.
	getCompletionPattern = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?:(` + selectorSyntax + `)\.)?([\pL_][\pL\d_]*)?$`)
	})
)

// listCompletions returns the names that can replace the unfinished name at the end of text.
func (t *Thread) listCompletions(text string, frame guard.Frame) []value.Variable {
	match := getCompletionPattern().FindStringSubmatch(text)
	receiverText, prefix := match[1], match[2]
	candidates := starlark.StringDict{}
	if receiverText != "" {
		receiver, _ := t.evaluateText(receiverText, frame) // An invalid receiver has no completions.
		if receiver, hasAttributes := receiver.(starlark.HasAttrs); hasAttributes {
			for _, name := range receiver.AttrNames() {
				candidates[name], _ = receiver.Attr(name)
			}
		}
	} else if !strings.HasSuffix(strings.TrimSuffix(text, prefix), ".") {
		maps.Copy(candidates, starlark.Universe)
		if t.target < 0 {
			maps.Copy(candidates, t.program.getModule(frame).scope)
		}
		for _, local := range t.listLocals(frame) {
			candidates[local.Name] = local.Value
		}
	}
	var completions []value.Variable
	for _, name := range candidates.Keys() {
		if strings.HasPrefix(name, prefix) && !strings.HasPrefix(name, "$") {
			completions = append(completions, value.Variable{Name: name, Value: candidates[name]})
		}
	}
	return completions
}
