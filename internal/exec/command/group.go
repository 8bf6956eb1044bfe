package command

import (
	"context"
	"maps"
	"slices"
	"sync"

	"allstop/internal/base/wakeup"
	"allstop/internal/exec/breakpoints"
	"allstop/internal/exec/command/supervisor"
)

// Group holds the commands of one build, which freeze together. All methods are safe for concurrent use.
type Group struct {
	runner      *Runner
	name        string
	breakpoints breakpoints.Table

	// Runner.mutex guards the following.
	account  slotAccount
	commands map[*Command]struct{}
	// running holds the commands that may have a process.
	running map[*Command]struct{}
	// freeze is nil unless the group is frozen.
	freeze           *freezeRequest
	stepping         steppingCommand
	breakpointChange breakpointChange
	// suspended holds the commands of SetSuspended.
	suspended map[*Command]struct{}
	closed    bool
	// survivors collects Exit.Survivors of the commands.
	survivors []string
}

// freezeRequest lasts from a FreezeCommands to the next ThawCommands.
type freezeRequest struct {
	// unconfirmed holds the commands that have neither confirmed this request nor exited.
	unconfirmed map[*Command]struct{}
	confirmed   chan struct{}
	// ctx ends with a call of thaw.
	ctx  context.Context
	thaw context.CancelFunc
	// exempt is nil, or the command that runs for a step until the next FreezeCommands.
	exempt *Command
}

// NewGroup returns an empty group. name appears in logs and errors.
func (r *Runner) NewGroup(name string) *Group {
	group := &Group{runner: r, name: name, commands: map[*Command]struct{}{}, running: map[*Command]struct{}{}, suspended: map[*Command]struct{}{}}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	group.closed = r.closed
	r.groups[group] = struct{}{}
	return group
}

// SetUser names the user whose share of the slots the group uses. With isLowPriority, its
// commands yield their slots to those of other groups. It must precede the first AcquireSlots.
func (g *Group) SetUser(name string, isLowPriority bool) {
	g.runner.mutex.Lock()
	defer g.runner.mutex.Unlock()
	g.account.user, g.account.isLow, g.account.startTime = name, isLowPriority, g.runner.slots.getTime()
}

// SlotUse describes the demand of a group. Its counts are 0 while the group lends its slots.
type SlotUse struct {
	User                                    string
	IsLowPriority                           bool
	RunningCount, QueuedCount, YieldedCount int
}

// GetSlotUse returns the slots that the group uses, waits for and has yielded.
func (g *Group) GetSlotUse() SlotUse {
	g.runner.mutex.Lock()
	defer g.runner.mutex.Unlock()
	account := &g.account
	if account.isLending() {
		return SlotUse{User: account.user, IsLowPriority: account.isLow}
	}
	return SlotUse{account.user, account.isLow, account.usedCount, account.queuedCount, account.yieldedCount}
}

// GetAvailableSlots returns the number of slots that commands of the group would get at once.
func (g *Group) GetAvailableSlots() int {
	g.runner.mutex.Lock()
	defer g.runner.mutex.Unlock()
	return g.runner.slots.countAvailableSlots(g.account.isLow)
}

// SetNodeCount sets the number of nodes on which the group's build runs.
func (g *Group) SetNodeCount(count int) {
	g.runner.mutex.Lock()
	defer g.runner.mutex.Unlock()
	g.account.nodeCount = count
}

// AddBlockingWaits takes 1 when commands of the group begin to wait for something outside the node, and -1 when that wait ends.
// Other groups may use the group's slots meanwhile. The two calls may come in either order.
func (g *Group) AddBlockingWaits(delta int) {
	g.runner.mutex.Lock()
	defer g.runner.mutex.Unlock()
	g.account.blockingWaitCount += delta
	g.runner.slots.updateAccount(&g.account, g.account.usedCount, g.account.frozen, g.runner.slots.getTime())
	g.runner.slots.grantRequests()
}

// FreezeCommands begins to freeze the group, and lends each slot to other groups once no process uses it. It never blocks. The channel
// closes once the kernel has confirmed that no process of the group runs; it never closes if ThawCommands comes
// first. Repeated calls return the same channel until ThawCommands or SetStep.
func (g *Group) FreezeCommands() <-chan struct{} {
	g.runner.mutex.Lock()
	defer g.runner.mutex.Unlock()
	if g.freeze != nil {
		if exempt := g.freeze.exempt; exempt != nil {
			g.freeze.exempt = nil
			exempt.updateFreezeLocked()
		}
		return g.freeze.confirmed
	}
	g.freeze = &freezeRequest{
		unconfirmed: make(map[*Command]struct{}, len(g.running)),
		confirmed:   make(chan struct{}),
	}
	g.freeze.ctx, g.freeze.thaw = context.WithCancel(context.Background())
	for command := range g.running {
		g.freeze.unconfirmed[command] = struct{}{}
	}
	for command := range g.running {
		command.updateFreezeLocked()
	}
	if len(g.running) == 0 {
		close(g.freeze.confirmed)
	}
	g.account.freezingCount = g.countFreezingSlotsLocked()
	g.runner.slots.setFrozen(&g.account, true)
	return g.freeze.confirmed
}

