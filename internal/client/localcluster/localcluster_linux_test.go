package localcluster

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"allstop/internal/client"
	"allstop/test/harness/ports"
)

const (
	testTimeout          = time.Minute
	maximumTestNodeCount = 8
)

func startTestCluster(t *testing.T, options Options) (directory string) {
	t.Parallel()
	options.Directory, options.Temporary = t.TempDir(), true
	t.Cleanup(func() { require.NoError(t, StopCluster(context.Background(), options.Directory)) })
	require.NoError(t, StartCluster(t.Context(), options))
	var holder ports.Holder
	t.Cleanup(holder.ReleasePorts)
	for _, member := range getMembers(t, options.Directory) {
		require.NoError(t, holder.HoldPort(member.Address))
	}
	return options.Directory
}

func getMembers(t *testing.T, directory string) map[string]MemberStatus {
	status, err := GetStatus(directory)
	require.NoError(t, err)
	members := map[string]MemberStatus{}
	for _, member := range status.Members {
		members[member.Name] = member
	}
	return members
}

func readFile(t *testing.T, format string, arguments ...any) string {
	content, err := os.ReadFile(fmt.Sprintf(format, arguments...))
	require.NoError(t, err)
	return string(content)
}

func waitForState(t *testing.T, pid int, expected processState) {
	require.Eventually(t, func() bool {
		stat, _ := readProcessStat(pid)
		return stat.state == expected
	}, testTimeout, time.Millisecond)
}

func TestStartStatusAndStop(t *testing.T) {
	directory := startTestCluster(t, Options{NodeCount: 5, Slots: 7, Freezer: "signal"})
	members := getMembers(t, directory)
	require.Len(t, members, 8)
	for index, label := range []string{"linux", "linux", "windows", "macos", "linux"} {
		require.Equal(t, map[string]string{"os": label}, members[fmt.Sprint("node-", index)].Labels)
	}
	require.Contains(t, readFile(t, "/proc/%d/cmdline", members["node-2"].PID), "--slots\x007\x00--label\x00os=windows\x00--freezer\x00signal")
	controller := members["controller-1"]
	encoded, err := json.Marshal(controller)
	require.NoError(t, err)
	require.JSONEq(t, fmt.Sprintf(`{"name": "controller-1", "role": "controller", "pid": %d, "running": true,
		"address": %q, "data_directory": "%s/data/controller-1", "labels": {}}`, controller.PID, controller.Address, directory), string(encoded))
	config, err := client.LoadConfig(filepath.Join(directory, "client.json"))
	require.NoError(t, err)
	require.Equal(t, []string{members["controller-0"].Address, controller.Address, members["controller-2"].Address}, config.Controllers)

	require.NoError(t, syscall.Kill(controller.PID, syscall.SIGSTOP))
	waitForState(t, controller.PID, stateSuspended)
	require.NoError(t, StartCluster(t.Context(), Options{Directory: directory}))
	require.Equal(t, members, getMembers(t, directory), "a suspended member is neither restarted nor awaited")

	require.NoError(t, StopCluster(t.Context(), directory))
	for name, member := range getMembers(t, directory) {
		require.False(t, member.Running, name)
		require.Contains(t, readFile(t, "%s/logs/%s.log", directory, name), "ended cleanly")
	}
}

func TestMembersShareASessionOfTheirOwn(t *testing.T) {
	sessions := map[int]bool{}
	for _, member := range getMembers(t, startTestCluster(t, Options{NodeCount: 3})) {
		stat, err := readProcessStat(member.PID)
		require.NoError(t, err)
		sessions[stat.session] = true
	}
	self, err := readProcessStat(os.Getpid())
	require.NoError(t, err)
	require.Len(t, sessions, 1)
	require.NotContains(t, sessions, self.session)
}

func TestStartRestartsOnlyMembersThatAreDown(t *testing.T) {
	directory := startTestCluster(t, Options{NodeCount: 3})
	before := getMembers(t, directory)
	require.Contains(t, readFile(t, "/proc/%d/cmdline", before["controller-0"].PID), "--bootstrap")
	config := readFile(t, "%s/client.json", directory)
	for _, name := range []string{"controller-0", "node-1"} {
		require.NoError(t, syscall.Kill(before[name].PID, syscall.SIGKILL))
	}
	require.NoError(t, StartCluster(t.Context(), Options{Directory: directory, NodeCount: 4, Temporary: true}))

	after := getMembers(t, directory)
	for name, member := range before {
		require.True(t, after[name].Running)
		require.Equal(t, member.Address, after[name].Address)
		require.Equal(t, name == "controller-0" || name == "node-1", member.PID != after[name].PID, name)
	}
	for _, name := range []string{"node-1", "node-3"} {
		_, registeredPID, err := readRegistration(after[name].DataDirectory)
		require.NoError(t, err)
		require.Equal(t, after[name].PID, registeredPID, "Start must wait for the new incarnation")
	}
	require.NotContains(t, readFile(t, "/proc/%d/cmdline", after["controller-0"].PID), "--bootstrap")
	require.Equal(t, config, readFile(t, "%s/client.json", directory))
}

