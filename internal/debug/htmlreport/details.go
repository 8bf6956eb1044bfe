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
	sampleLimit      = 24
	fetchConcurrency = 16
)

// threadDetails holds the threads that the page shows with source and variables, each thread once.
type threadDetails struct {
	Hits, Deadlocked, Samples   []*threadDetail
	HitCount, OmittedGroupCount int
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
	commands, _ := stop.ListCommands(ctx, stop.ListThreads(debugger.Filter{}), pb.NativeDetail_NATIVE_DETAIL_PROCESSES)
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
	groupsByThread := map[uint32]*debugger.StackGroup{}
	for _, group := range groups {
		for _, thread := range group.Threads {
			groupsByThread[thread.ID] = group
		}
	}
	isSelected, hasSelected := map[uint32]bool{}, map[*debugger.StackGroup]bool{}
	createDetails := func(threads []*debugger.Thread, limit, expandedCount int) (list []*threadDetail) {
		for _, thread := range threads {
			if group := groupsByThread[thread.ID]; !isSelected[thread.ID] && len(list) < limit {
				isSelected[thread.ID], hasSelected[group] = true, true
				list = append(list, &threadDetail{
					Thread: thread, Summary: summarizeThread(stop, thread, group), IsExpanded: len(list) < expandedCount,
					HitText: strings.TrimSpace(stop.GetHit(thread.ID).GetText()),
				})
			}
		}
		return list
	}
	listSamples := func() (threads []*debugger.Thread) {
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
	deadlocked := slices.Concat(graph.Cycles...)
	if graph.IsDeadlocked && len(deadlocked) == 0 {
		// A thread in receive_message waits for no particular thread, so a deadlock needs no cycle.
		deadlocked = listSamples()
	}
	details.Deadlocked = createDetails(deadlocked, causeLimit, expandedThreadLimit)
	samples := listSamples()
	if len(samples) > sampleLimit {
		details.OmittedGroupCount = len(samples) - sampleLimit
		samples = slices.Delete(samples, sampleLimit/2, len(samples)-sampleLimit/2)
	}
	details.Samples = createDetails(samples, sampleLimit, 0)
	return details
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

func summarizeThread(stop *debugger.Stop, thread *debugger.Thread, group *debugger.StackGroup) string {
	summary := group.FormatStatus() + " on " + string(thread.Node)
	if len(thread.WaitsFor) > 0 {
		summary += ", waits for " + stop.FormatThread(thread.WaitsFor[0])
	}
	if len(thread.WaitsFor) > 1 {
		summary += " or " + debugger.FormatCount(len(thread.WaitsFor)-1, "other thread")
	}
	if len(group.Threads) > 1 {
		summary += fmt.Sprintf(" · %s have this stack", debugger.FormatCount(len(group.Threads), "thread"))
	}
	return summary
}
