package transport_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/internal/net/transport/transporttest"
)

// These benchmarks compare three ways to carry frames; journal/link-transport.md has the results.
// Both ends run in this process, so every figure covers both.

// dialEcho opens one connection to an echo server. onEcho is called for each frame that returns.
type dialEcho func(onEcho func()) (send func(*pb.LogLine))

var benchmarkLine = &pb.LogLine{Text: make([]byte, 200)}

func runVariants(b *testing.B, run func(*testing.B, dialEcho)) {
	b.Run("link", func(b *testing.B) { run(b, startLinkEcho(b)) })
	b.Run("direct-write", func(b *testing.B) { run(b, startDirectWriteEcho(b)) })
	b.Run("grpc", func(b *testing.B) { run(b, startGRPCEcho(b)) })
}

func receiveLines(link *transport.Link, handle func(*pb.LogLine)) {
	for {
		line := &pb.LogLine{}
		if frame, err := link.ReceiveFrame(); err != nil || line.UnmarshalVT(frame) != nil {
			return
		}
		handle(line)
	}
}

func startLinkEcho(b *testing.B) dialEcho {
	pool := transporttest.NewPool(b)
	controller := startController(pool, func(link *transport.Link) {
		receiveLines(link, func(line *pb.LogLine) { link.SendMessage(line) })
	})
	dialer := pool.NewDialer(identity.RoleNode, "node-1")
	return func(onEcho func()) func(*pb.LogLine) {
		link, err := dialer.DialLink(b.Context(), controller.Target, transport.LaneControl)
		require.NoError(b, err)
		go receiveLines(link, func(*pb.LogLine) { onEcho() })
		return func(line *pb.LogLine) { link.SendMessage(line) }
	}
}

// startDirectWriteEcho writes each frame in the sender's goroutine. It may block, so it is a lower
// bound on the cost of a SendMessage that writes directly and never blocks.
func startDirectWriteEcho(b *testing.B) dialEcho {
	writeLine := func(stream io.Writer, line *pb.LogLine) {
		frame, _ := transport.AppendMessage(binary.BigEndian.AppendUint32(nil, uint32(line.SizeVT())), line)
		_, _ = stream.Write(frame) // The reader notices a failure.
	}
	readLines := func(stream io.Reader, handle func(*pb.LogLine)) {
		for frame := make([]byte, 4+benchmarkLine.SizeVT()); ; {
			line := &pb.LogLine{}
			if _, err := io.ReadFull(stream, frame); err != nil || line.UnmarshalVT(frame[4:]) != nil {
				return
			}
			handle(line)
		}
	}
	pool := transporttest.NewPool(b)
	controller := pool.NewMember(identity.RoleController, "controller-1")
	listener := controller.Server.ListenStreams(transport.LaneControl, nodeRoles)
	controller.StartServer()
	dialer := pool.NewDialer(identity.RoleNode, "node-1")
	return func(onEcho func()) func(*pb.LogLine) {
		dialled, err := dialer.DialStream(b.Context(), controller.Target, transport.LaneControl)
		require.NoError(b, err)
		accepted, err := listener.Accept()
		require.NoError(b, err)
		go readLines(accepted, func(line *pb.LogLine) { writeLine(accepted, line) })
		go readLines(dialled, func(*pb.LogLine) { onEcho() })
		return func(line *pb.LogLine) { writeLine(dialled, line) }
	}
}

func startGRPCEcho(b *testing.B) dialEcho {
	pool := transporttest.NewPool(b)
	controller := startController(pool, nil)
	credentials := pool.IssueCredentials(identity.RoleNode, "node-1")
	return func(onEcho func()) func(*pb.LogLine) {
		dialer := transport.NewDialer(credentials)
		b.Cleanup(dialer.Close)
		connection, err := dialer.GetConnection(controller.Target)
		require.NoError(b, err)
		stream, err := connection.NewStream(b.Context(), &echoService.Streams[0], "/test.Echo/Stream")
		require.NoError(b, err)
		go func() {
			for stream.RecvMsg(&pb.LogLine{}) == nil {
				onEcho()
			}
		}()
		return func(line *pb.LogLine) { require.NoError(b, stream.SendMsg(line)) }
	}
}

