package debugger

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/client"
)

const (
	// sampleSize is the number of threads or nodes that a report names in one line.
	sampleSize = 4
	// rowLimit bounds the rows of a report section that no filter can narrow.
	rowLimit = 50
	// waitRootLimit bounds the ends of wait chains that get a line each; the others are merged by stack.
	waitRootLimit = 8
	// stackDepthLimit bounds the frames that a report prints for one stack.
	stackDepthLimit = 40
	// valueWidth bounds the characters that a report prints for one message.
	valueWidth = 200
)

// Report describes one report of RunReport, for help texts and completion.
type Report struct {
	Name      string
	Arguments string
	Summary   string
}

// Reports lists what RunReport accepts.
var Reports = []Report{
	{"summary", "", "why the build stopped, and what its threads are doing"},
	{"stacks", "[FILTER]", "merged stacks, the most common first"},
	{"threads", "[FILTER]", "one line for each thread"},
	{"messages", "[THREAD]", "pending messages by receiver, or those to and from one thread"},
	{"waits", "", "the wait-for graph, with cycles and deadlock"},
	{"processes", "[THREAD]", "the process trees of commands, with time and memory"},
	{"native", "[THREAD]", "merged native stacks of commands, or one thread's stack with source lines"},
	{"timing", "", "the phases of this stop and its slowest node"},
}

// RunReport returns the text of a report, given its name and arguments. The text ends in a newline
// and is safe for a terminal.
func (s *Stop) RunReport(ctx context.Context, line string) (string, error) {
	name, arguments, _ := strings.Cut(strings.TrimSpace(line), " ")
	arguments = strings.TrimSpace(arguments)
	if arguments != "" && slices.ContainsFunc(Reports, func(report Report) bool { return report.Name == name && report.Arguments == "" }) {
		return "", fmt.Errorf("report %s takes no arguments, got %q", name, arguments)
	}
	var text strings.Builder
	var err error
	switch name {
	case "stacks":
		err = s.writeFiltered(&text, arguments, s.writeStacks)
	case "threads":
		err = s.writeFiltered(&text, arguments, writeThreads)
	case "messages":
		err = s.writeMessages(ctx, &text, arguments)
	case "processes", "native":
		err = s.writeNativeReport(ctx, &text, name, arguments)
	case "summary":
		s.writeSummary(&text)
	case "waits":
		s.writeWaits(&text)
	case "timing":
		s.writeTiming(&text)
	default:
		names := joinSample(Reports, len(Reports), func(report Report) string { return report.Name })
		err = fmt.Errorf("unknown report %q; expected one of %s", name, names)
	}
	return text.String(), err
}

// ParseThreadID parses the id of a thread. An optional prefix @ distinguishes it from a numeric name.
func ParseThreadID(text string) (uint32, error) {
	id, err := strconv.ParseUint(strings.TrimPrefix(text, "@"), 10, 31)
	if err != nil || id == 0 {
		return 0, fmt.Errorf("invalid thread id %q; expected a positive integer", text)
	}
	return uint32(id), nil
}

func (s *Stop) writeFiltered(text *strings.Builder, filterText string, write func(*strings.Builder, []*Thread)) error {
	filter, err := ParseFilter(filterText)
	if err != nil {
		return err
	}
	if threads := s.ListThreads(filter); len(threads) > 0 {
		write(text, threads)
	} else {
		fmt.Fprintf(text, "No thread matches %q.\n", filter)
	}
	return nil
}

func (s *Stop) writeSummary(text *strings.Builder) {
	threads := s.ListThreads(Filter{})
	fmt.Fprintf(text, "%s, epoch %d, revision %d: %s\n", client.FormatBuildID(s.snapshot.Build), s.snapshot.Epoch, s.snapshot.Revision, s.DescribeStop())
	var statuses []string
	threadCounts, nodes := map[string]int{}, map[string]bool{}
	for _, group := range MergeStacks(threads) {
		if threadCounts[group.FormatStatus()] == 0 {
			statuses = append(statuses, group.FormatStatus())
		}
		threadCounts[group.FormatStatus()] += len(group.Threads)
	}
	for _, thread := range threads {
		if thread.Node != "" {
			nodes[string(thread.Node)] = true
		}
	}
	fmt.Fprintf(text, "%s on %s: %s; %s\n", FormatCount(len(threads), "thread"), FormatCount(len(nodes), "node"),
		joinSample(statuses, len(statuses), func(status string) string { return FormatNumber(threadCounts[status]) + " " + status }),
		s.FormatMessageCount(s.countPendingMessages()))
	if hit := s.GetPrimaryHit(); hit.GetText() != "" {
		fmt.Fprintf(text, "Thread %s: %s\n", s.FormatThread(hit.Thread), safetext.EscapeLines(strings.TrimSpace(hit.Text)))
	}
	text.WriteString(s.DescribeWarnings())
}

