package eventlog

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

// These benchmarks run three nodes in this process, over TLS on loopback.
// journal/event-log-replication.md has the results.

var benchmarkEntry = randomContent[:200]

func reportPercentiles(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-µs")
}

// countFrames returns a function that gives the number of frames that w has sent since this call.
func countFrames(w *Writer) func() float64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	frameCount, send := 0, w.machine.send
	w.machine.send = func(to *pb.Peer, frame *pb.EventLogFrame) {
		frameCount++
		send(to, frame)
	}
	return func() float64 {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return float64(frameCount)
	}
}

func compactIfDue(w *testWriter) {
	if w.ShouldCompact() {
		w.CompactLog(randomContent[:10_000])
	}
}

func measureCommits(b *testing.B, w *testWriter) {
	w.commitEntries(benchmarkEntry)
	getFrameCount := countFrames(w.Writer)
	var durations []time.Duration
	for b.Loop() {
		startTime := time.Now()
		w.commitEntries(benchmarkEntry)
		durations = append(durations, time.Since(startTime))
		compactIfDue(w)
	}
	reportPercentiles(b, durations)
	b.ReportMetric(getFrameCount()/float64(b.N), "frames/op")
}

func BenchmarkCommit(b *testing.B) {
	measureCommits(b, startCluster(b).openWriter(testID, nil))
}

func BenchmarkCommitWithDeadBackup(b *testing.B) {
	c := startCluster(b)
	c.first.StopServer()
	measureCommits(b, c.openWriter(testID, nil))
}

// BenchmarkCommitBesideTransfer shows how long a small frame waits while large entries fill the same links.
func BenchmarkCommitBesideTransfer(b *testing.B) {
	c := startCluster(b)
	bulk := c.openWriter(ID{Build: 1}, nil)
	done, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for entry := bytes.Repeat(randomContent, 16); ; compactIfDue(bulk) {
			select {
			case <-done:
				return
			default:
				bulk.commitEntries(entry)
			}
		}
	}()
	measureCommits(b, c.openWriter(testID, nil))
	close(done)
	<-stopped
}

// BenchmarkGroupCommit flushes after every entry, with up to 2,000 entries uncommitted.
func BenchmarkGroupCommit(b *testing.B) {
	w := startCluster(b).openWriter(testID, nil)
	w.commitEntries(benchmarkEntry)
	getFrameCount := countFrames(w.Writer)
	for b.Loop() {
		index := w.AppendEntry(transport.RawMessage(benchmarkEntry))
		w.FlushEntries()
		if index%1000 == 0 {
			w.waitForCommit(index - 1000)
			compactIfDue(w)
		}
	}
	b.ReportMetric(getFrameCount()/float64(b.N), "frames/op")
}

func BenchmarkRecover(b *testing.B) {
	c := startCluster(b)
	entry := bytes.Repeat(randomContent, 16)
	c.openWriter(testID, nil).commitEntries(entry)
	b.SetBytes(int64(len(entry)))
	for b.Loop() {
		c.requireRecovery(c.owner, nil, entry)
	}
}
