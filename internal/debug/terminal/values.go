package terminal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/debug/debugger"
)

const (
	// variableLimit bounds the variables that `info` prints for one scope.
	variableLimit = 500
	// interactiveThreadLimit keeps `threads` without a filter from overwriting the terminal's scrollback.
	interactiveThreadLimit = 100
)

func listInfoTopics() []command {
	return []command{
		{name: "breakpoints", run: (*shell).printBreakpoints},
		{name: "threads", aliases: []string{"t"}, run: newReportCommand("threads"), needsStop: true},
		{name: "frame", run: (*shell).selectFrame, needsStop: true},
		// Starlark does not distinguish parameters from other locals.
		{name: "locals", aliases: []string{"args"}, run: newScopeCommand(debugger.ScopeLocals), needsStop: true},
		{name: "globals", run: newScopeCommand(debugger.ScopeGlobals), needsStop: true},
		{name: "command", run: newScopeCommand(debugger.ScopeCommand), needsStop: true},
		{name: "processes", run: newScopeCommand(debugger.ScopeProcesses), needsStop: true},
		{name: "artifacts", run: newScopeCommand(debugger.ScopeArtifacts), needsStop: true},
		{name: "sources", run: (*shell).printSources},
	}
}

func (s *shell) printInfo(ctx context.Context, arguments string) error {
	word, rest := cutWord(arguments)
	topic, err := findCommand(listInfoTopics(), word)
	if err != nil {
		return fmt.Errorf("unknown topic %q, expected one of %s", word, strings.Join(listNames(listInfoTopics()), ", "))
	}
	if topic.needsStop {
		if err := s.requireStop(ctx); err != nil {
			return err
		}
	}
	return topic.run(s, ctx, rest)
}

func newReportCommand(name string) func(*shell, context.Context, string) error {
	return func(s *shell, ctx context.Context, arguments string) error {
		var text string
		err := s.inspectStop(ctx, func() (err error) {
			text, err = s.stop.RunReport(ctx, name+" "+arguments)
			return err
		})
		if _, isInteractive := s.console.(*editingConsole); isInteractive && name == "threads" && arguments == "" {
			text = truncateThreadTable(text)
		}
		s.printf("%s", text)
		return err
	}
}

// truncateThreadTable keeps the heading and the first interactiveThreadLimit rows of table.
func truncateThreadTable(table string) string {
	lines := slices.Collect(strings.Lines(table))
	omittedCount := len(lines) - 1 - interactiveThreadLimit
	if omittedCount <= 0 {
		return table
	}
	return strings.Join(lines[:1+interactiveThreadLimit], "") + "... and " + debugger.FormatCount(omittedCount, "more thread") +
		". `stacks` merges them, `threads FILTER` selects some, and `threads *` lists all.\n"
}

// printSources lists the files of the program, and marks the one that a bare line number refers to.
func (s *shell) printSources(context.Context, string) error {
	for _, module := range s.session.GetProgram().Modules {
		marker := " "
		if module.Path == s.getCurrentFile() {
			marker = "*"
		}
		s.printf("%s %s\n", marker, safetext.EscapeLine(module.Path))
	}
	return nil
}

func newScopeCommand(scope debugger.Scope) func(*shell, context.Context, string) error {
	return func(s *shell, ctx context.Context, _ string) error {
		return s.printScope(ctx, s.newSelector(scope), "")
	}
}

func (s *shell) printScope(ctx context.Context, selector debugger.Selector, indent string) error {
	var result *pb.QueryResult
	err := s.inspectStop(ctx, func() (err error) {
		result, err = s.stop.InspectValue(ctx, selector, 0, variableLimit)
		return err
	})
	if err != nil {
		return err
	}
	if len(result.Children) == 0 {
		s.printf("%sNo %s.\n", indent, strings.ToLower(string(selector.Scope)))
	}
	for _, variable := range result.Children {
		s.printf("%s%s = %s\n", indent, variable.Name, variable.Value)
	}
	if count := result.Variable.GetChildCount(); count > variableLimit {
		s.printf("%s... and %d more\n", indent, count-variableLimit)
	}
	return nil
}

func (s *shell) evaluateExpression(ctx context.Context, expression string) (string, error) {
	if _, err := s.getSelectedFrame(); err != nil {
		return "", err
	}
	var variable *pb.Variable
	selector := s.newSelector(debugger.ScopeExpression)
	selector.Expression = expression
	err := s.inspectStop(ctx, func() (err error) {
		variable, err = s.stop.InspectWholeValue(ctx, selector)
		return err
	})
	return variable.GetValue(), err
}

func (s *shell) printExpression(ctx context.Context, expression string) error {
	if expression == "" {
		return errors.New("expected `print EXPRESSION`")
	}
	value, err := s.evaluateExpression(ctx, expression)
	if err != nil && strings.Contains(err.Error(), "unexpected input character '$'") {
		return errors.New("there is no value history: `$N` only numbers the results, so repeat the expression")
	}
	if err != nil {
		return err
	}
	s.valueCount++
	s.printf("$%d = %s\n", s.valueCount, value)
	return nil
}

func (s *shell) addDisplay(ctx context.Context, expression string) error {
	if expression != "" {
		s.displayExpressions = append(s.displayExpressions, expression)
	}
	s.printDisplays(ctx)
	return nil
}

func (s *shell) removeDisplays(context.Context, string) error {
	s.displayExpressions = nil
	return nil
}

// printDisplays prints the display expressions that have a value in the selected frame.
func (s *shell) printDisplays(ctx context.Context) {
	for index, expression := range s.displayExpressions {
		if value, err := s.evaluateExpression(ctx, expression); err == nil {
			s.printf("%d: %s = %s\n", index+1, expression, value)
		}
	}
}
