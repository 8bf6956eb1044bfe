package clientagent

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/exec/breakpoints"
	"allstop/internal/exec/command"
	"allstop/internal/stop/epoch"
)

// findCommand returns nil unless thread has a command that has not ended.
func (t *callTable) findCommand(thread ids.Thread) *command.Command {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for process, owner := range t.commandThreads {
		if owner == thread {
			return process
		}
	}
	return nil
}

// applyStepLocked passes the native step of the last directive, or its absence, on to process.
func (g *gate) applyStepLocked(process *command.Command) {
	request := g.participant.GetStep()
	if request.GetNative() == nil {
		g.commands.SetStep(nil, nil)
		return
	}
	step := &breakpoints.Step{Request: request, IsAlone: g.participant.GetGate() == epoch.GateStepping, HandleWait: func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.isCurrentStepLocked(request.Id) {
			g.hits.sendStepBlocked(g.participant.BlockStep())
		}
	}}
	if !g.commands.SetStep(process, step) {
		go step.HandleWait()
	}
}

func (g *gate) isCurrentStepLocked(id uint64) bool {
	return id != 0 && g.participant.GetStep().GetId() == id
}

func (h *nativeHits) sendStepBlocked(request *pb.StepBlocked) {
	if request != nil {
		h.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_StepBlocked{StepBlocked: request}})
	}
}
