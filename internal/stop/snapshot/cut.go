package snapshot

import (
	"fmt"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// maxViolationCount bounds the violations that a snapshot describes.
const maxViolationCount = 100

// Violation is a link on which the receiver has accepted more envelopes than the sender has sent.
type Violation struct {
	FromShard, ToShard ids.Shard
	Sent, Accepted     uint64
}

func (v Violation) String() string {
	return fmt.Sprintf("shard %d accepted %d envelopes from shard %d, which sent %d", v.ToShard, v.Accepted, v.FromShard, v.Sent)
}

// checkCut returns the links between stopped shards that break accepted <= sent.
//
// In a consistent cut, sent - accepted on each link is the number of its envelopes in flight. The
// sum of that equation over all links, with pseudorandom weights modulo 2^64, splits into one term
// for each report. If the sum is 0, every equation holds, but for a chance near 2^-64, and the
// quadratic scan is unnecessary. See journal/epoch-protocol.md.
func checkCut(shards []Shard, inFlightBalance uint64) []Violation {
	balance := -inFlightBalance
	for index := range shards {
		if shards[index].hasCurrentReport() {
			balance += shards[index].Report.linkBalance
		}
	}
	if balance == 0 {
		return nil
	}
	return scanLinks(shards)
}

func scanLinks(shards []Shard) []Violation {
	sentCounters := make([][]uint64, len(shards))
	for index := range shards {
		if shards[index].hasCurrentReport() {
			sentCounters[index] = shards[index].Report.Sent
		}
	}
	var violations []Violation
	for to := range shards {
		if !shards[to].hasCurrentReport() {
			continue
		}
		counters := shards[to].Report.Accepted
		for from, accepted := range counters[:min(len(counters), len(shards))] {
			sent := getCounter(sentCounters[from], ids.Shard(to))
			if accepted > sent && shards[from].State == stateStopped {
				violations = append(violations, Violation{ids.Shard(from), ids.Shard(to), sent, accepted})
			}
		}
	}
	return violations
}

func computeLinkBalance(shard *pb.ShardReport) (balance uint64) {
	for to, sent := range shard.Sent {
		balance += sent * computeLinkWeight(ids.Shard(shard.Shard), ids.Shard(to))
	}
	for from, accepted := range shard.Accepted {
		balance -= accepted * computeLinkWeight(ids.Shard(from), ids.Shard(shard.Shard))
	}
	return balance
}

// computeLinkWeight applies the SplitMix64 finalizer. The weight is odd, so an error on one link never sums to 0.
func computeLinkWeight(from, to ids.Shard) uint64 {
	weight := (uint64(from)<<32 | uint64(to)) + 0x9e3779b97f4a7c15
	weight = (weight ^ weight>>30) * 0xbf58476d1ce4e5b9
	weight = (weight ^ weight>>27) * 0x94d049bb133111eb
	return weight ^ weight>>31 | 1
}

func getCounter(counters []uint64, shard ids.Shard) uint64 {
	if int(shard) < len(counters) {
		return counters[shard]
	}
	return 0
}
