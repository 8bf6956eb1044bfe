package debugserver

import (
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
	"allstop/internal/stop/snapshot"
)

// A node without threads can hold messages in flight, whose senders have ended or moved. Its failure changes no thread, so it
// must not change the snapshot. Its report therefore counts only once the coordinator has fetched those messages.

// maxRetainedSize bounds the memory of the messages that are fetched between two resumes. Beyond it, a report counts without them.
const maxRetainedSize = 32 << 20

// messageRetention is the state of those fetches.
type messageRetention struct {
	fetches    map[ids.Node]*messageFetch
	memorySize int
}

type messageFetch struct {
	report   *snapshot.Report
	messages []*pb.PendingMessage
	nextPage *nodeRequest
}

// HandleReport passes report to the state machine, after the fetch of its messages if it has no thread.
func (s *Server) HandleReport(node ids.Node, report *snapshot.Report, now time.Time) {
	s.endFetch(node)
	if !report.HasOnlyMessages() || s.retention.memorySize > maxRetainedSize {
		s.Coordinator.HandleReport(node, report, now)
		return
	}
	s.retention.fetches[node] = &messageFetch{report: report}
	s.requestRetainedPage(node, nil)
}

func (s *Server) requestRetainedPage(node ids.Node, after *pb.PendingMessage) {
	fetch, filter := s.retention.fetches[node], &pb.MessageFilter{After: after, PageMemorySize: uint32(choosePageSize(len(s.retention.fetches)))}
	fetch.nextPage = &nodeRequest{node: node, request: &pb.NodeRequest{RunCount: fetch.report.RunCount, Kind: &pb.NodeRequest_Messages{Messages: filter}}}
	s.sendRequest(fetch.nextPage)
}

// advanceFetch follows each response of node.
func (s *Server) advanceFetch(node ids.Node, now time.Time) {
	fetch := s.retention.fetches[node]
	if fetch == nil || !fetch.nextPage.isAnswered() {
		return
	}
	response := fetch.nextPage.response
	if s.retention.memorySize += fetch.nextPage.memorySize; s.retention.memorySize <= maxRetainedSize && len(response.Messages) > 0 {
		if fetch.messages = append(fetch.messages, response.Messages...); response.More {
			s.requestRetainedPage(node, newPageCursor(fetch.messages))
			return
		}
		fetch.report.RetainedMessages = fetch.messages
	}
	s.endFetch(node)
	s.Coordinator.HandleReport(node, fetch.report, now)
}

func (s *Server) endFetch(node ids.Node) {
	if fetch := s.retention.fetches[node]; fetch != nil {
		s.requests.removePending(fetch.nextPage)
		delete(s.retention.fetches, node)
	}
}

// endRetentionIfRunning drops the fetches once the whole build runs, which voids all reports.
func (s *Server) endRetentionIfRunning() {
	if s.GetPhase() != epoch.PhaseRunning {
		return
	}
	for node := range s.retention.fetches {
		s.endFetch(node)
	}
	s.retention.memorySize = 0
}
