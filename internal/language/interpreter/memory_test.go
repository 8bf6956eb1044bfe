package interpreter

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/guard"
	"allstop/test/harness"
)

// measureThread returns what a heap scan charges to the thread of f.
func (f *fixture) measureThread() int {
	scan, _ := f.program.NewHeapScan(limits.ThreadMemory)
	heldSize, _ := scan.MeasureThread(f.thread)
	return heldSize
}

func TestPartsOfValuesAreFreeOrCharged(t *testing.T) {
	for _, expression := range []string{
		`text[:4]`, `text[-4:]`, `text[:5000]`, `text[0]`, `text.elems()`, `list(text.codepoints())[0]`, `bytes(text)[:4]`, `(1, text)[:1]`,
		`text.split(",")[0]`, `text.partition(",")[0]`, `text.rstrip("b")`, `json.decode('["a", "%s"]' % text)[0]`, `read_artifact(get_source("a"))[0]`,
	} {
		f := newFixture(t, `
def take_part(text): return `+expression+`
def main():
    parts = [take_part("a," + "b" * 200000) for _ in range(100)]
    sleep_ms(1)`)
		runtime.GC()
		initialSize, grownSize, chargedSize := guard.GetLiveSize(), 0, 0
		f.onCall = func(request *pb.Request) *pb.Outcome {
			if request.GetReadArtifact() != nil {
				return &pb.Outcome{Content: make([]byte, 200000)}
			}
			runtime.GC()
			grownSize, chargedSize = guard.GetLiveSize()-initialSize, f.measureThread()
			return &pb.Outcome{}
		}
		f.runToResult()
		require.InDelta(t, grownSize, chargedSize, 5<<20, expression)
	}
}

// Each statement makes a thread hold, or create and drop, at least 15 MB before it calls sleep_ms.
func TestChargeOfAThreadMatchesItsLiveHeap(t *testing.T) {
	const prelude = `
def create_texts(): return ["a" * 500 + str(index) for index in range(40000)]
def clear_all(container):
    container.clear()
    return container
def pop_all(container):
    for _ in range(len(container)): container.pop()
    return container
def sleep_once(index): return index == 0 and sleep_ms(1) or 0
def main():
    `
	for _, statement := range []string{
		`kept = clear_all([0] * 1000000)`,
		`kept = clear_all({index: 0 for index in range(150000)})`,
		`kept = pop_all(set(range(150000)))`,
		`kept = pop_all(create_texts())`,
		`kept = (lambda: tuple(create_texts())[20000:20300])()`,
		`kept = (lambda: enumerate(create_texts())[0])()`,
		`kept = (lambda: zip(create_texts())[0])()`,
		`kept = (lambda: {0: 0, 1: create_texts()}.items()[0])()`,
		`kept = [text.elems() for text in create_texts()]`,
		`kept = [text[0] for text in create_texts()]`,
		`kept = [bytes(text)[len(text) - 1] for text in create_texts()]`,
		`kept = [zip(text.elems(), [0]) for text in create_texts()]`,
		`kept = [zip(text.codepoints(), [0]) for text in create_texts()]`,
		`kept = [json.decode('["a", "%s"]' % text)[0] for text in create_texts()]`,
		`for _ in create_texts(): pass`,
		`kept = [get_source("a") for _ in range(100000)]`,
		`kept = [range(index) for index in range(400000)]`,
		`kept = [index + (1 << 40) for index in range(400000)]`,
		`kept = [LIST.append for LIST in [[]] for _ in range(300000)]`,
		`for _ in create_texts(): return [1, 2, 3, 4, 5, 6, sleep_ms(1)]`,
		`[[1, 2, 3, 4, 5, 6, sleep_once(index)] for index, _ in enumerate(create_texts())]`,
		`(lambda: [[1, 2, 3, 4, 5, 6, sleep_once(index)] for index, _ in enumerate(create_texts())])()`,
		`([0] * 1000000)[len([1, 2, 3, 4, 5, 6, sleep_ms(1)]):]`,
		`sorted(range(300000), key = sleep_once)`,
		`{index: sleep_once(149999 - index) for index in range(150000)}`,
	} {
		t.Run(statement, func(t *testing.T) {
			f := newFixture(t, prelude+statement+"\n    sleep_ms(1)")
			initialSize, grownSize, chargedSize := guard.MeasureLiveSize(), 0, 0
			f.onCall = func(*pb.Request) *pb.Outcome {
				if len(f.requests) == 1 {
					grownSize, chargedSize = guard.MeasureLiveSize()-initialSize, f.measureThread()
				}
				return &pb.Outcome{}
			}
			f.runToResult()
			require.InDelta(t, grownSize, chargedSize, float64(max(grownSize/4, 5<<20)))
		})
	}
}

