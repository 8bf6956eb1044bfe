package main

import (
	"flag"
	"fmt"
	"os"
	"time"
)

// linkQueueLength exceeds the packets that the largest TCP windows have in flight.
const linkQueueLength = 1 << 16

// longLink puts a local cluster and its clients into two network namespaces, and delays each IP packet between them.
// Handshakes and TCP's slow start therefore cost what they do on a real link. The bandwidth has no limit.
type longLink struct {
	roundTrip time.Duration
	// pool and client are nil without a link.
	pool, client *linkEnd
}

// linkEnd is a network namespace with a TUN device.
type linkEnd struct{ namespace, device *os.File }

func (l *longLink) defineFlags(flags *flag.FlagSet) {
	flags.DurationVar(&l.roundTrip, "round-trip", 0, "the round trip between the clients and the local cluster; needs root, or `unshare --map-root-user`")
}

func (l *longLink) openLink() (err error) {
	if l.roundTrip == 0 {
		return nil
	}
	if l.pool, err = createLinkEnd(true); err == nil {
		l.client, err = createLinkEnd(false)
	}
	if err != nil {
		return fmt.Errorf("--round-trip: %w", err)
	}
	go delayPackets(l.pool.device, l.client.device, l.roundTrip/2)
	go delayPackets(l.client.device, l.pool.device, l.roundTrip/2)
	return nil
}

// wrapCommand returns the command line that runs argv in the namespace of e, which may be nil.
func (e *linkEnd) wrapCommand(argv []string) []string {
	if e == nil {
		return argv
	}
	return append([]string{"nsenter", fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), e.namespace.Fd())}, argv...)
}

func (l *longLink) close() {
	for _, end := range []*linkEnd{l.pool, l.client} {
		if end != nil {
			end.device.Close()
			end.namespace.Close()
		}
	}
}

// delayPackets returns once source is closed.
func delayPackets(destination, source *os.File, delay time.Duration) {
	type packet struct {
		content []byte
		dueTime time.Time
	}
	queue := make(chan packet, linkQueueLength)
	defer close(queue)
	go func() {
		for next := range queue {
			time.Sleep(time.Until(next.dueTime))
			_, _ = destination.Write(next.content) // TCP repeats a lost packet.
		}
	}()
	for buffer := make([]byte, 1<<16); ; {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		queue <- packet{append([]byte(nil), buffer[:size]...), time.Now().Add(delay)}
	}
}
