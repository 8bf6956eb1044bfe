package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/poolstate"
	"allstop/internal/net/identity"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A change of the pool's state shares one Raft entry with its audit record. Most other actions wait for an entry that
// holds only the record. The execution control of a debugger runs beside that write, so that no stop waits for a disk.

const (
	maxAuditDetailLength = 1024
	pauseAction          = "pause"
)

// auditWrites holds the result of each unfinished startAuditWrite.
type auditWrites struct {
	mu      sync.Mutex
	pending []chan struct{}
	// copyMutex orders the calls of storeAuditCopy.
	copyMutex sync.Mutex
}

// updatePending drops the writes that have finished, and returns the others with added.
func (w *auditWrites) updatePending(added ...chan struct{}) []chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pending = append(slices.DeleteFunc(w.pending, func(done chan struct{}) bool { return wakeup.IsClosed(done) }), added...)
	return slices.Clone(w.pending)
}

func newAuditRecord(user identity.Identity, action string, build ids.Build, detail string) *pb.AuditRecord {
	if len(detail) > maxAuditDetailLength {
		detail = fmt.Sprintf("%s... (%d more bytes)", detail[:maxAuditDetailLength], len(detail)-maxAuditDetailLength)
	}
	detail = strings.ToValidUTF8(detail, "")
	return &pb.AuditRecord{TimeUnixMs: time.Now().UnixMilli(), User: user.Name, Action: action, Build: build, Detail: detail}
}

// applyAuditedCommand is applyClientCommand, and keeps record, unless it is nil, if command succeeds.
func (c *controller) applyAuditedCommand(ctx context.Context, record *pb.AuditRecord, command *pb.PoolCommand) (poolstate.Result, error) {
	command.AuditRecord = record
	// A command outlives a client that cancels, so its record must still reach the log.
	result, err := c.applyClientCommand(context.WithoutCancel(ctx), command)
	if err == nil && record != nil {
		record.Build = result.Record.GetId()
		logAuditRecord(record)
	} else if errors.Is(result.Err, poolstate.ErrRepeated) && record != nil {
		// The controller that has proposed the command may have failed before it logged the record.
		logAuditRecord(record)
	}
	return result, err
}

// saveAuditRecord returns once the log and a majority of the controllers have record.
func (c *controller) saveAuditRecord(ctx context.Context, record *pb.AuditRecord) error {
	_, err := c.applyClientCommand(ctx, newAuditCommand(record))
	if err == nil {
		logAuditRecord(record)
	}
	return err
}

func newAuditCommand(record *pb.AuditRecord) *pb.PoolCommand {
	return &pb.PoolCommand{Kind: &pb.PoolCommand_Audit{Audit: &pb.AuditRecordList{Records: []*pb.AuditRecord{record}}}}
}

// startAuditWrite applies command in the background, after previous has closed unless that is nil. Only the end of the
// controller makes it give up.
func (c *controller) startAuditWrite(command *pb.PoolCommand, previous chan struct{}) (done chan struct{}) {
	done = make(chan struct{})
	c.auditWrites.updatePending(done)
	go func() {
		if previous != nil {
			<-previous
		}
		if _, err := c.applyCommand(c.coordinators.ctx, command); err != nil && !errors.Is(err, poolstate.ErrRepeated) {
			slog.Warn("an audit record is only in this log", "error", err)
		}
		close(done)
	}()
	return done
}

// waitForAuditWrite waits for a result of startAuditWrite.
func (c *controller) waitForAuditWrite(ctx context.Context, done chan struct{}) error {
	select {
	case <-done:
		return c.convertError(c.coordinators.ctx.Err())
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// waitForAuditWrites waits for the writes that have started.
func (c *controller) waitForAuditWrites(ctx context.Context) error {
	for _, done := range c.auditWrites.updatePending() {
		if err := c.waitForAuditWrite(ctx, done); err != nil {
			return err
		}
	}
	return nil
}

// auditAccess is saveAuditRecord for an action on a build.
func (c *controller) auditAccess(ctx context.Context, access buildAccess, action, detail string) error {
	return c.saveAuditRecord(ctx, newAuditRecord(access.user, action, access.record.Id, detail))
}

// auditCall is auditExecutionControl for a caller that waits for the record.
func (c *controller) auditCall(ctx context.Context, access buildAccess, action, detail string, call func() error) error {
	return c.auditExecutionControl(ctx, access, "", action, detail, call)
}

// auditExecutionControl writes a record while call runs, and withdraws it if call is refused. A call that was interrupted may have
// taken effect, so its record stays. Success waits for the write. A session, whose next stop would wait for a disk with it,
// needs only protectAuditRecord. That precedes call, because an event can confirm the action before call returns. A pause must
// not be delayed, and its session repeats it until it succeeds.
func (c *controller) auditExecutionControl(ctx context.Context, access buildAccess, session, action, detail string, call func() error) error {
	record := newAuditRecord(access.user, action, access.record.Id, detail)
	copied := &pb.AuditRecordCopy{Record: record, Stamp: c.state.NewRequestStamp()}
	saved := c.startAuditWrite(newAuditCopyCommand(copied), nil)
	if session != "" && action != pauseAction {
		if err := c.protectAuditRecord(ctx, copied, saved); err != nil {
			return err
		}
	}
	err := call()
	switch status.Code(err) {
	case codes.OK, codes.Canceled, codes.DeadlineExceeded, codes.Unavailable:
		go logAuditRecord(record) // The log may be on a disk too.
	default:
		c.startAuditWrite(&pb.PoolCommand{Kind: &pb.PoolCommand_WithdrawAuditRecord{WithdrawAuditRecord: record}}, saved)
	}
	if err == nil && session == "" {
		return c.waitForDurableRecord(ctx, copied, saved)
	}
	if err == nil && action == pauseAction {
		return c.protectAuditRecord(ctx, copied, saved)
	}
	return err
}

// protectAuditRecord returns once copied survives a crash of this controller. Only a pool without another waits for a disk. saved is as in waitForDurableRecord.
func (c *controller) protectAuditRecord(ctx context.Context, copied *pb.AuditRecordCopy, saved chan struct{}) error {
	if len(c.listVoterZones()) == 1 {
		return c.waitForAuditWrite(ctx, saved)
	}
	return c.forwardAuditRecord(ctx, copied)
}

func logAuditRecord(record *pb.AuditRecord) {
	slog.Info("audit", "user", record.User, "action", record.Action, "build", record.Build, "detail", record.Detail)
}
