package artifact

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"allstop/internal/base/ids"
)

const (
	// waitReportDelay is the time without progress after which an operation logs what it waits for.
	waitReportDelay = 5 * time.Second
	// nodeWaitTimeout ends an operation on a node while live nodes answer on no route. A node that has
	// failed is dead long before, and one that heartbeats is reached through a tunnel.
	nodeWaitTimeout = 2 * time.Minute
	// controllerWaitTimeout is shorter, because the caller can turn to another controller.
	controllerWaitTimeout = 20 * time.Second
)

// ErrUnreachable reports that nodes did not answer in time. It says nothing about the existence of the artifact.
var ErrUnreachable = errors.New("nodes are unreachable")

func (r *Remote) getWaitTimeout() time.Duration {
	if r.local == nil {
		return controllerWaitTimeout
	}
	return nodeWaitTimeout
}

// waitState times one operation's lack of progress.
type waitState struct {
	progressTime time.Time
	isReported   bool
}

func (w *waitState) recordProgress() { w.progressTime, w.isReported = time.Now(), false }

func (w *waitState) getDuration() time.Duration { return time.Since(w.progressTime) }

// checkDeadline logs, and later returns, that operation waits for the silent nodes, or for a second live node.
// A node does not give up while the pool is down: its builds wait too, and their coordinators say why.
func (w *waitState) checkDeadline(r *Remote, operation string, silent []*member) error {
	if w.getDuration() < waitReportDelay {
		return nil
	}
	reason := "no answer from " + formatMembers(silent)
	if len(silent) == 0 {
		reason = "too few nodes are in service"
	}
	timeout := r.getWaitTimeout()
	if r.local != nil && (r.local.pool.CheckHealth() != nil || !slices.ContainsFunc(silent, (*member).isAlive)) {
		w.progressTime = time.Now().Add(-waitReportDelay)
	}
	if w.getDuration() > timeout {
		return fmt.Errorf("%w: %s made no progress for %v: %s", ErrUnreachable, operation, timeout, reason)
	}
	if !w.isReported {
		w.isReported = true
		stalledOperations.Inc()
		slog.Warn("artifact operation waits", "operation", operation, "reason", reason)
	}
	return nil
}

func formatMembers(members []*member) string {
	const maxNameCount = 5
	var names []ids.Node
	for _, m := range members[:min(len(members), maxNameCount)] {
		names = append(names, m.GetName())
	}
	if len(members) > maxNameCount {
		return fmt.Sprintf("%s and %d more nodes", ids.JoinNodes(names), len(members)-maxNameCount)
	}
	return ids.JoinNodes(names)
}
