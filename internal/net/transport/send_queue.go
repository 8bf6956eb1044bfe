package transport

import (
	"context"
	"sync"

	"allstop/internal/base/wakeup"
)

// SendQueue batches the elements of a gRPC stream, so that their senders never block. It is safe for concurrent use.
type SendQueue[Element Message] struct {
	mutex    sync.Mutex
	elements []Element
	added    wakeup.Signal
}

// NewSendQueue returns an empty queue.
func NewSendQueue[Element Message]() *SendQueue[Element] {
	return &SendQueue[Element]{added: wakeup.NewSignal()}
}

// AddElement takes ownership of element. A nil queue discards it.
func (q *SendQueue[Element]) AddElement(element Element) {
	if q == nil {
		return
	}
	q.mutex.Lock()
	q.elements = append(q.elements, element)
	q.mutex.Unlock()
	q.added.NotifyReceiver()
}

// SendBatches passes the elements to send, in order and in batches of about BatchSize, until send fails or ctx ends.
func (q *SendQueue[Element]) SendBatches(ctx context.Context, send func([]Element) error) error {
	for q.added.WaitForNotification(ctx, nil) {
		q.mutex.Lock()
		elements := q.elements
		q.elements = nil
		q.mutex.Unlock()
		for _, batch := range SplitBatches(elements, BatchSize) {
			if err := send(batch); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}
