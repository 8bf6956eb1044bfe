//go:build linux

package ninjaparity_test

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// waitAtGate is a command that blocks while the gate of its project is closed.
const waitAtGate = "../tools/wait-at-gate"

// gate holds commands at a known point, so that a test can act in the middle of a build. It is a loopback socket and not a
// file, because a command on a node shares only the network with the test, and a file would be one of its inputs.
type gate struct {
	t        *testing.T
	listener net.Listener
	// arrivals has the mount namespace of each command that the closed gate holds.
	arrivals chan string

	mutex    sync.Mutex
	isClosed bool
	held     []net.Conn
}

func newGate(t *testing.T) *gate {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	g := &gate{t: t, listener: listener, arrivals: make(chan string, 64)}
	t.Cleanup(func() {
		_ = listener.Close()
		g.openGate()
	})
	go g.acceptCommands()
	return g
}

func (g *gate) formatProgram() string {
	// Bash drops a SIGINT that arrives while it waits for a child, so it has none once it is connected.
	const program = "#!/bin/bash\nnamespace=$(readlink /proc/self/ns/mnt)\nexec 3<>/dev/tcp/127.0.0.1/%d\necho $namespace >&3\nread -r -u 3\nexit 0\n"
	return fmt.Sprintf(program, g.listener.Addr().(*net.TCPAddr).Port)
}

func (g *gate) acceptCommands() {
	for {
		connection, err := g.listener.Accept()
		if err != nil {
			return
		}
		namespace, _ := bufio.NewReader(connection).ReadString('\n') // A killed command sends nothing.
		g.mutex.Lock()
		if g.isClosed {
			g.held = append(g.held, connection)
			g.arrivals <- strings.TrimSpace(namespace)
		} else {
			_ = connection.Close()
		}
		g.mutex.Unlock()
	}
}

func (g *gate) closeGate() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isClosed = true
}

// openGate releases the commands that wait, and lets later ones pass.
func (g *gate) openGate() {
	waitForClockTick()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, connection := range g.held {
		_ = connection.Close()
	}
	g.isClosed, g.held = false, nil
}

// waitForArrival waits for the next command of build at the closed gate, and reports whether it runs on a node.
func (g *gate) waitForArrival(build *runningBuild) (isRemote bool) {
	g.t.Helper()
	ownNamespace, err := os.Readlink("/proc/self/ns/mnt")
	require.NoError(g.t, err)
	select {
	case namespace := <-g.arrivals:
		return namespace != ownNamespace
	case <-build.ended:
		require.FailNow(g.t, "the build ended before a command reached the gate", "%s\n%s", build.command.ProcessState, &build.output)
		return false
	}
}
