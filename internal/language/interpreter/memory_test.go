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
