package probe

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"allstop/test/dapclient"
)

// maxSnapshotLag is how long a snapshot may lag behind the health state "dead", which takes 4 of the 5 s allowed.
const maxSnapshotLag = time.Second

// holdStop keeps the stop for HoldDuration, checks that nothing changes except by a failure, and
// returns the last snapshot.
func (s *session) holdStop(ctx context.Context, first dapclient.Snapshot, counters map[int]*linkCounters) (dapclient.Snapshot, error) {
	s.Counts.Holds++
	var last dapclient.Snapshot
	if err := s.readJSON(ctx, &last, "pause", s.build); err != nil {
		return last, err
	}
	s.checkSuccessor(first, last)
	firstLog, err := s.runCommand(ctx, "logs", s.build)
	if err != nil {
		return last, err
	}
	coordinator, err := s.getCoordinator(ctx)
	if err != nil {
		return last, err
	}
	s.OnHold(last, coordinator)

	deadSince := map[string]time.Time{}
	for deadline := time.Now().Add(s.HoldDuration); time.Now().Before(deadline); time.Sleep(300 * time.Millisecond) {
		var snapshot dapclient.Snapshot
		requestTime := time.Now()
		if err := s.readJSON(ctx, &snapshot, "inspect", s.build); err != nil {
			return last, err
		}
		s.checkSnapshot(snapshot)
		s.checkSuccessor(last, snapshot)
		last = snapshot
		if deadSince, err = s.listDeadNodes(ctx, deadSince); err != nil {
			return last, err
		}
		for node, since := range deadSince {
			if requestTime.Sub(since) >= maxSnapshotLag {
				s.Counts.DeadNodeChecks++
				s.expect(!slices.ContainsFunc(snapshot.Threads, func(thread dapclient.Thread) bool {
					return thread.Node == node && (thread.State == "stopped" || thread.State == "unconfirmed")
				}), "a thread of %s is neither unreachable nor lost %v after the node was declared dead", node, requestTime.Sub(since))
			}
		}
	}

	lastCounters := s.readCounters(ctx, last)
	s.checkCut(ctx, last, lastCounters)
	lastLog, err := s.runCommand(ctx, "logs", s.build)
	if err != nil {
		return last, err
	}
	if last.Epoch == first.Epoch {
		s.expect(bytes.Equal(firstLog, lastLog), "the log changed from %d to %d bytes during the stop", len(firstLog), len(lastLog))
		for index, values := range lastCounters {
			s.expect(counters[index] == nil || *counters[index] == *values, "worker %d ran during the stop: %v became %v", index, counters[index], values)
		}
	}
	if successor, err := s.getCoordinator(ctx); err == nil && successor != coordinator {
		s.Counts.Failovers++
	}
	s.checkDownloads(ctx, s.parseLog(lastLog), 10)
	return last, nil
}

func (s *session) checkSuccessor(before, after dapclient.Snapshot) {
	if after.Epoch == before.Epoch && after.Revision != before.Revision {
		s.Counts.Revisions++
	}
	for _, violation := range FindSuccessorViolations(before, after) {
		s.expect(false, "%s", violation)
	}
}

// FindSuccessorViolations compares two inspections of one held stop, without a refresh between them.
func FindSuccessorViolations(before, after dapclient.Snapshot) (violations []string) {
	expect := func(condition bool, format string, arguments ...any) {
		if !condition {
			violations = append(violations, fmt.Sprintf(format, arguments...))
		}
	}
	if after.Epoch != before.Epoch {
		expect(after.Epoch > before.Epoch, "epoch %d follows epoch %d", after.Epoch, before.Epoch)
		return violations
	}
	if after.Revision == before.Revision {
		expect(reflect.DeepEqual(before, after), "two inspections of revision %d differ", after.Revision)
		return violations
	}
	expect(after.Revision > before.Revision, "revision %d follows revision %d", after.Revision, before.Revision)
	hasCause := false
	for index := range min(len(before.Threads), len(after.Threads)) {
		old, current := before.Threads[index], after.Threads[index]
		hasCause = hasCause || old.State != current.State && (current.State == "unreachable" || current.State == "lost")
		if old.State == "stopped" && current.State == "stopped" {
			current.PendingCount = old.PendingCount // Messages that only a failed node held are left out.
			expect(reflect.DeepEqual(old, current), "a stopped thread changed from %+v to %+v", old, current)
		}
	}
	expect(hasCause, "no thread became unreachable or lost between revisions %d and %d", before.Revision, after.Revision)
	return violations
}

// listDeadNodes returns the time since which each dead node has been seen dead.
func (s *session) listDeadNodes(ctx context.Context, previous map[string]time.Time) (map[string]time.Time, error) {
	var pool struct {
		Nodes []struct{ Name, State string }
	}
	err := s.readJSON(ctx, &pool, "nodes")
	deadSince := map[string]time.Time{}
	for _, node := range pool.Nodes {
		if node.State == "dead" {
			if deadSince[node.Name] = previous[node.Name]; deadSince[node.Name].IsZero() {
				deadSince[node.Name] = time.Now()
			}
		}
	}
	return deadSince, err
}

func (s *session) getCoordinator(ctx context.Context) (string, error) {
	var listing struct {
		Builds []struct{ Build, Coordinator string }
	}
	err := s.readJSON(ctx, &listing, "ps")
	for _, build := range listing.Builds {
		if build.Build == s.build {
			return build.Coordinator, err
		}
	}
	return "", err
}
