package controller

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"time"

	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/poolstate"
	"allstop/internal/wakeup"
)

const (
	// auditSaveInterval limits the Raft writes that a fast stepping session causes.
	auditSaveInterval = 250 * time.Millisecond
	// maxUnsavedRecordCount bounds the records that wait for a quorum. Further ones are only logged.
	maxUnsavedRecordCount = 10_000
	maxAuditDetailLength  = 256
)

// auditLog writes who did what to the structured log, and saves it in Raft in the background. A crash
// loses the records that Raft does not have yet: those of the last auditSaveInterval, or more if its writes are slow.
type auditLog struct {
	applyCommand func(context.Context, *pb.PoolCommand) (poolstate.Result, error)
	// unlogged keeps a slow log output off the path of a stop.
	unlogged chan *pb.AuditRecord
	added    wakeup.Signal
	// saving has a buffer of one, and holds a value during saveRecords.
	saving chan struct{}

	mu      sync.Mutex
	unsaved []*pb.AuditRecord
}

func newAuditLog(applyCommand func(context.Context, *pb.PoolCommand) (poolstate.Result, error)) *auditLog {
	return &auditLog{
		applyCommand: applyCommand,
		unlogged:     make(chan *pb.AuditRecord, maxUnsavedRecordCount),
		added:        wakeup.NewSignal(),
		saving:       make(chan struct{}, 1),
	}
}

// addRecord waits for neither Raft nor the log output, unless that is maxUnsavedRecordCount records behind.
func (a *auditLog) addRecord(user identity.Identity, action string, build uint64, detail string) {
	detail = strings.ToValidUTF8(detail[:min(len(detail), maxAuditDetailLength)], "")
	record := &pb.AuditRecord{TimeUnixMs: time.Now().UnixMilli(), User: user.Name, Action: action, Build: build, Detail: detail}
	select {
	case a.unlogged <- record:
	default:
		logAuditRecord(record)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.unsaved) < maxUnsavedRecordCount {
		a.unsaved = append(a.unsaved, record)
	}
	a.added.NotifyReceiver()
}

// runSaver logs and saves records until ctx ends.
func (a *auditLog) runSaver(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { a.logRecords(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.added:
		}
		if err := a.saveRecords(ctx); err != nil {
			return // Only shutdown fails a save that has no timeout.
		}
		wakeup.SleepFor(ctx, auditSaveInterval)
	}
}

func (a *auditLog) logRecords(ctx context.Context) {
	for ctx.Err() == nil || len(a.unlogged) > 0 {
		select {
		case <-ctx.Done():
		case record := <-a.unlogged:
			logAuditRecord(record)
		}
	}
}

func logAuditRecord(record *pb.AuditRecord) {
	slog.Info("audit", "user", record.User, "action", record.Action, "build", record.Build, "detail", record.Detail)
}

// saveRecords returns once Raft has all records that were added before the call. If ctx ends first, the
// records stay unsaved, and may later be saved twice.
func (a *auditLog) saveRecords(ctx context.Context) error {
	select {
	case a.saving <- struct{}{}:
		defer func() { <-a.saving }()
	case <-ctx.Done():
		return ctx.Err()
	}
	a.mu.Lock()
	records := a.unsaved
	a.mu.Unlock()
	if len(records) == 0 {
		return nil
	}
	if _, err := a.applyCommand(ctx, &pb.PoolCommand{Kind: &pb.PoolCommand_Audit{Audit: &pb.AuditRecordList{Records: records}}}); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unsaved = a.unsaved[len(records):]
	return nil
}