func TestBlockedThreadIsNotChargedForItsGarbage(t *testing.T) {
	f := newFixture(t, `def main(): sleep_ms(len([len("a" * 1000000) for _ in range(10)]))`)
	f.onCall = func(*pb.Request) *pb.Outcome {
		scan, _ := f.program.NewHeapScan(limits.ThreadMemory)
		_, allocatedSize := scan.MeasureThread(f.thread)
		require.Zero(t, allocatedSize)
		return &pb.Outcome{}
	}
	f.runToResult()
}

// Dumps store step counts. The expected count is that of the code before loops had a hook.
func TestProgramOfAnEarlierReleaseKeepsItsStepCounts(t *testing.T) {
	f := newFixture(t, `
def main():
    for index in range(3000):
        for text in ["a" * (index % 100), "b"]:
            (lambda: {key: [text + other for other in (key, "c")] for key in ["d"]})()`)
	var err error
	f.compiled.HasLoopHooks, f.compiled.HasIndexHooks = false, false
	f.program, err = LoadProgram(t.Context(), f.compiled, fakeWorkspace{})
	require.NoError(t, err)
	f.resetThread(f.program.GetMainEntry())
	f.runToResult()
	require.EqualValues(t, 756632, f.thread.meter.GetStepCount())
}

func TestUnfinishedTextsAreChargedOrAnnounced(t *testing.T) {
	const textSize = 20 << 20
	for _, expression := range []string{`"".join(LINES)`, `repr(LINES)`, `json.encode(LINES)`, `"%r" % LINES`, `"{a}".format(a = LINES)`} {
		f := newFixture(t, "LINES = ['x' * (1 << 16)] * 320\ndef main(): return len("+expression+")")
		largestSize := 0
		f.onYield = func() { largestSize = max(largestSize, f.thread.GetAnnouncedSize(), f.measureThread()) }
		f.program.SetStopRequested(true)
		f.runToResult()
		require.Greater(t, largestSize, textSize/2, expression)
	}
}

func TestOnlyTextsBeyondTheLimitAreRefused(t *testing.T) {
	for expression, expected := range map[string]string{
		`("{name}\n" * 3000 + "{body}").format(name = "a", body = "b" * 100000)`:     "106000",
		`("{0}\n" * 3000 + "{1!r}{{}}").format("a", "b" * 100000)`:                   "106004",
		`("%(name)s\n" * 3000 + "%(body)s%%") % dict(name = 1, body = "b" * 100000)`: "106001",
		`("\n" * 17000000).split("\n", 1)`:                                           "2",
	} {
		require.Equal(t, expected, newFixture(t, "def main(): return len("+expression+")").runToResult(), expression)
	}
	harness.SkipUnlessLong(t)
	for _, expression := range []string{`json.encode(CONTROLS)`, `"%r" % (CONTROLS,)`, `"{}".format(CONTROLS)`, `("%(a)f" * 1000000) % dict(a = 1e308)`} {
		f := newFixture(t, "CONTROLS = [chr(0) * 1000000] * 70\ndef main(): return len("+expression+")")
		require.Contains(t, f.thread.RunEntry().Error, "limit of 268435456", expression)
	}
}

func TestReplayIgnoresTheMemoryLimitOfAThread(t *testing.T) {
	harness.SkipUnlessLong(t)
	if isRaceDetectorEnabled() {
		t.Skip("allocates more than 1 GiB, on one goroutine")
	}
	defer debug.FreeOSMemory()
	f := newFixture(t, "def main(): return len([str(index % 10) * (8 << 20) for index in range(170)])")
	f.isReplaying = true
	require.Equal(t, "170", f.runToResult())
}

// The expected count is that of 482894e7, whose programs have hooks for loops but none for subscripts.
func TestProgramWithOnlyLoopHooksKeepsItsStepCounts(t *testing.T) {
	f := newFixture(t, `def main(): return [(lambda: "abc"[index % 3])() + "abc"[1] for index in range(100)]`)
	stored := &pb.Program{MainFile: f.compiled.MainFile, Modules: f.compiled.Modules, Functions: f.compiled.Functions, HasLoopHooks: true}
	var err error
	f.program, err = LoadProgram(t.Context(), stored, fakeWorkspace{})
	require.NoError(t, err)
	f.resetThread(f.program.GetMainEntry())
	f.runToResult()
	require.EqualValues(t, 4268, f.thread.meter.GetStepCount())
}
