package main

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

// auditor learns from build logs which syncs have returned, and downloads those artifacts.
type auditor struct {
	client    client
	recorder  *record.Writer
	directory string

	mu      sync.Mutex
	digests []string // oldest first
	isKnown map[string]bool
}

func (a *auditor) addLog(lines []record.LogLine) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, line := range lines {
		if fields := strings.Fields(line.Text); len(fields) == 3 && fields[0] == "synced" && !a.isKnown[fields[2]] {
			a.isKnown[fields[2]] = true
			a.digests = append(a.digests, fields[2])
		}
	}
}

func (a *auditor) listDigests() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.digests)
}

// fetchDigest downloads an artifact and returns the digest of what arrived.
func (a *auditor) fetchDigest(ctx context.Context, timeout time.Duration, digest string) (string, error) {
	directory, err := os.MkdirTemp(a.directory, "download-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "artifact")
	if _, err := a.client.runCommand(ctx, timeout, "artifact", "get", digest, "--output", path); err != nil {
		return "", err
	}
	content, err := os.ReadFile(path)
	return workload.ComputeDigest(string(content)), err
}

// recordDownload repeats a download while the cluster is unavailable, but not after an answer about the artifact.
func (a *auditor) recordDownload(ctx context.Context, digest string) {
	start, download := time.Now(), record.Download{Digest: digest}
	var err error
	waitUntil(ctx, hangTimeout, func() bool {
		download.ContentDigest, err = a.fetchDigest(ctx, requestTimeout, digest)
		return !isUnavailable(err) || slices.ContainsFunc([]string{" lost", "corrupt", "digest"}, func(word string) bool {
			return strings.Contains(err.Error(), word)
		})
	})
	if err != nil {
		download.Error = err.Error()
	}
	if ctx.Err() == nil {
		a.recorder.AppendEntry(record.Entry{Start: start, Download: &download})
	}
}

// recordDownloads downloads digests, a few at a time.
func (a *auditor) recordDownloads(ctx context.Context, digests []string) {
	for batch := range slices.Chunk(digests, 4) {
		var group sync.WaitGroup
		for _, digest := range batch {
			group.Go(func() { a.recordDownload(ctx, digest) })
		}
		group.Wait()
	}
}

// sampleCluster records the states of the nodes and downloads a random artifact, until ctx ends.
func (a *auditor) sampleCluster(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, time.Second) {
		start := time.Now()
		if states, err := a.client.getNodeStates(ctx); err == nil {
			a.recorder.AppendEntry(record.Entry{Start: start, NodeStates: states})
		}
		if digests := a.listDigests(); len(digests) > 0 {
			a.recordDownload(ctx, drawElement(random, digests))
		}
	}
}
