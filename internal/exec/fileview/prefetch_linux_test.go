package fileview

import (
	"context"
	"errors"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

func (f *fixture) waitForPrefetcher() {
	require.Eventually(f, func() bool {
		f.prefetcher.mutex.Lock()
		defer f.prefetcher.mutex.Unlock()
		return f.prefetcher.workerCount == 0
	}, time.Minute, time.Millisecond)
}

// listPrefetches returns the contents of the files that operation predicts. Each of their transfers fails.
func (f *fixture) listPrefetches(operation func()) (contents []string) {
	var mutex sync.Mutex
	f.prefetcher = newPrefetcher(func(_ context.Context, ref *pb.ArtifactRef) error {
		mutex.Lock()
		defer mutex.Unlock()
		contents = append(contents, f.getContent(ref))
		return errors.New("the file is lost")
	}, maxTransferCount)
	f.toolPrefetcher = f.prefetcher
	operation()
	f.waitForPrefetcher()
	return contents
}

func TestSiblingsArePrefetchedOnceAndAreNoDependencies(t *testing.T) {
	f := newFixture(t, command.Config{})
	tree := f.newTree(files{
		"a.h": "a", "b.h": "b", "c.h": "c", "large.h": strings.Repeat("x", maxSiblingSize+1), "nested/d.h": "d", "main.c": "main", "other.c": "other",
	})
	var dependencies []*pb.Dependency
	require.ElementsMatch(t, []string{"a", "b", "c"}, f.listPrefetches(func() {
		for range 2 {
			dependencies = f.recordDependencies(tree, "cat main.c a.h b.h")
		}
	}))
	require.Empty(t, f.findDifference(f.applyFiles(tree, files{"c.h": "C"}), dependencies))
	dependencies = f.recordDependencies(tree, "cat c.h")
	require.Contains(t, f.findDifference(f.applyFiles(tree, files{"c.h": "C"}), dependencies), "c.h")
}

func TestDependenciesPredictTheCurrentContent(t *testing.T) {
	f := newFixture(t, command.Config{})
	tree := f.newTree(files{"x/a": "a", "y/b": "b", "z/c": "c", "unused": "unused"})
	dependencies := f.recordDependencies(tree, "ls /; cat x/a y/b z/c")
	tree = f.applyFiles(tree, files{"y/b": "edited", "z/c": deletedText})
	require.ElementsMatch(t, []string{"a", "edited"}, f.listPrefetches(func() { f.PrefetchDependencies(tree, dependencies) }))
}

func TestToolsOfOneCommandArePrefetchedOnce(t *testing.T) {
	f := newFixture(t, command.Config{})
	padding := strings.Repeat("#", maxSiblingSize+1)
	program, library := "#!/bin/sh\n"+padding, "library"+padding
	tree := f.newTree(files{"program": program, "unused": program, "lib.so.1": library, "data.source": padding, "small": "#!/bin/sh"}, files{"output": program})
	r := f.startScript(tree, "./program; ./small; ./output; cksum lib.so.1 data.source; test -x unused")
	r.waitForSuccess()
	require.Equal(t, []string{sourceRoot + "/program", sourceRoot + "/lib.so.1"}, r.ListTools())
	require.ElementsMatch(t, []string{program, library}, f.listPrefetches(func() {
		for range 2 {
			f.PrefetchTools(tree, append(r.ListTools(), "", "relative", "/missing", sourceRoot))
		}
	}))
}

func TestBlockedPrefetchDelaysNoCommandAndEndsWithTheStore(t *testing.T) {
	f := newFixture(t, command.Config{})
	f.prefetcher = newPrefetcher(func(ctx context.Context, _ *pb.ArtifactRef) error {
		<-ctx.Done()
		return ctx.Err()
	}, maxTransferCount)
	require.Equal(t, "ab", f.startScript(f.newTree(files{"a.h": "a", "b.h": "b", "c.h": "c"}), "cat a.h b.h").waitForSuccess())
	f.Close()
	f.waitForPrefetcher()
}

// simulatedNetwork delays the first fetch of each file, as a pool of 100 nodes does.
type simulatedNetwork struct {
	// transfers and connections map a digest and a peer to a *sync.Once.
	transfers, connections sync.Map
	mutex                  sync.Mutex
	linkIdleTime           time.Time
	fileCount, byteCount   int64
}

func (n *simulatedNetwork) fetchFile(_ context.Context, ref *pb.ArtifactRef) error {
	const peerCount, roundTrip, handshakeDuration, byteDuration = 100, 3 * time.Millisecond, 10 * time.Millisecond, time.Second / 20e6
	runOnce := func(table *sync.Map, key any, operation func()) {
		once, _ := table.LoadOrStore(key, &sync.Once{})
		once.(*sync.Once).Do(operation)
	}
	runOnce(&n.transfers, string(ref.Digest), func() {
		runOnce(&n.connections, ref.Digest[0]%peerCount, func() { time.Sleep(handshakeDuration) })
		time.Sleep(roundTrip)
		n.mutex.Lock()
		delay := max(time.Until(n.linkIdleTime), 0) + time.Duration(ref.Size)*byteDuration
		n.linkIdleTime, n.fileCount, n.byteCount = time.Now().Add(delay), n.fileCount+1, n.byteCount+ref.Size
		n.mutex.Unlock()
		time.Sleep(delay)
	})
	return nil
}

// BenchmarkColdNode measures how long the first b.N compiler commands on a node wait for files, in total.
func BenchmarkColdNode(b *testing.B) {
	scripts := listCompilerScripts(b)
	for _, variant := range []string{"demand", "prefetch"} {
		b.Run(variant, func(b *testing.B) {
			f, network := newFixture(b, command.Config{}), &simulatedNetwork{}
			tree := f.readProject()
			if variant == "prefetch" {
				f.prefetcher = newPrefetcher(network.fetchFile, maxTransferCount)
			}
			var waitDuration time.Duration
			f.beforeCopy = func(ctx context.Context, content string) error {
				startTime := time.Now()
				err := network.fetchFile(ctx, f.putContent(content, false))
				network.mutex.Lock()
				waitDuration += time.Since(startTime)
				network.mutex.Unlock()
				return err
			}
			for index := 0; b.Loop(); index++ {
				// The preprocessor alone reads the same files.
				script := regexp.MustCompile(` -MD .* -c `).ReplaceAllString(scripts[index*7919%len(scripts)], " -E -o /dev/null ")
				f.startProcess(tree, command.Process{Argv: []string{"sh", "-c", script}, WorkPath: *projectDirectory}).waitForSuccess()
			}
			f.waitForPrefetcher()
			b.ReportMetric(float64(waitDuration.Milliseconds()), "wait-ms")
			b.ReportMetric(float64(network.fileCount), "files")
			b.ReportMetric(float64(network.byteCount)/1e6, "MB")
		})
	}
}