type resourceUsage struct {
	cpuTime                           time.Duration
	switchCount, readCount, sendCount int64
}

func getResourceUsage(b *testing.B) (usage resourceUsage) {
	var times syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &times))
	usage.cpuTime, usage.switchCount = time.Duration(times.Utime.Nano()+times.Stime.Nano()), int64(times.Nvcsw) //nolint:unconvert // Nvcsw is an int32 on 32-bit systems.
	counters, err := os.ReadFile("/proc/self/io")
	require.NoError(b, err)
	var byteCount int64
	_, err = fmt.Sscanf(string(counters), "rchar: %d\nwchar: %d\nsyscr: %d\nsyscw: %d", &byteCount, &byteCount, &usage.readCount, &usage.sendCount)
	require.NoError(b, err)
	return usage
}

// measureRounds sends burstSize frames on each of linkCount connections, and waits for all echoes.
func measureRounds(b *testing.B, dial dialEcho, linkCount, burstSize int) {
	var pending sync.WaitGroup
	var senders []func(*pb.LogLine)
	for range linkCount {
		senders = append(senders, dial(pending.Done))
	}
	var durations []time.Duration
	before := getResourceUsage(b)
	for b.Loop() {
		startTime := time.Now()
		pending.Add(linkCount * burstSize)
		for _, send := range senders {
			for range burstSize {
				send(benchmarkLine)
			}
		}
		pending.Wait()
		durations = append(durations, time.Since(startTime))
	}
	after, frameCount := getResourceUsage(b), float64(2*len(durations)*linkCount*burstSize)
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64((after.cpuTime-before.cpuTime).Microseconds())/frameCount, "cpu-µs/frame")
	b.ReportMetric(float64(after.switchCount-before.switchCount)/frameCount, "wakeups/frame")
	b.ReportMetric(float64(after.readCount+after.sendCount-before.readCount-before.sendCount)/frameCount, "io-calls/frame")
}

func BenchmarkRoundTrip(b *testing.B) {
	runVariants(b, func(b *testing.B, dial dialEcho) { measureRounds(b, dial, 1, 1) })
}

func BenchmarkBurst(b *testing.B) {
	runVariants(b, func(b *testing.B, dial dialEcho) { measureRounds(b, dial, 1, 100) })
}

func BenchmarkBroadcast300(b *testing.B) {
	runVariants(b, func(b *testing.B, dial dialEcho) { measureRounds(b, dial, 300, 1) })
}

func BenchmarkBroadcast1000(b *testing.B) {
	runVariants(b, func(b *testing.B, dial dialEcho) { measureRounds(b, dial, 1000, 1) })
}

// BenchmarkIdleLink keeps every connection open, so run it with a fixed count: -benchtime=1000x.
func BenchmarkIdleLink(b *testing.B) {
	getLiveSize := func() float64 {
		var statistics runtime.MemStats
		for range 3 { // Each cycle halves the stacks that are too large.
			runtime.GC()
		}
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse)
	}
	runVariants(b, func(b *testing.B, dial dialEcho) {
		size, goroutineCount, before := getLiveSize(), runtime.NumGoroutine(), getResourceUsage(b)
		var pending sync.WaitGroup
		for b.Loop() {
			pending.Add(1)
			dial(pending.Done)(benchmarkLine)
			pending.Wait()
		}
		count := float64(b.N)
		b.ReportMetric(float64((getResourceUsage(b).cpuTime-before.cpuTime).Microseconds())/count, "cpu-µs/link")
		b.ReportMetric((getLiveSize()-size)/count/1024, "KiB/link")
		b.ReportMetric(float64(runtime.NumGoroutine()-goroutineCount)/count, "goroutines/link")
	})
}
