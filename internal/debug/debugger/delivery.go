package debugger

import (
	"context"
	"sync"
)

// eventDelivery merges the events of the build with those of the session's moves through the past.
type eventDelivery struct {
	// ctx ends with the events.
	ctx    context.Context
	cancel context.CancelFunc

	mutex  sync.Mutex
	handle func(Event)
	// shown is the stop that the handler knows, or nil.
	shown *Stop
}

// startEvents returns a context that ends with the session's events.
func (s *Session) startEvents(ctx context.Context, handle func(Event)) context.Context {
	s.events = &eventDelivery{handle: handle}
	s.events.ctx, s.events.cancel = context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(s.events.ctx, func() {
		s.events.mutex.Lock()
		defer s.events.mutex.Unlock()
		s.events.shown.closeGDB()
	})
	return s.events.ctx
}

// deliverEvent passes an event of the build to the handler. Threads stay in their past for as long as the stop lasts.
func (d *eventDelivery) deliverEvent(event Event) {
	d.deliverEventIf(event, func() bool { return true })
}

// deliverEventIf calls admitEvent once the handler is idle, and is deliverEvent if that returns true.
func (d *eventDelivery) deliverEventIf(event Event, admitEvent func() bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !admitEvent() {
		return
	}
	if event.Stop != nil {
		event.Stop = event.Stop.KeepPastOf(d.shown)
	}
	d.deliverEventLocked(event)
}

func (d *eventDelivery) deliverEventLocked(event Event) {
	if event.Stop != nil || event.Kind == EventRunning {
		d.shown.passGDB(event.Stop)
		d.shown = event.Stop
	}
	if d.ctx.Err() == nil {
		d.handle(event)
	}
	if event.Kind == EventEnded || event.Kind == EventDisconnected {
		d.cancel()
	}
}

// showView replaces origin with view, or with the present if that is the zero value. It does not wait for the handler.
// If the build has left that stop meanwhile, the handler has had an EventRunning already, and gets nothing more.
func (d *eventDelivery) showView(origin *Stop, view pastView) {
	go func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.shown == nil || origin.GetPresent().classifySnapshot(d.shown.GetPresent().snapshot) != relationSame {
			return
		}
		stop := d.shown.GetPresent()
		if view.hit != nil {
			stop = stop.deriveStop(view)
		}
		d.deliverEventLocked(Event{Kind: EventRunning})
		d.deliverEventLocked(Event{Kind: EventStopped, Stop: stop, IsReplayed: true})
	}()
}
