package clientagent

import (
	"context"
	"math"
	"time"

	"github.com/klauspost/compress/s2"

	"allstop/internal/limits"
	"allstop/internal/pb"
)

const (
	// reportTimeout is the time from a directive until the agent reports even if some commands have not frozen, as a node does.
	reportTimeout = 170 * time.Millisecond
	// cutSequence is that of the directive that stops a failed build. No other directive of its term can override it.
	cutSequence = math.MaxUint64
	// cutInspectionTimeout bounds the delay that native stacks add to the end of a failed build.
	cutInspectionTimeout = 3 * time.Second
)

// applyDirective answers directive on the stream of s.
func (a *Agent) applyDirective(s sender, directive *pb.Directive) {
	receiveTime := time.Now()
	status, ordered := a.gate.applyDirective(a.ctx, s.term, directive)
	if status != nil {
		s.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_GateStatus{GateStatus: status}})
	}
	if ordered != nil {
		go a.confirmStop(s, ordered, receiveTime)
	}
}

// confirmStop reports once no effect is in progress and all commands have frozen. If those take long, an earlier report names their threads.
func (a *Agent) confirmStop(s sender, ordered *stop, receiveTime time.Time) {
	if ordered.idle != nil {
		select {
		case <-ordered.idle:
		case <-ordered.ctx.Done():
		}
	}
	for timeout := time.After(reportTimeout - time.Since(receiveTime)); ; {
		report := ordered.report.CloneVT()
		select {
		case <-ordered.frozen:
		case <-timeout:
			report.UnconfirmedThreads = a.calls.listCommandThreads(a.config.Commands.ListUnconfirmed())
		case <-ordered.ctx.Done():
		}
		// The next directive ends ctx before it thaws anything, so a list from after that is never sent.
		if ordered.ctx.Err() != nil {
			return
		}
		report.TotalNs = int64(time.Since(receiveTime))
		report.FreezeNs = report.TotalNs
		if report.Sequence == cutSequence {
			s.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Cut{Cut: a.encodeCut(report)}})
			return
		}
		s.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Report{Report: report}})
		if len(report.UnconfirmedThreads) == 0 {
			return
		}
	}
}

// encodeCut returns the agent's part of the cut of a failed build, with the native stacks, since those end with the build.
func (a *Agent) encodeCut(report *pb.Report) *pb.StoredPart {
	ctx, cancel := context.WithTimeout(a.ctx, cutInspectionTimeout)
	defer cancel()
	dump := &pb.NodeDump{Report: report, ClientCommands: a.calls.recordCommands(0)}
	dump.Commands = a.debugger.InspectThreads(ctx, a.build, a.debugger.ListThreads(a.build), pb.NativeDetail_NATIVE_DETAIL_SOURCES)
	return encodeDump(dump)
}

// encodeDump leaves out the native stacks of the last commands, as far as limits.ClientDumpSize requires.
func encodeDump(dump *pb.NodeDump) *pb.StoredPart {
	for size := dump.SizeVT(); size > limits.ClientDumpSize && len(dump.Commands) > 0; dump.Commands = dump.Commands[:len(dump.Commands)-1] {
		size -= dump.Commands[len(dump.Commands)-1].SizeVT()
	}
	encoded, _ := dump.MarshalVT() // The generated encoder has no failure path.
	return &pb.StoredPart{Content: s2.Encode(nil, encoded)}
}
