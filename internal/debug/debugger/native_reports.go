package debugger

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/client"
)

// nativeReportDetails holds the reports on native commands.
var nativeReportDetails = map[string]pb.NativeDetail{
	"processes": pb.NativeDetail_NATIVE_DETAIL_PROCESSES, "native": pb.NativeDetail_NATIVE_DETAIL_STACKS,
}

// IsNativeReport reports whether SelectCommands accepts the report name.
func IsNativeReport(name string) bool { return nativeReportDetails[name] != 0 }

// SelectCommands returns the commands that a report shows. selection is a thread id, a filter or empty.
func (s *Stop) SelectCommands(ctx context.Context, name, selection string) ([]*pb.NativeCommand, error) {
	id, err := ParseThreadID(selection)
	if err != nil {
		filter, err := ParseFilter(selection)
		if err != nil {
			return nil, err
		}
		return s.ListCommands(ctx, s.ListThreads(filter), nativeReportDetails[name])
	}
	thread, err := s.GetThread(id)
	if err != nil {
		return nil, err
	}
	if !thread.IsStopped() {
		return nil, fmt.Errorf("thread %d is %s", id, thread.DescribeState())
	}
	detail := nativeReportDetails[name]
	if detail == pb.NativeDetail_NATIVE_DETAIL_STACKS {
		detail = pb.NativeDetail_NATIVE_DETAIL_SOURCES
	}
	return s.ListCommands(ctx, []*Thread{thread}, detail)
}

func (s *Stop) writeNativeReport(ctx context.Context, text *strings.Builder, name, selection string) error {
	commands, err := s.SelectCommands(ctx, name, selection)
	if err != nil {
		return err
	}
	_, notThreadErr := ParseThreadID(selection)
	switch {
	case len(commands) == 0:
		text.WriteString("No selected thread has a command that is frozen or has failed.\n")
	case name == "processes":
		s.writeProcesses(text, commands)
	case notThreadErr == nil:
		s.writeJoinedStack(ctx, text, commands[0])
	default:
		s.writeMergedNativeStacks(text, commands)
	}
	if notThreadErr != nil && !s.snapshot.Complete {
		fmt.Fprintf(text, "Left out: %s.\n", s.DescribeUnstoppedThreads())
	}
	return nil
}

// describeCommandState returns "" for a frozen command that needs no note.
func describeCommandState(command *pb.NativeCommand) string {
	notes := []string{command.Error, command.Failure, command.Notice}
	if cmp.Or(notes...) == "" && len(command.Processes) == 0 {
		return "exited"
	}
	return safetext.EscapeLine(strings.Join(slices.DeleteFunc(notes, func(note string) bool { return note == "" }), "; "))
}

// listProcessFields returns the columns of process after its pid. A crashed process has no times and no size.
func listProcessFields(process *pb.NativeProcess) (hostPID, elapsed, cpu, memory string) {
	if hostPID = "-"; process.HostPid != 0 {
		hostPID = fmt.Sprint(process.HostPid)
	}
	if process.Signal != "" {
		return hostPID, "-", "-", "-"
	}
	formatTime := func(nanoseconds int64) string { return fmt.Sprintf("%.2fs", time.Duration(nanoseconds).Seconds()) }
	return hostPID, formatTime(process.ElapsedNs), formatTime(process.CpuNs), fmt.Sprintf("%.1f MiB", float64(process.ResidentSize)/(1<<20))
}

func (s *Stop) writeProcesses(text *strings.Builder, commands []*pb.NativeCommand) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "THREAD\tNODE\tPID\tHOST PID\tELAPSED\tCPU\tMEMORY\tCOMMAND")
	for _, command := range commands {
		prefix := s.FormatThread(command.Thread) + "\t" + safetext.EscapeLine(string(command.Node))
		children := map[uint32][]*pb.NativeProcess{}
		for _, process := range command.Processes {
			children[process.ParentPid] = append(children[process.ParentPid], process)
		}
		var writeChildren func(parent uint32, indent string)
		writeChildren = func(parent uint32, indent string) {
			processes := children[parent]
			delete(children, parent)
			for _, process := range processes {
				hostPID, elapsed, cpu, memory := listProcessFields(process)
				line := safetext.EscapeLine(strings.ReplaceAll(formatCommandLine(process.Argv), "\t", " "))
				if process.Signal != "" {
					line += " [" + safetext.EscapeLine(process.Signal) + "]"
				}
				fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%s%s\n", prefix, process.Pid, hostPID, elapsed, cpu, memory, indent, line)
				writeChildren(process.Pid, indent+"  ")
			}
		}
		writeChildren(0, "")
		if state := describeCommandState(command); state != "" {
			fmt.Fprintf(table, "%s\t\t\t\t\t\t(%s)\n", prefix, state)
		}
	}
	_ = table.Flush() // A strings.Builder cannot fail.
}

