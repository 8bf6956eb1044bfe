package debugserver

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/pb"
	"allstop/internal/snapshot"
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

// nodeRequest is a request to a node. Its results are immutable once done is closed.
type nodeRequest struct {
	node    string
	request *pb.NodeRequest
	// key is the zero value for a request that is not an inspection.
	key  requestKey
	done chan struct{}

	err      error
	response *pb.NodeResponse
	// memorySize is that of response.
	memorySize int
}

// requestKey identifies an inspection: the encoded request includes the node's run count.
type requestKey struct {
	node, encoded string
}

// requestTable holds the unanswered requests and the inspections of the published epoch. Equal
// inspections share one request, so any number of sessions cost a node one answer.
type requestTable struct {
	lastID      uint64
	pending     map[uint64]*nodeRequest
	inspections map[requestKey]*nodeRequest
	// cachedSize is the memory of the answered inspections.
	cachedSize int
	// revisionEnded is closed when shown is no longer the published snapshot.
	shown         *pb.Snapshot
	revisionEnded chan struct{}
}

func newRequestTable() requestTable {
	return requestTable{pending: map[uint64]*nodeRequest{}, inspections: map[requestKey]*nodeRequest{}, revisionEnded: make(chan struct{})}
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
	close(t.revisionEnded)
	t.shown, t.revisionEnded = shown, make(chan struct{})
	for _, request := range t.inspections {
		t.removePending(request)
	}
	t.inspections, t.cachedSize = map[requestKey]*nodeRequest{}, 0
}

func (t *requestTable) removePending(request *nodeRequest) {
	if t.pending[request.request.Id] == request {
		delete(t.pending, request.request.Id)
	}
}

func (t *requestTable) evictAnswers() {
	for key, request := range t.inspections {
		if t.pending[request.request.Id] != request {
			delete(t.inspections, key)
		}
	}
	t.cachedSize = 0
}

// inspectLocked returns the request for an inspection of a stopped node, and sends it unless it is cached.
// pageMemorySize applies to a request for messages. It is not part of the key, since a page of any size serves.
func (s *Server) inspectLocked(nodeIndex uint32, request *pb.NodeRequest, pageMemorySize int) (*nodeRequest, error) {
	t := &s.requests
	request.RunCount = s.machine.GetRunCount(nodeIndex)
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
	inspection := &nodeRequest{node: key.node, request: request, key: key, done: make(chan struct{})}
	t.inspections[key] = inspection
	s.sendRequestLocked(inspection)
	return inspection, nil
}

// sendRequestLocked sends the request under a new id, so that an earlier answer is ignored.
func (s *Server) sendRequestLocked(request *nodeRequest) {
	t := &s.requests
	t.removePending(request)
	t.lastID++
	request.request = &pb.NodeRequest{Id: t.lastID, RunCount: request.request.RunCount, Kind: request.request.Kind}
	t.pending[t.lastID] = request
	s.host.SendFrame(request.node, &pb.ControllerFrame{Kind: &pb.ControllerFrame_Request{Request: request.request}})
}

func (s *Server) repeatRequestsLocked(node string) {
	var lost []*nodeRequest
	for _, request := range s.requests.pending {
		if request.node == node {
			lost = append(lost, request)
		}
	}
	for _, request := range lost {
		s.sendRequestLocked(request)
	}
}

func (s *Server) handleResponseLocked(node string, response *pb.NodeResponse) {
	t := &s.requests
	request := t.pending[response.Id]
	if request == nil || request.node != node {
		return
	}
	if response.Error != "" {
		request.err = status.Errorf(codes.FailedPrecondition, "node %s: %s", node, response.Error)
	} else {
		request.response, request.memorySize = response, estimateResponseMemory(response)
	}
	t.cacheAnswer(request)
	t.removePending(request)
	close(request.done)
}

// cacheAnswer keeps the answer to a request that is still pending, or drops the request from the inspections.
// The pages of a list that has several would only evict each other, so they are not kept.
func (t *requestTable) cacheAnswer(request *nodeRequest) {
	size := request.memorySize + len(request.key.encoded)
	if request.err != nil || size > maxCacheSize || request.response.More || request.request.GetMessages().GetAfter() != nil {
		delete(t.inspections, request.key)
		return
	}
	if t.cachedSize+size > maxCacheSize {
		t.evictAnswers()
	}
	t.cachedSize += size
}

func estimateResponseMemory(response *pb.NodeResponse) int {
	size := answerOverhead + response.Query.SizeVT() + variableOverhead*len(response.Query.GetChildren())
	for _, message := range response.Messages {
		size += snapshot.EstimateMessageMemory(message)
	}
	return size
}

// waitForAnswer ends early if the node falls silent, since a new revision then replaces this one.
func (s *Server) waitForAnswer(ctx context.Context, request *nodeRequest, revisionEnded <-chan struct{}) error {
	ctx, cancel := limitWait(ctx, waitTimeout, "node "+request.node+", which is overloaded or cannot replicate its event log")
	defer cancel()
	select {
	case <-request.done:
		return request.err
	case <-revisionEnded:
		return errRevisionEnded
	case <-s.closed:
		return s.closeError
	case <-ctx.Done():
		return getWaitError(ctx)
	}
}
