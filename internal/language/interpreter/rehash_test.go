package interpreter

import (
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// isRehashing reports whether a goroutine that the calling one has started is inside the interpreter's rehash of a dict or set.
func isRehashing() bool {
	buffer := make([]byte, 1<<20)
	stacks := strings.Split(string(buffer[:runtime.Stack(buffer, true)]), "\n\n")
	callerID := strings.Fields(stacks[0])[1]
	return slices.ContainsFunc(stacks, func(stack string) bool {
		return strings.Contains(stack, "starlark.(*hashtable).grow") && strings.Contains(stack, " in goroutine "+callerID+"\n")
	})
}

func TestThreadReachesSafePointsDuringARehash(t *testing.T) {
	harness.SkipUnlessLong(t)
	for name, statement := range map[string]string{
		"assignment":    "for key in keys: table[key] = 0",
		"setdefault":    "for key in keys: table.setdefault(key)",
		"comprehension": "{key: 0 for key in keys}",
		"update":        "for key in keys: table.update([(key, 0)])",
		"add":           "table = set()\n    for key in keys: table.add(key)",
		"constructor":   "set(keys)",
		"union":         "set().union(keys)",
	} {
		t.Run(name, func(t *testing.T) {
			// Hashing a key takes long, so the last rehash spans many polls.
			f := newFixture(t, "def main():\n    prefix, table = (0,) * 200, {}\n    keys = [(prefix, index) for index in range(110000)]\n    "+statement)
			isObserved := false
			f.onYield = func() {
				if isObserved = isRehashing(); isObserved {
					f.thread.AbortExecution()
				}
			}
			f.thread.RunEntry()
			f.thread.meter.WaitForOperation()
			require.True(t, isObserved)
		})
	}
}

func TestAbortEndsTheInsertionOfCollidingKeys(t *testing.T) {
	f := newFixture(t, "def main(): set(range(0, 4000000 << 32, 1 << 32))")
	f.onYield = func() {
		if isRehashing() {
			f.thread.AbortExecution()
		}
	}
	require.True(t, f.thread.RunEntry().Aborted)
	require.Eventually(t, func() bool {
		f.thread.meter.WaitForOperation()
		return true
	}, time.Minute, time.Millisecond)
}

func TestThreadReachesSafePointsWhileABuiltinInsertsKeywords(t *testing.T) {
	for _, call := range []string{"dict(**table)", "dict([], **table)", "{}.update(**table)"} {
		t.Run(call, func(t *testing.T) {
			// The call repeats until one poll coincides with a rehash.
			f := newFixture(t, "def main():\n    table = {str(index): 0 for index in range(110000)}\n    sleep_ms(1)\n    for _ in range(100): "+call)
			isObserved := false
			f.onYield = func() {
				if len(f.requests) > 0 && isRehashing() {
					isObserved = true
					f.thread.AbortExecution()
				}
			}
			f.thread.RunEntry()
			f.thread.meter.WaitForOperation()
			require.True(t, isObserved)
		})
	}
}

func TestThreadReachesSafePointsDuringARehashOfKeywordArguments(t *testing.T) {
	f := newFixture(t, "def count(**table): return len(table)\ndef main():\n    table = {str(index): 0 for index in range(110000)}\n    sleep_ms(1)\n    return count(**table)")
	isObserved := false
	f.onYield = func() { isObserved = isObserved || len(f.requests) > 0 && isRehashing() }
	require.Equal(t, "110000", f.runToResult())
	knownbug.ExpectFailure(t, "K24", true, isObserved)
}

func TestThreadReachesSafePointsWhileABuiltinHashesAnIterableOfUnknownLength(t *testing.T) {
	for _, call := range []string{
		"set(text.codepoints())", "set().update(text.codepoint_ords())", "table.union(b'a'.elems())", "table.difference('a'.codepoints())",
		"set((text * 40).codepoint_ords())", // The argument has more elements than a set may have.
	} {
		t.Run(call, func(t *testing.T) {
			// The call repeats until one poll coincides with a rehash.
			f := newFixture(t, "def main():\n    table = set([chr(0x10000 + index) for index in range(110000)])\n    text = ''.join(table)\n    sleep_ms(1)\n    for _ in range(1000): "+call)
			isObserved := false
			f.onYield = func() {
				if len(f.requests) > 0 && isRehashing() {
					isObserved = true
					f.thread.AbortExecution()
				}
			}
			exit := f.thread.RunEntry()
			f.thread.meter.WaitForOperation()
			require.True(t, isObserved, exit.Error)
		})
	}
}

// A range that is longer than any list is not checked in advance, so difference copies the set on the thread's goroutine.
func TestThreadReachesSafePointsDuringARehashWithAHugeRange(t *testing.T) {
	f := newFixture(t, "def main():\n    table = set(range(110000))\n    sleep_ms(1)\n    table.difference(range(1 << 40))")
	isObserved := false
	f.onYield = func() {
		isObserved = isObserved || len(f.requests) > 0 && isRehashing()
		// The iteration over the range follows the copy.
		if isObserved || strings.Contains(string(debug.Stack()), "starlark.(*Set).Difference") {
			f.thread.AbortExecution()
		}
	}
	require.True(t, f.thread.RunEntry().Aborted)
	knownbug.ExpectFailure(t, "K24", true, isObserved)
}

// The interpreter's append copies the list in one memmove. The heap profile records every allocation that far exceeds its sampling interval.
func TestInterpreterDoesNotCopyALongComprehensionInOneInstruction(t *testing.T) {
	f := newFixture(t, "def main(): return len([0 for _ in range(2000000)])")
	require.Equal(t, "2000000", f.runToResult())
	runtime.GC()
	recordCount, _ := runtime.MemProfile(nil, true)
	records := make([]runtime.MemProfileRecord, recordCount+1000)
	recordCount, isComplete := runtime.MemProfile(records, true)
	require.True(t, isComplete)
	hasLongCopy := slices.ContainsFunc(records[:recordCount], func(record runtime.MemProfileRecord) bool {
		frames := runtime.CallersFrames(record.Stack())
		frame, _ := frames.Next()
		for strings.HasPrefix(frame.Function, "runtime.") {
			frame, _ = frames.Next()
		}
		return frame.Function == "go.starlark.net/starlark.(*Function).CallInternal" && record.AllocBytes > record.AllocObjects*(16<<20)
	})
	knownbug.ExpectFailure(t, "K24", false, hasLongCopy)
}

func TestQueryIsAnsweredDuringALongOperation(t *testing.T) {
	f := newFixture(t, "def main():\n    prefix = (0,) * 200\n    keys = [(prefix, index) for index in range(60000)]\n    for _ in range(1000): set(keys)")
	isAnsweredDuringRehash := false
	f.onYield = func() {
		if isRehashing() {
			f.thread.AnswerQuery(&pb.Query{})
			isAnsweredDuringRehash = isRehashing()
			f.thread.AbortExecution()
		}
	}
	require.True(t, f.thread.RunEntry().Aborted)
	knownbug.ExpectFailure(t, "threads-23", true, isAnsweredDuringRehash)
}