// DescribeWarnings returns one line for each finding that the user must not miss: the errors of hits other than the primary one, a deadlock, wait
// cycles and violations of the cut. It is empty if there is none.
func (s *Stop) DescribeWarnings() string {
	if s.present != nil {
		return ""
	}
	var text strings.Builder
	for _, violation := range s.snapshot.CutViolations {
		fmt.Fprintf(&text, "INCONSISTENT CUT, a defect in Allstop: %s\n", safetext.EscapeLine(violation))
	}
	s.writeOtherErrors(&text)
	s.writeDeadlock(&text, s.BuildWaitGraph())
	return text.String()
}

// writeOtherErrors writes the first line of each failure and each error in a condition, unless that is the text of the primary hit.
func (s *Stop) writeOtherErrors(text *strings.Builder) {
	primary := s.GetPrimaryHit()
	hits := slices.DeleteFunc(slices.Clone(s.snapshot.Hits), func(hit *pb.Hit) bool {
		return hit == primary || hit.Text == "" || IsPropagatedFailure(hit) || s.isFailureCut()
	})
	writeRows(text, groupBy(hits, (*pb.Hit).GetText), func(group []*pb.Hit) {
		firstLine, _, _ := strings.Cut(group[0].Text, "\n")
		threads := joinSample(group, sampleSize, func(hit *pb.Hit) string { return s.FormatThread(hit.Thread) })
		fmt.Fprintf(text, "Also in thread %s: %s\n", threads, safetext.EscapeLine(firstLine))
	})
}

func (s *Stop) writeDeadlock(text *strings.Builder, graph *WaitGraph) {
	if graph.IsDeadlocked {
		text.WriteString("Deadlock: nothing can make progress. Every thread is blocked, and nothing is in flight.\n")
	}
	writeRows(text, graph.Cycles, func(cycle []*Thread) {
		kind, chain := "Join", ""
		for index, thread := range cycle {
			if thread.Activity != pb.Activity_ACTIVITY_JOIN {
				kind = "Wait"
			}
			if index < rowLimit {
				chain += s.FormatThread(thread.ID) + " -> "
			} else if index == rowLimit {
				chain += "... -> "
			}
		}
		fmt.Fprintf(text, "%s cycle of %s: %s%s\n", kind, FormatCount(len(cycle), "thread"), chain, s.FormatThread(cycle[0].ID))
	})
}

func (s *Stop) writeStacks(text *strings.Builder, threads []*Thread) {
	for index, group := range MergeStacks(threads) {
		if index > 0 {
			text.WriteByte('\n')
		}
		status := group.FormatStatus()
		if group.HitCount > 0 {
			status += ", " + FormatNumber(group.HitCount) + " hit"
		}
		fmt.Fprintf(text, "%s [%s]: %s\n", FormatCount(len(group.Threads), "thread"), status, s.formatThreads(group.Threads))
		for _, frame := range group.Frames[:min(len(group.Frames), stackDepthLimit)] {
			fmt.Fprintf(text, "    %s\n", safetext.EscapeLine(frame.String()))
		}
		if len(group.Frames) > stackDepthLimit {
			fmt.Fprintf(text, "    ... and %s\n", FormatCount(len(group.Frames)-stackDepthLimit, "more frame"))
		}
	}
}

func (s *Stop) formatThreads(threads []*Thread) string {
	return joinSample(threads, sampleSize, func(thread *Thread) string { return s.FormatThread(thread.ID) })
}

func writeThreads(text *strings.Builder, threads []*Thread) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tNAME\tNODE\tPENDING\tPOSITION")
	for _, thread := range threads {
		position := describePosition(thread)
		if thread.Hit {
			position += " [hit]"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%s\n", thread.ID, safetext.EscapeLine(thread.Name), safetext.EscapeLine(string(thread.Node)), thread.PendingCount, position)
	}
	_ = table.Flush() // A strings.Builder cannot fail.
}

