package transport

import (
	"crypto/tls"
	"runtime"
	"sync/atomic"
)

// turnstile ranks work below all else in the process, although goroutines have no priorities. Goroutines
// pass it one at a time, in order of arrival, each after everything that was runnable has had its turn.
// However many wait, only one is in the scheduler's queues, so a heartbeat or a stop waits for a few
// units of their work at most. Nothing is held during that work, so it may block.
type turnstile struct {
	passage      chan struct{}
	waitingCount atomic.Int32
}

// Handshakes have their own turnstile, so that a burst of them does not stall the transfers in progress.
var (
	transferTurnstile  = &turnstile{passage: make(chan struct{}, 1)}
	handshakeTurnstile = &turnstile{passage: make(chan struct{}, 1)}
)

func (t *turnstile) waitForTurn() {
	t.waitingCount.Add(1)
	t.passage <- struct{}{}
	runtime.Gosched()
	<-t.passage
	t.waitingCount.Add(-1)
}

// YieldToControl precedes each unit of bulk work, such as hashing or encrypting one chunk of an artifact.
func YieldToControl() { transferTurnstile.waitForTurn() }

// rankHandshakesLast makes both costly steps of the server's handshakes yield to all other work.
func (s *Server) rankHandshakesLast() {
	getConfig := s.tlsConfig.GetConfigForClient
	s.tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		handshakeTurnstile.waitForTurn()
		config, err := getConfig(hello)
		if err == nil {
			config.VerifyConnection = func(tls.ConnectionState) error {
				handshakeTurnstile.waitForTurn()
				return nil
			}
		}
		return config, err
	}
}

// hasHandshakeBacklog reports whether connections arrive faster than the process can accept them.
func hasHandshakeBacklog() bool { return handshakeTurnstile.waitingCount.Load() > maxDialCount }
