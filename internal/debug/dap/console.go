package dap

import (
	"context"
	"fmt"
	"slices"
	"strings"

	godap "github.com/google/go-dap"

	"allstop/internal/debug/debugger"
)

// commandPrefix starts a console command. No Starlark expression starts with it.
const commandPrefix = ":"

var consoleCommands = slices.Concat(debugger.Reports, pastCommands, []debugger.Report{
	{Name: "filter", Arguments: "[FILTER]", Summary: "show only matching threads in the editor; without FILTER, show all"},
	{Name: "refresh", Summary: "add the threads that confirmed late"},
	{Name: "restart", Arguments: "[THREAD]", Summary: "restart a thread, by default the selected one, from its checkpoint"},
	{Name: "help", Summary: "this list"},
})

func isConsoleCommand(name string) bool {
	return slices.ContainsFunc(consoleCommands, func(command debugger.Report) bool { return command.Name == name })
}

func newTextResult(text string) godap.EvaluateResponseBody {
	return godap.EvaluateResponseBody{Result: strings.TrimSuffix(text, "\n")}
}

func (a *adapter) runConsoleCommand(request *request, arguments godap.EvaluateArguments, line string) (any, error) {
	name, argument, _ := strings.Cut(line, " ")
	argument = strings.TrimSpace(argument)
	switch {
	case !isConsoleCommand(name):
		return nil, fmt.Errorf("unknown console command %.40q; %shelp lists them", name, commandPrefix)
	case name == "help":
		return newTextResult(formatConsoleHelp()), nil
	case slices.ContainsFunc(debugger.Reports, func(report debugger.Report) bool { return report.Name == name }):
		return a.runReport(request, line)
	// Clients repeat watches and hovers by themselves. Helix sends no context.
	case arguments.Context != "repl" && arguments.Context != "":
		return nil, fmt.Errorf("%s%s is allowed only in the debug console", commandPrefix, name)
	case name == "filter":
		return a.runFilter(request, argument)
	case name == "refresh":
		return a.runRefresh(request)
	case name == "restart":
		return a.runRestart(request, arguments.FrameId, argument)
	}
	return a.runPastCommand(request, arguments.FrameId, name, argument)
}

func formatConsoleHelp() string {
	var text strings.Builder
	text.WriteString("Enter a Starlark expression, or a command:\n")
	for _, command := range consoleCommands {
		fmt.Fprintf(&text, "  %-19s %s\n", commandPrefix+command.Name+" "+command.Arguments, command.Summary)
	}
	return text.String() + debugger.FilterHelp
}

func (a *adapter) runReport(request *request, line string) (any, error) {
	if _, err := a.getStop(); err != nil {
		return nil, err
	}
	return a.enqueueInspection(request, func(ctx context.Context, stop *debugger.Stop) (any, error) {
		text, err := stop.RunReport(ctx, line)
		return newTextResult(text), err
	})
}

func (a *adapter) runFilter(request *request, filterText string) (any, error) {
	filter, err := debugger.ParseFilter(filterText)
	if err != nil {
		return nil, err
	}
	a.threadFilter = filter
	if a.stop == nil || !a.isStarted {
		return newTextResult("The filter applies from the next stop."), nil
	}
	totalCount := debugger.FormatCount(len(a.stop.GetSnapshot().Threads), "thread")
	a.sendResponse(request, newTextResult(fmt.Sprintf("Showing %d of %s.", len(a.listVisibleThreads()), totalCount)), nil)
	a.refreshThreads()
	return nil, nil
}

func (a *adapter) runRefresh(request *request) (any, error) {
	if _, err := a.getStop(); err != nil {
		return nil, err
	}
	session := a.session
	return enqueueTask(a.commands, request, func(ctx context.Context) (any, error) {
		_, err := session.RefreshStop(ctx)
		return newTextResult("Refreshed."), err
	})
}

func (a *adapter) runRestart(request *request, frameID int, argument string) (any, error) {
	session, err := a.getSession()
	if err != nil {
		return nil, err
	}
	var frame frameKey
	if argument == "" {
		frame, err = a.getEvaluationFrame(frameID)
	} else {
		frame.thread, err = debugger.ParseThreadID(argument)
	}
	if err != nil {
		return nil, err
	}
	text := fmt.Sprintf("Thread %d restarts from its checkpoint", frame.thread)
	if a.stop != nil {
		text += " when the build continues"
	}
	return enqueueTask(a.commands, request, func(ctx context.Context) (any, error) {
		return newTextResult(text + "."), session.RestartThread(ctx, frame.thread)
	})
}
