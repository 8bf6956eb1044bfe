package debugger

import (
	"bytes"
	"context"
	"encoding/json"

	"allstop/internal/base/ids"
	"allstop/internal/client"
)

type snapshotDocument struct {
	Build    string    `json:"build"`
	Epoch    ids.Epoch `json:"epoch"`
	Revision uint32    `json:"revision"`
	Complete bool      `json:"complete"`
	// UnlistedNodes names the nodes whose threads may be missing from Threads.
	UnlistedNodes []ids.Node       `json:"unlisted_nodes,omitempty"`
	Threads       []threadDocument `json:"threads"`
	Messages      []Message        `json:"messages"`
}

// threadDocument omits what is unknown about a thread that is not stopped.
type threadDocument struct {
	ID           uint32   `json:"id"`
	Name         string   `json:"name"`
	Node         ids.Node `json:"node"`
	State        string   `json:"state"`
	Activity     string   `json:"activity,omitempty"`
	WaitsForSlot bool     `json:"waits_for_slot,omitempty"`
	Hit          *bool    `json:"hit,omitempty"`
	Attempt      *uint32  `json:"attempt,omitempty"`
	PendingCount *uint32  `json:"pending_count,omitempty"`
	Frames       []Frame  `json:"frames"`
}

// MarshalSnapshot returns the JSON of `inspect --json` and allstop/snapshot, without a final
// newline. Equal revisions give equal bytes.
func (s *Stop) MarshalSnapshot(ctx context.Context) ([]byte, error) {
	s = s.GetPresent()
	messages, err := s.ListMessages(ctx, 0)
	if err != nil {
		return nil, err
	}
	threads := s.ListThreads(Filter{})
	document := snapshotDocument{
		Build: client.FormatBuildID(s.snapshot.Build), Epoch: s.snapshot.Epoch, Revision: s.snapshot.Revision,
		Complete: s.snapshot.Complete, UnlistedNodes: s.snapshot.UnlistedNodes, Threads: make([]threadDocument, len(threads)), Messages: messages,
	}
	for index, thread := range threads {
		entry := threadDocument{ID: thread.ID, Name: thread.Name, Node: thread.Node, State: FormatState(thread.State), Frames: []Frame{}}
		if thread.IsStopped() {
			entry.Activity, entry.WaitsForSlot, entry.Attempt = FormatActivity(thread.Activity), thread.WaitsForSlot, &thread.Attempt
		}
		if thread.IsStopped() || thread.Hit {
			entry.Hit = &thread.Hit
		}
		if thread.IsStopped() || thread.PendingCount > 0 {
			entry.PendingCount = &thread.PendingCount
		}
		if len(thread.Frames) > 0 {
			entry.Frames = thread.Frames
		}
		document.Threads[index] = entry
	}
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(document); err != nil {
		return nil, err
	}
	return bytes.TrimSpace(buffer.Bytes()), nil
}
