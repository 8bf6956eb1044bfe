package debugserver_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/debugserver"
	"allstop/internal/control/eventloop"
	"allstop/internal/stop/epoch"
	"allstop/internal/stop/snapshot"
)

// fakeNode hosts the shard with its index, and in it the thread index+1, which has messageCount messages.
type fakeNode struct {
	// ignoresRequests makes the node answer only directives.
	ignoresRequests bool

	participant  *epoch.Participant
	breakpoints  *pb.BreakpointSet
	silent       bool
	requestCount int
	hitAnswers   []bool
	messageCount uint64
	// pageMemorySize is that of the last request for messages.
	pageMemorySize uint32
	valueSize      int
	// hasEndedSender replaces the thread with one message in flight to thread 1.
	hasEndedSender bool
}

// harness is the rest of a coordinator, with Raft and two nodes. It runs in a synctest bubble.
type harness struct {
	t      *testing.T
	server *debugserver.Server
	cancel context.CancelFunc
	frames chan func()
	// config has the options of the next term.
	config debugserver.Config
	// expiredEpochs receives each Effects.ExpiredEpoch.
	expiredEpochs chan ids.Epoch
	// loop owns the server, lines and savedLineCount.
	loop           *eventloop.Loop
	savedLineCount int

	mutex       sync.Mutex
	record      *pb.BuildRecord
	statuses    []*pb.NodeStatus
	nodes       []*fakeNode
	lines       []*pb.LogLine
	writeCount  int
	raftStalled chan struct{}
	// hasCopyMajority lets StoreCopy replace copiedState.
	hasCopyMajority bool
	copiedState     *pb.DebugState
}

func runTest(t *testing.T, options *pb.BuildOptions, test func(t *testing.T, h *harness)) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	synctest.Test(t, func(t *testing.T) {
		h := &harness{t: t, expiredEpochs: make(chan ids.Epoch, 10), frames: make(chan func(), 10_000), record: &pb.BuildRecord{Id: 12, Owner: "ada", Options: options}}
		for index := range uint32(2) {
			peer := &pb.Peer{Name: ids.Node(fmt.Sprintf("node-%d", index)), Incarnation: 1}
			configuration := &pb.LogConfiguration{Generation: 1, Owner: peer}
			h.record.Shards = append(h.record.Shards, &pb.Shard{Id: index, Current: configuration, Active: configuration})
			h.statuses = append(h.statuses, &pb.NodeStatus{Record: &pb.NodeRecord{Peer: peer}, Health: pb.NodeHealth_NODE_HEALTH_ALIVE})
			h.nodes = append(h.nodes, &fakeNode{participant: epoch.NewParticipant(0), messageCount: 1})
		}
		go func() {
			for {
				select {
				case deliver := <-h.frames:
					deliver()
				case <-t.Context().Done():
					return
				}
			}
		}()
		h.startNextTerm()
		test(t, h)
	})
}

// startNextTerm ends the present server, if any, and starts one from what Raft holds. unsavedLines precede the reports, as those of real nodes do.
func (h *harness) startNextTerm(unsavedLines ...*pb.LogLine) {
	if h.cancel != nil {
		h.cancel()
		synctest.Wait()
	}
	h.record = proto.CloneOf(h.record)
	h.record.Term++
	h.lines, h.savedLineCount = nil, 0
	var ctx context.Context
	ctx, h.cancel = context.WithCancel(h.t.Context())
	h.loop = eventloop.New()
	h.config.Record, h.config.Loop, h.config.Threads = proto.CloneOf(h.record), h.loop, snapshot.NewThreadTable()
	for index := range h.nodes {
		h.config.Threads.PlaceThread(newThreadInfo(index), ids.Shard(index))
	}
	h.server = debugserver.New(h.config)
	require.NoError(h.t, h.server.RecoverState(ctx, h))
	go h.loop.ServeEvents(ctx, h)
	go h.server.RunStateCopier(ctx, h)
	h.admitLines(unsavedLines)
	h.applyTopology()
	for _, shard := range h.record.Shards {
		h.loop.RunEvent(func() { h.server.HandleShardState(ids.Shard(shard.Id), time.Now()) })
	}
	go func() { _ = h.server.RunStateSaver(ctx, h.updateBuild) }() // It fails only when ctx ends.
	synctest.Wait()
}

func (h *harness) HandleTimeout() { h.server.HandleTimeout(time.Now()) }

