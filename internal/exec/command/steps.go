package command

import "allstop/internal/exec/breakpoints"

// steppingCommand is the command of a group in which a debugger steps a thread. Its zero value stands for none.
type steppingCommand struct {
	command *Command
	step    *breakpoints.Step
}

// SetStep gives step to command, and cancels the step of any other. If step.IsAlone is set, the command leaves the freeze of the group until
// the next FreezeCommands. The result is false if either argument is nil, or the command has no process that can stop. SetStep never blocks.
func (g *Group) SetStep(command *Command, step *breakpoints.Step) (isAccepted bool) {
	g.runner.mutex.Lock()
	defer g.runner.mutex.Unlock()
	previous := g.stepping
	g.stepping = steppingCommand{}
	if _, isRunning := g.running[command]; isRunning && step != nil && command.process.breakpoints != nil {
		g.stepping = steppingCommand{command, step}
	}
	if request := g.freeze; g.stepping.command != nil && step.IsAlone && request != nil && request.exempt == nil {
		if len(request.unconfirmed) == 0 {
			request.confirmed = make(chan struct{})
		}
		request.exempt, request.unconfirmed[command] = command, struct{}{}
	}
	for _, changed := range []*Command{previous.command, g.stepping.command} {
		if changed != nil {
			changed.breakpointsChanged.NotifyReceiver()
			changed.updateFreezeLocked()
		}
	}
	return g.stepping.command != nil
}

// getStep returns nil unless a thread of c has a step.
func (c *Command) getStep() *breakpoints.Step {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	if c.group.stepping.command != c {
		return nil
	}
	return c.group.stepping.step
}
