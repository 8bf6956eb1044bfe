package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"allstop/test/harness/testnet"
)

const (
	controllerCount = 3
	daemonPort      = ":17400"
)

// daemonSet runs each member of a cluster on a host of its own, which cluster up cannot do.
type daemonSet struct {
	client    client
	directory string
	network   *testnet.Network
	daemons   []*daemon
	// hasMachineSizes gives each member one of machineSizes, and a file system of its own at one of mountPoints.
	hasMachineSizes bool
	mountPoints     []string
	// hasGroups spreads the members over zones, adds a router to each, and makes most nodes spot nodes.
	hasGroups bool
}

type daemon struct {
	member
	host      *testnet.Host
	arguments []string
	// process is the latest one, and exited is closed once it has ended. Both are nil before the first start.
	process *os.Process
	exited  chan struct{}
}

// startNetworkCluster starts a cluster on the hosts of network, which have the names of the members, and "client".
func startNetworkCluster(ctx context.Context, network *testnet.Network, options *options, directory, freezer string) (*localCluster, error) {
	clientHost, err := network.AddHost("client")
	if err != nil {
		return nil, err
	}
	s := &daemonSet{directory: directory, network: network, hasMachineSizes: options.hasMachineFaults, hasGroups: options.hasGroupFaults}
	s.client = client{binary: options.binary, configPath: s.getCredentialsPath("operator"), host: clientHost}
	if err := s.configureDaemons(ctx, options.nodeCount, freezer); err != nil {
		return nil, errors.Join(err, s.stopMembers())
	}
	if err := s.startMembers(ctx); err != nil {
		return nil, errors.Join(err, s.stopMembers())
	}
	members, err := s.listMembers(ctx)
	return &localCluster{memberSet: s, client: s.client, directory: directory, members: members}, err
}

func (s *daemonSet) configureDaemons(ctx context.Context, nodeCount int, freezer string) error {
	if err := os.MkdirAll(filepath.Join(s.directory, "logs"), 0o755); err != nil {
		return err
	}
	if err := s.runCredentialsCommand(ctx, "create-authority"); err != nil {
		return err
	}
	var addresses, assignments []string
	for index := range controllerCount {
		controller, err := s.addDaemon(ctx, "controller", index)
		if err != nil {
			return err
		}
		addresses = append(addresses, controller.host.Address+daemonPort)
		assignments = append(assignments, controller.Name+"="+addresses[index])
	}
	for _, controller := range s.daemons {
		controller.arguments = append(controller.arguments, "--controllers", strings.Join(assignments, ","))
	}
	roles := slices.Repeat([]string{"node"}, nodeCount)
	if s.hasGroups {
		roles = append(roles, slices.Repeat([]string{"router"}, zoneCount)...)
	}
	for index, role := range roles {
		node, err := s.addDaemon(ctx, role, index)
		if err != nil {
			return err
		}
		slotCount := 8
		if s.hasMachineSizes {
			slotCount = machineSizes[index%len(machineSizes)].slotCount
		}
		node.arguments = append(node.arguments, "--controllers", strings.Join(addresses, ","), "--slots", fmt.Sprint(slotCount), "--freezer", freezer)
		if os.Geteuid() == 0 {
			node.arguments = append(node.arguments, "--command-user", "root") // Commands write to files of the suite.
		}
	}
	return s.runCredentialsCommand(ctx, "issue", "administrator", "operator", "--output", s.client.configPath, "--controllers", strings.Join(addresses, ","))
}

func (s *daemonSet) addDaemon(ctx context.Context, role string, index int) (*daemon, error) {
	name := fmt.Sprintf("%s-%d", role, index)
	host, err := s.network.AddHost(name)
	if err != nil {
		return nil, err
	}
	d := &daemon{member: member{Name: name, Role: role, DataDirectory: filepath.Join(s.directory, "data", name)}, host: host}
	var roleFlags []string
	if role == "router" {
		role, roleFlags = "node", []string{"--router"}
	}
	d.arguments = append([]string{role, "--listen", host.Address + daemonPort, "--credentials", s.getCredentialsPath(name), "--data-directory", d.DataDirectory}, roleFlags...)
	if s.hasGroups {
		d.arguments = append(d.arguments, d.assignGroups(index)...)
	}
	s.daemons = append(s.daemons, d)
	if s.hasMachineSizes {
		if err := mountDisk(d.DataDirectory, machineSizes[index%len(machineSizes)].diskSizeMiB); err != nil {
			return nil, err
		}
		s.mountPoints = append(s.mountPoints, d.DataDirectory)
	}
	return d, s.runCredentialsCommand(ctx, append([]string{"issue", role, name, "--output", s.getCredentialsPath(name)}, roleFlags...)...)
}

func (s *daemonSet) getCredentialsPath(name string) string {
	return filepath.Join(s.directory, name+".credentials")
}

func (s *daemonSet) runCredentialsCommand(ctx context.Context, arguments ...string) error {
	arguments = slices.Concat([]string{"credentials"}, arguments, []string{"--authority", filepath.Join(s.directory, "authority")})
	if _, err := s.client.runCommand(ctx, hangTimeout, arguments...); err != nil {
		return fmt.Errorf("%q: %w", arguments, err)
	}
	return nil
}

func (s *daemonSet) startMembers(ctx context.Context) error {
	for _, d := range s.daemons {
		if !d.isRunning() {
			if err := s.startDaemon(d); err != nil {
				return fmt.Errorf("start %s: %w", d.Name, err)
			}
		}
	}
	if !waitUntil(ctx, hangTimeout, func() bool { return s.client.areMembersReady(ctx, len(s.daemons)) }) {
		return fmt.Errorf("the members are not ready after %v", hangTimeout)
	}
	return nil
}

func (s *daemonSet) startDaemon(d *daemon) error {
	log, err := os.OpenFile(filepath.Join(s.directory, "logs", d.Name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := d.host.WrapCommand(exec.Command(s.client.binary, d.arguments...))
	if d.Role == "controller" && d.process == nil {
		command.Args = append(command.Args, "--bootstrap")
	}
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	d.process, d.exited = command.Process, exited
	go func() {
		_ = command.Wait() // The log holds the reason, and the injector reports an exit without a fault.
		close(exited)
	}()
	return nil
}

func (d *daemon) isRunning() bool {
	select {
	case <-d.exited:
		return false
	default:
		return d.process != nil
	}
}

// stopMembers lets the nodes end their commands, and kills any daemon that takes longer than requestTimeout.
func (s *daemonSet) stopMembers() error {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	for _, d := range slices.Backward(s.daemons) {
		if d.isRunning() {
			_ = d.process.Signal(os.Interrupt) // It may have exited meanwhile.
			context.AfterFunc(ctx, func() { _ = d.process.Kill() })
			<-d.exited
		}
	}
	var err error
	for _, directory := range s.mountPoints {
		err = errors.Join(err, runTool("umount", "--lazy", directory))
	}
	return err
}

func (s *daemonSet) listMembers(context.Context) ([]member, error) {
	var members []member
	for _, d := range s.daemons {
		m := d.member
		m.PID, m.Running = d.process.Pid, d.isRunning()
		members = append(members, m)
	}
	return members, nil
}