// newProcessTree returns the scope Processes.
func newProcessTree(commands []*pb.NativeCommand) treeNode {
	var nodes []treeNode
	for _, command := range commands {
		if state := describeCommandState(command); state != "" {
			nodes = append(nodes, newLeaf("state", state))
		}
		for _, process := range command.Processes {
			hostPID, elapsed, cpu, memory := listProcessFields(process)
			summary := fmt.Sprintf("%s (%s elapsed, %s CPU, %s)", formatCommandLine(process.Argv), elapsed, cpu, memory)
			nodes = append(nodes, newRecord(fmt.Sprint("pid ", process.Pid), safetext.EscapeLine(summary),
				newLeaf("argv", fmt.Sprintf("%q", process.Argv)), newLeaf("parent pid", process.ParentPid), newLeaf("host pid", hostPID),
				newLeaf("elapsed", elapsed), newLeaf("CPU", cpu), newLeaf("memory", memory)))
		}
	}
	return newRecord("", "", nodes...)
}

// ListFailedCommandFrames returns the native frames of the command that has failed just before the hit of thread, without
// failing it. They are no part of its stack, since run_command has returned.
func (s *Stop) ListFailedCommandFrames(ctx context.Context, thread *Thread) ([]NativeFrame, error) {
	if thread.MayHaveCommand() || s.IsInPast(thread.ID) {
		return nil, nil
	}
	commands, err := s.ListCommands(ctx, []*Thread{thread}, pb.NativeDetail_NATIVE_DETAIL_STACKS)
	if err != nil || len(commands) == 0 || len(commands[0].Processes) == 0 {
		return nil, err
	}
	return s.joinStacks(ctx, commands[0]), nil
}

// writeJoinedStack shows one thread's stack from its innermost native frame to its entry function.
func (s *Stop) writeJoinedStack(ctx context.Context, text *strings.Builder, command *pb.NativeCommand) {
	fmt.Fprintf(text, "Thread %s on %s: %s\n", s.FormatThread(command.Thread), safetext.EscapeLine(string(command.Node)), cmp.Or(describeCommandState(command), "frozen"))
	frames := s.joinStacks(ctx, command)
	thread, _ := s.GetThread(command.Thread)
	for _, frame := range thread.Frames {
		frames = append(frames, NativeFrame{Frame: frame})
	}
	for index, frame := range frames {
		fmt.Fprintf(text, "#%-2d %s\n", index, safetext.EscapeLine(frame.String()))
		if line := strings.TrimSpace(getElement(client.SplitSourceLines(frame.Source), frame.Line-1)); line != "" {
			fmt.Fprintf(text, "        %s\n", safetext.EscapeLine(fmt.Sprintf("%.*s", valueWidth, line)))
		}
	}
}

// nativeStack is the text of one native thread's stack, followed by the innermost Starlark frame of its thread.
type nativeStack struct {
	thread        *Thread
	program, text string
}

// formatNativeStack gives consecutive frames without a symbol one line, so that the stacks of a stripped program merge.
func formatNativeStack(thread *pb.NativeThread) (lines []string) {
	for index, frame := range thread.Frames {
		next := getElement(thread.Frames, uint32(index+1))
		switch {
		case frame.Function != "" || frame.File != "":
			lines = append(lines, newNativeFrame(frame).String())
		case next == nil || next.Function != "" || next.File != "" || next.Module != frame.Module:
			lines = append(lines, "(no symbols in "+path.Base(cmp.Or(frame.Module, "anonymous memory"))+")")
		}
	}
	if len(lines) > stackDepthLimit {
		lines = append(lines[:stackDepthLimit], "...")
	} else if thread.Error != "" {
		lines = append(lines, "<"+thread.Error+">")
	}
	return lines
}

func (s *Stop) writeMergedNativeStacks(text *strings.Builder, commands []*pb.NativeCommand) {
	var stacks []nativeStack
	for _, command := range commands {
		thread, err := s.GetThread(command.Thread)
		if err != nil {
			continue
		}
		addStack := func(program string, lines []string) {
			if len(thread.Frames) > 0 {
				lines = append(lines, getBuiltinName(command), thread.Frames[0].String())
			}
			stack := nativeStack{thread: thread, program: safetext.EscapeLine(program)}
			for _, line := range lines {
				stack.text += "    " + safetext.EscapeLine(line) + "\n"
			}
			stacks = append(stacks, stack)
		}
		if len(command.Processes) == 0 {
			addStack("", []string{"<" + describeCommandState(command) + ">"})
		}
		for _, process := range command.Processes {
			for index, nativeThread := range process.Threads {
				program := path.Base(getElement(process.Argv, 0))
				if index == 0 && process.Signal != "" {
					program += " [" + process.Signal + "]"
				}
				addStack(program+s.describeEarlierRun(command), formatNativeStack(nativeThread))
			}
		}
	}
	groups := groupBy(stacks, func(stack nativeStack) string { return stack.program + stack.text })
	slices.SortStableFunc(groups, func(a, b []nativeStack) int { return len(b) - len(a) })
	for index, group := range groups {
		var threads []*Thread
		for _, stack := range group {
			threads = append(threads, stack.thread)
		}
		heading := FormatCount(len(group), "command")
		if group[0].program != "" {
			heading = FormatCount(len(group), "native thread") + " of " + group[0].program
		}
		if index > 0 {
			text.WriteByte('\n')
		}
		fmt.Fprintf(text, "%s: %s\n%s", heading, s.formatThreads(slices.Compact(threads)), group[0].text)
	}
}
