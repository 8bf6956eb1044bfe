//go:build linux

package harness

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/testnet"
)

const (
	poolControllerCount = 3
	daemonPort          = ":17400"
	metricsPort         = ":17401"
)

// Pool is three controllers and any number of nodes, each with flags that cluster up does not have.
// It ends with its test.
type Pool struct {
	// Client runs the command line as an administrator. Its methods for members do not apply.
	Client             *Cluster
	Controllers, Nodes []*Daemon
	// Network is nil unless the pool comes from StartNetworkPool.
	Network *testnet.Network

	t testing.TB
	// subnet is a random /24 of loopback addresses, so that each daemon keeps its ports across restarts.
	subnet      string
	daemonCount int
}

// Daemon is a member of a Pool.
type Daemon struct {
	Name, DataDirectory string

	t             testing.TB
	host, logPath string
	arguments     []string
	command       *exec.Cmd
	// networkHost is nil if the daemon listens on loopback.
	networkHost *testnet.Host
}

// StartPool returns a healthy pool with one node for each element of nodeFlags.
func StartPool(t testing.TB, controllerFlags []string, nodeFlags [][]string) *Pool {
	return startPool(t, nil, controllerFlags, nodeFlags)
}

// StartNetworkPool is StartPool on the hosts of a new Network. They have the names of the daemons, and "client".
func StartNetworkPool(t testing.TB, controllerFlags []string, nodeFlags [][]string) *Pool {
	network := testnet.New()
	t.Cleanup(network.Close)
	return startPool(t, network, controllerFlags, nodeFlags)
}

func startPool(t testing.TB, network *testnet.Network, controllerFlags []string, nodeFlags [][]string) *Pool {
	directory := CreateSearchableDirectory(t)
	p := &Pool{
		Client: &Cluster{t: t, Directory: directory, ConfigPath: filepath.Join(directory, "operator.credentials")},
		t:      t, subnet: ReserveSubnet(t) + ".", Network: network,
	}
	if network != nil {
		p.Client.wrapCommand = p.addHost("client").WrapCommand
	}
	t.Cleanup(func() {
		if t.Failed() {
			p.Client.logProblems()
		}
	})
	require.NoError(t, os.Mkdir(filepath.Join(directory, "logs"), 0o700))
	RunAllstop(t, "credentials", "create-authority", "--authority", filepath.Join(directory, "authority")).RequireSuccess(t)
	var assignments []string
	for index := range poolControllerCount {
		controller := p.newDaemon("controller", fmt.Sprint("controller-", index), controllerFlags)
		p.Controllers = append(p.Controllers, controller)
		assignments = append(assignments, controller.Name+"="+controller.host+daemonPort)
	}
	for _, controller := range p.Controllers {
		controller.arguments = append(controller.arguments, "--controllers", strings.Join(assignments, ","))
		controller.StartProcess("--bootstrap")
	}
	p.issueCredentials("administrator", "operator", "--controllers", p.listControllerAddresses())
	for _, flags := range nodeFlags {
		p.AddNode(flags...)
	}
	p.WaitUntilHealthy()
	return p
}

// AddNode starts a node. Node k is called node-k.
func (p *Pool) AddNode(flags ...string) *Daemon {
	node := p.newDaemon("node", fmt.Sprint("node-", len(p.Nodes)), flags)
	node.arguments = append(node.arguments, "--controllers", p.listControllerAddresses(), "--slots", "2")
	if os.Geteuid() == 0 {
		node.arguments = append(node.arguments, "--command-user", "root") // Commands read the files of the test.
	}
	p.Nodes = append(p.Nodes, node)
	node.StartProcess()
	return node
}

// GetDaemon returns the controller or node called name.
func (p *Pool) GetDaemon(name string) *Daemon {
	daemons := slices.Concat(p.Controllers, p.Nodes)
	index := slices.IndexFunc(daemons, func(daemon *Daemon) bool { return daemon.Name == name })
	require.NotEqual(p.t, -1, index, "no daemon is called %q", name)
	return daemons[index]
}

// ListRunningNodes returns the nodes that have a process.
func (p *Pool) ListRunningNodes() []*Daemon {
	return slices.DeleteFunc(slices.Clone(p.Nodes), func(node *Daemon) bool { return node.command == nil })
}

// GetCoordinator returns the controller that coordinates build, once there is one.
func (p *Pool) GetCoordinator(build string) *Daemon {
	type listing struct{ Build, Coordinator string }
	index := -1
	WaitUntil(p.t, build+" has a coordinator", func() bool {
		builds := DecodeJSON[struct{ Builds []listing }](p.t, p.Client.RunAllstop("ps", "--json").RequireSuccess(p.t)).Builds
		index = slices.IndexFunc(p.Controllers, func(controller *Daemon) bool {
			return slices.Contains(builds, listing{build, controller.Name})
		})
		return index >= 0
	})
	return p.Controllers[index]
}

