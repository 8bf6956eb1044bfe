package membership

import (
	"context"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
)

// Every delta costs one frame for each node, so the interval between deltas grows with the pool.
const (
	minimumViewInterval = 5 * time.Millisecond
	viewIntervalPerNode = 250 * time.Microsecond
)

// publishViews sends each change at once, unless it follows the previous one within the view interval.
func (r *Registry) publishViews(ctx context.Context) {
	published := &pb.PoolView{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.viewChanged:
		}
		published = r.publishView(published)
		if !wakeup.SleepFor(ctx, minimumViewInterval+time.Duration(len(published.Nodes))*viewIntervalPerNode) {
			return
		}
	}
}

// publishView brings all subscribers from previous, or from nothing, to the current view, and returns it.
func (r *Registry) publishView(previous *pb.PoolView) *pb.PoolView {
	var fullLinks, deltaLinks []*transport.Link
	r.mu.Lock()
	view := previous
	if r.viewIsStale {
		r.viewIsStale = false
		view = &pb.PoolView{
			Index:               r.pool.Index,
			Nodes:               r.applyPeerSessionsLocked(r.buildStatusesLocked()),
			LastBuild:           r.pool.LastBuild,
			UnendedBuilds:       r.pool.UnendedBuilds,
			RetainedBuilds:      r.pool.RetainedBuilds,
			Revocations:         r.pool.Revocations,
			ControllerAddresses: r.pool.ControllerAddresses,
			Markers:             r.pool.Markers,
		}
	}
	for _, entry := range r.nodes {
		switch session := entry.session; {
		case session == nil || session.bulk == nil || !session.subscription.GetEnabled():
		case session.hasFullView:
			deltaLinks = append(deltaLinks, session.bulk)
		case view.Index >= session.subscription.MinimumIndex:
			session.hasFullView = true
			fullLinks = append(fullLinks, session.bulk)
		}
	}
	r.mu.Unlock()

	broadcastView(fullLinks, view)
	if !view.EqualVT(previous) {
		broadcastView(deltaLinks, computeDelta(previous, view))
	}
	return view
}

// broadcastView encodes view once for all links.
func broadcastView(links []*transport.Link, view *pb.PoolView) {
	if len(links) == 0 {
		return
	}
	data, err := (&pb.ControllerSessionFrame{Kind: &pb.ControllerSessionFrame_View{View: view}}).MarshalVT()
	if err != nil {
		panic(err) // The generated encoder has no failure path for this message.
	}
	for _, link := range links {
		link.SendMessage(transport.RawMessage(data))
	}
}
