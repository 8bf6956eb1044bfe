package debugger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/debug/dump"
	"allstop/internal/stop/snapshot"
)

// Frame is one Starlark call. File is relative to the workspace.
type Frame struct {
	Function string `json:"function"`
	File     string `json:"file"`
	Line     uint32 `json:"line"`
}

func (f Frame) String() string {
	return fmt.Sprintf("%s at %s:%d", f.Function, f.File, f.Line)
}

// Thread is a thread as one revision shows it. Its slices and maps are shared and must not be mutated.
type Thread struct {
	ID   uint32
	Name string
	// Node is where users see the thread: the client if its command runs or has failed there. Requests about its command go to CommandNode.
	Node, CommandNode ids.Node
	Labels            map[string]string
	State             pb.ThreadState
	// Parent is 0 for main. SpawnSite is zero for main and for a target, which the user's files do not spawn.
	Parent    uint32
	SpawnSite Frame

	// The remaining fields are meaningful only if the thread is stopped.
	Activity     pb.Activity
	Hit          bool
	Attempt      uint32
	PendingCount uint32
	// Frames are innermost first.
	Frames []Frame
	// WaitsFor lists the threads of which any one can wake this thread from a join or a send.
	WaitsFor []uint32
	// Blocked is set if only another thread can wake this one.
	Blocked bool
	// WaitsForSlot is set if the thread's command has not started, because it lacks its inputs or CPU slots.
	WaitsForSlot bool

	merged mergedStack
}

// IsStopped reports whether the thread's node confirmed that the thread is stopped.
func (t *Thread) IsStopped() bool {
	return t.State == pb.ThreadState_THREAD_STATE_STOPPED
}

// DescribeState explains the thread's state in one line.
func (t *Thread) DescribeState() string {
	node := "node " + string(t.Node)
	if t.Node == "" {
		node = "its node"
	}
	switch t.State {
	case pb.ThreadState_THREAD_STATE_UNCONFIRMED:
		if t.Node == "" {
			return "unconfirmed: this thread was waiting for a node when the build stopped"
		}
		return "unconfirmed: " + node + " has not confirmed that this thread stopped"
	case pb.ThreadState_THREAD_STATE_UNREACHABLE:
		return "unreachable: " + node + " sends no heartbeat"
	case pb.ThreadState_THREAD_STATE_LOST:
		return "lost: this thread recovers from a node failure after the resume"
	}
	if t.Activity == pb.Activity_ACTIVITY_QUEUED {
		return "queued: this thread has not started, or is on its way to another node"
	}
	return "stopped: " + t.DescribeActivity() + " on " + node
}

// DescribeActivity is FormatActivity for users. It distinguishes a command that waits from one that runs.
func (t *Thread) DescribeActivity() string {
	if t.WaitsForSlot {
		return FormatActivity(t.Activity) + " waiting for a slot"
	}
	return FormatActivity(t.Activity)
}

// FormatState returns the name of a state in the snapshot, such as "unreachable".
func FormatState(state pb.ThreadState) string {
	return strings.ToLower(strings.TrimPrefix(state.String(), "THREAD_STATE_"))
}

// FormatActivity returns the name of an activity in the snapshot, such as "receive".
func FormatActivity(activity pb.Activity) string {
	return strings.ToLower(strings.TrimPrefix(activity.String(), "ACTIVITY_"))
}

// Stop is one immutable revision of an epoch, with its program. It is safe for concurrent use.
type Stop struct {
	caller   Caller
	program  *pb.Program
	snapshot *pb.Snapshot

	// The thread table is decoded on first use, which keeps it off the path to the stopped event.
	decodeOnce sync.Once
	threads    []*Thread

	// renumbered identifies this stop at a successor of the coordinator, once a request has found it there.
	renumbered atomic.Pointer[revisionID]

	queries  cache[queryKey, *pb.QueryResult]
	messages cache[uint32, []*pb.PendingMessage]
	native   nativeStacks
	locals   hitLocals

	// dump is nil unless queries read a dump instead of the nodes.
	dump        *dump.Dump
	timelines   timelines
	preparation *preparation
	// downloadedSize counts the bytes of the artifacts that replay has requested from the pool.
	downloadedSize atomic.Int64
	// present is nil unless the stop is derived from that one, and shows the view past of it.
	present *Stop
	past    pastView
}

