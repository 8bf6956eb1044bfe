package command

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"allstop/internal/base/filetree"
	"allstop/internal/base/removal"
	"allstop/internal/exec/command/inspector"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
)

// supervisorIdleTimeout is how long a supervisor without a command is kept for the next one.
const supervisorIdleTimeout = 10 * time.Second

// linuxPlatform keeps a pool of supervisors, because starting one costs more than a short command.
type linuxPlatform struct {
	isInPlace, hasVolumes bool
	// cgroups is nil with the signal freezer.
	cgroups *cgroupFactory
	// account is nil if commands run as the agent's user.
	account *kernel.Account
	// sandbox is nil if commands are not isolated.
	sandbox *supervisor.Sandbox
	// directory holds the directories of isolated commands, and stableDirectories those of others.
	directory                 string
	stableDirectories         stableDirectories
	slotCount, threadCapacity int
	counters                  *shortageCounters
	// supervisors counts the supervisors that have not been closed.
	supervisors sync.WaitGroup
	// startPermits is a semaphore that lets one supervisor start for each core. With far more
	// slots than cores, starting supervisors would otherwise starve the agent.
	startPermits chan struct{}

	mutex sync.Mutex
	// idle is a stack, so that surplus supervisors reach their timeout.
	idle []*idleSupervisor
}

type idleSupervisor struct {
	supervisor *supervisorHandle
	timer      *time.Timer
}

func newPlatform(config Config) (platform, error) {
	if err := kernel.CheckProcChildren(); err != nil {
		return nil, err
	}
	p := &linuxPlatform{directory: config.Directory, slotCount: config.Slots, threadCapacity: measureThreadCapacity()}
	p.startPermits = make(chan struct{}, runtime.NumCPU())
	var err error
	if p.account, err = kernel.LookUpAccount(config.User); err != nil {
		return nil, err
	}
	p.counters = newShortageCounters(p)
	if err := checkOvercommitMode(p.counters.overcommitPath); err != nil {
		return nil, err
	}
	if p.cgroups, err = selectCgroups(config); err != nil {
		return nil, err
	}
	if p.cgroups == nil && config.Freezer != FreezerSignal {
		slog.Info("commands are frozen with ptrace, because cgroups are unavailable; --freezer cgroup gives the reason")
	}
	if p.sandbox, err = newSandbox(config, p.account); err != nil {
		return nil, err
	}
	if err := p.checkIsolation(); err != nil {
		if config.Isolation != IsolationOptional {
			return nil, fmt.Errorf("cannot isolate commands: %w; give the agent CAP_SYS_ADMIN and CAP_SETPCAP as root, or allow it "+
				"user namespaces, or pass --isolation %s to let commands see each other and the node's files", err, IsolationOptional)
		}
		slog.Warn("commands are not isolated, because namespaces are unavailable", "reason", err)
		p.sandbox = nil
		if p.stableDirectories, err = openStableDirectories(); err != nil {
			return nil, fmt.Errorf("prepare the directory of commands: %w", err)
		}
	}
	err = p.checkVolumeSupport()
	if p.hasVolumes = err == nil; err != nil {
		slog.Info("commands write to the disk, and are slower because their system calls are traced", "reason", err)
	}
	return p, nil
}

// selectCgroups returns nil for the signal freezer.
func selectCgroups(config Config) (*cgroupFactory, error) {
	switch config.Freezer {
	case FreezerSignal:
		return nil, nil
	case FreezerCgroup, FreezerAuto, "":
		cgroups, err := newCgroupFactory(config)
		if err != nil && config.Freezer == FreezerCgroup {
			return nil, fmt.Errorf("freezer %q is unavailable, use %q: %w", FreezerCgroup, FreezerSignal, err)
		}
		return cgroups, nil
	}
	return nil, fmt.Errorf("freezer is %q, expected %q, %q or %q", config.Freezer, FreezerAuto, FreezerCgroup, FreezerSignal)
}

func newSandbox(config Config, commandAccount *kernel.Account) (*supervisor.Sandbox, error) {
	s := &supervisor.Sandbox{}
	directory, err := resolveHiddenPath(config.Directory)
	if err != nil {
		return nil, err
	}
	s.HiddenPaths, s.AgentDirectory = []string{directory}, directory
	for _, path := range config.HiddenPaths {
		target, err := resolveHiddenPath(path)
		if err != nil {
			return nil, err
		}
		// Nobody replaces the directory of a running agent.
		if filetree.IsWithin(directory, target) {
			s.HiddenPaths = append(s.HiddenPaths, target)
			continue
		}
		path, _ = filepath.Abs(path) // resolveHiddenPath has done the same.
		parent, err := resolveHiddenPath(filepath.Dir(path))
		if err != nil {
			return nil, err
		}
		s.ReplaceablePaths = append(s.ReplaceablePaths, target, filepath.Join(parent, filepath.Base(path)))
	}
	// Sorting puts each directory before its descendants, which need no mount of their own once it is hidden.
	slices.Sort(s.HiddenPaths)
	if config.CredentialsFile == "" {
		return s, nil
	}
	path, err := resolveHiddenPath(config.CredentialsFile)
	if commandAccount == nil && os.Geteuid() != 0 {
		s.ReplaceableFile = path
	} else {
		// If the file is replaced, its mode protects it from commands of another account. Nothing can protect it from commands of root.
		s.HiddenPaths = append(s.HiddenPaths, path)
	}
	return s, err
}

