package command

import (
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"
)

// supervisorIdleTimeout is how long a supervisor without a command is kept for the next one.
const supervisorIdleTimeout = 10 * time.Second

// linuxPlatform keeps a pool of supervisors, because starting one costs more than a short command.
type linuxPlatform struct {
	// cgroups is nil with the signal freezer.
	cgroups *cgroupFactory
	// account is nil if commands run as the agent's user.
	account *account
	// supervisors counts the supervisors that have not been closed.
	supervisors sync.WaitGroup

	mutex sync.Mutex
	// idle is a stack, so that surplus supervisors reach their timeout.
	idle []*idleSupervisor
}

type idleSupervisor struct {
	supervisor *supervisor
	timer      *time.Timer
}

func newPlatform(config Config) (platform, error) {
	if err := checkProcChildren(); err != nil {
		return nil, err
	}
	p := &linuxPlatform{}
	var err error
	if p.account, err = lookUpAccount(config.User); err != nil {
		return nil, err
	}
	if p.account != nil {
		if err := p.account.grantSearch(config.Directory); err != nil {
			return nil, err
		}
	}
	switch config.Freezer {
	case FreezerSignal:
	case FreezerCgroup:
		if p.cgroups, err = newCgroupFactory(config); err != nil {
			return nil, fmt.Errorf("freezer %q is unavailable, use %q: %w", FreezerCgroup, FreezerSignal, err)
		}
	case FreezerAuto, "":
		if p.cgroups, err = newCgroupFactory(config); err != nil {
			slog.Info("commands are frozen by signals, because cgroups are unavailable", "reason", err)
		}
	default:
		return nil, fmt.Errorf("freezer is %q, expected %q, %q or %q", config.Freezer, FreezerAuto, FreezerCgroup, FreezerSignal)
	}
	return p, nil
}

func (p *linuxPlatform) getFreezer() string {
	if p.cgroups != nil {
		return FreezerCgroup
	}
	return FreezerSignal
}

func (p *linuxPlatform) checkOutput(info fs.FileInfo) error {
	if p.account == nil {
		return nil
	}
	return p.account.checkOwner(info)
}

func (p *linuxPlatform) acquireSupervisor() (*supervisor, error) {
	for s := p.popIdleSupervisor(); s != nil; s = p.popIdleSupervisor() {
		if s.isAlive() {
			return s, nil
		}
		p.closeSupervisor(s)
	}
	s, err := startSupervisor(p.cgroups)
	if err != nil {
		return nil, fmt.Errorf("start a command supervisor: %w", err)
	}
	p.supervisors.Add(1)
	return s, nil
}

func (p *linuxPlatform) popIdleSupervisor() *supervisor {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	entry := p.idle[len(p.idle)-1]
	p.idle = slices.Delete(p.idle, len(p.idle)-1, len(p.idle))
	entry.timer.Stop()
	return entry.supervisor
}

// releaseSupervisor keeps s, which has no descendants, for another command.
func (p *linuxPlatform) releaseSupervisor(s *supervisor) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	entry := &idleSupervisor{supervisor: s}
	entry.timer = time.AfterFunc(supervisorIdleTimeout, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if index := slices.Index(p.idle, entry); index >= 0 {
			p.idle = slices.Delete(p.idle, index, index+1)
			go p.closeSupervisor(s)
		}
	})
	p.idle = append(p.idle, entry)
}

func (p *linuxPlatform) closeSupervisor(s *supervisor) {
	s.close()
	p.supervisors.Done()
}

func (p *linuxPlatform) close() {
	for s := p.popIdleSupervisor(); s != nil; s = p.popIdleSupervisor() {
		go p.closeSupervisor(s)
	}
	p.supervisors.Wait()
}
