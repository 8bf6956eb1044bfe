//go:build linux

// Package operations_test checks what an operator does to a pool, on daemons that are started by their flags.
package operations_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/net/proxytest"
	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

// pool is a set of daemons that ends with its test.
type pool struct {
	t         *testing.T
	directory string
	// subnet is a random /24 of loopback addresses, so that each member keeps its ports across restarts.
	subnet             string
	addressCount       int
	options            poolOptions
	controllers, nodes []*daemon
}

type poolOptions struct {
	controllerCount, nodeCount int
	controllerFlags            []string
	// hasProxies makes each node advertise a proxy instead of its own address.
	hasProxies bool
	// hasControllerProxies makes all others dial a proxy instead of a controller's own address.
	hasControllerProxies bool
}

// daemon is a controller or a node.
type daemon struct {
	pool                                *pool
	role, name, address, metricsAddress string
	binary                              string
	flags                               []string
	proxy                               *proxytest.Proxy
	command                             *exec.Cmd
}

// startPool returns once all members are healthy. Node k is called nk and has the label name=nk.
func startPool(t *testing.T, options poolOptions) *pool {
	p := &pool{
		t: t, directory: harness.CreateSearchableDirectory(t), options: options,
		subnet: harness.ReserveSubnet(t),
	}
	harness.RunAllstop(t, "credentials", "create-authority", "--authority", p.getPath("authority")).RequireSuccess(t)
	for index := range max(options.controllerCount, 1) {
		p.addController(fmt.Sprint("c", index))
	}
	for _, controller := range p.controllers {
		controller.startProcess("--bootstrap")
	}
	p.issueCredentials("administrator", "operator", "--controllers", p.listControllerAddresses())
	for range options.nodeCount {
		p.addNode().startProcess()
	}
	p.waitUntilHealthy()
	return p
}

func (p *pool) getPath(elements ...string) string {
	return filepath.Join(append([]string{p.directory}, elements...)...)
}

// getCredentialsPath keeps a node's file out of the pool's directory, because commands cannot create files beside it.
func (p *pool) getCredentialsPath(role, name string) string {
	if role != "node" {
		return p.getPath(name + ".credentials")
	}
	require.NoError(p.t, os.MkdirAll(p.getPath("nodes"), 0o700))
	return p.getPath("nodes", name+".credentials")
}

func (p *pool) issueCredentials(role, name string, flags ...string) {
	arguments := []string{"credentials", "issue", role, name, "--authority", p.getPath("authority"), "--output", p.getCredentialsPath(role, name)}
	harness.RunAllstop(p.t, append(arguments, flags...)...).RequireSuccess(p.t)
}

func (p *pool) newDaemon(role, name string, flags []string) *daemon {
	p.issueCredentials(role, name)
	p.addressCount++
	host := fmt.Sprint(p.subnet, ".", p.addressCount)
	d := &daemon{pool: p, role: role, name: name, address: host + ":17400", metricsAddress: host + ":17401", binary: harness.GetBinary(), flags: flags}
	p.t.Cleanup(func() {
		switch {
		case d.command == nil:
		case p.t.Failed() && !d.servesMetrics():
			harness.DiagnoseDaemon(p.t, d.command, p.getPath(name+".log"))
		default:
			d.killProcess()
		}
		if log := d.readLog(); p.t.Failed() {
			p.t.Logf("end of the log of %s:\n%s", name, log[max(0, len(log)-1500):])
		}
	})
	return d
}

func (p *pool) addController(name string) *daemon {
	controller := p.newDaemon("controller", name, p.options.controllerFlags)
	if p.options.hasControllerProxies {
		controller.startProxy()
	}
	p.controllers = append(p.controllers, controller)
	return controller
}

