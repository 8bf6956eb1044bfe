package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/control/controller"
	"allstop/internal/net/identity"
	"allstop/internal/node"
	"allstop/test/simulation/kernel"
)

const (
	minNodeCount = 4
	maxNodeCount = 6
	// hangTimeout is the virtual time after which a wait for the product counts as a hang.
	hangTimeout  = 90 * time.Second
	pollInterval = 250 * time.Millisecond
)

// member is a controller or a node.
type member struct {
	*kernel.Host
	isController bool
	zone         string
	isSpot       bool
	// runDaemon serves from dataDirectory until ctx ends.
	runDaemon func(ctx context.Context, dataDirectory string) error

	// The following describe the present run of the daemon. Each run has a data directory of its own.
	runCount     int
	process      *kernel.Process
	cancelDaemon context.CancelFunc
	departure    *departure

	killTime time.Time
	// The member sends no packet from silenceStart to silenceEnd.
	silenceStart, silenceEnd time.Time
	// The member accepts no connection from dialBlockStart to AcceptResumeTime.
	dialBlockStart time.Time
	// rejoinTime is when the member has learned of any health change that its faults so far have caused.
	rejoinTime time.Time
}

// mayBeFenced reports whether the member may still run threads that have been recovered elsewhere.
func (m *member) mayBeFenced() bool { return time.Now().Before(m.rejoinTime) }

func (m *member) getAddress() string         { return m.Name + ":7000" }
func (m *member) getCredentialsPath() string { return m.Name + ".pem" }
func (m *member) getBackupDirectory() string { return m.Name + "-backup" }

func (m *member) getDataDirectory(run int) string { return fmt.Sprintf("%s-run-%d", m.Name, run) }

// getArtifactPath returns where the member's disk holds the artifact with a hexadecimal digest.
func (m *member) getArtifactPath(digest string) string {
	run := m.runCount
	if m.process.IsKilled {
		run++
	}
	return filepath.Join(m.getDataDirectory(run), "artifacts", "objects", digest)
}

func (m *member) startDaemon() {
	m.runCount++
	ctx, cancel := context.WithCancel(context.Background())
	process, directory := m.NewProcess(), m.getDataDirectory(m.runCount)
	m.process, m.cancelDaemon, m.departure = process, cancel, newDeparture()
	process.StartGoroutine(func() {
		if err := m.runDaemon(ctx, directory); !process.IsKilled {
			reportViolation("P0 daemon exit", "%s exited: %v", m.Name, err)
		}
		_ = os.RemoveAll(directory) // A goroutine of the daemon may still be writing there.
	})
}

// killDaemon is SIGKILL. The next run starts with a copy of sourceDirectory, or with an empty disk if that is "".
func (m *member) killDaemon(sourceDirectory string) {
	m.killTime = time.Now()
	m.process.KillProcess()
	if sourceDirectory != "" {
		copyDirectory(m.getDataDirectory(m.runCount+1), sourceDirectory)
	}
	m.process.StartGoroutine(m.cancelDaemon)
}

// copyDirectory replaces destination with the state of source at one instant.
func copyDirectory(destination, source string) {
	requireSuccess(os.RemoveAll(destination))
	requireSuccess(os.CopyFS(destination, os.DirFS(source)))
}

type pool struct {
	controllers, nodes []*member
	routers            []*member
	clientHost         *kernel.Host
	clientProcess      *kernel.Process
	client             *client.Client
	// agentHost runs the client agents. It has no daemon.
	agentHost *member
	// controlRecoveryTime is when the controllers and their links to the client have recovered from all faults so far.
	controlRecoveryTime time.Time
	// controlChangeTime is the last start or end of a fault of a controller. Either can cause a failover.
	controlChangeTime time.Time
	// clockStepEndTime is when all wall clocks are right again.
	clockStepEndTime time.Time
	diskFailureTime  time.Time
	// isDepartureAlone is set during a schedule that has a departure and no failure.
	isDepartureAlone bool
	// groupRepairTime is when all members have learned that the nodes of the last group failure, drain or departure are back in service.
	groupRepairTime time.Time
}

func (p *pool) listMembers() []*member { return slices.Concat(p.controllers, p.nodes, p.routers) }

// findMember returns nil if neither a member nor the host of the client agents has name.
func (p *pool) findMember(name string) *member {
	for _, m := range append(p.listMembers(), p.agentHost) {
		if m.Name == name {
			return m
		}
	}
	return nil
}

