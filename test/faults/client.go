package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"allstop/test/faults/record"
	"allstop/test/harness/testnet"
)

const (
	// hangTimeout only turns a hang into a violation, so it is generous.
	hangTimeout = 2 * time.Minute
	// requestTimeout bounds one call, which may span a failover.
	requestTimeout = 30 * time.Second
	pollInterval   = 200 * time.Millisecond
	// clusterErrorCode is the exit code of allstop for a cluster that is unavailable.
	clusterErrorCode = 3
)

// client runs the binary under test against one cluster.
type client struct {
	binary, configPath string
	// host is nil unless the cluster is on a test network.
	host *testnet.Host
}

// commandError is a run of the binary that did not succeed.
type commandError struct {
	exitCode int
	text     string
}

func (e *commandError) Error() string { return fmt.Sprintf("exit code %d: %s", e.exitCode, e.text) }

// isUnavailable reports whether err is a cluster error or a timeout, as opposed to a definite answer.
func isUnavailable(err error) bool {
	failure, ok := errors.AsType[*commandError](err)
	return ok && (failure.exitCode == clusterErrorCode || failure.exitCode < 0)
}

func (c client) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.binary, arguments...)
	command.Env = append(os.Environ(), "ALLSTOP_CONFIG="+c.configPath)
	command.WaitDelay = time.Second
	return c.host.WrapCommand(command)
}

// runCommand returns the standard output, also beside an error.
func (c client) runCommand(ctx context.Context, timeout time.Duration, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	command := c.newCommand(ctx, arguments...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		const maxTextSize = 1000
		text := strings.TrimSpace(stderr.String()[max(0, stderr.Len()-maxTextSize):])
		return output, &commandError{exitCode: command.ProcessState.ExitCode(), text: fmt.Sprintf("%s (%v)", text, err)}
	}
	return output, nil
}

// queryJSON runs a command with --json and decodes its output into value.
func (c client) queryJSON(ctx context.Context, value any, arguments ...string) error {
	output, err := c.runCommand(ctx, requestTimeout, append(arguments, "--json")...)
	if err != nil {
		return err
	}
	return json.Unmarshal(output, value)
}

func (c client) readLog(ctx context.Context, build string) ([]record.LogLine, error) {
	output, err := c.runCommand(ctx, requestTimeout, "logs", build, "--json")
	if err != nil {
		return nil, err
	}
	var lines []record.LogLine
	for text := range bytes.Lines(output) {
		var line record.LogLine
		if err := json.Unmarshal(text, &line); err != nil {
			return nil, err
		}
		lines = append(lines, line)
	}
	return lines, nil
}

func (c client) getNodeStates(ctx context.Context) (map[string]string, error) {
	var list struct {
		Nodes []struct{ Name, State string }
	}
	err := c.queryJSON(ctx, &list, "nodes")
	states := map[string]string{}
	for _, node := range list.Nodes {
		states[node.Name] = node.State
	}
	return states, err
}

// getCoordinator returns the coordinator of a build that has not ended, and otherwise "".
func (c client) getCoordinator(ctx context.Context, build string) (string, error) {
	var list struct {
		Builds []struct{ Build, State, Coordinator string }
	}
	err := c.queryJSON(ctx, &list, "ps")
	for _, entry := range list.Builds {
		if entry.Build == build && !hasEnded(entry.State) {
			return entry.Coordinator, nil
		}
	}
	return "", err
}

type controllerStatus struct {
	Name, Role string
	Ready      bool
}

func (c client) listControllers(ctx context.Context) ([]controllerStatus, error) {
	var list struct{ Controllers []controllerStatus }
	err := c.queryJSON(ctx, &list, "controllers")
	return list.Controllers, err
}

func (c client) areMembersReady(ctx context.Context, memberCount int) bool {
	controllers, err := c.listControllers(ctx)
	if err != nil || slices.ContainsFunc(controllers, func(s controllerStatus) bool { return !s.Ready || s.Role == "learner" }) {
		return false
	}
	states, err := c.getNodeStates(ctx)
	return err == nil && len(states)+len(controllers) == memberCount &&
		!slices.ContainsFunc(slices.Collect(maps.Values(states)), func(state string) bool { return state != "alive" })
}

func hasEnded(state string) bool {
	return state == "succeeded" || state == "failed" || state == "cancelled"
}

// sleepFor returns false if ctx ends before duration has passed.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// waitUntil polls condition, and returns false after timeout or when ctx ends.
func waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); {
		if time.Now().After(deadline) || !sleepFor(ctx, pollInterval) {
			return false
		}
	}
	return true
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
