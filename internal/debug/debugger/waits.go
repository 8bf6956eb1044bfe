package debugger

import (
	"cmp"
	"slices"

	"allstop/internal/base/pb"
)

// WaitGraph is the wait-for graph of a stop. Its edges are Thread.WaitsFor.
type WaitGraph struct {
	// Blocked lists the stopped threads that only another thread can wake, sorted by id.
	Blocked []*Thread
	// Roots lists the threads that others wait for and that wait for no particular thread
	// themselves, the one with most waiters first. A hang that is not a cycle ends at one of them.
	Roots []WaitRoot
	// Cycles lists threads that wait for each other and that no other thread can wake, short of
	// cancelling them. Each cycle is in waiting order and starts at its lowest id.
	Cycles [][]*Thread
	// IsDeadlocked is set if nothing can make progress: every thread is blocked and nothing is in flight.
	IsDeadlocked bool
}

// WaitRoot is a thread at the end of a chain of waits.
type WaitRoot struct {
	Thread *Thread
	// Waiters wait for Thread directly.
	Waiters []*Thread
}

// BuildWaitGraph analyses which threads wait for which.
func (s *Stop) BuildWaitGraph() *WaitGraph {
	threads := slices.DeleteFunc(slices.Clone(s.ListThreads(Filter{})), s.hasEnded)
	graph := &WaitGraph{}
	waiters := map[uint32][]*Thread{}
	// A thread is a candidate for a cycle if all the threads that can wake it are in the snapshot.
	candidates := map[uint32]*Thread{}
	for _, thread := range threads {
		if !s.isBlocked(thread) {
			continue
		}
		graph.Blocked = append(graph.Blocked, thread)
		for _, id := range thread.WaitsFor {
			waiters[id] = append(waiters[id], thread)
			candidates[thread.ID] = thread
		}
	}
	graph.IsDeadlocked = len(threads) > 0 && s.snapshot.Complete && len(graph.Blocked) == len(threads) && s.snapshot.InFlightCount == 0

	var wakeable []uint32
	for _, thread := range threads {
		if candidates[thread.ID] == nil && len(waiters[thread.ID]) > 0 {
			graph.Roots = append(graph.Roots, WaitRoot{Thread: thread, Waiters: waiters[thread.ID]})
			wakeable = append(wakeable, thread.ID)
		}
	}
	slices.SortStableFunc(graph.Roots, func(a, b WaitRoot) int { return cmp.Compare(len(b.Waiters), len(a.Waiters)) })

	// A thread that waits for any of several can proceed if one of them can.
	for !graph.IsDeadlocked && len(wakeable) > 0 {
		for _, waiter := range waiters[wakeable[0]] {
			if candidates[waiter.ID] != nil {
				delete(candidates, waiter.ID)
				wakeable = append(wakeable, waiter.ID)
			}
		}
		wakeable = wakeable[1:]
	}
	graph.Cycles = findCycles(graph.Blocked, candidates)
	return graph
}

// isBlocked excludes a thread whose wake-up is in flight: a message to it, or the result of a thread that has ended.
// The merge has done the same for credit.
func (s *Stop) isBlocked(thread *Thread) bool {
	if !thread.IsStopped() || !thread.Blocked || thread.Activity == pb.Activity_ACTIVITY_RECEIVE && thread.PendingCount > 0 {
		return false
	}
	return !slices.ContainsFunc(thread.WaitsFor, func(id uint32) bool {
		awaited, err := s.GetThread(id)
		return err != nil || s.hasEnded(awaited)
	})
}

// hasEnded reports whether thread had failed before the failure cut that lists it. Only such threads have a hit there.
func (s *Stop) hasEnded(thread *Thread) bool { return thread.Hit && s.isFailureCut() }

// findCycles follows, from each thread, the first edge that stays within candidates.
func findCycles(threads []*Thread, candidates map[uint32]*Thread) [][]*Thread {
	var cycles [][]*Thread
	visited := map[uint32]bool{}
	for _, start := range threads {
		var path []*Thread
		thread := candidates[start.ID]
		for thread != nil && !visited[thread.ID] {
			visited[thread.ID] = true
			path = append(path, thread)
			thread = findSuccessor(thread, candidates)
		}
		if index := slices.Index(path, thread); index >= 0 {
			cycle := path[index:]
			first := slices.Index(cycle, slices.MinFunc(cycle, func(a, b *Thread) int { return cmp.Compare(a.ID, b.ID) }))
			cycles = append(cycles, slices.Concat(cycle[first:], cycle[:first]))
		}
	}
	return cycles
}

func findSuccessor(thread *Thread, candidates map[uint32]*Thread) *Thread {
	for _, id := range thread.WaitsFor {
		if successor := candidates[id]; successor != nil {
			return successor
		}
	}
	return nil
}