func resolveHiddenPath(path string) (string, error) {
	resolved, err := filetree.ResolveRealPath(path)
	if err != nil {
		return "", fmt.Errorf("resolve hidden path %s: %w", path, err)
	}
	return resolved, nil
}

// checkIsolation builds one whole sandbox, because hosts refuse different steps of it.
func (p *linuxPlatform) checkIsolation() error {
	directory, err := supervisor.CreateDirectory(p.directory)
	if err != nil {
		return err
	}
	tree, err := p.prepareTree(directory, Process{Argv: []string{"sandbox"}})
	if err == nil {
		tree.releaseResources()
		p.close()
	}
	return errors.Join(err, removal.RemoveTree(string(directory)))
}

func (p *linuxPlatform) createDirectory(getKey func() []byte) (directory supervisor.Directory, unlock func(), err error) {
	if p.isInPlace {
		// Only core files need a directory, so few clients get here.
		directories, err := openStableDirectories()
		if err != nil {
			return "", nil, err
		}
		return directories.createDirectory(getKey())
	}
	if !p.isIsolated() {
		return p.stableDirectories.createDirectory(getKey())
	}
	directory, err = supervisor.CreateDirectory(p.directory)
	return directory, func() {}, err
}

func (p *linuxPlatform) isIsolated() bool {
	return p.sandbox != nil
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
	return p.account.CheckOwner(info)
}

func (p *linuxPlatform) acquireSupervisor() (*supervisorHandle, error) {
	for s := p.popIdleSupervisor(); s != nil; s = p.popIdleSupervisor() {
		if s.isAlive() {
			return s, nil
		}
		p.closeSupervisor(s)
	}
	p.startPermits <- struct{}{}
	s, err := p.startSupervisor()
	// Any process of the account can kill a supervisor, which has run no command yet.
	const maxAttemptCount = 3
	for attemptCount := 1; errors.Is(err, ErrSupervisorLost) && attemptCount < maxAttemptCount; attemptCount++ {
		s, err = p.startSupervisor()
	}
	<-p.startPermits
	if err != nil {
		return nil, fmt.Errorf("start a command supervisor: %w", err)
	}
	p.supervisors.Add(1)
	return s, nil
}

func (p *linuxPlatform) popIdleSupervisor() *supervisorHandle {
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
func (p *linuxPlatform) releaseSupervisor(s *supervisorHandle) {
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

func (p *linuxPlatform) closeSupervisor(s *supervisorHandle) {
	s.close()
	p.supervisors.Done()
}

// abandonSupervisor is closeSupervisor for a supervisor whose descendants may
// never exit. It does not wait for s, and neither does close.
func (p *linuxPlatform) abandonSupervisor(s *supervisorHandle) {
	go s.close()
	p.supervisors.Done()
}

func (p *linuxPlatform) close() {
	for s := p.popIdleSupervisor(); s != nil; s = p.popIdleSupervisor() {
		go p.closeSupervisor(s)
	}
	p.supervisors.Wait()
}

// RunHelperIfRequested must be the first statement of main, and of TestMain in every package that runs
// commands. It returns unless this process was started as a supervisor, an unwinder or the keeper of a listener.
func RunHelperIfRequested() {
	helpers := map[string]func() error{
		supervisor.ProcessName: supervisor.RunProcess, inspector.ProcessName: inspector.RunProcess, keeperProcessName: runKeeperProcess,
	}
	if len(os.Args) != 1 || helpers[os.Args[0]] == nil {
		return
	}
	if err := helpers[os.Args[0]](); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", os.Args[0], err)
		os.Exit(1)
	}
	// os.Exit(0) sleeps for a second under the race detector.
	syscall.Exit(0)
}

func (p *linuxPlatform) describeSandbox() Sandbox {
	description := Sandbox{IsIsolated: p.isIsolated(), NewHostFilter: p.sandbox.NewHostFilter, IsHiddenByOperator: p.sandbox.IsHiddenByOperator, GetCorePath: getCorePath}
	if p.account != nil {
		description.HasOwnAccount, description.UID, description.GID = true, int(p.account.Uid), int(p.account.Gid)
		description.CanExecute = p.account.CanExecute
	}
	return description
}
