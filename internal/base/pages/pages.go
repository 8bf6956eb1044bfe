// Package pages divides the responses that grow with what users run, because one gRPC message has at most 2 GiB.
package pages

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
)

// maxPageSize bounds the encoded elements of a page, unless it has only one.
const maxPageSize = 2 << 20

// SplitList returns consecutive, non-empty parts of elements.
func SplitList[Element interface{ SizeVT() int }](elements []Element) (pages [][]Element) {
	for len(elements) > 0 {
		count, size := 1, elements[0].SizeVT()
		for ; count < len(elements); count++ {
			if size += elements[count].SizeVT(); size > maxPageSize {
				break
			}
		}
		pages, elements = append(pages, elements[:count:count]), elements[count:]
	}
	return pages
}

// SendSnapshot passes the pages of snapshot, which it does not modify, to send.
func SendSnapshot(snapshot *pb.Snapshot, send func(*pb.Snapshot) error) error {
	if snapshot.SizeVT() <= maxPageSize {
		return send(snapshot)
	}
	var pages []*pb.Snapshot
	for _, threads := range SplitList(snapshot.Threads) {
		pages = append(pages, &pb.Snapshot{Threads: threads})
	}
	for _, stacks := range SplitList(snapshot.Stacks) {
		pages = append(pages, &pb.Snapshot{Stacks: stacks})
	}
	for _, hits := range SplitList(snapshot.Hits) {
		pages = append(pages, &pb.Snapshot{Hits: hits})
	}
	for _, page := range pages {
		page.HasNextPage = true
		if err := send(page); err != nil {
			return err
		}
	}
	lastPage := &pb.Snapshot{}
	for field, value := range snapshot.ProtoReflect().Range {
		lastPage.ProtoReflect().Set(field, value)
	}
	lastPage.Threads, lastPage.Stacks, lastPage.Hits = nil, nil, nil
	return send(lastPage)
}

// ReceiveSnapshot is the inverse of SendSnapshot.
func ReceiveSnapshot(receive func() (*pb.Snapshot, error)) (*pb.Snapshot, error) {
	snapshot, err := receive()
	for err == nil && snapshot.GetHasNextPage() {
		page, err := receive()
		if err != nil {
			return nil, err
		}
		proto.Merge(snapshot, page)
		snapshot.HasNextPage = page.GetHasNextPage()
	}
	return snapshot, err
}

// SendEvent passes event to send, as one event for each page if it has a snapshot.
func SendEvent(event *pb.DebugEvent, send func(*pb.DebugEvent) error) error {
	if event.GetStopped() == nil {
		return send(event)
	}
	return SendSnapshot(event.GetStopped(), func(page *pb.Snapshot) error {
		return send(&pb.DebugEvent{Kind: &pb.DebugEvent_Stopped{Stopped: page}, LineCounts: event.LineCounts})
	})
}

// ReceiveEvent is the inverse of SendEvent.
func ReceiveEvent(receive func() (*pb.DebugEvent, error)) (*pb.DebugEvent, error) {
	var first *pb.DebugEvent
	// The later pages are merged into the snapshot of the first event.
	if _, err := ReceiveSnapshot(func() (*pb.Snapshot, error) {
		event, err := receive()
		first = cmp.Or(first, event)
		return event.GetStopped(), err
	}); err != nil {
		return nil, err
	}
	return first, nil
}
