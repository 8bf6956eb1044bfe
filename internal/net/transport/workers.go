package transport

import (
	"context"
	"slices"
	"sync"
)

// PeerWorkers runs one goroutine for each of a changing set of peers, such as one that redials its link.
// One goroutine uses it. The zero value is empty.
type PeerWorkers[Peer comparable] struct {
	group   sync.WaitGroup
	cancels map[Peer]context.CancelFunc
}

// SetPeers starts runWorker for each new one of peers, and cancels the workers of all others without
// waiting for them. A worker also ends with ctx.
func (w *PeerWorkers[Peer]) SetPeers(ctx context.Context, peers []Peer, runWorker func(context.Context, Peer)) {
	if w.cancels == nil {
		w.cancels = map[Peer]context.CancelFunc{}
	}
	for peer, cancel := range w.cancels {
		if !slices.Contains(peers, peer) {
			cancel()
			delete(w.cancels, peer)
		}
	}
	for _, peer := range peers {
		if w.cancels[peer] == nil {
			peerCtx, cancel := context.WithCancel(ctx)
			w.cancels[peer] = cancel
			w.group.Go(func() { runWorker(peerCtx, peer) })
		}
	}
}

// WaitForWorkers returns once every worker has returned.
func (w *PeerWorkers[Peer]) WaitForWorkers() { w.group.Wait() }