func (p *pool) addNode() *daemon {
	name := fmt.Sprint("n", len(p.nodes))
	flags := []string{"--label", "name=" + name, "--slots", "2"}
	if os.Geteuid() == 0 {
		// The tests' commands use the tests' files.
		flags = append(flags, "--command-user", "root")
	}
	node := p.newDaemon("node", name, flags)
	if p.options.hasProxies {
		node.startProxy()
		node.flags = append(node.flags, "--advertise", node.proxy.GetAddress())
	}
	p.nodes = append(p.nodes, node)
	return node
}

func (p *pool) listControllerAddresses() string {
	var addresses []string
	for _, controller := range p.controllers {
		addresses = append(addresses, controller.getDialAddress())
	}
	return strings.Join(addresses, ",")
}

// waitUntilHealthy waits until every running member is healthy, and every controller has heard every running node.
func (p *pool) waitUntilHealthy() {
	nodeCount := 0
	for _, node := range p.nodes {
		if node.command != nil {
			node.waitForHealth(http.StatusOK)
			nodeCount++
		}
	}
	for _, controller := range p.controllers {
		if controller.command != nil {
			controller.waitForHealth(http.StatusOK)
			controller.waitForMetric(`allstop_nodes{health="alive"}`, float64(nodeCount))
		}
	}
}

func (p *pool) runAs(user string, arguments ...string) harness.Result {
	return harness.RunAllstop(p.t, append(arguments, "--config", p.getPath(user+".credentials"))...)
}

// runClient runs a command that must succeed as the administrator, and returns its output.
func (p *pool) runClient(arguments ...string) string {
	p.t.Helper()
	return p.runAs("operator", arguments...).RequireSuccess(p.t)
}

// releaseFunctions lets a program wait until the test calls release.
const releaseFunctions = `
def is_released():
    return run_command(["test", "-e", get_param("directory") + "/released"], check = False).exit_code == 0

def wait_for_release():
    while not is_released():
        sleep_ms(50)
`

func (p *pool) releaseThreads() {
	require.NoError(p.t, os.WriteFile(p.getPath("released"), nil, 0o644))
}

// submitProgram starts source, whose parameter "directory" is the pool's, and returns the id of the build.
func (p *pool) submitProgram(source string) string {
	output := p.runClient("run", harness.WriteProgram(p.t, source+releaseFunctions), "--detach", "--param", "directory="+p.directory)
	return harness.DecodeJSON[dapclient.Build](p.t, output).Build
}

func (p *pool) waitForBuild(build string) dapclient.Build {
	result := p.runAs("operator", "wait", build, "--json")
	require.Contains(p.t, []int{0, 1}, result.ExitCode, result.Stderr)
	return harness.DecodeJSON[dapclient.Build](p.t, result.Stdout)
}

func (p *pool) requireResult(build, expected string) {
	p.t.Helper()
	ended := p.waitForBuild(build)
	require.Equal(p.t, "succeeded", ended.State, ended.Error)
	require.JSONEq(p.t, expected, string(ended.Result))
}

func (p *pool) waitForLog(build, text string) {
	harness.WaitUntil(p.t, "the log contains "+text, func() bool {
		if strings.Contains(p.runClient("logs", build), text) {
			return true
		}
		if p.getBuild(build).State == "failed" {
			require.FailNow(p.t, p.waitForBuild(build).Error)
		}
		return false
	})
}

// buildListing is an element of the output of ps.
type buildListing struct {
	Build, State, Coordinator string
	WaitingReason             string `json:"waiting_reason"`
}

func (p *pool) getBuild(build string) buildListing {
	for _, listing := range harness.DecodeJSON[struct{ Builds []buildListing }](p.t, p.runClient("ps", "--all", "--json")).Builds {
		if listing.Build == build {
			return listing
		}
	}
	return buildListing{}
}

func (p *pool) getCoordinator(build string) *daemon {
	name := p.getBuild(build).Coordinator
	for _, controller := range p.controllers {
		if controller.name == name {
			return controller
		}
	}
	require.FailNow(p.t, "unknown coordinator", name)
	return nil
}