// NewStop wraps a snapshot in constant time. Only methods that take a context use caller.
func NewStop(caller Caller, program *pb.Program, snapshot *pb.Snapshot) *Stop {
	return &Stop{caller: caller, program: program, snapshot: snapshot}
}

// GetSnapshot returns the revision as the coordinator published it.
func (s *Stop) GetSnapshot() *pb.Snapshot { return s.snapshot }

// GetProgram returns the submitted program, with its sources.
func (s *Stop) GetProgram() *pb.Program { return s.program }

// ListThreads returns the threads that match filter, sorted by id. The zero Filter matches all.
// The slice must not be mutated.
func (s *Stop) ListThreads(filter Filter) []*Thread {
	s.decodeOnce.Do(s.decodeThreads)
	if filter.IsEmpty() {
		return s.threads
	}
	var matches []*Thread
	for _, thread := range s.threads {
		if filter.MatchesThread(thread) {
			matches = append(matches, thread)
		}
	}
	return matches
}

// GetThread returns the thread with this id, or an error if it has ended or was never spawned.
func (s *Stop) GetThread(id uint32) (*Thread, error) {
	threads := s.ListThreads(Filter{})
	index, found := slices.BinarySearchFunc(threads, id, func(thread *Thread, id uint32) int {
		return cmp.Compare(thread.ID, id)
	})
	if !found {
		return nil, fmt.Errorf("thread %d has ended or does not exist", id)
	}
	return threads[index], nil
}

// ErrAmbiguousNumber means that a number is a valid thread id, and may also be the name of a thread with another id.
var ErrAmbiguousNumber = errors.New("ambiguous thread")

// checkNumberUnambiguous also refuses the id of a thread with another numeric name, since the thread named text may have ended.
func (s *Stop) checkNumberUnambiguous(text string, id uint32) error {
	isNumber := func(name string) bool { return name != "" && strings.Trim(name, "0123456789") == "" }
	if !isNumber(text) {
		return nil
	}
	for _, thread := range s.ListThreads(Filter{}) {
		if thread.Name == text && thread.ID != id {
			return fmt.Errorf("%w: %s is an id, and also the name of thread %d; write @%[3]d for that thread, or @%d for the id", ErrAmbiguousNumber, text, thread.ID, id)
		}
	}
	if thread, err := s.GetThread(id); err == nil && thread.Name != text && isNumber(thread.Name) {
		return fmt.Errorf("%w: %s is the id of the thread named %s, and no listed thread is named %[2]s; write @%[4]d for the id", ErrAmbiguousNumber, text, thread.Name, id)
	}
	return nil
}

// FindThread returns the thread whose id is text, or else the only one whose name is text, or else the only one whose name contains it.
func (s *Stop) FindThread(text string) (*Thread, error) {
	if id, err := ParseThreadID(text); err == nil {
		if err := s.checkNumberUnambiguous(text, id); err != nil {
			return nil, err
		}
		return s.GetThread(id)
	}
	matches := slices.DeleteFunc(slices.Clone(s.ListThreads(Filter{})), func(thread *Thread) bool { return !strings.Contains(thread.Name, text) })
	if exact := slices.DeleteFunc(slices.Clone(matches), func(thread *Thread) bool { return thread.Name != text }); len(exact) > 0 {
		matches = exact
	}
	switch len(matches) {
	case 0:
		return nil, fmt.Errorf("no thread has the id or name %q", text)
	case 1:
		return matches[0], nil
	}
	names := joinSample(matches, sampleSize, func(thread *Thread) string { return s.FormatThread(thread.ID) })
	return nil, fmt.Errorf("%q matches %d threads, expected one: %s", text, len(matches), names)
}

// GetHit returns the reason why a thread stopped the build, or nil if it did not hit.
func (s *Stop) GetHit(thread uint32) (found *pb.Hit) {
	for _, hit := range s.snapshot.Hits {
		if hit.Thread == thread && (found == nil || snapshot.RankHit(hit) > snapshot.RankHit(found)) {
			found = hit
		}
	}
	return found
}

