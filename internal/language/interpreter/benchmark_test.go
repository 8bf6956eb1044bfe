package interpreter

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.starlark.net/starlark"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/source"
)

// Each workload has 10,000 iterations of line 5.
var workloads = map[string]string{
	"arithmetic": "total = (total + index * 3) % 1000",
	"calls":      "total = identity(index)",
	"paths":      `table["src/%d.c" % index] = ["cc", "-c", "-o", str(index) + ".o"] + ["-D" + name.upper() for name in ("a", "b")]`,
}

func newWorkload(statement string) string {
	return "def identity(x): return x\ndef main():\n    total, table, me = 0, {}, None\n    for index in range(10000):\n        " + statement
}

func reportIterationTime(b *testing.B) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/10000, "ns/iteration")
}

func runRepeatedly(b *testing.B, f *fixture) {
	for b.Loop() {
		f.requests = f.requests[:0]
		f.resetThread(f.program.GetMainEntry())
		require.Empty(b, f.thread.RunEntry().Error)
	}
	reportIterationTime(b)
}

func BenchmarkInstrumentation(b *testing.B) {
	for name, statement := range workloads {
		text := newWorkload(statement)
		b.Run(name+"/plain", func(b *testing.B) {
			globals, err := starlark.ExecFileOptions(source.Options, new(starlark.Thread), "build.star", text, nil)
			require.NoError(b, err)
			for b.Loop() {
				_, err := starlark.Call(new(starlark.Thread), globals["main"], nil, nil)
				require.NoError(b, err)
			}
			reportIterationTime(b)
		})
		b.Run(name+"/instrumented", func(b *testing.B) { runRepeatedly(b, newFixture(b, text)) })
		b.Run(name+"/false_condition", func(b *testing.B) {
			f := newFixture(b, text)
			f.setBreakpoints(&pb.Breakpoint{Line: 5, Condition: "index == -1"})
			runRepeatedly(b, f)
		})
	}
}

func BenchmarkHostCall(b *testing.B) {
	for name, statement := range map[string]string{
		"get_time_ms":     "get_time_ms()",
		"send_message":    `send_message(get_current_thread(), ("compiled", index))`,
		"receive_message": "receive_message()",
	} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b, newWorkload(statement))
			outcome := &pb.Outcome{Value: newFixture(b, `def main(): return "compiled", 7`).thread.RunEntry().Value}
			f.onCall = func(*pb.Request) *pb.Outcome { return outcome }
			runRepeatedly(b, f)
		})
	}
}

// blockingHost blocks every call until release is closed.
type blockingHost struct {
	fixture
	blocked sync.WaitGroup
	release chan struct{}
}

func (h *blockingHost) CallBuiltin(*pb.Request) *pb.Outcome {
	h.blocked.Done()
	<-h.release
	return nil
}

func measureMemory() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc + statistics.StackInuse
}

// BenchmarkBlockedThreads captures the frames of 4,000 threads that are blocked three calls deep.
func BenchmarkBlockedThreads(b *testing.B) {
	program := newFixture(b, "def wait(): return receive_message()\ndef work(path): return wait()\ndef main(): work('src/%d.c' % 1)").program
	host := &blockingHost{release: make(chan struct{})}
	var running sync.WaitGroup
	threads := make([]*Thread, 4000)
	initialMemory := measureMemory()
	for index := range threads {
		threads[index] = program.NewThread(&pb.ThreadRef{Id: 1}, program.GetMainEntry(), host)
		host.blocked.Add(1)
		running.Go(func() { threads[index].RunEntry() })
	}
	host.blocked.Wait()
	threadMemory := float64(measureMemory()-initialMemory) / float64(len(threads))
	var frames []uint32
	for b.Loop() {
		for _, thread := range threads {
			frames = thread.AppendFrames(frames[:0])
		}
	}
	b.ReportMetric(threadMemory, "B/thread")
	close(host.release)
	running.Wait()
}

// BenchmarkSafePoints reports the intervals between yields while a stop is requested.
func BenchmarkSafePoints(b *testing.B) {
	for name, expression := range map[string]string{
		"comprehension": "[x * x for x in data]",
		"sorted":        "sorted(data)",
		"set":           "set(data)",
		"dict":          "{x: 0 for x in data}",
		"repr":          "repr(data)",
		"json_encode":   "json.encode(data)",
		"json_decode":   "json.decode(text)",
		"upper":         "('é' * (32 << 20)).upper()",
		"repeat":        "'a' * (255 << 20)",
	} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b, "data = [x * 7919 % 1000003 for x in range(1000000)]\ntext = json.encode(data)\ndef main():\n    "+expression+"\n    pass")
			f.program.SetStopRequested(true)
			var intervals []time.Duration
			var previous time.Time
			f.onYield = func() {
				intervals = append(intervals, time.Since(previous))
				previous = time.Now()
			}
			for b.Loop() {
				f.resetThread(f.program.GetMainEntry())
				previous = time.Now()
				f.runToResult()
			}
			slices.Sort(intervals)
			b.ReportMetric(float64(intervals[len(intervals)/2].Microseconds()), "median_µs")
			b.ReportMetric(float64(intervals[len(intervals)-1].Microseconds()), "maximum_µs")
		})
	}
}
