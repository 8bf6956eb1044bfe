package terminal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

// command is one entry of the debugger's command table, or of that of `info`.
type command struct {
	name      string
	aliases   []string
	arguments string
	summary   string
	run       func(s *shell, ctx context.Context, arguments string) error
	// needsStop makes the command fail while the build runs, and first stop a new build at its entry.
	needsStop bool
	// awaitsStop is set if the command handles Ctrl-C itself, by pausing the build.
	awaitsStop bool
	// repeats is set if an empty line repeats the command, without its arguments.
	repeats bool
}

func listCommands() []command {
	commands := []command{
		{name: "break", aliases: []string{"b", "br"}, arguments: "[LOCATION] [if CONDITION]", summary: "stop the whole build when any thread reaches LOCATION", run: (*shell).addPermanentBreakpoint},
		{name: "tbreak", arguments: "[LOCATION] [if CONDITION]", summary: "break, until the first hit", run: (*shell).addTemporaryBreakpoint},
		{name: "logpoint", arguments: "LOCATION TEXT", summary: "print TEXT, with {EXPRESSION} replaced, without stopping", run: (*shell).addLogpoint},
		{name: "condition", arguments: "N [CONDITION]", summary: "set or remove the condition of breakpoint N", run: (*shell).setCondition},
		{name: "ignore", arguments: "N COUNT", summary: "skip COUNT hits of breakpoint N, over all threads", run: (*shell).setIgnoreCount},
		{name: "delete", aliases: []string{"d"}, arguments: "[N]...", summary: "delete breakpoints, or all of them", run: (*shell).deleteBreakpoints},
		{name: "disable", aliases: []string{"dis"}, arguments: "[N]...", summary: "disable breakpoints", run: newEnableCommand(false)},
		{name: "enable", arguments: "[N]...", summary: "enable breakpoints", run: newEnableCommand(true)},
		{name: "catch", arguments: "failure [on|root|off]", summary: "stop where any thread fails (the default); root skips joins of failed threads", run: (*shell).setFailureCatch},
		{name: "run", aliases: []string{"r"}, summary: "start the build; after its end, run it again", run: (*shell).runBuild, awaitsStop: true},
		{name: "start", summary: "run, and stop before the first statement of main", run: (*shell).runToEntry, awaitsStop: true},
		{name: "continue", aliases: []string{"c", "cont"}, summary: "resume the build until the next stop; Ctrl-C pauses it", run: (*shell).continueBuild, awaitsStop: true, repeats: true},
		{name: "next", aliases: []string{"n"}, arguments: "[COUNT]", summary: "run the selected thread to its next statement", run: newStepCommand(pb.StepKind_STEP_KIND_OVER), awaitsStop: true, repeats: true},
		{name: "step", aliases: []string{"s"}, arguments: "[COUNT]", summary: "next, but enter calls and spawned threads", run: newStepCommand(pb.StepKind_STEP_KIND_IN), awaitsStop: true, repeats: true},
		{name: "finish", summary: "run the selected thread until its innermost function returns", run: newStepCommand(pb.StepKind_STEP_KIND_OUT), awaitsStop: true, repeats: true},
		{name: "interrupt", summary: "pause a build that another session has resumed", run: (*shell).pauseBuild, awaitsStop: true},
		{name: "restart", arguments: "[THREAD]", summary: "restart a thread from its checkpoint, at the next continue", run: (*shell).restartThread, needsStop: true},
		{name: "refresh", summary: "add the threads that confirmed the stop late", run: (*shell).refreshStop, needsStop: true},
		{name: "thread", aliases: []string{"t"}, arguments: "[N | apply THREADS COMMAND]", summary: "select thread N, which may have ended, or run COMMAND in each of THREADS", run: (*shell).runThreadCommand, needsStop: true},
		{name: "backtrace", aliases: []string{"bt", "where"}, arguments: "[full]", summary: "show the stack of the selected thread; full adds the locals", run: (*shell).printBacktrace, needsStop: true},
		{name: "frame", aliases: []string{"f"}, arguments: "[N | function NAME]", summary: "select a frame; 0 is the innermost", run: (*shell).selectFrame, needsStop: true},
		{name: "up", arguments: "[COUNT]", summary: "select the caller's frame", run: newFrameMoveCommand(1), needsStop: true, repeats: true},
		{name: "down", arguments: "[COUNT]", summary: "select the callee's frame", run: newFrameMoveCommand(-1), needsStop: true, repeats: true},
		{name: "print", aliases: []string{"p", "pr", "call"}, arguments: "EXPRESSION", summary: "evaluate in the selected frame; cannot change the build", run: (*shell).printExpression, needsStop: true},
		{name: "display", arguments: "EXPRESSION", summary: "print EXPRESSION at every stop", run: (*shell).addDisplay},
		{name: "undisplay", summary: "remove all display expressions", run: (*shell).removeDisplays},
		{name: "list", aliases: []string{"l"}, arguments: "[LOCATION]", summary: "show the submitted source", run: (*shell).listSource, repeats: true},
		{name: "info", aliases: []string{"i"}, arguments: "TOPIC", summary: "show " + strings.Join(listNames(listInfoTopics()), ", "), run: (*shell).printInfo},
	}
	commands = append(commands, listReverseCommands()...)
	for _, report := range debugger.Reports {
		commands = append(commands, command{name: report.Name, arguments: report.Arguments, summary: report.Summary, run: newReportCommand(report.Name), needsStop: true})
	}
	return append(commands,
		command{name: "detach", arguments: "[stopped]", summary: "quit and leave the build running, or stopped", run: (*shell).detachSession},
		command{name: "kill", summary: "cancel the build", run: (*shell).killBuild, awaitsStop: true},
		command{name: "quit", aliases: []string{"q", "exit"}, summary: "kill a launched build or detach from an attached one, and quit", run: (*shell).quitShell},
		command{name: "help", aliases: []string{"h"}, arguments: "[COMMAND]", summary: "describe the commands", run: (*shell).printHelp},
	)
}