func (d *daemon) startProxy() {
	d.proxy = proxytest.New(d.pool.t)
	d.proxy.SetTarget(d.address)
}

func (d *daemon) getDialAddress() string {
	if d.proxy != nil {
		return d.proxy.GetAddress()
	}
	return d.address
}

func (d *daemon) getDataPath(elements ...string) string {
	return d.pool.getPath(append([]string{d.name}, elements...)...)
}

func (d *daemon) startProcess(flags ...string) {
	p, controllers := d.pool, d.pool.listControllerAddresses()
	if d.role == "controller" {
		var assignments []string
		for _, controller := range p.controllers {
			assignments = append(assignments, controller.name+"="+controller.getDialAddress())
		}
		controllers = strings.Join(assignments, ",")
	}
	log, err := os.OpenFile(p.getPath(d.name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(p.t, err)
	defer log.Close()
	d.command = exec.Command(d.binary, d.role, "--listen", d.address, "--metrics", d.metricsAddress, "--controllers", controllers,
		"--credentials", p.getCredentialsPath(d.role, d.name), "--data-directory", d.getDataPath())
	d.command.Args = append(append(d.command.Args, d.flags...), flags...)
	d.command.Stdout, d.command.Stderr, d.command.SysProcAttr = log, log, harness.NewDaemonAttributes()
	require.NoError(p.t, d.command.Start())
}

// waitForExit returns the exit code.
func (d *daemon) waitForExit() int {
	command := d.command
	d.command = nil
	_ = command.Wait()
	return command.ProcessState.ExitCode()
}

// stopProcess ends the daemon as a service manager does.
func (d *daemon) stopProcess() {
	require.NoError(d.pool.t, d.command.Process.Signal(syscall.SIGTERM))
	require.Zero(d.pool.t, d.waitForExit())
}

func (d *daemon) killProcess() {
	require.NoError(d.pool.t, d.command.Process.Kill())
	d.waitForExit()
}

func (d *daemon) readLog() string {
	content, _ := os.ReadFile(d.pool.getPath(d.name + ".log"))
	return string(content)
}

func (d *daemon) servesMetrics() bool {
	response, err := (&http.Client{Timeout: harness.DiagnosisTimeout}).Get("http://" + d.metricsAddress + "/metrics")
	return err == nil && response.Body.Close() == nil
}

// fetchPage returns status code 0 if the daemon does not answer.
func (d *daemon) fetchPage(path string) (statusCode int, body string) {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: harness.Timeout}
	response, err := client.Get("http://" + d.metricsAddress + path)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}

func (d *daemon) waitForHealth(expectedStatusCode int) (body string) {
	harness.WaitUntil(d.pool.t, fmt.Sprintf("/healthz of %s answers %d", d.name, expectedStatusCode), func() bool {
		var statusCode int
		statusCode, body = d.fetchPage("/healthz")
		return statusCode == expectedStatusCode
	})
	return body
}

// readMetric returns the value of a series, or 0 if it is absent.
func (d *daemon) readMetric(series string) float64 {
	_, page := d.fetchPage("/metrics")
	_, rest, _ := strings.Cut(page, "\n"+series+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

func (d *daemon) waitForMetric(series string, expected float64) {
	harness.WaitUntil(d.pool.t, fmt.Sprintf("%s of %s is %v", series, d.name, expected), func() bool { return d.readMetric(series) == expected })
}

func sumMetric(daemons []*daemon, series string) (sum float64) {
	for _, d := range daemons {
		sum += d.readMetric(series)
	}
	return sum
}

func requireRefusal(t *testing.T, result harness.Result, expectedExitCode int, expectedText string) {
	t.Helper()
	require.Equal(t, expectedExitCode, result.ExitCode, "stdout: %s\nstderr: %s", result.Stdout, result.Stderr)
	require.Contains(t, result.Stderr, expectedText)
}