// startPool creates its files in the working directory, and returns once all members are ready.
func startPool(clientHost *kernel.Host) *pool {
	const validity = 365 * 24 * time.Hour
	p := &pool{clientHost: clientHost, clientProcess: kernel.GetProcess(), agentHost: &member{Host: kernel.NewHost(ids.ClientNode)}}
	p.agentHost.process = p.agentHost.NewProcess()
	authority := requireValue(identity.CreateAuthority("authority"))
	zoneCount, nodeCount, routerCount := 2, minNodeCount+rand.N(maxNodeCount-minNodeCount+1), 0
	if *hasGroups {
		zoneCount, nodeCount, routerCount = groupZoneCount, nodeCount+2, groupZoneCount*rand.N(2)
	}
	if *hasHandovers {
		// Each half then has a node beside the owner and two with full disks.
		nodeCount = maxNodeCount + 2
	}
	newMember := func(holder identity.Identity, zone int) *member {
		m := &member{Host: kernel.NewHost(holder.Name), isController: holder.Role == identity.RoleController, zone: strconv.Itoa(zone)}
		requireSuccess(identity.WriteCredentials(m.getCredentialsPath(), requireValue(authority.IssueBundleFor(holder, validity))))
		return m
	}
	var addresses []string
	addressesByName := map[string]string{}
	for index := range drawElement([]int{3, 3, 3, 3, 3, 3, 3, 5}) {
		// Controllers refuse to create a pool with their majority in one zone, so they have three also if the nodes have two.
		m := newMember(identity.Identity{Role: identity.RoleController, Name: fmt.Sprint("ctl-", index)}, index%groupZoneCount)
		addresses, addressesByName[m.Name] = append(addresses, m.getAddress()), m.getAddress()
		m.runDaemon = func(ctx context.Context, dataDirectory string) error {
			return controller.RunDaemon(ctx, controller.Config{
				ListenAddress: m.getAddress(), DataDirectory: dataDirectory, CredentialsFile: m.getCredentialsPath(),
				Controllers: addressesByName, Bootstrap: m.runCount == 1, Zone: m.zone,
			})
		}
		p.controllers = append(p.controllers, m)
	}
	for index := range nodeCount + routerCount {
		isRouter := index >= nodeCount
		m := newMember(identity.Identity{Role: identity.RoleNode, Name: fmt.Sprint("node-", index), MayRoute: isRouter}, index%zoneCount)
		m.isSpot = *hasGroups && index >= zoneCount && !isRouter
		// No group has all nodes of a half, which the workload's threads ask for.
		labels := map[string]string{"zone": m.zone, "spot": strconv.FormatBool(m.isSpot), "half": strconv.Itoa(index % 2)}
		m.runDaemon = func(ctx context.Context, dataDirectory string) error {
			return m.runNode(ctx, node.Config{
				ListenAddress: m.getAddress(), DataDirectory: dataDirectory, CredentialsFile: m.getCredentialsPath(),
				Controllers: addresses, Slots: 1, Labels: labels, IsRouter: isRouter,
			})
		}
		if isRouter {
			p.routers = append(p.routers, m)
		} else {
			p.nodes = append(p.nodes, m)
		}
	}
	for _, m := range p.listMembers() {
		m.startDaemon()
	}
	bundle := requireValue(authority.IssueBundle(identity.RoleAdministrator, "engineer", validity))
	p.client = requireValue(client.New(&client.Config{Controllers: addresses, Credentials: string(bundle)}))
	p.waitForMembers()
	for _, m := range p.listMembers() {
		copyDirectory(m.getBackupDirectory(), m.getDataDirectory(m.runCount))
	}
	return p
}

func (p *pool) listControllers(ctx context.Context) ([]*pb.ControllerStatus, error) {
	list, err := client.CallMethod(ctx, p.client, pb.NewPoolServiceClient, pb.PoolServiceClient.ListControllers, &pb.Empty{})
	return list.GetControllers(), err
}

func (p *pool) waitForMembers() {
	retryUntilSuccess("the pool's recovery", func(ctx context.Context) error {
		controllers, err := p.listControllers(ctx)
		if err != nil {
			return err
		}
		if len(controllers) < len(p.controllers) || slices.ContainsFunc(controllers, func(c *pb.ControllerStatus) bool { return !c.Ready || c.Learner }) {
			return fmt.Errorf("the controllers are %v", controllers)
		}
		nodes, err := p.client.ListNodes(ctx)
		// The record of an agent that has left is still listed as alive for a moment.
		isUnhealthy := func(n *pb.NodeStatus) bool {
			return n.Health != pb.NodeHealth_NODE_HEALTH_ALIVE || n.Impairment != nil || n.Record.Departure != pb.Departure_DEPARTURE_UNSPECIFIED
		}
		if err == nil && (len(nodes) < len(p.nodes)+len(p.routers) || slices.ContainsFunc(nodes, isUnhealthy)) {
			return fmt.Errorf("the nodes are %v", nodes)
		}
		return err
	})
}

// retryUntilSuccess reports a violation if attempt has not succeeded after hangTimeout.
func retryUntilSuccess(description string, attempt func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), hangTimeout)
	defer cancel()
	for err := attempt(ctx); err != nil; err = attempt(ctx) {
		if time.Sleep(pollInterval); ctx.Err() != nil {
			reportViolation("P0 hang", "%s did not succeed within %v: %v", description, hangTimeout, err)
		}
	}
}