// gdbAlternatives lists what replaces the commands of GDB that this debugger lacks.
var gdbAlternatives = map[string]string{
	"watch":   "`break LOCATION if CONDITION` stops at a value, and `display EXPRESSION` prints one at every stop",
	"until":   "use `tbreak LOCATION` and `continue`",
	"advance": "use `tbreak LOCATION` and `continue`",
	"whatis":  "use `print type(EXPRESSION)`",
	"ptype":   "use `print type(EXPRESSION)` or `print dir(EXPRESSION)`",
	"clear":   "`delete N` deletes a breakpoint",
	"set":     "the debugger cannot change the build, and has no settings",
}

func listNames(commands []command) []string {
	names := make([]string, len(commands))
	for index, command := range commands {
		names[index] = command.name
	}
	return names
}

// findCommand returns the command that word names, is an alias of, or uniquely abbreviates.
func findCommand(commands []command, word string) (command, error) {
	var matches []command
	for _, command := range commands {
		if command.name == word || slices.Contains(command.aliases, word) {
			return command, nil
		}
		if strings.HasPrefix(command.name, word) {
			matches = append(matches, command)
		}
	}
	switch len(matches) {
	case 0:
		return command{}, fmt.Errorf("undefined command %q; %s", word, cmp.Or(gdbAlternatives[word], "try `help`"))
	case 1:
		return matches[0], nil
	default:
		return command{}, fmt.Errorf("ambiguous command %q: %s", word, strings.Join(listNames(matches), ", "))
	}
}

// cutWord splits text after its first word.
func cutWord(text string) (word, rest string) {
	text = strings.TrimSpace(text)
	if index := strings.IndexAny(text, " \t"); index >= 0 {
		return text[:index], strings.TrimSpace(text[index:])
	}
	return text, ""
}

// parseCount parses an optional repeat count.
func parseCount(text string) (int, error) {
	if text == "" {
		return 1, nil
	}
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 {
		return 0, fmt.Errorf("invalid count %q, expected a positive integer", text)
	}
	return count, nil
}

func (s *shell) runLine(ctx context.Context, line string) error {
	if strings.TrimSpace(line) == "" {
		line = s.repeatedLine
	}
	s.repeatedLine = ""
	word, arguments := cutWord(line)
	if word == "" {
		return nil
	}
	command, err := findCommand(listCommands(), word)
	if err != nil {
		return err
	}
	if command.repeats {
		s.repeatedLine = command.name
	}
	if command.awaitsStop {
		return command.run(s, ctx, arguments)
	}
	if command.needsStop {
		if err := s.requireStop(ctx); err != nil {
			return err
		}
	}
	return s.runInterruptibly(ctx, func(ctx context.Context) error { return command.run(s, ctx, arguments) })
}

// runInterruptibly lets Ctrl-C cancel the context of run.
func (s *shell) runInterruptibly(ctx context.Context, run func(context.Context) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-s.options.Interrupts:
			cancel()
		case <-ctx.Done():
		}
	}()
	if err = run(ctx); errors.Is(err, context.Canceled) {
		return errors.New("interrupted")
	}
	return err
}

func (s *shell) quitShell(context.Context, string) error {
	s.isQuitting = true
	return nil
}

func (s *shell) printHelp(_ context.Context, word string) error {
	if word == "" {
		s.printf("%s", FormatHelp())
		return nil
	}
	match, err := findCommand(listCommands(), word)
	if err == nil {
		s.printf("%s", formatCommands([]command{match}))
	}
	return err
}

// FormatHelp returns the reference of the debugger's commands.
func FormatHelp() string {
	return formatCommands(listCommands()) + `
Any unique prefix abbreviates a command. An empty line repeats continue, next, step, finish, their
reverse forms, up, down and list. A thread in its past steps and continues by replay, at most to the present.
Tab completes. A LOCATION is FILE:LINE, FUNCTION, or a LINE of the file last shown, also in the
C, C++ or Rust code of any command. native:FUNCTION selects that code if the build has the same name.
THREADS is "all", a list of ids, or a FILTER without a WORD.
` + debugger.FilterHelp + "\n"
}

func formatCommands(commands []command) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, command := range commands {
		names := strings.Join(append([]string{command.name}, command.aliases...), ", ")
		fmt.Fprintf(table, "  %s %s\t%s\n", names, command.arguments, command.summary)
	}
	_ = table.Flush() // A strings.Builder cannot fail.
	return text.String()
}