func (h *harness) ExecuteEffects() time.Time {
	effects := h.server.TakeEffects()
	for _, broadcast := range effects.Directives {
		for _, node := range broadcast.Nodes {
			h.sendFrame(node, &pb.ControllerFrame{Kind: &pb.ControllerFrame_Directive{Directive: broadcast.Directive}})
		}
	}
	for _, outgoing := range effects.Frames {
		h.sendFrame(outgoing.Node, outgoing.Frame)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(effects.Lines) > 0 {
		h.lines = append(h.lines, effects.Lines...)
	}
	if effects.CancelReason != "" {
		h.record.End = &pb.BuildEnd{Error: effects.CancelReason}
	}
	if effects.ExpiredEpoch != 0 {
		h.expiredEpochs <- effects.ExpiredEpoch
	}
	return h.server.GetDeadline()
}

func (h *harness) sendFrame(name ids.Node, frame *pb.ControllerFrame) {
	index := slices.IndexFunc(h.statuses, func(status *pb.NodeStatus) bool { return status.Record.Peer.Name == name })
	h.mutex.Lock()
	defer h.mutex.Unlock()
	node := h.nodes[index]
	switch kind := frame.Kind.(type) {
	case *pb.ControllerFrame_Directive:
		if !node.silent {
			h.applyDirective(index, kind.Directive)
		}
	case *pb.ControllerFrame_Request:
		if !node.silent && !node.ignoresRequests {
			h.answerRequest(index, kind.Request)
		}
	case *pb.ControllerFrame_HitCountResponse:
		node.hitAnswers = append(node.hitAnswers, kind.HitCountResponse.Satisfied)
	}
}

func (h *harness) applyDirective(index int, directive *pb.Directive) {
	node := h.nodes[index]
	effects := node.participant.ApplyDirective(h.record.Term, directive, directive.Step.GetThread() == uint32(index+1), 0)
	if directive.Breakpoints != nil {
		node.breakpoints = directive.Breakpoints
	}
	if effects.GateStatus != nil {
		h.sendToServer(index, &pb.NodeFrame{Kind: &pb.NodeFrame_GateStatus{GateStatus: effects.GateStatus}})
	}
	if effects.StopRequest != nil {
		h.sendToServer(index, &pb.NodeFrame{Kind: &pb.NodeFrame_StopRequest{StopRequest: effects.StopRequest}})
	}
	if effects.ReportDue {
		report := node.participant.NewReport(0)
		thread := &pb.ThreadReport{Info: newThreadInfo(index), State: pb.ThreadState_THREAD_STATE_STOPPED, MailboxCount: uint32(node.messageCount)}
		report.Shards = []*pb.ShardReport{{Shard: uint32(index), Generation: 1, Threads: []*pb.ThreadReport{thread}}}
		if shard := report.Shards[0]; node.hasEndedSender {
			shard.Threads, shard.Sent = nil, []uint64{1}
			shard.Unacknowledged = []*pb.EnvelopeHeader{{LinkSequence: 1, FromThread: 2, ToThread: 1, MessageSequence: 1}}
		}
		h.sendToServer(index, &pb.NodeFrame{Kind: &pb.NodeFrame_Report{Report: report.CloneVT()}})
	}
}

func (h *harness) answerRequest(index int, request *pb.NodeRequest) {
	node, response := h.nodes[index], &pb.NodeResponse{Id: request.Id}
	node.requestCount++
	switch {
	case request.GetRestartThread() != 0:
	case request.RunCount != node.participant.GetRunCount():
		response.Error = "the node has run"
	case request.GetQuery() != nil:
		response.Query = &pb.QueryResult{Variable: &pb.Variable{Value: fmt.Sprint("answer ", node.requestCount)}}
	case node.hasEndedSender:
		response.Messages = []*pb.PendingMessage{{From: 2, To: 1, Sequence: 1, InFlight: true, FromShard: uint32(index), LinkSequence: 1}}
	default:
		filter := request.GetMessages()
		node.pageMemorySize = filter.PageMemorySize
		first := filter.After.GetSequence() + 1
		last := min(node.messageCount, first+uint64(cmp.Or(filter.PageMemorySize, 2<<20)/256))
		for sequence := first; sequence <= last; sequence++ {
			message := &pb.PendingMessage{From: 9, To: uint32(index + 1), Sequence: sequence, Value: &pb.Value{Data: make([]byte, cmp.Or(node.valueSize, 8))}}
			response.Messages = append(response.Messages, message)
		}
		response.More = last < node.messageCount
		snapshot.OmitLargeValues(response.Messages, filter)
	}
	h.sendToServer(index, &pb.NodeFrame{Kind: &pb.NodeFrame_Response{Response: response}})
}

func (h *harness) sendToServer(index int, frame *pb.NodeFrame) {
	server, loop := h.server, h.loop
	h.frames <- func() {
		loop.PostEvent(eventloop.Control, func() {
			if node := fmt.Sprintf("node-%d", index); frame.GetReport() != nil {
				server.HandleReport(ids.Node(node), snapshot.PrepareReport(frame.GetReport()), time.Now())
			} else {
				server.HandleFrame(ids.Node(node), frame, time.Now())
			}
		})
	}
}

func (h *harness) applyTopology() {
	h.loop.RunEvent(func() { h.server.SetTopology(h.record.Shards, h.statuses, time.Now()) })
}

func (h *harness) startNodeSession(node ids.Node) {
	h.loop.RunEvent(func() { h.server.HandleSessionStart(node, time.Now()) })
	synctest.Wait()
}

func (h *harness) getState() *pb.BuildStatus {
	state := &pb.BuildStatus{}
	h.loop.RunEvent(func() { h.server.FillStatus(state) })
	return state
}

// admitLines saves those of lines that the server does not hold.
func (h *harness) admitLines(lines []*pb.LogLine) {
	h.loop.RunEvent(func() { h.lines = append(h.lines, h.server.AdmitLines(lines)...) })
	h.saveLines()
}

func (h *harness) saveLines() {
	h.loop.RunEvent(func() {
		h.server.SendLines(h.lines[h.savedLineCount:])
		h.savedLineCount = len(h.lines)
	})
}

func (h *harness) updateBuild(ctx context.Context, update *pb.BuildUpdate) error {
	h.mutex.Lock()
	stalled := h.raftStalled
	h.mutex.Unlock()
	if stalled != nil {
		select {
		case <-stalled:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.writeCount++
	h.record.DebugState, h.record.EpochLimit = update.DebugState, max(h.record.EpochLimit, update.EpochLimit)
	return nil
}

func (h *harness) StoreCopy(ctx context.Context, state *pb.DebugState) error {
	h.mutex.Lock()
	if h.hasCopyMajority {
		defer h.mutex.Unlock()
		h.copiedState = state
		return nil
	}
	h.mutex.Unlock()
	<-ctx.Done()
	return ctx.Err()
}

func (h *harness) ClaimCopy(context.Context) (*pb.DebugState, error) { return h.copiedState, nil }

func newThreadInfo(index int) *pb.ThreadInfo {
	return &pb.ThreadInfo{Id: uint32(index + 1), Shard: uint32(index)}
}

// modifyState changes the fakes while nothing else runs, and waits for the consequences.
func (h *harness) modifyState(change func()) {
	synctest.Wait()
	h.mutex.Lock()
	change()
	h.mutex.Unlock()
	synctest.Wait()
}

// hitBuiltin makes the node's thread call breakpoint().
func (h *harness) hitBuiltin(index int) {
	h.modifyState(func() {
		request := h.nodes[index].participant.AddHit(&pb.Hit{Thread: uint32(index + 1), Reason: pb.HitReason_HIT_REASON_BUILTIN}, 0)
		h.sendToServer(index, &pb.NodeFrame{Kind: &pb.NodeFrame_StopRequest{StopRequest: request}})
	})
}

func (h *harness) requireGates(expected epoch.Gate) {
	h.t.Helper()
	synctest.Wait()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, node := range h.nodes {
		require.Equal(h.t, expected, node.participant.GetGate())
	}
}

func (h *harness) pauseBuild() *pb.Snapshot {
	shown, err := h.server.Pause(h.t.Context(), "ada", &pb.SessionRequest{})
	require.NoError(h.t, err)
	return shown
}

// attachment is one Attach call. It reads only when the test does.
type attachment struct {
	events     chan *pb.DebugEvent
	result     chan error
	disconnect context.CancelFunc
}

func (h *harness) attachSession(user, session string) *attachment {
	ctx, cancel := context.WithCancel(h.t.Context())
	a, server := &attachment{make(chan *pb.DebugEvent), make(chan error, 1), cancel}, h.server
	go func() {
		a.result <- server.Attach(ctx, user, &pb.AttachRequest{Session: session, Logs: true}, func(event *pb.DebugEvent) error {
			select {
			case a.events <- event:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}()
	synctest.Wait()
	return a
}

// readEvents describes the events that are ready.
func (a *attachment) readEvents() (descriptions []string) {
	for {
		synctest.Wait()
		select {
		case event := <-a.events:
			descriptions = append(descriptions, describeEvent(event))
		default:
			return descriptions
		}
	}
}

func describeEvent(event *pb.DebugEvent) string {
	switch kind := event.Kind.(type) {
	case *pb.DebugEvent_Stopped:
		if kind.Stopped.IsSummary {
			return fmt.Sprintf("summary %d.%d", kind.Stopped.Epoch, kind.Stopped.Revision)
		}
		return fmt.Sprintf("stopped %d.%d", kind.Stopped.Epoch, kind.Stopped.Revision)
	case *pb.DebugEvent_Running:
		return fmt.Sprint("running ", kind.Running)
	case *pb.DebugEvent_Logs:
		if first := kind.Logs.Lines[0]; first.LogpointId != 0 {
			return fmt.Sprint("logpoint ", string(first.Text), ", lines to ", kind.Logs.Lines[len(kind.Logs.Lines)-1].Sequence)
		}
		return fmt.Sprint("lines to ", kind.Logs.Lines[len(kind.Logs.Lines)-1].Sequence)
	case *pb.DebugEvent_OmitsLines:
		return "omitted lines"
	case *pb.DebugEvent_Ended:
		return "ended"
	}
	return event.GetNotice()
}

// startCall runs call until it returns or blocks.
func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	synctest.Wait()
	return result
}

func requireCode(t *testing.T, expected codes.Code, err error) {
	t.Helper()
	require.Equal(t, expected, status.Code(err), "error: %v", err)
}
