package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
)

// readinessTimeout bounds a start. It allows for a thousand nodes on a loaded machine.
const readinessTimeout = 90 * time.Second

// StartCluster creates the cluster in options.Directory, or restarts its members that are down. It returns when
// every controller sees the present process of every node as alive. It does not wait for members that
// SIGSTOP has suspended, or that the pool has revoked or removed. If it fails and no member ran before, it stops those that it started.
func StartCluster(ctx context.Context, options Options) error {
	if options.Directory == "" {
		return errors.New("cluster directory is empty, expected a path")
	}
	if err := durablefile.CreateDirectory(options.Directory, 0o755); err != nil {
		return fmt.Errorf("create cluster directory: %w", err)
	}
	lock, err := lockDirectory(ctx, options.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	return startLocked(ctx, options, lock)
}

func startLocked(ctx context.Context, options Options, lock *os.File) (err error) {
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return err
	}
	if options.Executable, err = resolveExecutable(options.Executable); err != nil {
		return fmt.Errorf("find the allstop executable: %w", err)
	}
	var ports portReservation
	defer ports.releasePorts()
	c, err := configureCluster(options, &ports)
	if err != nil {
		return err
	}
	aliveProcesses, err := c.listAliveProcesses()
	if err != nil {
		return err
	}
	if err = launchMembers(ctx, options, lock); err != nil && len(aliveProcesses) == 0 {
		err = errors.Join(err, c.stopMembers(context.WithoutCancel(ctx), 0))
	}
	return err
}

func resolveExecutable(name string) (string, error) {
	if name == "" {
		return os.Executable()
	}
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

// startup is one run of StartCluster.
type startup struct {
	cluster *cluster
	options Options
	dialer  *transport.Dialer
	// abort ends the startup with an error.
	abort context.CancelCauseFunc
	// processes counts the processes that this run has started, until they exit.
	processes *sync.WaitGroup
	// started holds the names of the members that this run has started.
	started map[string]bool
	// listening holds the names of the controllers that have accepted a connection.
	listening map[string]bool
	// excluded holds the names of the members for which isExcludedFromPool has been true.
	excluded map[string]bool
	// staleIncarnations holds incarnations whose process has exited, but which a controller may still list as alive.
	staleIncarnations map[uint64]bool
}

// runStartup runs in the launcher.
func runStartup(ctx context.Context, options Options, processes *sync.WaitGroup) error {
	c, err := loadCluster(options.Directory)
	if err != nil {
		return err
	}
	credentials, err := c.issueCredentials()
	if err != nil {
		return err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	dialer := transport.NewDialer(credentials)
	defer dialer.Close()
	s := &startup{
		cluster: c, options: options, dialer: dialer, abort: abort, processes: processes,
		started: map[string]bool{}, listening: map[string]bool{}, excluded: map[string]bool{}, staleIncarnations: map[uint64]bool{},
	}
	for startTime := time.Now(); ; {
		blocker, err := s.advanceStartup(ctx)
		if err != nil || blocker == nil {
			return err
		}
		// An earlier call could find a port closed, and gRPC would then delay an ordinary start.
		if time.Since(startTime) > requestTimeout && s.isExcludedFromPool(ctx, blocker.member) {
			s.excluded[blocker.member.name] = true
		}
		if time.Since(startTime) > requestTimeout && blocker.member.isWaitingForAdoption() {
			return fmt.Errorf("%s cannot join the cluster; %s", blocker.member.name, blocker.member.describeLog())
		}
		if time.Since(startTime) > readinessTimeout {
			return fmt.Errorf("the cluster is not ready after %v: %s %s; %s",
				readinessTimeout, blocker.member.name, blocker.reason, blocker.member.describeLog())
		}
		if !wakeup.SleepFor(ctx, max(pollInterval, time.Since(startTime)/32)) {
			return context.Cause(ctx)
		}
	}
}

// blocker is a member that keeps the cluster from being ready.
type blocker struct {
	member *member
	reason string
}

// advanceStartup starts what can be started, and returns a nil blocker if the cluster is ready. It
// examines every process each time, because a member may die during the startup.
//
// Nodes start after the controllers have answered, so those answers name their previous incarnations.
func (s *startup) advanceStartup(ctx context.Context) (*blocker, error) {
	controllers, err := groupByState(s.cluster.listControllers())
	if err != nil {
		return nil, err
	}
	if blocker, err := s.startMembers(controllers); blocker != nil || err != nil {
		return blocker, err
	}
	if len(controllers[stateRunning]) == 0 {
		return nil, errors.New("every controller is suspended; send SIGCONT, or stop the cluster")
	}
	nodes, err := groupByState(s.cluster.listNodes())
	if err != nil {
		return nil, err
	}
	views, blocker := s.fetchViews(ctx, s.omitExcluded(controllers[stateRunning]))
	if blocker != nil {
		return blocker, nil
	}
	if !s.cluster.Bootstrapped {
		s.cluster.Bootstrapped = true
		if err := s.cluster.saveSettings(); err != nil {
			return nil, err
		}
	}
	s.markStale(views, nodes[stateExited])
	if blocker, err := s.startMembers(nodes); blocker != nil || err != nil {
		return blocker, err
	}
	return s.findAbsentNode(views, s.omitExcluded(nodes[stateRunning])), nil
}

func groupByState(members []*member) (map[processState][]*member, error) {
	groups := map[processState][]*member{}
	for _, m := range members {
		process, err := m.loadProcess()
		if err != nil {
			return nil, err
		}
		state := process.getState()
		groups[state] = append(groups[state], m)
	}
	return groups, nil
}

// startMembers starts the members that have exited, each at most once. It returns a nil blocker if all were alive.
func (s *startup) startMembers(members map[processState][]*member) (*blocker, error) {
	var starts errgroup.Group
	starts.SetLimit(runtime.NumCPU())
	for _, m := range members[stateExited] {
		if s.started[m.name] {
			continue
		}
		s.started[m.name] = true
		starts.Go(func() error {
			err := m.startProcess(s.options, s.processes, func(state *os.ProcessState) {
				s.abort(fmt.Errorf("%s ended during its start (%s); %s", m.name, state, m.describeLog()))
			})
			if err != nil {
				return fmt.Errorf("start %s: %w", m.name, err)
			}
			return nil
		})
	}
	if err := starts.Wait(); err != nil {
		return nil, err
	}
	if exiting := members[stateExiting]; len(exiting) > 0 {
		return &blocker{exiting[0], "has a previous process that is still exiting"}, nil
	}
	if exited := members[stateExited]; len(exited) > 0 {
		return &blocker{exited[0], "is starting"}, nil
	}
	return nil, nil
}
