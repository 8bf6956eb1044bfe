package debugserver

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

const (
	// maxCacheSize bounds the memory of the cached answers of one epoch. A frozen node gives an evicted answer again.
	maxCacheSize = 8 << 20
	// answerOverhead and variableOverhead approximate the memory of an answer and of each of its variables, beyond their encoded sizes.
	answerOverhead   = 768
	variableOverhead = 160
	// maxPendingRequestCount bounds the requests that are unanswered.
	maxPendingRequestCount = 50_000
)

// nodeRequest is a request to a node. It is immutable once it is answered.
type nodeRequest struct {
	node    ids.Node
	request *pb.NodeRequest
	// key and shown, the snapshot to which the request refers, are set only for an inspection.
	key   requestKey
	shown *pb.Snapshot

	// progressCount rises whenever the node reports the progress of a replay, for which the request may be waiting.
	progressCount int
	response      *pb.NodeResponse
	// memorySize is that of response.
	memorySize int
	// isVoid is set instead of response if the node has handed a shard over since shown.
	isVoid bool
}

func (r *nodeRequest) isAnswered() bool { return r.response != nil }

func (r *nodeRequest) getError() error {
	if r.response.Error == "" {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "node %s: %s", r.node, r.response.Error)
}

// requestKey identifies an inspection: the encoded request includes the node's run count.
type requestKey struct {
	node    ids.Node
	encoded string
}

// requestTable holds the unanswered requests and the inspections of the published epoch. Equal
// inspections share one request, so any number of sessions cost a node one answer.
type requestTable struct {
	lastID      uint64
	pending     map[uint64]*nodeRequest
	inspections map[requestKey]*nodeRequest
	// cachedSize is the memory of the answered inspections.
	cachedSize int
	// shown is the published snapshot; nil while the build runs.
	shown *pb.Snapshot
}

func newRequestTable() requestTable {
	return requestTable{pending: map[uint64]*nodeRequest{}, inspections: map[requestKey]*nodeRequest{}}
}

// retainRevision drops the inspections of other revisions. revision is nil while the build runs.
func (t *requestTable) retainRevision(revision *snapshot.Revision) {
	var shown *pb.Snapshot
	if revision != nil {
		shown = revision.Snapshot
	}
	if shown == t.shown {
		return
	}
	t.shown = shown
	for _, request := range t.inspections {
		t.removePending(request)
	}
	t.inspections, t.cachedSize = map[requestKey]*nodeRequest{}, 0
}

func (t *requestTable) removePending(request *nodeRequest) {
	delete(t.pending, request.request.Id)
}

// inspectNode returns the request for an inspection of a stopped node, and sends it unless it is cached.
// pageMemorySize applies to a request for messages. It is not part of the key, since a page of any size serves.
func (s *Server) inspectNode(nodeIndex uint32, request *pb.NodeRequest, pageMemorySize int) (*nodeRequest, error) {
	t := &s.requests
	request.RunCount = s.GetRunCount(nodeIndex)
	encoded, err := request.MarshalVT()
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	key := requestKey{t.shown.Nodes[nodeIndex].Name, string(encoded)}
	if cached := t.inspections[key]; cached != nil {
		return cached, nil
	}
	if len(t.pending) >= maxPendingRequestCount {
		return nil, status.Errorf(codes.ResourceExhausted, "%d requests to nodes are unanswered, which is the limit", len(t.pending))
	}
	if filter := request.GetMessages(); filter != nil {
		filter.PageMemorySize = uint32(pageMemorySize)
	}
	inspection := &nodeRequest{node: key.node, request: request, key: key, shown: t.shown}
	t.inspections[key] = inspection
	s.sendRequest(inspection)
	return inspection, nil
}

// sendRequest sends the request under a new id, so that an earlier answer is ignored.
func (s *Server) sendRequest(request *nodeRequest) {
	t := &s.requests
	t.removePending(request)
	t.lastID++
	request.request = &pb.NodeRequest{Id: t.lastID, RunCount: request.request.RunCount, Kind: request.request.Kind}
	t.pending[t.lastID] = request
	s.sendFrame(request.node, &pb.ControllerFrame{Kind: &pb.ControllerFrame_Request{Request: request.request}})
}

// HandleSessionStart repeats the node's directive and its unanswered requests, since any frame may have been lost.
func (s *Server) HandleSessionStart(node ids.Node, now time.Time) {
	s.Coordinator.HandleSessionStart(node, now)
	for _, id := range slices.Sorted(maps.Keys(s.requests.pending)) {
		if request := s.requests.pending[id]; request.node == node {
			s.sendRequest(request)
		}
	}
}

func (s *Server) handleResponse(node ids.Node, response *pb.NodeResponse) {
	t := &s.requests
	if response.IsReplaying {
		for _, request := range t.pending {
			if request.node == node {
				request.progressCount++
			}
		}
	} else if request := t.pending[response.Id]; request != nil && request.node == node {
		t.removePending(request)
		// The answer may lack the threads and messages of a shard that has left the node since the request.
		if request.isVoid = request.shown != nil && slices.Contains(s.ListPreviousOwners(), node); request.isVoid {
			delete(t.inspections, request.key)
			return
		}
		request.response, request.memorySize = response, estimateResponseMemory(response)
		t.cacheAnswer(request)
	}
}

// cacheAnswer keeps the answer to request, or drops the request from the inspections.
// The pages of a list that has several would only evict each other, so they are not kept.
func (t *requestTable) cacheAnswer(request *nodeRequest) {
	size := request.memorySize + len(request.key.encoded)
	if request.response.Error != "" || size > maxCacheSize || request.response.More || request.request.GetMessages().GetAfter() != nil {
		delete(t.inspections, request.key)
		return
	}
	if t.cachedSize+size > maxCacheSize {
		maps.DeleteFunc(t.inspections, func(_ requestKey, other *nodeRequest) bool { return other != request && other.isAnswered() })
		t.cachedSize = 0
	}
	t.cachedSize += size
}

func estimateResponseMemory(response *pb.NodeResponse) int {
	size := answerOverhead + response.Query.SizeVT() + response.Dump.SizeVT() + variableOverhead*len(response.Query.GetChildren())
	for _, message := range response.Messages {
		size += snapshot.EstimateMessageMemory(message)
	}
	return size
}

// waitForAnswer fails with errRevisionEnded if the node falls silent or hands a shard over, since a new revision then replaces that of the inspection.
// Its timeout counts from the last progress of a replay, which takes as long as the thread has computed.
func (s *Server) waitForAnswer(ctx context.Context, inspection *nodeRequest) (response *pb.NodeResponse, err error) {
	reason := "node " + string(inspection.node) + ", which is overloaded or cannot replicate its event log"
	isOver := func() bool {
		return inspection.isAnswered() || inspection.isVoid || inspection.shown != s.requests.shown
	}
	for seenCount, isDone := 0, false; !isDone && err == nil; {
		err = s.runWhen(ctx, reason, func() bool { return isOver() || inspection.progressCount > seenCount }, func() error {
			if seenCount, isDone = inspection.progressCount, isOver(); !isDone {
				return nil
			}
			if response = inspection.response; response == nil {
				return errRevisionEnded
			}
			return inspection.getError()
		})
	}
	return response, err
}