func (s *Stop) writeMessages(ctx context.Context, text *strings.Builder, argument string) (err error) {
	var thread uint32
	if argument != "" {
		if thread, err = ParseThreadID(argument); err != nil {
			return err
		}
	}
	messages, err := s.ListMessages(ctx, thread)
	if err != nil {
		return err
	}
	// A thread that has ended can still be the sender of pending messages.
	if _, err := s.GetThread(thread); thread != 0 && len(messages) == 0 && err != nil {
		return err
	}
	messagesByReceiver := map[uint32][]Message{}
	for _, message := range messages {
		messagesByReceiver[message.To] = append(messagesByReceiver[message.To], message)
	}
	var receivers []*Thread
	for _, receiver := range s.ListMailboxes() {
		if len(messagesByReceiver[receiver.ID]) > 0 {
			receivers = append(receivers, receiver)
		}
	}
	fmt.Fprintf(text, "%s\n", s.FormatMessageCount(len(messages)))
	if missing := s.DescribeMissingMessages(); missing != "" {
		fmt.Fprintln(text, missing)
	}
	// The overview shows the start of each mailbox; naming a thread shows all of its messages.
	writeRows(text, receivers, func(receiver *Thread) {
		received := messagesByReceiver[receiver.ID]
		fmt.Fprintf(text, "%s to %s, %s\n", FormatCount(len(received), "message"), s.FormatThread(receiver.ID), describePosition(receiver))
		for index, message := range received {
			if thread == 0 && index == 2*sampleSize {
				fmt.Fprintf(text, "    ... and %s more; `messages %d` lists all\n", FormatNumber(len(received)-index), receiver.ID)
				break
			}
			value := fmt.Sprintf("%.*s", valueWidth, message.Value)
			if len(value) < len(message.Value) {
				value += "..."
			}
			fmt.Fprintf(text, "    from %s #%d, %s: %s\n", s.FormatThread(message.From), message.Sequence, message.Location, safetext.EscapeLine(value))
		}
	})
	return nil
}

func (s *Stop) writeWaits(text *strings.Builder) {
	graph := s.BuildWaitGraph()
	s.writeDeadlock(text, graph)
	fmt.Fprintf(text, "%s of %s blocked until another thread acts\n", FormatNumber(len(graph.Blocked)), FormatCount(len(s.snapshot.Threads), "thread"))
	writeRows(text, MergeStacks(graph.Blocked), func(group *StackGroup) {
		fmt.Fprintf(text, "    %s: %s\n", describePosition(group.Threads[0]), s.formatThreads(group.Threads))
	})
	if len(graph.Roots) > 0 {
		text.WriteString("Chains of waits end at:\n")
	}
	var otherRoots []*Thread
	for index, root := range graph.Roots {
		if index >= waitRootLimit {
			otherRoots = append(otherRoots, root.Thread)
			continue
		}
		position := describePosition(root.Thread)
		if root.Thread.IsStopped() && root.Thread.Blocked && !s.isBlocked(root.Thread) {
			position += ", about to wake"
		}
		fmt.Fprintf(text, "    %s, %s; awaited by %s\n", s.FormatThread(root.Thread.ID), position, s.formatThreads(root.Waiters))
	}
	writeRows(text, MergeStacks(otherRoots), func(group *StackGroup) {
		fmt.Fprintf(text, "    %s, %s: %s\n", FormatCount(len(group.Threads), "more thread"), describePosition(group.Threads[0]), s.formatThreads(group.Threads))
	})
}

func (s *Stop) writeTiming(text *strings.Builder) {
	timing := s.snapshot.Timing
	writePhase := func(name string, nanoseconds int64) {
		fmt.Fprintf(text, "    %-26s%9.2f ms\n", name, float64(nanoseconds)/float64(time.Millisecond))
	}
	if timing.GetFirstHitUnixNs() != 0 {
		text.WriteString("Before the epoch, by the clocks of two machines:\n")
		writePhase("first hit to opening", timing.OpenUnixNs-timing.FirstHitUnixNs)
	}
	fmt.Fprintf(text, "Since epoch %d opened, on the coordinator:\n", s.snapshot.Epoch)
	writePhase("stop sent to all nodes", timing.GetBroadcastNs())
	writePhase("half of the nodes reported", timing.GetMedianReportNs())
	writePhase("90% of the nodes reported", timing.GetP90ReportNs())
	writePhase("last node reported", timing.GetLastReportNs())
	writePhase("snapshot published", timing.GetPublishNs())
	if count := timing.GetDeliveryRoundCount(); count > 0 {
		fmt.Fprintf(text, "The nodes ran %s.\n", FormatCount(int(count), "delivery round"))
	}
	if timing.GetSlowestNode() != "" {
		fmt.Fprintf(text, "Since the slowest node, %s, received the stop:\n", safetext.EscapeLine(string(timing.SlowestNode)))
		writePhase("threads parked", timing.SlowestParkNs)
		writePhase("commands frozen", timing.SlowestFreezeNs)
		writePhase("report sent", timing.SlowestTotalNs)
	}
	if transit := timing.GetSlowestTransit(); transit != nil {
		text.WriteString("Its directive and its report spent:\n")
		writePhase("in the directive queue", transit.DirectiveQueueNs)
		writePhase("in the network", transit.NetworkNs)
		writePhase("in the event queue", transit.EventQueueNs)
		writePhase("waiting for log lines", transit.LogWaitNs)
	}
}

// writeRows writes the first rowLimit rows and counts the rest.
func writeRows[Row any](text *strings.Builder, rows []Row, writeRow func(Row)) {
	for _, row := range rows[:min(len(rows), rowLimit)] {
		writeRow(row)
	}
	if len(rows) > rowLimit {
		fmt.Fprintf(text, "... and %s more\n", FormatNumber(len(rows)-rowLimit))
	}
}
