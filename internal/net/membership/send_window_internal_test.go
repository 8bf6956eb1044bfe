package membership

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/net/transport"
)

const (
	modelNodeCount = 480
	modelRoundTrip = 3 * time.Millisecond
	// interfaceQueueSize is the default length of a Linux interface's queue, beyond which it drops packets.
	interfaceQueueSize = 1000
)

type modelLink struct{ sendFrame func(transport.Message) }

func (l *modelLink) SendMessage(frame transport.Message) { l.sendFrame(frame) }

// modelFrame is a directive whose node calls handleArrival.
type modelFrame struct {
	transport.RawMessage
	handleArrival func(link messageSender)
}

// modelInterface is one direction of a network interface: a queue that passes a packet in each packetInterval.
type modelInterface struct {
	packetInterval time.Duration

	mutex                       sync.Mutex
	idleTime                    time.Time
	maxQueueLength, packetCount int
}

// enqueuePacket returns the time at which the packet has passed.
func (i *modelInterface) enqueuePacket() time.Time {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.packetCount++
	backlog := max(time.Until(i.idleTime), 0) + i.packetInterval
	i.idleTime, i.maxQueueLength = time.Now().Add(backlog), max(i.maxQueueLength, int(backlog/i.packetInterval))
	return i.idleTime
}

// modelNetwork connects a directiveQueue to nodes that answer after modelRoundTrip.
type modelNetwork struct {
	queue              *directiveQueue
	outgoing, incoming modelInterface
	links              []messageSender
}

func newModelNetwork(packetRate int) *modelNetwork {
	n := &modelNetwork{queue: newDirectiveQueue(urgentWindowSize, deferrableWindowSize)}
	n.queue.setRate(controlPacketRate)
	n.outgoing.packetInterval = time.Second / time.Duration(packetRate)
	n.incoming.packetInterval = n.outgoing.packetInterval
	for range modelNodeCount {
		link := &modelLink{}
		var writeTime, arrivalTime time.Time
		link.sendFrame = func(frame transport.Message) {
			if now := time.Now(); !now.Equal(writeTime) {
				writeTime, arrivalTime = now, n.outgoing.enqueuePacket().Add(modelRoundTrip)
			}
			time.AfterFunc(time.Until(arrivalTime), func() { frame.(modelFrame).handleArrival(link) })
		}
		n.links = append(n.links, link)
	}
	return n
}

// sendDirective returns the time until all links have answered.
func (n *modelNetwork) sendDirective(id directiveID, links []messageSender, isUrgent bool) time.Duration {
	startTime := time.Now()
	var answers sync.WaitGroup
	answers.Add(len(links))
	n.queue.sendBroadcast(&broadcast{id: id, isUrgent: isUrgent, frame: modelFrame{handleArrival: func(link messageSender) {
		time.Sleep(time.Until(n.incoming.enqueuePacket()))
		n.queue.handleAnswer(link, id)
		answers.Done()
	}}}, links)
	answers.Wait()
	return time.Since(startTime)
}

// sendStops sends roundCount directives in turn for each of buildCount builds, and returns the time that the slowest build took.
func (n *modelNetwork) sendStops(buildCount, roundCount int) time.Duration {
	startTime := time.Now()
	var builds sync.WaitGroup
	for build := range buildCount {
		builds.Go(func() {
			var links []messageSender
			for _, index := range rand.New(rand.NewPCG(uint64(build), 0)).Perm(modelNodeCount)[:limits.DefaultNodeCount] {
				links = append(links, n.links[index])
			}
			for round := range roundCount {
				n.sendDirective(directiveID{build: ids.Build(build), sequence: uint64(round + 1)}, links, true)
			}
		})
	}
	builds.Wait()
	return time.Since(startTime)
}

func TestStopsLeaveAtTheRateOfTheInterfaceWithoutOverflowingIt(t *testing.T) {
	const roundCount = 4
	for _, buildCount := range []int{1, 3, 11} {
		for _, packetRate := range []int{17000, 50000} {
			t.Run(fmt.Sprintf("%d builds at %d packets a second", buildCount, packetRate), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					n := newModelNetwork(packetRate)
					duration := n.sendStops(buildCount, roundCount)
					time.Sleep(time.Second)
					// The least time for a round is that for one answer of each node of each build, and a round trip.
					leastDuration := roundCount * (time.Duration(buildCount*limits.DefaultNodeCount)*n.incoming.packetInterval + modelRoundTrip)
					require.Less(t, duration, leastDuration*5/4)
					require.Less(t, n.outgoing.maxQueueLength, interfaceQueueSize)
				})
			})
		}
	}
}

func TestStopSharesThePacketsOfTheResumeThatCausedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newModelNetwork(17000)
		links := n.links[:limits.DefaultNodeCount]
		n.queue.sendBroadcast(&broadcast{frame: modelFrame{handleArrival: func(messageSender) {}}}, links)
		time.Sleep(2 * modelRoundTrip)
		n.sendDirective(directiveID{sequence: 2}, links, true)
		time.Sleep(time.Second)
		require.Less(t, n.outgoing.packetCount, len(links)*3/2)
	})
}

func TestOnlyTheAnswerToAPacketRemovesItAndItsPredecessors(t *testing.T) {
	w, now := sendWindow{packetInterval: time.Second, latestIndexes: map[messageSender]int{}}, time.Now()
	links := []messageSender{&modelLink{}, &modelLink{}, &modelLink{}}
	for _, link := range links {
		w.addPacket(&packet{link: link, frames: []queuedFrame{{broadcast: &broadcast{id: directiveID{build: 1, sequence: 7}}}}}, now)
	}
	w.acknowledgeDirective(links[1], directiveID{build: 1, sequence: 6})
	w.acknowledgeDirective(links[1], directiveID{build: 2, sequence: 7})
	require.Equal(t, 3, w.countFrames(now))
	w.acknowledgeDirective(links[1], directiveID{build: 1, sequence: 7})
	w.acknowledgeDirective(links[0], directiveID{build: 1, sequence: 7})
	require.Equal(t, 1, w.countFrames(now))
	require.Zero(t, w.countFrames(now.Add(time.Second)))
	require.Empty(t, w.latestIndexes)
}
