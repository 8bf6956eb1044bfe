package debugger

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/debug/dump"
	"allstop/internal/debug/replay"
	"allstop/internal/language/interpreter"
	"allstop/internal/stop/snapshot"
)

// A thread that steps backwards enters its past. The session then shows a Stop that is derived from the present one:
// that thread has an earlier stack and earlier variables, which come from replay, and everything else is unchanged.

// timelines loads the past of the threads of one epoch, on demand.
type timelines struct {
	mutex        sync.Mutex
	replayer     *replay.Replayer
	readArtifact replay.ArtifactReader
	byThread     map[uint32]*replay.Timeline
}

// pastView is how a derived Stop differs from the present one. It is immutable.
type pastView struct {
	threads map[uint32]pastThread
	// hit explains the last move, and names the thread that has made it.
	hit *pb.Hit
}

type pastThread struct {
	timeline *replay.Timeline
	position replay.Position
	frames   []uint32
}

// IsInPast reports whether the stop shows thread as it was earlier. That includes every state of a thread that the present does not list.
func (s *Stop) IsInPast(thread uint32) bool {
	_, isInPast := s.past.threads[thread]
	return isInPast
}

// GetPresent returns the stop in which no thread is in its past.
func (s *Stop) GetPresent() *Stop {
	if s.present != nil {
		return s.present
	}
	return s
}

// KeepPastOf returns this revision with the threads that earlier, another revision of the same stop, shows in their past.
func (s *Stop) KeepPastOf(earlier *Stop) *Stop {
	if earlier == nil || earlier.present == nil {
		return s
	}
	return s.GetPresent().deriveStop(earlier.past)
}

// deriveStop returns the stop that shows view of s, which is the present.
func (s *Stop) deriveStop(view pastView) *Stop {
	present := s.snapshot
	shown := &pb.Snapshot{
		Build: present.Build, Epoch: present.Epoch, Revision: present.Revision, Complete: present.Complete,
		Threads: slices.Clone(present.Threads), Nodes: slices.Clip(present.Nodes), Stacks: slices.Clip(present.Stacks),
		Hits: []*pb.Hit{view.hit}, FocusThread: view.hit.Thread, InFlightCount: present.InFlightCount, Timing: present.Timing, ClockNs: present.ClockNs,
	}
	for _, id := range slices.Sorted(maps.Keys(view.threads)) {
		snapshot.PlaceRecordedThread(shown, view.threads[id].timeline.GetRecording(), view.threads[id].frames)
	}
	return &Stop{caller: s.caller, program: s.program, snapshot: shown, dump: s.dump, present: s, past: view}
}

// findTimeline returns the past of a thread, which may have ended.
func (s *Stop) findTimeline(ctx context.Context, thread uint32) (*replay.Timeline, error) {
	// Reruns exclude each other, and a request has priority.
	if p := s.GetPresent().preparation; p != nil {
		p.cancelRerun()
		<-p.done // a download that the request shared would fail it too
	}
	if past, isInPast := s.past.threads[thread]; isInPast {
		return past.timeline, nil
	}
	return s.GetPresent().loadTimeline(ctx, thread)
}

func (s *Stop) loadTimeline(ctx context.Context, thread uint32) (*replay.Timeline, error) {
	t := &s.timelines
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if timeline := t.byThread[thread]; timeline != nil {
		return timeline, nil
	}
	if listed, err := s.GetThread(thread); err == nil && !listed.IsStopped() {
		return nil, fmt.Errorf("thread %d cannot be replayed; it is %s", thread, listed.DescribeState())
	}
	if t.replayer == nil {
		t.readArtifact = s.newArtifactReader()
		var err error
		if t.replayer, err = replay.New(ctx, s.program, t.readArtifact); err != nil {
			return nil, err
		}
		t.byThread = map[uint32]*replay.Timeline{}
	}
	recording, err := s.findRecording(ctx, thread)
	if err == nil {
		t.byThread[thread], err = t.replayer.NewTimeline(recording)
	}
	return t.byThread[thread], err
}

func (s *Stop) findRecording(ctx context.Context, thread uint32) (*pb.ThreadRecording, error) {
	if s.dump != nil {
		return s.dump.FindRecording(ctx, thread)
	}
	content, err := s.fetchRecordings(ctx, thread)
	if err != nil {
		return nil, err
	}
	return dump.NewRecordings(content, s.timelines.readArtifact).FindRecording(ctx, thread)
}

// findPosition returns the timeline of thread, and the position in it that the stop shows.
func (s *Stop) findPosition(ctx context.Context, thread uint32) (*replay.Timeline, replay.Position, error) {
	if past, isInPast := s.past.threads[thread]; isInPast {
		return past.timeline, past.position, nil
	}
	timeline, err := s.findTimeline(ctx, thread)
	if err != nil {
		return nil, 0, err
	}
	return timeline, timeline.GetEnd(), nil
}

// replayQuery answers a query about a thread that is in a dump or in its past.
func (s *Stop) replayQuery(ctx context.Context, query *pb.Query) (*pb.QueryResult, error) {
	timeline, position, err := s.findPosition(ctx, query.Thread)
	if err != nil {
		return nil, err
	}
	if query.GetCommand() {
		return interpreter.QueryCommand(timeline.GetRecording().Command, query), nil
	}
	return timeline.AnswerQuery(ctx, position, query)
}

// placeThread returns the view in which the thread of hit is at position of timeline.
func (s *Stop) placeThread(ctx context.Context, timeline *replay.Timeline, position replay.Position, hit *pb.Hit) (pastView, error) {
	view, present := pastView{threads: map[uint32]pastThread{}, hit: hit}, s.GetPresent()
	maps.Copy(view.threads, s.past.threads)
	if _, err := present.GetThread(hit.Thread); err == nil && position == timeline.GetEnd() {
		delete(view.threads, hit.Thread)
		if failure := present.GetHit(hit.Thread); failure.GetReason() == pb.HitReason_HIT_REASON_FAILURE {
			view.hit = failure
		} else {
			hit.Text = "Reached the present."
		}
		return view, nil
	}
	frames, err := timeline.GetFrames(ctx, position)
	view.threads[hit.Thread] = pastThread{timeline, position, frames}
	return view, err
}