// ListHits returns all hits of a thread, that of GetHit first. Several native threads of its command can hit together.
func (s *Stop) ListHits(thread uint32) []*pb.Hit {
	hits := slices.DeleteFunc(slices.Clone(s.snapshot.Hits), func(hit *pb.Hit) bool { return hit.Thread != thread })
	slices.SortStableFunc(hits, func(a, b *pb.Hit) int { return snapshot.RankHit(b) - snapshot.RankHit(a) })
	return hits
}

// countNativeHits returns the number of native threads that have hit, and that of their commands.
func (s *Stop) countNativeHits() (nativeCount, commandCount int) {
	previous := uint32(0)
	for _, hit := range s.snapshot.Hits {
		if hit.Native == nil {
			continue
		}
		if nativeCount++; hit.Thread != previous {
			commandCount, previous = commandCount+1, hit.Thread
		}
	}
	return nativeCount, commandCount
}

// CountHits returns the number of threads that hit in this epoch.
func (s *Stop) CountHits() int {
	hitCount, previous := 0, uint32(0)
	for _, hit := range s.snapshot.Hits {
		if hit.Thread != previous && hit.Reason != pb.HitReason_HIT_REASON_STEP_ENDED {
			hitCount, previous = hitCount+1, hit.Thread
		}
	}
	return hitCount
}

// FormatThread returns a thread's id with its name, if it has not ended: "3 (src/a.c)".
func (s *Stop) FormatThread(id uint32) string {
	if id == 0 {
		return "(unknown)"
	}
	thread, err := s.GetThread(id)
	if err != nil {
		return fmt.Sprintf("%d (ended)", id)
	}
	return fmt.Sprintf("%d (%s)", id, safetext.EscapeLine(thread.Name))
}

func (s *Stop) decodeThreads() {
	stacks := make([][]Frame, len(s.snapshot.Stacks))
	mergedStacks := make([]mergedStack, len(stacks))
	for index, stack := range s.snapshot.Stacks {
		stacks[index] = s.decodeStack(stack.Frames)
		mergedStacks[index] = s.newMergedStack(index, stacks[index])
	}
	storage := make([]Thread, len(s.snapshot.Threads))
	s.threads = make([]*Thread, len(storage))
	for index, encoded := range s.snapshot.Threads {
		node := getElement(s.snapshot.Nodes, encoded.Node)
		thread := &storage[index]
		*thread = Thread{
			ID: encoded.Info.GetId(), Name: encoded.Info.GetName(), Parent: encoded.Info.GetParent(),
			Node: node.GetName(), CommandNode: node.GetName(), Labels: node.GetLabels(), State: encoded.State,
			Activity: encoded.Activity, Hit: encoded.Hit, Attempt: encoded.Attempt, PendingCount: encoded.PendingCount,
			Frames: getElement(stacks, encoded.Stack), merged: getElement(mergedStacks, encoded.Stack),
			WaitsFor: encoded.WaitsFor, Blocked: encoded.Blocked, WaitsForSlot: encoded.WaitsForSlot,
		}
		if encoded.IsLastCommandOnClient && thread.Activity == pb.Activity_ACTIVITY_FAILED {
			thread.Node, thread.Labels = ids.ClientNode, nil
		}
		if thread.Parent != 0 && s.program.GetTargetMap() == nil {
			thread.SpawnSite = s.decodeFrame(encoded.Info.SpawnFunction, encoded.Info.SpawnLine)
		}
		s.threads[index] = thread
	}
}

// HasSpawnSite reports whether SpawnSite is set.
func (t *Thread) HasSpawnSite() bool { return t.SpawnSite != Frame{} }

func (s *Stop) decodeStack(pairs []uint32) (frames []Frame) {
	if target := findTargetIndex(s.program, pairs); target >= 0 {
		return listTargetFrames(s.program, target)
	}
	for ; len(pairs) >= 2; pairs = pairs[2:] {
		frames = append(frames, s.decodeFrame(pairs[0], pairs[1]))
	}
	return frames
}

func (s *Stop) decodeFrame(functionIndex, line uint32) Frame {
	function := getElement(s.program.Functions, functionIndex)
	return Frame{Function: function.GetName(), File: function.GetFile(), Line: line}
}

// getElement returns the zero value if index is out of range.
func getElement[Element any](elements []Element, index uint32) (element Element) {
	if int(index) < len(elements) {
		element = elements[index]
	}
	return element
}