// ListUnconfirmedCommands returns the commands that may have a running process. While the group is frozen, that set only shrinks.
func (g *Group) ListUnconfirmedCommands() map[*Command]struct{} {
	g.runner.mutex.Lock()
	defer g.runner.mutex.Unlock()
	if g.freeze == nil {
		return maps.Clone(g.running)
	}
	return maps.Clone(g.freeze.unconfirmed)
}

// ThawCommands lets the commands that have not yielded run again. It never blocks, and does nothing unless the group is frozen.
func (g *Group) ThawCommands() {
	g.runner.mutex.Lock()
	defer g.runner.mutex.Unlock()
	if g.freeze == nil {
		return
	}
	// A command that must yield does so first, and therefore stays frozen.
	g.account.freezingCount = 0
	g.runner.slots.setFrozen(&g.account, false)
	g.freeze.thaw()
	g.freeze = nil
	for command := range g.running {
		command.updateFreezeLocked()
	}
}

// Close kills every command of the group, also while it is frozen, and waits for them.
func (g *Group) Close() {
	var closing sync.WaitGroup
	g.runner.mutex.Lock()
	g.closed = true
	for command := range g.commands {
		closing.Go(command.Close)
	}
	g.runner.mutex.Unlock()
	closing.Wait()
	g.breakpoints.ReplaceBreakpoints(nil, nil, nil)

	g.runner.mutex.Lock()
	defer g.runner.mutex.Unlock()
	delete(g.runner.groups, g)
}

// ListSurvivors describes the processes that were killed and had not exited when their command ended.
func (g *Group) ListSurvivors() []string {
	g.runner.mutex.Lock()
	defer g.runner.mutex.Unlock()
	return slices.Clone(g.survivors)
}

// NewCommand creates a command, which takes no disk space yet. The caller must close it.
func (g *Group) NewCommand() (*Command, error) {
	command := &Command{
		group:              g,
		freezeRequested:    wakeup.NewSignal(),
		breakpointsChanged: wakeup.NewSignal(),
		holdRequested:      wakeup.NewSignal(),
		held:               make(chan struct{}),
		holdReleased:       make(chan struct{}),
		signals:            make(chan supervisor.SignalRequest),
		directoryUserCount: 1,
		killed:             make(chan struct{}),
		done:               make(chan struct{}),
		exit:               Exit{Code: -1},
	}
	command.yield = yieldState{handleChange: command.updateFreezeLocked, kill: func() { go command.KillProcesses() }}
	g.runner.mutex.Lock()
	closed := g.closed
	g.commands[command] = struct{}{}
	g.runner.mutex.Unlock()
	if closed {
		command.Close()
		return nil, ErrKilled
	}
	return command, nil
}

// admitCommand waits until the group is not frozen, and marks command as running in the same critical
// section, so that every later FreezeCommands waits for it.
func (g *Group) admitCommand(ctx context.Context, command *Command) error {
	for {
		if err := ctx.Err(); err != nil {
			return err
		}
		g.runner.mutex.Lock()
		freeze, isKilled := g.freeze, command.isKilled
		if freeze == nil && !isKilled {
			g.running[command] = struct{}{}
		}
		g.runner.mutex.Unlock()
		if isKilled {
			return ErrKilled
		}
		if freeze == nil {
			return nil
		}
		select {
		case <-freeze.ctx.Done():
		case <-command.killed:
		case <-ctx.Done():
		}
	}
}

// confirmFreezeLocked records that command has no running process, for the present freeze and change of breakpoints, if any.
func (g *Group) confirmFreezeLocked(command *Command) {
	g.breakpointChange.confirmCommand(command)
	if wakeup.IsClosed(command.done) {
		delete(g.suspended, command)
	}
	request := g.freeze
	if request == nil {
		return
	}
	if _, found := request.unconfirmed[command]; !found {
		return
	}
	delete(request.unconfirmed, command)
	if len(request.unconfirmed) == 0 {
		close(request.confirmed)
	}
	if g.account.freezingCount > 0 {
		g.account.freezingCount = g.countFreezingSlotsLocked()
		g.runner.slots.grantRequests()
	}
}

// countFreezingSlotsLocked returns the slots of the commands that have yet to confirm the freeze. A command
// that started in such a slot would compete for the CPU with the freeze, which a stop waits for.
func (g *Group) countFreezingSlotsLocked() (count int) {
	for command := range g.freeze.unconfirmed {
		if command.slots != nil && !command.yield.isYielded && command != g.freeze.exempt {
			count += command.slots.count
		}
	}
	return count
}
