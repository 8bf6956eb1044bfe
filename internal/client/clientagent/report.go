package clientagent

import (
	"time"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

// applyDirective answers directive on the stream of s.
func (a *Agent) applyDirective(s sender, directive *pb.Directive) {
	receiveTime := time.Now()
	a.gate.adoptStream(s.sendFrame)
	status, pendingStop := a.gate.applyDirective(a.ctx, s.term, directive, a.calls.findCommand(ids.Thread(directive.Step.GetThread())))
	frame := &pb.NodeFrame{Kind: &pb.NodeFrame_GateStatus{GateStatus: status}}
	if confirmed := a.config.Commands.GetBreakpointConfirmation(); status != nil && directive.Breakpoints != nil && confirmed != nil {
		// The status confirms the breakpoints.
		go func() {
			select {
			case <-confirmed:
				s.sendFrame(frame)
			case <-s.ctx.Done():
			}
		}()
	} else if status != nil {
		s.sendFrame(frame)
	}
	if pendingStop != nil {
		go a.confirmStop(s, pendingStop, receiveTime)
	}
}

// confirmStop reports once no effect is in progress and all commands have frozen. If those take long, an earlier report names their threads.
func (a *Agent) confirmStop(s sender, pendingStop *stop, receiveTime time.Time) {
	if pendingStop.idle != nil {
		select {
		case <-pendingStop.idle:
		case <-pendingStop.ctx.Done():
		}
	}
	for timeout := time.After(epoch.ReportTimeout - time.Since(receiveTime)); ; {
		report := pendingStop.report.CloneVT()
		select {
		case <-pendingStop.frozen:
		case <-timeout:
			report.UnconfirmedThreads = a.calls.listCommandThreads(a.config.Commands.ListUnconfirmedCommands())
		case <-pendingStop.ctx.Done():
		}
		// The next directive ends ctx before it thaws anything, so a list from after that is never sent.
		if pendingStop.ctx.Err() != nil {
			return
		}
		report.TotalNs = int64(time.Since(receiveTime))
		report.FreezeNs, report.Hits = report.TotalNs, a.gate.listHits()
		if report.Sequence == epoch.CutSequence {
			dump := &pb.NodeDump{Report: report, ClientCommands: a.calls.recordCommands(0), Commands: a.debugger.InspectForCut(a.ctx, a.build)}
			s.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Cut{Cut: encodeDump(dump)}})
			return
		}
		s.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Report{Report: report}})
		if len(report.UnconfirmedThreads) == 0 {
			return
		}
	}
}

// encodeDump leaves out the native stacks of the last commands, as far as limits.ClientDumpSize requires.
func encodeDump(dump *pb.NodeDump) *pb.StoredPart {
	for size := proto.Size(dump); size > limits.ClientDumpSize && len(dump.Commands) > 0; dump.Commands = dump.Commands[:len(dump.Commands)-1] {
		size -= dump.Commands[len(dump.Commands)-1].SizeVT()
	}
	encoded, _ := proto.Marshal(dump) // It fails only for required fields and validated strings, and no schema has either.
	return &pb.StoredPart{Content: s2.Encode(nil, encoded)}
}
