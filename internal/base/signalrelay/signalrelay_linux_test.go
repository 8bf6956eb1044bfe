package signalrelay

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// roleVariable makes the test binary the relay or its child.
const roleVariable = "SIGNALRELAY_TEST_ROLE"

var relayedSignals = []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM}

func newRoleCommand(role string) *exec.Cmd {
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), roleVariable+"="+role)
	return command
}

func TestMain(m *testing.M) {
	switch os.Getenv(roleVariable) {
	case "relay":
		child := newRoleCommand("child")
		// The child then gets only the signals that are relayed.
		child.Stdout, child.SysProcAttr = os.Stdout, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
		_ = RunCommand(child, relayedSignals...) // The test kills this process.
	case "child":
		received := make(chan os.Signal, signalBufferSize)
		signal.Notify(received, relayedSignals...)
		fmt.Println("ready")
		for receivedSignal := range received {
			fmt.Println(receivedSignal)
		}
	default:
		os.Exit(m.Run())
	}
}

func TestOnlySignalsToTheProcessAloneAreRelayed(t *testing.T) {
	relay := newRoleCommand("relay")
	relay.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	stdout, err := relay.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, relay.Start())
	defer func() { _, _ = relay.Process.Kill(), relay.Wait() }()
	lines := bufio.NewScanner(stdout)
	requireLine := func(expected string) {
		require.True(t, lines.Scan())
		require.Equal(t, expected, lines.Text())
	}
	requireLine("ready")
	for _, sentSignal := range relayedSignals {
		require.NoError(t, relay.Process.Signal(sentSignal))
		requireLine(sentSignal.String())
	}
	// The relay gets pending signals in the order of their numbers, so the child would print those of the group first.
	for _, sentSignal := range []syscall.Signal{syscall.SIGUSR1, syscall.SIGQUIT, syscall.SIGHUP, syscall.SIGINT} {
		require.NoError(t, syscall.Kill(-relay.Process.Pid, sentSignal))
	}
	require.NoError(t, relay.Process.Signal(syscall.SIGTERM))
	requireLine(syscall.SIGTERM.String())
}

func TestWitnessShowsASignalThatArrivesRightAfterItsStart(t *testing.T) {
	// The witness would inherit an ignored signal, but not a handler.
	received := make(chan os.Signal, 1)
	signal.Notify(received, relayedSignals...)
	defer signal.Stop(received)
	for range 20 {
		for _, sentSignal := range relayedSignals {
			w := startWitness(sentSignal)
			require.NoError(t, w.Process.Signal(sentSignal))
			require.Equal(t, sentSignal, w.endProcess())
		}
	}
}
