package interpreter

import (
	"runtime/debug"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/limits"
	"allstop/test/harness"
)

const runawayPrelude = `
def recurse(n): return recurse(n + 1)
def recurse_through_builtin(n): return sorted([n], key = recurse_through_builtin)
def nest(wrap, depth = 5000):
    v = ()
    for _ in range(depth): v = wrap(v)
    return v
def make_deep_tuple(): return nest(lambda v: (v,))
def make_exponential_tuple(): return nest(lambda v: (v, v, "a" * 10000), 100)
def make_struct_cycle():
    v = []
    v.append(struct(parent = v))
    return v
def main():
    `

func TestRunawayThreadFails(t *testing.T) {
	const tooDeep, tooLarge = "nested deeper than the limit", "limit of 268435456"
	for statement, expected := range map[string]string{
		"recurse(0)":                                               "exceeds the limit of 10000 frames",
		"recurse_through_builtin(0)":                               "exceeds the limit of 10000 frames",
		"json.decode('[' * 10000000)":                              tooDeep,
		"json.decode('[' * 10000000, None)":                        tooDeep,
		"json.indent('[' * 5000)":                                  tooDeep,
		"json.encode(make_deep_tuple())":                           tooDeep,
		"repr(make_deep_tuple())":                                  tooDeep,
		"str(make_deep_tuple())":                                   tooDeep,
		"print(make_deep_tuple())":                                 tooDeep,
		"'%s' % make_struct_cycle()":                               tooDeep,
		"'{}'.format(make_struct_cycle())":                         tooDeep,
		"getattr('{a}', 'format')(a = make_struct_cycle())":        tooDeep,
		"make_deep_tuple() == make_deep_tuple()":                   tooDeep,
		"{make_deep_tuple(): 1}":                                   tooDeep,
		"{}[make_deep_tuple()]":                                    tooDeep,
		"{}[make_deep_tuple()] = 1":                                tooDeep,
		"{}.get(make_deep_tuple())":                                tooDeep,
		"make_deep_tuple() in set()":                               tooDeep,
		"set([make_deep_tuple()])":                                 tooDeep,
		"dict([[make_deep_tuple(), 1]])":                           tooDeep,
		"set().union([make_deep_tuple()])":                         tooDeep,
		"return make_deep_tuple()":                                 tooDeep,
		"return make_struct_cycle()":                               tooDeep,
		"{make_exponential_tuple(): 1}":                            tooLarge,
		"make_exponential_tuple() < make_exponential_tuple()":      tooLarge,
		"[].index(make_exponential_tuple())":                       tooLarge,
		"max([make_exponential_tuple()] * 2)":                      tooLarge,
		"sorted([1, 2], key = lambda _: make_exponential_tuple())": tooLarge,
		"'a' * (1 << 29)":                                          tooLarge,
		"(1 << 29) * [0]":                                          tooLarge,
		"v = [0]; v *= 1 << 29":                                    tooLarge,
		"v = []; v += range(1 << 40)":                              tooLarge,
		"list(range(1 << 40))":                                     tooLarge,
		"set(range(1 << 40))":                                      tooLarge,
		"sorted(range(1 << 40))":                                   tooLarge,
		"enumerate(range(1 << 40))":                                tooLarge,
		"zip(range(1 << 40), range(1 << 40))":                      tooLarge,
		"max(*range(1 << 40))":                                     tooLarge,
		"json.encode(range(1 << 40))":                              tooLarge,
		"json.encode_indent([0] * 1000, indent = ' ' * 1000000)":   tooLarge,
		"('a' * 100000).replace('a', 'b' * 100000)":                tooLarge,
		"('a' * 1000000).join([''] * 1000 + [0])":                  tooLarge,
		"('{0}' * 100000).format('a' * 100000)":                    tooLarge,
		"('%(a)s' * 100000) % {'a': 'a' * 100000}":                 tooLarge,
		"(',' * 20000000).split(',')":                              tooLarge,
		"nest(lambda v: (v or 3) * (v or 3))":                      "bits, which exceeds the limit",
		"json.decode('9' * 1000000)":                               "more than the limit of 262144 digits",
		"'a' * 1000000 + 'b' in ['a' * 1000001] * 100000":          "the search may compare",
		"('é' * 1000000).strip('è' * 1000000 + 'é')":               "the search may compare",
		"'a'.startswith(('a' * 1000000,) * 100000)":                tooLarge,
		"int('9' * 1000000)":                                       "digits, which exceeds the limit",
	} {
		require.Contains(t, newFixture(t, runawayPrelude+statement).thread.RunEntry().Error, expected, statement)
	}
}

func isRaceDetectorEnabled() bool {
	info, found := debug.ReadBuildInfo()
	return found && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func TestThreadMemoryIsBounded(t *testing.T) {
	harness.SkipUnlessLong(t)
	if isRaceDetectorEnabled() {
		t.Skip("allocates more than 1 GiB, on one goroutine")
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(2 * limits.ThreadMemory))
	const block = "block = 'a' * (8 << 20)\n    "
	for statement, expected := range map[string]string{
		"nest(lambda v: (v or 'a') + (v or 'a'))":                                               "limit of 268435456",
		block + "def grow(): return [block + 'b', grow()]\n    grow()":                          "its process holds more than",
		"n = nest(lambda v: (v or 3) * (v or 3), 19)\n    v = []\n    while True: v.append(-n)": "the thread holds at least",
		block + "v = []\n    while True: v.append(block + 'b')":                                 "the thread holds at least",
		block + "[[block + 'b' for _ in [0]] for _ in range(1 << 40)]":                          "the thread holds at least",
	} {
		debug.FreeOSMemory()
		require.Contains(t, newFixture(t, runawayPrelude+statement).thread.RunEntry().Error, expected, statement)
	}
}
