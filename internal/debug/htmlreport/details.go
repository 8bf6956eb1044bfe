package htmlreport

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

const (
	// causeLimit bounds the detailed threads that have hit, and separately those of a deadlock.
	causeLimit = 12
	// expandedThreadLimit bounds the threads of each of those two lists that are expanded at first.
	expandedThreadLimit = 4
	// sampleLimit bounds the other stack groups of which one thread is detailed: the largest and the smallest, in equal parts.
	// It separately bounds the further samples of groups whose commands have several native stacks.
	sampleLimit      = 24
	fetchConcurrency = 16
	// otherErrorLimit bounds the distinct errors of hits without details, and otherErrorWidth the characters of each.
	otherErrorLimit, otherErrorWidth = 1000, 2000
)

// threadDetails holds the threads that the page shows with source and variables, each thread once.
type threadDetails struct {
	Hits, Deadlocked, Samples   []*threadDetail
	HitCount, OmittedGroupCount int
	// OtherErrors are those of the hits that Hits has no room for.
	OtherErrors failureList
}

type threadDetail struct {
	Thread     *debugger.Thread
	Summary    string
	IsExpanded bool
	// HitText is the failure, or the error in a breakpoint's condition.
	HitText string
	// Frames are innermost first, so native ones precede those of Starlark.
	Frames                 []frameDetail
	Command                variableList
	Outputs                []outputTail
	Processes, NativeError string
}

// fetchThreadDetails fails only if the revision was replaced.
func fetchThreadDetails(ctx context.Context, stop *debugger.Stop, graph *debugger.WaitGraph, groups []*debugger.StackGroup) (threadDetails, error) {
	// After an error, the first thread of each group is its sample, and its own requests report the error.
	commands, _ := stop.ListCommands(ctx, stop.ListThreads(debugger.Filter{}), pb.NativeDetail_NATIVE_DETAIL_STACKS)
	fetcher := newFrameFetcher(stop, commands)
	details := selectThreads(stop, graph, groups, fetcher.commands)
	tasks, ctx := errgroup.WithContext(ctx)
	if tasks.SetLimit(fetchConcurrency); stop.IsPostMortem() {
		// Replay is serial and keeps the state of few threads, so interleaved requests would repeat it.
		tasks.SetLimit(1)
	}
	for _, detail := range slices.Concat(details.Hits, details.Deadlocked, details.Samples) {
		tasks.Go(func() error { return fetcher.fetchFrames(ctx, detail) })
	}
	return details, tasks.Wait()
}

func selectThreads(stop *debugger.Stop, graph *debugger.WaitGraph, groups []*debugger.StackGroup, commands map[uint32]*pb.NativeCommand) threadDetails {
	// From here on, the threads of a group also have the same native stacks. variants holds the further parts of each original group.
	groupsByThread := map[uint32]*debugger.StackGroup{}
	var variants []*debugger.StackGroup
	groups = slices.Clone(groups)
	for index, group := range groups {
		parts := splitByNativeStacks(group, commands)
		for _, part := range parts {
			for _, thread := range part.Threads {
				groupsByThread[thread.ID] = part
			}
		}
		groups[index] = groupsByThread[selectSample(group, commands).ID]
		variants = append(variants, slices.DeleteFunc(parts, func(part *debugger.StackGroup) bool { return part == groups[index] })...)
	}
	slices.SortStableFunc(variants, func(a, b *debugger.StackGroup) int { return cmp.Compare(len(b.Threads), len(a.Threads)) })
	isSelected, hasSelected := map[uint32]bool{}, map[*debugger.StackGroup]bool{}
	createDetails := func(threads []*debugger.Thread, limit, expandedCount int) (list []*threadDetail) {
		for _, thread := range threads {
			if group := groupsByThread[thread.ID]; !isSelected[thread.ID] && len(list) < limit {
				isSelected[thread.ID], hasSelected[group] = true, true
				list = append(list, &threadDetail{
					Thread: thread, Summary: summarizeThread(stop, thread, group, commands[thread.ID]), IsExpanded: len(list) < expandedCount,
					HitText: strings.TrimSpace(stop.GetHit(thread.ID).GetText()),
				})
			}
		}
		return list
	}
	listSamples := func(groups []*debugger.StackGroup) (threads []*debugger.Thread) {
		for _, group := range groups {
			if len(group.Frames) > 0 && !hasSelected[group] {
				threads = append(threads, selectSample(group, commands))
			}
		}
		return threads
	}

	details := threadDetails{HitCount: stop.CountHits()}
	distinctHits, repeatedHits := listHitThreads(stop, groupsByThread)
	details.Hits = createDetails(slices.Concat(distinctHits, repeatedHits), causeLimit, min(len(distinctHits), expandedThreadLimit))
	var otherErrors []Failure
	for _, hit := range stop.GetSnapshot().Hits {
		if hit.Text != "" && !isSelected[hit.Thread] && !debugger.IsPropagatedFailure(hit) {
			otherErrors = append(otherErrors, Failure{stop.FormatThread(hit.Thread), truncateText(strings.TrimSpace(hit.Text), otherErrorWidth)})
		}
	}
	details.OtherErrors = newFailureList(otherErrors, otherErrorLimit)
	var roots []*debugger.Thread
	for _, root := range graph.Roots[:min(len(graph.Roots), rootVertexLimit)] {
		if len(root.Thread.Frames) > 0 {
			roots = append(roots, root.Thread)
		}
	}
	deadlocked := interleaveCycles(graph.Cycles)
	if graph.IsDeadlocked && len(deadlocked) == 0 {
		// A thread in receive_message waits for no particular thread, so a deadlock needs no cycle.
		deadlocked = slices.Concat(roots, listSamples(groups))
	}
	details.Deadlocked = createDetails(deadlocked, causeLimit, expandedThreadLimit)
	for _, candidates := range [][]*debugger.StackGroup{groups, variants} {
		samples := listSamples(candidates)
		if len(samples) > sampleLimit {
			details.OmittedGroupCount += len(samples) - sampleLimit
			samples = slices.Delete(samples, sampleLimit/2, len(samples)-sampleLimit/2)
		}
		details.Samples = append(details.Samples, createDetails(samples, sampleLimit, 0)...)
	}
	// The thread that others wait for may differ from the sample of its stack.
	details.Samples = append(createDetails(roots, rootVertexLimit, 0), details.Samples...)
	return details
}

