package debugserver

import (
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

// A node without threads can hold messages in flight, whose senders have ended or moved. Its failure changes no thread, so it
// must not change the snapshot. The coordinator therefore fetches those messages as soon as a stop is published.

// maxRetainedSize bounds the memory of the messages that are fetched in one epoch.
const maxRetainedSize = 32 << 20

// messageRetention is the state of those fetches.
type messageRetention struct {
	revision   *snapshot.Revision
	fetches    []*messageFetch
	memorySize int
}

type messageFetch struct {
	nodeIndex uint32
	messages  []*pb.PendingMessage
	// nextPage is nil until the first page is requested.
	nextPage *nodeRequest
}

// retainMessages begins the fetches of a new revision, which is nil while the build runs, and takes the pages that have arrived.
func (s *Server) retainMessages(revision *snapshot.Revision) {
	r := &s.retention
	if revision == nil {
		*r = messageRetention{}
		return
	}
	if revision != r.revision {
		r.revision, r.fetches = revision, nil
		for _, nodeIndex := range revision.ListHoldersWithoutThreads() {
			if s.GetRetainedMessages(nodeIndex) == nil {
				r.fetches = append(r.fetches, &messageFetch{nodeIndex: nodeIndex})
			}
		}
	}
	r.fetches = slices.DeleteFunc(r.fetches, s.advanceFetch)
}

// advanceFetch reports whether fetch has ended. After an error, listings ask the node itself.
func (s *Server) advanceFetch(fetch *messageFetch) (hasEnded bool) {
	filter := &pb.MessageFilter{}
	if page := fetch.nextPage; page != nil {
		if !page.isAnswered() {
			return false
		}
		if s.retention.memorySize += page.memorySize; s.retention.memorySize > maxRetainedSize || len(page.response.Messages) == 0 {
			return true
		}
		if fetch.messages = append(fetch.messages, page.response.Messages...); !page.response.More {
			s.RetainMessages(fetch.nodeIndex, fetch.messages)
			return true
		}
		filter.After = newPageCursor(fetch.messages)
	}
	var err error
	fetch.nextPage, err = s.inspectNode(fetch.nodeIndex, &pb.NodeRequest{Kind: &pb.NodeRequest_Messages{Messages: filter}}, choosePageSize(len(s.retention.fetches)))
	return err != nil
}
