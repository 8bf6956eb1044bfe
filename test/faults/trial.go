package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"allstop/test/faults/record"
	"allstop/test/faults/workload"
	"allstop/test/harness/ports"
	"allstop/test/harness/testnet"
)

const recordName = "record.jsonl"

// errTimedOut ends a trial whose record already holds the reason.
var errTimedOut = errors.New("timed out")

// trial is the life of one cluster, and produces one record.
type trial struct {
	options     *options
	directory   string
	programPath string
	client      client
	// cluster is nil in external mode.
	cluster *localCluster
	// network is nil unless the faults are network faults.
	network  *testnet.Network
	recorder *record.Writer
	auditor  *auditor
	// lanes[0] is debugged.
	lanes []*lane
}

// recordTrial runs the workload beside plans, or for options.duration in external mode, and writes the record.
func recordTrial(ctx context.Context, options *options, directory string, index int, plans []plan) (err error) {
	t := &trial{
		options: options, directory: directory, programPath: filepath.Join(directory, "workspace", "build.star"),
		client: client{binary: options.binary, configPath: options.configPath},
	}
	if err := writeProgram(t.programPath, workload.Source); err != nil {
		return err
	}
	header := record.Header{Seed: options.seed, IsExternal: options.configPath != "", MaxClockSkew: options.maxClockSkew}
	if t.recorder, err = record.CreateWriter(filepath.Join(directory, recordName), header); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, t.recorder.Close()) }()
	if !header.IsExternal {
		freezer, clusterDirectory := []string{"auto", "signal"}[index%2], filepath.Join(directory, "cluster")
		if options.networkKinds == nil {
			var holder ports.Holder
			defer holder.ReleasePorts()
			t.cluster, err = startCluster(ctx, options.binary, clusterDirectory, options.nodeCount, freezer, &holder)
		} else {
			t.network = testnet.New()
			defer t.network.Close()
			t.cluster, err = startNetworkCluster(ctx, t.network, options, clusterDirectory, freezer)
		}
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, t.cluster.stopMembers()) }()
		t.client = t.cluster.client
	}
	t.auditor = &auditor{client: t.client, recorder: t.recorder, directory: directory, isKnown: map[string]bool{}}
	if err = t.runWorkload(ctx, rand.New(rand.NewPCG(options.seed, uint64(index)+1)), plans); err == nil && !header.IsExternal && t.network == nil {
		err = t.runProbes(ctx)
	}
	if errors.Is(err, errTimedOut) {
		return nil
	}
	return err
}

func writeProgram(path, source string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(source), 0o644)
}

func (t *trial) runWorkload(ctx context.Context, random *rand.Rand, plans []plan) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	splitRandom := func() *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), random.Uint64())) }
	for index := range t.options.buildCount {
		t.lanes = append(t.lanes, &lane{trial: t, isDebugged: index%2 == 0, random: splitRandom()})
	}
	finish := make(chan struct{})
	var lanes, sampler sync.WaitGroup
	for _, lane := range t.lanes {
		lanes.Go(func() {
			if err := lane.runBuilds(ctx, finish); err != nil {
				cancel(err)
			}
		})
	}
	sampling, stopSampling := context.WithCancel(ctx)
	samplerRandom := splitRandom()
	sampler.Go(func() { t.auditor.sampleCluster(sampling, samplerRandom) })

	injector := &injector{trial: t, random: splitRandom(), replicas: replicaIndex{cluster: t.cluster, damaged: map[string]bool{}}}
	for _, plan := range plans {
		if err := injector.injectFault(ctx, plan); err != nil {
			cancel(err)
			break
		}
	}
	sleepFor(ctx, t.options.duration)
	close(finish)
	lanes.Wait()
	stopSampling()
	sampler.Wait()

	const finalDownloadCount = 100
	digests := t.auditor.listDigests()
	random.Shuffle(len(digests), func(a, b int) { digests[a], digests[b] = digests[b], digests[a] })
	t.auditor.recordDownloads(ctx, digests[:min(finalDownloadCount, len(digests))])
	return context.Cause(ctx)
}

// recordTimeout records that condition did not become true, unless the wait was cancelled.
func (t *trial) recordTimeout(ctx context.Context, build, condition string) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	t.recorder.AppendEntry(record.Entry{Build: build, Timeout: condition})
	return fmt.Errorf("%w waiting until %s", errTimedOut, condition)
}
