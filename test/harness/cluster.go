package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/removal"
	"allstop/test/dapclient"
	"allstop/test/harness/ports"
)

// Cluster is a local cluster that ends with its test.
type Cluster struct {
	t          testing.TB
	Directory  string
	ConfigPath string
	arguments  []string
	// wrapCommand, if it is set, moves a command to the client's host.
	wrapCommand func(*exec.Cmd) *exec.Cmd
}

// Member is an element of the output of cluster status.
type Member struct {
	Name          string            `json:"name"`
	Role          string            `json:"role"`
	PID           int               `json:"pid"`
	Running       bool              `json:"running"`
	Address       string            `json:"address"`
	DataDirectory string            `json:"data_directory"`
	Labels        map[string]string `json:"labels"`
}

// StartCluster runs cluster up with further arguments, such as "--controllers", "3".
// If the test fails, it logs the members' warnings and errors.
func StartCluster(t testing.TB, nodeCount int, arguments ...string) *Cluster {
	t.Helper()
	c := newCluster(t, t.TempDir(), nodeCount, arguments...)
	t.Cleanup(func() {
		if t.Failed() {
			c.logProblems()
		}
		c.StopMembers()
		require.NoError(t, removal.RemoveTree(c.Directory))
	})
	c.StartMembers()
	return c
}

func newCluster(t testing.TB, parentDirectory string, nodeCount int, arguments ...string) *Cluster {
	directory := filepath.Join(parentDirectory, "cluster")
	return &Cluster{
		t: t, Directory: directory, ConfigPath: filepath.Join(directory, "client.json"),
		arguments: append([]string{"cluster", "up", "--directory", directory, "--nodes", strconv.Itoa(nodeCount)}, arguments...),
	}
}

// StartMembers starts the members that are down. No other cluster gets their ports until the test ends.
func (c *Cluster) StartMembers() {
	c.t.Helper()
	RunAllstop(c.t, c.arguments...).RequireSuccess(c.t)
	var holder ports.Holder
	c.t.Cleanup(holder.ReleasePorts)
	for _, member := range c.ListMembers() {
		require.NoError(c.t, holder.HoldPort(member.Address))
	}
}

// StopMembers ends all members and keeps their data.
func (c *Cluster) StopMembers() {
	c.t.Helper()
	RunAllstop(c.t, "cluster", "down", "--directory", c.Directory).RequireSuccess(c.t)
}

func (c *Cluster) logProblems() {
	const maxTailSize = 1500
	paths, _ := filepath.Glob(filepath.Join(c.Directory, "logs", "*"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		var problems strings.Builder
		for line := range strings.Lines(string(content)) {
			if !strings.Contains(line, `"level":"INFO"`) {
				problems.WriteString(line)
			}
		}
		if text := problems.String(); text != "" {
			c.t.Logf("%s:\n%s", filepath.Base(path), text[:min(len(text), maxTailSize)])
		}
	}
}

// ListMembers returns the controllers and nodes.
func (c *Cluster) ListMembers() []Member {
	c.t.Helper()
	output := RunAllstop(c.t, "cluster", "status", "--directory", c.Directory, "--json").RequireSuccess(c.t)
	return DecodeJSON[struct{ Members []Member }](c.t, output).Members
}

// GetMember returns the member called name.
func (c *Cluster) GetMember(name string) Member {
	c.t.Helper()
	for _, member := range c.ListMembers() {
		if member.Name == name {
			return member
		}
	}
	require.FailNow(c.t, "no such member", name)
	return Member{}
}

// SendSignal sends signal to the process of the member called name.
func (c *Cluster) SendSignal(name string, signal os.Signal) {
	c.t.Helper()
	process, err := os.FindProcess(c.GetMember(name).PID)
	require.NoError(c.t, err)
	SignalProcess(c.t, process, signal)
}

// SignalProcess returns once signal has taken effect on process.
func SignalProcess(t testing.TB, process *os.Process, signal os.Signal) {
	t.Helper()
	require.NoError(t, process.Signal(signal))
	waitForSignal(t, process.Pid, signal)
}

// KillMember kills the member called name, and returns once it is down.
func (c *Cluster) KillMember(name string) {
	c.t.Helper()
	c.SendSignal(name, os.Kill)
	WaitUntil(c.t, name+" is down", func() bool { return !c.GetMember(name).Running })
}

// NewCommand returns a command of the binary that uses this cluster.
func (c *Cluster) NewCommand(arguments ...string) *exec.Cmd {
	command := NewCommand(NewContext(c.t), arguments...)
	command.Env = append(command.Env, "ALLSTOP_CONFIG="+c.ConfigPath)
	if c.wrapCommand != nil {
		return c.wrapCommand(command)
	}
	return command
}

// RunAllstop runs the binary against this cluster.
func (c *Cluster) RunAllstop(arguments ...string) Result {
	c.t.Helper()
	return RunCommand(c.t, c.NewCommand(arguments...))
}

// RunProgram runs source to its end. Each of params is NAME=VALUE.
func (c *Cluster) RunProgram(source string, params ...string) dapclient.Build {
	c.t.Helper()
	return c.WaitForBuild(c.SubmitProgram(source, params...))
}

// SubmitProgram starts source and returns the id of the build.
func (c *Cluster) SubmitProgram(source string, params ...string) string {
	c.t.Helper()
	arguments := []string{"run", WriteProgram(c.t, source), "--detach", "--json"}
	for _, param := range params {
		arguments = append(arguments, "--param", param)
	}
	return DecodeJSON[dapclient.Build](c.t, c.RunAllstop(arguments...).RequireSuccess(c.t)).Build
}

// WaitForBuild returns the build once it has ended, in whatever state.
func (c *Cluster) WaitForBuild(build string) dapclient.Build {
	c.t.Helper()
	result := c.RunAllstop("wait", build, "--json")
	require.Contains(c.t, []int{0, 1}, result.ExitCode, result.Stderr)
	return DecodeJSON[dapclient.Build](c.t, result.Stdout)
}

// WaitForLog returns the log of build once it contains text.
func (c *Cluster) WaitForLog(build, text string) (log string) {
	c.t.Helper()
	WaitUntil(c.t, "the log contains "+text, func() bool {
		log = c.RunAllstop("logs", build).RequireSuccess(c.t)
		return strings.Contains(log, text)
	})
	return log
}

// InspectBuild returns the snapshot of a stopped build.
func (c *Cluster) InspectBuild(build string) dapclient.Snapshot {
	c.t.Helper()
	return DecodeJSON[dapclient.Snapshot](c.t, c.RunAllstop("inspect", build, "--json").RequireSuccess(c.t))
}

// StartAdapter starts a debug adapter that ends with the test. Launch and attach need "config".
func StartAdapter(t testing.TB) *dapclient.Client {
	t.Helper()
	return startAdapter(t, NewCommand(NewContext(t), "dap"))
}

// StartAdapter starts a debug adapter on the client's host. It ends with the test.
func (c *Cluster) StartAdapter() *dapclient.Client {
	c.t.Helper()
	return startAdapter(c.t, c.NewCommand("dap"))
}

func startAdapter(t testing.TB, command *exec.Cmd) *dapclient.Client {
	t.Helper()
	client, err := dapclient.StartClient(command)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// WithTest returns the same cluster for use in a subtest.
func (c *Cluster) WithTest(t testing.TB) *Cluster {
	shared := *c
	shared.t = t
	return &shared
}