func TestFailedStartQuotesLogAndLeavesNoProcess(t *testing.T) {
	directory := startTestCluster(t, Options{NodeCount: 3, ControllerCount: 1})
	require.NoError(t, StopCluster(t.Context(), directory))
	listener, err := net.Listen("tcp", getMembers(t, directory)["node-2"].Address)
	require.NoError(t, err)
	defer listener.Close()

	err = StartCluster(t.Context(), Options{Directory: directory, Temporary: true})
	require.ErrorContains(t, err, "node-2 ended during its start (exit status 1)")
	require.ErrorContains(t, err, "address already in use")
	for name, member := range getMembers(t, directory) {
		require.False(t, member.Running, name)
	}
}

func TestInvalidOptionsAndDirectories(t *testing.T) {
	directory := startTestCluster(t, Options{NodeCount: 4, ControllerCount: 1})
	for expectedError, options := range map[string]Options{
		"node count is 2":        {Directory: t.TempDir(), NodeCount: 2},
		"expected 1, 3 or 5":     {Directory: t.TempDir(), NodeCount: 3, ControllerCount: 2},
		"cannot shrink":          {Directory: directory, NodeCount: 3},
		"cannot change":          {Directory: directory, ControllerCount: 3},
		"slot count is -1":       {Directory: directory, Slots: -1},
		"the allstop executable": {Directory: directory, Executable: "/missing"},
		"directory is empty":     {NodeCount: 3},
	} {
		require.ErrorContains(t, StartCluster(t.Context(), options), expectedError)
	}
	other := t.TempDir()
	require.ErrorIs(t, StopCluster(t.Context(), other), fs.ErrNotExist)
	require.NoError(t, os.WriteFile(getClusterPath(other), []byte(`{"version": 2}`), 0o644))
	_, err := GetStatus(other)
	require.ErrorContains(t, err, "format version 2, expected 1")
}

func TestConcurrentStartsCreateOneCluster(t *testing.T) {
	t.Parallel()
	options := Options{Directory: t.TempDir(), NodeCount: 3, ControllerCount: 1, Temporary: true}
	var starts errgroup.Group
	for range 4 {
		starts.Go(func() error { return StartCluster(t.Context(), options) })
	}
	require.NoError(t, starts.Wait())
	require.NoError(t, StopCluster(t.Context(), options.Directory))
}

func TestReservedPortAdmitsListenerButNoOtherReservation(t *testing.T) {
	var first, second portReservation
	defer first.releasePorts()
	defer second.releasePorts()
	ports, err := first.reservePorts(1, nil)
	require.NoError(t, err)
	require.ErrorIs(t, second.reservePort(ports[0]), syscall.EADDRINUSE)
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", ports[0]))
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}

func TestHeldPortOutlastsItsListener(t *testing.T) {
	var reservation portReservation
	defer reservation.releasePorts()
	c, err := configureCluster(Options{Directory: t.TempDir(), NodeCount: 3}, &reservation)
	require.NoError(t, err)
	address := c.listNodes()[0].address
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	reservation.releasePorts()

	var holder ports.Holder
	defer holder.ReleasePorts()
	require.NoError(t, holder.HoldPort(address))
	require.NoError(t, listener.Close())
	require.ErrorIs(t, reservation.reservePort(c.NodePorts[0]), syscall.EADDRINUSE)
	listener, err = net.Listen("tcp", address)
	require.NoError(t, err, "the member can start again")
	require.NoError(t, listener.Close())
}

func TestReusedPIDAndZombieAreNotMembers(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, child.Start())
	actual, err := identifyProcess(child.Process.Pid)
	require.NoError(t, err)
	earlier, otherBoot := actual, actual
	earlier.StartTime--
	otherBoot.BootID = "other"
	for _, staleProcess := range []process{earlier, otherBoot, {}} {
		require.Equal(t, stateExited, staleProcess.getState())
		require.NoError(t, staleProcess.sendSignal(syscall.SIGKILL))
	}
	require.Equal(t, stateRunning, actual.getState())

	require.NoError(t, actual.sendSignal(syscall.SIGTERM))
	waitForState(t, actual.PID, stateExited)
	require.Contains(t, readFile(t, "/proc/%d/stat", actual.PID), ") Z ")
	require.ErrorContains(t, child.Wait(), "terminated")
}

func TestTemporaryClusterDiesWithOwner(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	executable, err := os.Executable()
	require.NoError(t, err)
	owner := exec.CommandContext(t.Context(), executable, "owner")
	owner.Stderr = os.Stderr
	stdout, err := owner.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, owner.Start())
	line, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	directory := filepath.Dir(strings.TrimSpace(line))

	runTemporaryCluster := func() {
		configPath, stop, err := StartTemporary(t.Context(), 3, func(string) {})
		require.NoError(t, err)
		members := getMembers(t, filepath.Dir(configPath))
		require.Len(t, members, 4)
		stop()
		require.NoDirExists(t, filepath.Dir(configPath))
		for _, member := range members {
			stat, _ := readProcessStat(member.PID)
			require.Equal(t, stateExited, stat.state)
		}
	}
	runTemporaryCluster()
	members := getMembers(t, directory)
	require.True(t, members["node-0"].Running, "a cluster with an owner must stay")

	require.NoError(t, owner.Process.Kill())
	require.Error(t, owner.Wait())
	for _, member := range members {
		waitForState(t, member.PID, stateExited)
	}
	runTemporaryCluster()
	require.NoDirExists(t, directory)
}
