package gdbmi

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
)

// maxChildCount bounds the children of one value, since a pretty-printer can only enumerate them.
const maxChildCount = 500

// Frame is a frame of a Session, by GDB's numbers.
type Frame struct {
	Session       *Session
	Thread, Level uint64
}

// FindFrames returns the frames of the thread tid, innermost first, and GDB's number of that thread.
func (s *Session) FindFrames(ctx context.Context, tid uint32, maxCount int) (thread uint64, frames []Value, err error) {
	threads, err := s.RunCommand(ctx, "-thread-info")
	if err != nil {
		return 0, nil, err
	}
	for _, candidate := range threads.GetField("threads").Elements {
		if strings.HasSuffix(strings.TrimSuffix(candidate.GetField("target-id").Text, ")"), fmt.Sprint("LWP ", tid)) {
			stack, err := s.RunCommand(ctx, "-stack-list-frames --thread %d 0 %d", candidate.GetNumber("id"), maxCount)
			return candidate.GetNumber("id"), stack.GetField("stack").Elements, err
		}
	}
	return 0, nil, fmt.Errorf("the registers of native thread %d could not be read", tid)
}

// variable is a value with its variable object in GDB.
type variable struct {
	*pb.Variable
	// object is empty for a value without children.
	object string
	// displayHint is that of the value's pretty-printer, such as "array" or "map".
	displayHint string
	// isDynamic is set if a pretty-printer supplies the children of this value, and hasNoPath if one supplies it or an ancestor.
	isDynamic, hasNoPath bool
	// childCount is GDB's count, unless isDynamic is set.
	childCount uint64
}

// newVariable takes the fields with which GDB describes a variable object. If a pretty-printer
// supplies the children, only listChildren tells whether there are any.
func newVariable(name string, fields Value) variable {
	v := variable{Variable: &pb.Variable{
		Name: safetext.EscapeLine(name), Value: safetext.EscapeLines(fields.GetField("value").Text), Type: safetext.EscapeLine(fields.GetField("type").Text),
	}, displayHint: fields.GetField("displayhint").Text, isDynamic: fields.GetNumber("dynamic") > 0, childCount: fields.GetNumber("numchild")}
	if v.childCount > 0 || v.isDynamic && v.displayHint != "string" {
		v.object = fields.GetField("name").Text
	} else if v.Value == "" {
		v.Value = "<unavailable>"
	}
	return v
}

// QueryValue answers query, whose root is an expression, or else the arguments and local variables of f.
func (f Frame) QueryValue(ctx context.Context, query *pb.Query) (*pb.QueryResult, error) {
	result, err := f.queryPrintedValue(ctx, query)
	if err != nil || !query.WholeText || !strings.HasSuffix(result.Variable.Value, `"...`) {
		return result, err
	}
	// GDB has cut a string. Without its limit, a large container would outlast valueTimeout.
	err = f.Session.runWithSetting(ctx, "print elements", "unlimited", fmt.Sprint(printedElementCount), func() (err error) {
		result, err = f.queryPrintedValue(ctx, query)
		return err
	})
	return result, err
}

func (f Frame) queryPrintedValue(ctx context.Context, query *pb.Query) (*pb.QueryResult, error) {
	selected := variable{Variable: &pb.Variable{}}
	var children []variable
	var err error
	if expression := query.GetExpression(); expression == "" {
		children, err = f.listLocals(ctx)
	} else if selected, err = f.evaluateExpression(ctx, expression); err == nil {
		children, err = f.listChildren(ctx, selected)
	}
	for path := query.Path; len(path) > 0 && err == nil; path = path[1:] {
		if int(path[0]) >= len(children) {
			return nil, fmt.Errorf("child index %d is out of range; the value has %d children", path[0], len(children))
		}
		selected = children[path[0]]
		children, err = f.listChildren(ctx, selected)
	}
	if err != nil {
		return nil, err
	}
	selected.ChildCount = uint32(len(children))
	result, children := &pb.QueryResult{Variable: selected.Variable}, children[min(query.Start, selected.ChildCount):]
	for _, child := range children[:min(int(query.Count), len(children))] {
		grandchildren, err := f.listChildren(ctx, child)
		// A container that has not been constructed yet may fail to list its elements.
		if err != nil && f.Session.IsClosed() {
			return nil, err
		}
		if err == nil {
			child.Value = f.formatChild(ctx, child, grandchildren)
		}
		child.ChildCount, result.Children = uint32(len(grandchildren)), append(result.Children, child.Variable)
	}
	return result, nil
}