// WaitUntilHealthy waits until the running members are healthy, and each controller has heard exactly the running nodes.
func (p *Pool) WaitUntilHealthy() {
	nodes := p.ListRunningNodes()
	for _, daemon := range slices.Concat(p.Controllers, nodes) {
		WaitUntil(p.t, daemon.Name+" is healthy", func() bool { return daemon.fetchPage("/healthz", Timeout) != "" })
	}
	for _, controller := range p.Controllers {
		WaitUntil(p.t, controller.Name+" has heard all nodes", func() bool {
			return controller.ReadMetric(`allstop_nodes{health="alive"}`) == float64(len(nodes))
		})
	}
}

// SumNodeMetric adds the values of series on the running nodes.
func (p *Pool) SumNodeMetric(series string) float64 { return sumMetric(p.ListRunningNodes(), series) }

func sumMetric(daemons []*Daemon, series string) (sum float64) {
	for _, daemon := range daemons {
		sum += daemon.ReadMetric(series)
	}
	return sum
}

func (p *Pool) listControllerAddresses() string {
	var addresses []string
	for _, controller := range p.Controllers {
		addresses = append(addresses, controller.host+daemonPort)
	}
	return strings.Join(addresses, ",")
}

// WriteUserConfig returns the path of a client configuration for the user name, with all controllers.
func (p *Pool) WriteUserConfig(name string) string {
	return p.issueCredentials("user", name, "--controllers", p.listControllerAddresses())
}

// WriteControllerConfig returns the path of a user's client configuration that names only controller.
func (p *Pool) WriteControllerConfig(controller *Daemon) string {
	return p.issueCredentials("user", "user-of-"+controller.Name, "--controllers", controller.host+daemonPort)
}

func (p *Pool) issueCredentials(role, name string, flags ...string) (path string) {
	path = filepath.Join(p.Client.Directory, name+".credentials")
	arguments := []string{"credentials", "issue", role, name, "--authority", filepath.Join(p.Client.Directory, "authority"), "--output", path}
	RunAllstop(p.t, append(arguments, flags...)...).RequireSuccess(p.t)
	return path
}

func (p *Pool) addHost(name string) *testnet.Host {
	host, err := p.Network.AddHost(name)
	require.NoError(p.t, err)
	return host
}

func (p *Pool) newDaemon(role, name string, flags []string) *Daemon {
	p.daemonCount++
	d := &Daemon{
		Name: name, DataDirectory: filepath.Join(p.Client.Directory, name),
		t: p.t, host: p.subnet + strconv.Itoa(p.daemonCount), logPath: filepath.Join(p.Client.Directory, "logs", name),
	}
	if p.Network != nil {
		d.networkHost = p.addHost(name)
		d.host = d.networkHost.Address
	}
	permissions := slices.DeleteFunc(slices.Clone(flags), func(flag string) bool { return flag != "--router" })
	d.arguments = append([]string{
		role, "--listen", d.host + daemonPort, "--metrics", d.host + metricsPort,
		"--credentials", p.issueCredentials(role, name, permissions...), "--data-directory", d.DataDirectory,
	}, flags...)
	p.t.Cleanup(func() {
		if p.t.Failed() && d.command != nil && d.fetchPage("/metrics", DiagnosisTimeout) == "" {
			DiagnoseDaemon(p.t, d.command, d.logPath)
			return
		}
		d.KillProcess()
	})
	return d
}

// NewDaemonAttributes returns the attributes of a daemon that ends with the test process. It has its own session, as under a
// service manager: Linux divides the CPUs equally among sessions, so in that of go test it would starve beside other clusters.
func NewDaemonAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
}

// StartProcess starts the daemon with its own flags and extraFlags.
func (d *Daemon) StartProcess(extraFlags ...string) {
	log, err := os.OpenFile(d.logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(d.t, err)
	defer log.Close()
	d.command = d.networkHost.WrapCommand(exec.Command(binary, slices.Concat(d.arguments, extraFlags)...))
	d.command.Stdout, d.command.Stderr, d.command.SysProcAttr = log, log, NewDaemonAttributes()
	require.NoError(d.t, d.command.Start())
}

// SendSignal sends signal to the running daemon.
func (d *Daemon) SendSignal(signal os.Signal) {
	require.NoError(d.t, d.command.Process.Signal(signal))
	waitForSignal(d.t, d.command.Process.Pid, signal)
}

// KillProcess kills the daemon if it runs, and returns once it is down.
func (d *Daemon) KillProcess() {
	if d.command != nil {
		d.SendSignal(os.Kill)
		_ = d.command.Wait()
		d.command = nil
	}
}

// ReadMetric returns the value of series, or 0 if it is absent.
func (d *Daemon) ReadMetric(series string) float64 {
	_, rest, _ := strings.Cut(d.fetchPage("/metrics", Timeout), "\n"+series+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

// fetchPage returns "" unless the status code is 200.
func (d *Daemon) fetchPage(path string, timeout time.Duration) string {
	transport := &http.Transport{DisableKeepAlives: true}
	if d.networkHost != nil { // The request comes from the daemon's own host, so no fault affects it.
		transport.DialContext = func(_ context.Context, _, address string) (net.Conn, error) { return d.networkHost.Dial(address) }
	}
	client := http.Client{Transport: transport, Timeout: timeout}
	response, err := client.Get("http://" + d.host + metricsPort + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return ""
	}
	return string(content)
}

// GetPID returns the pid of the running daemon.
func (d *Daemon) GetPID() int { return d.command.Process.Pid }
