package mesh

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type simulatedPacket struct {
	header packetHeader
	size   int
}

// simulatedEnd is a window and the packets on their way to it.
type simulatedEnd struct {
	window
	arriving                            []simulatedPacket
	promptSize, totalSize, receivedSize int
	packetCount                         int
}

func (e *simulatedEnd) queueFrame(size int, isLazy bool) {
	e.addFrame(size, isLazy)
	if e.totalSize += size; !isLazy {
		e.promptSize = e.totalSize
	}
}

func (e *simulatedEnd) writeIfDue(peer *simulatedEnd) bool {
	if !e.isWriteDue() {
		return false
	}
	header, size := e.takePacket()
	peer.arriving = append(peer.arriving, simulatedPacket{header, size})
	e.packetCount++
	return true
}

// advanceReader begins or ends the handling of a packet, if there is one.
func (e *simulatedEnd) advanceReader() bool {
	switch {
	case e.isHandling:
		e.endHandling(false)
	case len(e.arriving) > 0:
		e.beginHandling(e.arriving[0].header)
		e.receivedSize += e.arriving[0].size
		e.arriving = e.arriving[1:]
	default:
		return false
	}
	return true
}

func TestPromptFramesArriveWithoutATickAndTheChannelFallsSilent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ends := [2]*simulatedEnd{{}, {}}
		for range rapid.IntRange(0, 200).Draw(t, "stepCount") {
			index := rapid.IntRange(0, 1).Draw(t, "end")
			switch end := ends[index]; rapid.IntRange(0, 2).Draw(t, "action") {
			case 0:
				end.queueFrame(rapid.SampledFrom([]int{1, 100, maxPacketSize, 20 * maxPacketSize}).Draw(t, "size"), rapid.Bool().Draw(t, "isLazy"))
			case 1:
				end.writeIfDue(ends[1-index])
			case 2:
				end.advanceReader()
			}
			require.LessOrEqual(t, int(ends[index].unansweredCount), maxUnansweredCount)
		}
		for stepCount := 0; ends[0].writeIfDue(ends[1]) || ends[1].writeIfDue(ends[0]) || ends[0].advanceReader() || ends[1].advanceReader(); stepCount++ {
			require.Less(t, stepCount, 100_000, "the ends keep answering each other")
		}
		for index, end := range ends {
			require.GreaterOrEqual(t, ends[1-index].receivedSize, end.promptSize)
			require.Zero(t, end.unansweredCount)
		}
	})
}

func TestBusyChannelWritesOnePacketForEachRoundTrip(t *testing.T) {
	const roundTripCount = 50
	var sender, receiver simulatedEnd
	for range roundTripCount {
		for range 100 {
			sender.queueFrame(100, false)
			sender.writeIfDue(&receiver)
		}
		for receiver.advanceReader() || receiver.writeIfDue(&sender) || sender.advanceReader() {
			require.LessOrEqual(t, receiver.packetCount, sender.packetCount)
		}
	}
	require.Equal(t, roundTripCount, sender.packetCount)
}

func TestLazyFrameWaitsForATickAndNeedsNoAnswer(t *testing.T) {
	var w window
	w.addFrame(10, true)
	require.False(t, w.isWriteDue())
	w.advanceTick()
	require.True(t, w.isWriteDue())
	header, size := w.takePacket()
	require.Equal(t, packetHeader{}, header)
	require.Equal(t, 10, size)
}

func TestSilentPeerStallsAndThenFailsAnIdleChannel(t *testing.T) {
	var end, peer simulatedEnd
	for tick := 1; tick <= probeTickCount+failureTickCount; tick++ {
		end.advanceTick()
		end.writeIfDue(&peer)
		require.Equal(t, tick >= probeTickCount+stallTickCount, end.isStalled(), tick)
		require.Equal(t, tick == probeTickCount+failureTickCount, end.hasFailed(), tick)
	}
	require.Equal(t, 1, end.packetCount)
}

func FuzzParseFrames(f *testing.F) {
	header := frameHeader{protocol: ProtocolEventLog, urgency: urgencyLazy, nextRank: 2, origin: []byte("a"), destination: []byte("bc")}
	f.Add(append(header.appendTo(nil, 3), "xyz\x09"...))
	f.Add([]byte{3, 0, 0, 0})
	f.Fuzz(func(t *testing.T, stream []byte) {
		remainder, _ := parseFrames(stream, func(header frameHeader, payload []byte) {
			frameCount := 0
			remainder, err := parseFrames(append(header.appendTo(nil, len(payload)), payload...), func(parsed frameHeader, parsedPayload []byte) {
				require.Equal(t, header, parsed)
				require.Equal(t, payload, parsedPayload)
				frameCount++
			})
			require.NoError(t, err)
			require.Empty(t, remainder)
			require.Equal(t, 1, frameCount)
		})
		require.True(t, bytes.HasSuffix(stream, remainder))
	})
}
