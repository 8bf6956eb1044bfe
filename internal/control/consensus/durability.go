package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"allstop/internal/base/wakeup"
)

// A member with a stalled disk stays ready; see writes.go. A backup and a change of the members depend on
// its disk, so they compare its synced log with a committed entry.

const (
	// durabilityCheckTimeout bounds CheckDurability.
	durabilityCheckTimeout = 2 * time.Second
	// diskFailureTimeout is how long a change of the members waits for a member's disk before it counts as failed.
	diskFailureTimeout = 5 * time.Second
)

// CheckDurability returns nil once this member's disk has every command that was committed before the call.
func (n *Node) CheckDurability() error {
	ctx, cancel := context.WithTimeout(context.Background(), durabilityCheckTimeout)
	defer cancel()
	committed, err := n.readCommittedPosition(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return ErrNotReady
	} else if err != nil {
		return err
	}
	for {
		if status, err := n.getDurableStatus(ctx, committed, false); err == nil {
			if self, _ := status.FindMember(n.config.Name); self.Ready {
				return nil
			}
		} else if errors.Is(err, ErrStopped) {
			return err
		}
		if !wakeup.SleepFor(ctx, tickInterval) {
			return fmt.Errorf("the disk of %s has not written the committed log index %d within %v", n.config.Directory, committed.index, durabilityCheckTimeout)
		}
	}
}

// readCommittedPosition returns a committed entry that no command committed before the call follows.
func (n *Node) readCommittedPosition(ctx context.Context) (logPosition, error) {
	if err := n.SynchronizeState(ctx); err != nil {
		return logPosition{}, err
	}
	result, err := n.callAction(ctx, func(done chan<- outcome) { done <- outcome{result: logPosition{n.applied.term, n.applied.index}} })
	position, _ := result.(logPosition)
	return position, err
}

// getDurableStatus returns the status in which each member whose disk lacks committed is not ready, and with isOverdue has failed.
func (n *Node) getDurableStatus(ctx context.Context, committed logPosition, isOverdue bool) (*Status, error) {
	result, err := n.callAction(ctx, func(done chan<- outcome) {
		status := *n.status
		status.Members = slices.Clone(status.Members)
		for index := range status.Members {
			if member := &status.Members[index]; compareLogPositions(n.getSyncedPosition(member.Name), committed) < 0 {
				member.Ready, member.Failed = false, member.Failed || isOverdue
			}
		}
		done <- outcome{result: &status}
	})
	status, _ := result.(*Status)
	return status, err
}

// getSyncedPosition returns the last entry that the member name is known to have on its disk.
func (n *Node) getSyncedPosition(name string) logPosition {
	if name == n.config.Name {
		return n.writes.synced.last
	}
	if peer := n.network.peers[name]; peer != nil {
		return logPosition{peer.status.GetLastLogTerm(), peer.status.GetLastLogIndex()}
	}
	return logPosition{}
}
