package isolation

import (
	"encoding/json"

	"allstop/internal/interpreter"
	"allstop/internal/pb"
)

// Thread is interpreter.Thread in a child process.
type Thread struct {
	program *Program
	id      uint32
	host    interpreter.Host
	// stack is that of the pending Host method.
	stack []uint32
	// requests is closed if the process ends.
	requests, queryResults chan frame
}

// NewThread returns a thread that will call entry. The caller must run it.
func (p *Program) NewThread(self *pb.ThreadRef, entry *pb.Entry, host interpreter.Host) *Thread {
	t := &Thread{program: p, id: p.lastID.Add(1), host: host, requests: make(chan frame, 1), queryResults: make(chan frame, 1)}
	p.threads.setEntry(t.id, t)
	p.channel.sendFrame(frame{kind: kindCreate, id: t.id, number: uint64(self.Id)<<32 | uint64(self.Shard)}, entry)
	return t
}

func (t *Thread) sendControl(kind frameKind, number uint64) {
	t.program.channel.sendFrame(frame{kind: kind, id: t.id, number: number}, nil)
}

// Run performs the thread's Host methods until the thread or its process ends.
func (t *Thread) Run() interpreter.Exit {
	defer t.program.threads.setEntry(t.id, nil)
	select {
	case <-t.program.ended:
		return decodeExit(t.program.newCrashFrame())
	default:
	}
	t.sendControl(kindRun, selectFlag(flagReplaying, t.host.IsReplaying()))
	for f := range t.requests {
		t.stack = f.stack
		var outcome *pb.Outcome
		isHit := false
		switch f.kind {
		case kindExit:
			return decodeExit(f)
		case kindCall:
			outcome = t.host.Call(decodePayload[pb.Request](f))
		case kindYield:
			t.host.Yield()
		case kindTrap:
			var trap interpreter.Trap
			_ = json.Unmarshal(f.payload, &trap)
			t.host.Trap(trap)
		case kindCountHit:
			isHit = t.host.CountHit(uint32(f.number))
		case kindWriteLogpoint:
			t.host.WriteLogpoint(uint32(f.number), string(f.payload))
		}
		flags := selectFlag(flagHit, isHit) | selectFlag(flagReplaying, t.host.IsReplaying())
		t.program.channel.sendFrame(frame{kind: kindResume, id: t.id, number: flags}, outcome)
	}
	return decodeExit(t.program.newCrashFrame())
}

func decodeExit(f frame) interpreter.Exit {
	switch f.number {
	case flagAborted:
		return interpreter.Exit{Aborted: true}
	case flagContinued:
		return interpreter.Exit{Continued: true}
	case flagFailed:
		return interpreter.Exit{Error: string(f.payload)}
	}
	return interpreter.Exit{Value: decodePayload[pb.Value](f)}
}

// Abort makes Run return Aborted as soon as the pending Host method returns.
func (t *Thread) Abort() { t.sendControl(kindAbort, 0) }

// SetStep is interpreter.Thread.SetStep.
func (t *Thread) SetStep(kind pb.StepKind) { t.sendControl(kindSetStep, uint64(kind)) }

// ClearStep cancels the step.
func (t *Thread) ClearStep() { t.sendControl(kindClearStep, 0) }

// AppendFrames needs no round trip.
func (t *Thread) AppendFrames(frames []uint32) []uint32 { return append(frames, t.stack...) }

// Query is interpreter.Thread.Query.
func (t *Thread) Query(query *pb.Query) *pb.QueryResult {
	if t.program.threads.getEntry(t.id) == nil {
		return &pb.QueryResult{Error: "the thread has no frames"}
	}
	t.program.channel.sendFrame(frame{kind: kindQuery, id: t.id}, query)
	f := t.program.waitForFrame(t.queryResults)
	if f.kind == kindExit {
		return &pb.QueryResult{Error: string(f.payload)}
	}
	return decodePayload[pb.QueryResult](f)
}
