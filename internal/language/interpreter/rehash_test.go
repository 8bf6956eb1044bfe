package interpreter

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// isRehashing reports whether some goroutine is inside the interpreter's rehash of a dict or set.
func isRehashing() bool {
	stacks := make([]byte, 1<<20)
	return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("starlark.(*hashtable).grow"))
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
	knownbug.AllowFailure(t, "K24", true, isObserved)
}