// splitByNativeStacks divides group by the stacks of its threads' commands.
func splitByNativeStacks(group *debugger.StackGroup, commands map[uint32]*pb.NativeCommand) (parts []*debugger.StackGroup) {
	partsByKey := map[string]*debugger.StackGroup{}
	for _, thread := range group.Threads {
		key := debugger.GetCommandStackKey(commands[thread.ID])
		if partsByKey[key] == nil {
			partsByKey[key] = &debugger.StackGroup{State: group.State, Activity: group.Activity, Frames: group.Frames}
			parts = append(parts, partsByKey[key])
		}
		partsByKey[key].Threads = append(partsByKey[key].Threads, thread)
	}
	return parts
}

// listHitThreads returns the threads that have hit, that of the primary hit first. A hit is repeated if it
// propagates a failure, or has the text and stack of an earlier one.
func listHitThreads(stop *debugger.Stop, groupsByThread map[uint32]*debugger.StackGroup) (distinct, repeated []*debugger.Thread) {
	type hitKey struct {
		group *debugger.StackGroup
		text  string
	}
	isListed := map[hitKey]bool{}
	for index, hit := range append([]*pb.Hit{stop.GetPrimaryHit()}, stop.GetSnapshot().Hits...) {
		thread, err := stop.GetThread(hit.GetThread())
		if err != nil {
			continue // A pause has no primary hit, and a step may have ended its thread.
		}
		if key := (hitKey{groupsByThread[thread.ID], hit.Text}); isListed[key] || index > 0 && debugger.IsPropagatedFailure(hit) {
			repeated = append(repeated, thread)
		} else {
			isListed[key], distinct = true, append(distinct, thread)
		}
	}
	return distinct, repeated
}

// selectSample returns the thread whose command has run longest, which is the likeliest to hang, or else the first.
func selectSample(group *debugger.StackGroup, commands map[uint32]*pb.NativeCommand) *debugger.Thread {
	getElapsedTime := func(thread *debugger.Thread) int64 {
		if processes := commands[thread.ID].GetProcesses(); len(processes) > 0 {
			return processes[0].ElapsedNs
		}
		return -1
	}
	return slices.MaxFunc(group.Threads, func(a, b *debugger.Thread) int { return cmp.Compare(getElapsedTime(a), getElapsedTime(b)) })
}

func summarizeThread(stop *debugger.Stop, thread *debugger.Thread, group *debugger.StackGroup, command *pb.NativeCommand) string {
	summary := group.FormatStatus() + " on " + string(thread.Node)
	if len(thread.WaitsFor) > 0 {
		summary += ", waits for " + stop.FormatThread(thread.WaitsFor[0])
	}
	if len(thread.WaitsFor) > 1 {
		summary += " or " + debugger.FormatCount(len(thread.WaitsFor)-1, "other thread")
	}
	sharedPart := "this stack"
	if thread.Activity == pb.Activity_ACTIVITY_COMMAND && !thread.WaitsForSlot && debugger.GetCommandStackKey(command) == "" {
		sharedPart = "this stack below their commands"
	}
	// A group merges the different targets of one rule, and says nothing about errors.
	equalCount, hitText := 0, stop.GetHit(thread.ID).GetText()
	for _, other := range group.Threads {
		if slices.Equal(other.Frames, thread.Frames) && (hitText == "" || stop.GetHit(other.ID).GetText() == hitText) {
			equalCount++
		}
	}
	if equalCount > 1 {
		summary += fmt.Sprintf(" · %s have %s", debugger.FormatCount(equalCount, "thread"), sharedPart)
	}
	return summary
}