func (f Frame) runCommand(ctx context.Context, name, arguments string) (Value, error) {
	return f.Session.runWithTimeout(ctx, valueTimeout, "%s --thread %d --frame %d %s", name, f.Thread, f.Level, arguments)
}

// evaluateExpression gives the result the text of GDB's print. A value that is too large for that still has its children.
func (f Frame) evaluateExpression(ctx context.Context, expression string) (variable, error) {
	printed, printErr := f.runCommand(ctx, "-data-evaluate-expression", QuoteArgument(expression))
	if printErr != nil && !strings.Contains(printErr.Error(), "max-value-size") {
		return variable{}, printErr
	}
	object, err := f.runCommand(ctx, "-var-create", "- * "+QuoteArgument(expression))
	result := newVariable(expression, Value{Elements: slices.Concat(printed.Elements, object.Elements)})
	result.Expression = expression
	return result, err
}

// printedNamePattern matches the start of a line of GDB's commands "info args" and "info locals".
var printedNamePattern = regexp.MustCompile(`(?m)^([\pL_][\pL\pN_]*) = `)

// listLocalNames may repeat a name. Only GDB's console commands list a variable that an optimizer has made a constant.
func (f Frame) listLocalNames(ctx context.Context) (names []string, _ error) {
	list, err := f.runCommand(ctx, "-stack-list-variables", "--no-values")
	if err != nil {
		return nil, err
	}
	for _, element := range list.GetField("variables").Elements {
		names = append(names, safetext.EscapeLine(element.GetField("name").Text))
	}
	for _, kind := range []string{"args", "locals"} {
		// These settings keep GDB from reading the elements of any value.
		printed, err := f.runCommand(ctx, "-interpreter-exec", "console "+QuoteArgument("with print raw-values on -- with print max-depth 0 -- info "+kind+" -q"))
		if err != nil && f.Session.IsClosed() {
			return nil, err
		}
		for _, match := range printedNamePattern.FindAllStringSubmatch(printed.Text, -1) {
			names = append(names, match[1])
		}
	}
	return names, nil
}

// listLocals leaves out a variable that an inner one hides.
func (f Frame) listLocals(ctx context.Context) (locals []variable, _ error) {
	names, err := f.listLocalNames(ctx)
	for _, name := range names {
		if slices.ContainsFunc(locals, func(local variable) bool { return local.Name == name }) {
			continue
		}
		local, err := f.evaluateExpression(ctx, name)
		if err != nil && f.Session.IsClosed() {
			return nil, fmt.Errorf("read %s: %w; an expression can read the other variables", name, err)
		} else if err != nil {
			local = variable{Variable: &pb.Variable{Name: name, Value: "<" + safetext.EscapeLine(err.Error()) + ">"}}
		}
		locals = append(locals, local)
	}
	return locals, err
}

func (f Frame) listChildren(ctx context.Context, parent variable) (children []variable, _ error) {
	if parent.object == "" {
		return nil, nil
	}
	parent, isShortened, err := f.shortenArray(ctx, parent)
	if err != nil {
		return nil, err
	}
	objectCount := maxChildCount
	if parent.displayHint == "map" {
		objectCount *= 2
	}
	list, err := f.Session.runWithTimeout(ctx, valueTimeout, "-var-list-children --all-values %s 0 %d", QuoteArgument(parent.object), objectCount)
	for _, fields := range list.GetField("children").Elements {
		members := []variable{newVariable(fields.GetField("exp").Text, fields)}
		members[0].hasNoPath = parent.hasNoPath || parent.isDynamic
		// GDB groups the members of a class by their access, in children without a type.
		if members[0].Type == "" && members[0].object != "" {
			if members, err = f.listChildren(ctx, members[0]); err != nil {
				return nil, err
			}
		}
		children = append(children, members...)
	}
	if parent.displayHint == "map" {
		children = f.pairEntries(ctx, children)
	}
	if list.GetNumber("has_more") > 0 || isShortened {
		children = append(children, variable{Variable: &pb.Variable{Name: "...", Value: fmt.Sprintf("only the first %d children are listed", maxChildCount)}})
	}
	return children, err
}
