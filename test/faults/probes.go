package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"allstop/test/dapclient"
	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

const (
	// probeTime is how long a probe waits for an effect that must not happen.
	probeTime     = time.Second
	logProbeCount = 3
	// silenceTime is the promised time within which threads that cannot be reached are listed.
	silenceTime = 5 * time.Second
)

// prober halts nodes in time windows that are too narrow for the randomly placed faults. It needs a
// local cluster on which nothing else runs.
type prober struct {
	*trial
	probeDirectory, probeProgramPath string
	nodes                            []member
}

func (t *trial) runProbes(ctx context.Context) error {
	directory := filepath.Join(t.directory, "probes")
	p := &prober{trial: t, probeDirectory: directory, probeProgramPath: filepath.Join(directory, "workspace", "build.star")}
	if err := writeProgram(p.probeProgramPath, workload.ProbeSource); err != nil {
		return err
	}
	members, err := t.cluster.listMembers(ctx)
	if err != nil {
		return err
	}
	p.nodes = slices.DeleteFunc(members, func(m member) bool { return m.Role != "node" || !m.Running })
	if err := p.runProbe(ctx, "log", p.probeLog); err != nil {
		return err
	}
	if err := p.runProbe(ctx, "sync", p.probeSync); err != nil {
		return err
	}
	// This one is last, because its node is declared dead.
	return p.runProbe(ctx, "silence", p.probeSilence)
}

func (p *prober) runProbe(ctx context.Context, name string, probe func(ctx context.Context, build string) error) error {
	var submitted dapclient.Build
	err := p.client.queryJSON(ctx, &submitted, "run", p.probeProgramPath, "--detach", "--param=probe="+name, "--param=directory="+p.probeDirectory)
	if err == nil {
		err = probe(ctx, submitted.Build)
		_, _ = p.client.runCommand(ctx, requestTimeout, "kill", submitted.Build) // The build may have ended.
	}
	if err != nil {
		return fmt.Errorf("%s probe: %w", name, err)
	}
	return nil
}

// runWhileHalted calls action while the nodes whose names match are halted by SIGSTOP.
func (p *prober) runWhileHalted(matches func(name string) bool, action func() error) (err error) {
	for _, node := range p.nodes {
		if !matches(node.Name) {
			continue
		}
		defer func() { err = errors.Join(err, syscall.Kill(node.PID, syscall.SIGCONT)) }()
		if err := haltProcess(node.PID, syscall.SIGSTOP); err != nil {
			return err
		}
	}
	return action()
}

// probeLog lets a node with unsent log lines return during a stop that was reported without it.
func (p *prober) probeLog(ctx context.Context, build string) error {
	var lines []record.LogLine
	readLog := func() (err error) {
		lines, err = p.client.readLog(ctx, build)
		return err
	}
	for range logProbeCount {
		previousCount := len(lines)
		if !waitUntil(ctx, hangTimeout, func() bool { return readLog() == nil && len(lines) > previousCount }) {
			return p.recordTimeout(ctx, build, "the log probe prints")
		}
		start, printerNode := time.Now(), lines[len(lines)-1].Node
		if err := p.runWhileHalted(func(name string) bool { return name == printerNode }, func() error {
			_, err := p.client.runCommand(ctx, requestTimeout, "pause", build)
			return errors.Join(err, readLog())
		}); err != nil {
			return err
		}
		probe := record.LogProbe{Node: printerNode, LineCountBefore: len(lines)}
		sleepFor(ctx, probeTime)
		if err := readLog(); err != nil {
			return err
		}
		probe.LineCountAfter = len(lines)
		p.recorder.AppendEntry(record.Entry{Start: start, Build: build, LogProbe: &probe})
		if _, err := p.client.runCommand(ctx, requestTimeout, "resume", build); err != nil {
			return err
		}
	}
	return nil
}

// probeSilence halts main's node during a stop, and inspects the build after the promised time.
func (p *prober) probeSilence(ctx context.Context, build string) error {
	var snapshot dapclient.Snapshot
	if !waitUntil(ctx, hangTimeout, func() bool {
		return p.client.queryJSON(ctx, &snapshot, "pause", build) == nil && p.client.queryJSON(ctx, &snapshot, "refresh", build) == nil &&
			snapshot.Complete && len(snapshot.Threads) == 1
	}) {
		return p.recordTimeout(ctx, build, "the silence probe's stop is complete")
	}
	start, mainNode := time.Now(), snapshot.Threads[0].Node
	return p.runWhileHalted(func(name string) bool { return name == mainNode }, func() error {
		sleepFor(ctx, silenceTime)
		if err := p.client.queryJSON(ctx, &snapshot, "inspect", build); err != nil {
			return err
		}
		var thread dapclient.Thread // An omitted thread has no state.
		if len(snapshot.Threads) > 0 {
			thread = snapshot.Threads[0]
		}
		p.recorder.AppendEntry(record.Entry{Start: start, Build: build, SilenceProbe: &thread})
		return nil
	})
}

// probeSync halts all other nodes just before a thread syncs, and counts the copies once the sync has returned.
func (p *prober) probeSync(ctx context.Context, build string) error {
	var producerNode []byte
	if !waitUntil(ctx, hangTimeout, func() bool {
		producerNode, _ = os.ReadFile(filepath.Join(p.probeDirectory, "started"))
		return len(producerNode) > 0
	}) {
		return p.recordTimeout(ctx, build, "the sync probe's command starts")
	}
	start := time.Now()
	probe, hasReturned := record.SyncProbe{Digest: workload.ComputeDigest(p.probeDirectory)}, false
	observeReturn := func() bool {
		if _, err := os.Stat(filepath.Join(p.probeDirectory, "synced")); err == nil && !hasReturned {
			hasReturned, probe.CopyCount = true, (&replicaIndex{cluster: p.cluster}).countCopies("")[probe.Digest]
		}
		return hasReturned
	}
	if err := p.runWhileHalted(func(name string) bool { return name != string(producerNode) }, func() error {
		err := os.WriteFile(filepath.Join(p.probeDirectory, "released"), nil, 0o644)
		waitUntil(ctx, probeTime, observeReturn)
		return err
	}); err != nil {
		return err
	}
	if !waitUntil(ctx, hangTimeout, observeReturn) {
		return p.recordTimeout(ctx, build, "the sync probe's sync returns")
	}
	p.recorder.AppendEntry(record.Entry{Start: start, Build: build, SyncProbe: &probe})
	return nil
}
