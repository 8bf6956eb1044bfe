// Package probe runs a typical build under breakpoint storms, and checks everything that the command
// line and the debug adapter return against the product's promises. It injects no faults itself, and
// needs only the binary and a client configuration.
package probe

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/google/go-dap"

	"allstop/internal/base/ids"
	"allstop/test/dapclient"
)

//go:embed workload.star
var workload string

// These mirror workload.star.
const (
	roundsPerStorm   = 3
	roundsPerCommand = 25
	unitLineCount    = 300
)

var links = [...]int{1, 7}

// Probe is the settings and the accumulated findings of a series of builds.
type Probe struct {
	Binary, ConfigPath      string
	WorkerCount, RoundCount int
	// HoldInterval is the time from the end of one held stop to the next.
	HoldInterval, HoldDuration time.Duration
	// OnHold is called at the start of a held stop.
	OnHold func(snapshot dapclient.Snapshot, coordinator string)
	// OnViolation is called for each broken promise.
	OnViolation func(text string)

	Counts Counts
	// StopDurations holds, for each stop, the time from the opening of its epoch to its publication.
	StopDurations []time.Duration
	// HitLatencies holds the time from the first hit to the stopped event, by two machines' clocks.
	HitLatencies []time.Duration
}

// Counts says how much was checked.
type Counts struct {
	Builds, Storms, Stops, PartialStops, Hits, Holds, Revisions, Failovers int
	Inspections, Links, PendingMessages, DeadNodeChecks, Downloads         int
	RetriedRequests                                                        int
	// SkippedHits counts the workers that were too late for their storm, which made it smaller.
	SkippedHits int
}

// session is one build under one adapter.
type session struct {
	*Probe
	client    *dapclient.Client
	directory string
	build     string
	// reportedEpoch is the newest epoch with a stopped event, and resumedEpoch the newest that has ended.
	reportedEpoch, resumedEpoch ids.Epoch
	lastHold                    time.Time
}

// RunBuild runs and checks one build. An error means that the checks could not go on.
func (p *Probe) RunBuild(ctx context.Context) error {
	directory, err := os.MkdirTemp("", "allstop-probe-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	program := filepath.Join(directory, "workload.star")
	if err := os.WriteFile(program, []byte(workload), 0o644); err != nil {
		return err
	}
	client, err := dapclient.StartClient(exec.CommandContext(ctx, p.Binary, "dap"))
	if err != nil {
		return err
	}
	defer client.Close()
	params := map[string]string{"workers": strconv.Itoa(p.WorkerCount), "rounds": strconv.Itoa(p.RoundCount)}
	err = client.BeginSession(ctx, "launch", dapclient.Object{"program": program, "config": p.ConfigPath, "params": params}, func() error {
		return client.SetBreakpoints(ctx, program, dap.SourceBreakpoint{Line: dapclient.FindLine(workload, "# breakpoint")})
	})
	if err != nil {
		return err
	}
	s := &session{Probe: p, client: client, directory: directory, lastHold: time.Now()}
	return s.handleEvents(ctx)
}

func (s *session) handleEvents(ctx context.Context) error {
	for {
		event, err := s.client.WaitForEvent(ctx, "stopped", "allstop/build")
		if err != nil {
			return err
		}
		if event.Event == "stopped" {
			if err := s.handleStop(ctx, event); err != nil {
				return fmt.Errorf("%s epoch %d: %w", s.build, s.reportedEpoch, err)
			}
			continue
		}
		var build dapclient.Build
		if err := json.Unmarshal(event.Body, &build); err != nil {
			return err
		}
		s.build = build.Build
		if build.State != "queued" && build.State != "running" && build.State != "stopped" {
			return s.checkEnd(ctx, build)
		}
	}
}

func (s *session) handleStop(ctx context.Context, event *dapclient.Message) error {
	var stopped dapclient.Stopped
	if err := json.Unmarshal(event.Body, &stopped); err != nil {
		return err
	}
	s.client.TakeEvents("output", "thread", "continued", "allstop/revision")
	s.expect(stopped.Epoch > s.reportedEpoch, "stopped event for epoch %d after that for %d", stopped.Epoch, s.reportedEpoch)
	s.reportedEpoch = stopped.Epoch
	if stopped.Epoch <= s.resumedEpoch {
		return nil // A failover opened this epoch during a stop that has since been resumed.
	}
	s.expect(stopped.Reason != "exception", "a thread failed: %s", event.Body)
	s.expect(stopped.AllThreadsStopped == stopped.Complete, "allThreadsStopped differs from complete: %s", event.Body)
	s.Counts.Stops++
	s.Counts.Hits += stopped.HitCount
	if !stopped.Complete {
		s.Counts.PartialStops++
	}
	if stopped.Timing.FirstHitUnixNs != 0 {
		s.StopDurations = append(s.StopDurations, time.Duration(stopped.Timing.PublishNs))
		s.HitLatencies = append(s.HitLatencies, event.Time.Sub(time.Unix(0, stopped.Timing.FirstHitUnixNs)))
	}

	var snapshot dapclient.Snapshot
	if err := s.callWithRetries(ctx, "allstop/snapshot", nil, &snapshot); err != nil {
		return err
	}
	s.checkSnapshot(snapshot)
	if snapshot.Epoch == stopped.Epoch && snapshot.Revision == stopped.Revision {
		s.checkEvent(stopped, snapshot)
	}
	counters := s.readCounters(ctx, snapshot)
	s.checkCut(ctx, snapshot, counters)
	if time.Since(s.lastHold) >= s.HoldInterval {
		var err error
		if snapshot, err = s.holdStop(ctx, snapshot, counters); err != nil {
			return err
		}
		s.lastHold = time.Now()
	}
	s.resumedEpoch = snapshot.Epoch
	if err := s.client.ContinueBuild(ctx, stopped.ThreadId); err == nil {
		return nil
	}
	// A failover may have replaced the epoch, and the stopped event of the new one must then be skipped.
	s.Counts.RetriedRequests++
	if err := s.callWithRetries(ctx, "allstop/snapshot", nil, &snapshot); err != nil {
		return err
	}
	s.resumedEpoch = snapshot.Epoch
	return s.callWithRetries(ctx, "continue", dapclient.Object{"threadId": stopped.ThreadId}, nil)
}

// callWithRetries repeats a request that the adapter refuses while it follows a failover.
func (s *session) callWithRetries(ctx context.Context, command string, arguments, body any) error {
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(200 * time.Millisecond) {
		err := s.client.CallAdapter(ctx, command, arguments, body)
		if err == nil || ctx.Err() != nil || errors.Is(err, dapclient.ErrClosed) || time.Now().After(deadline) {
			return err
		}
		s.Counts.RetriedRequests++
	}
}

func (s *session) expect(condition bool, format string, arguments ...any) {
	if !condition {
		s.OnViolation(fmt.Sprintf("%s epoch %d: ", s.build, s.reportedEpoch) + fmt.Sprintf(format, arguments...))
	}
}

func (s *session) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, s.Binary, append(arguments, "--config", s.ConfigPath)...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("allstop %v: %w: %s", arguments, err, &stderr)
	}
	return output, nil
}

func (s *session) readJSON(ctx context.Context, value any, arguments ...string) error {
	output, err := s.runCommand(ctx, append(arguments, "--json")...)
	if err != nil {
		return err
	}
	return json.Unmarshal(output, value)
}
