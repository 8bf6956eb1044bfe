package node

import (
	"allstop/internal/base/ids"
	"allstop/internal/exec/breakpoints"
	"allstop/internal/exec/command"
	"allstop/internal/stop/epoch"
)

// applyNativeStep passes the step of the last directive, or its absence, on to the commands, if that directive lets anything run.
func (b *build) applyNativeStep() {
	state, request := b.participant.GetGate(), b.participant.GetStep()
	if state == epoch.GateClosed {
		return
	}
	var process *command.Command
	if t := b.threads[ids.Thread(request.GetThread())]; t != nil && request.Native != nil {
		process = t.job.GetCommand()
	}
	step := &breakpoints.Step{Request: request, IsAlone: state == epoch.GateStepping, HandleWait: func() {
		b.runLocked(func() {
			if b.participant.GetStep().GetId() == request.Id {
				b.gate.BlockStep()
			}
		})
	}}
	if !b.commands.SetStep(process, step) && request.GetNative() != nil {
		go step.HandleWait()
	}
}
