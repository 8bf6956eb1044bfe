//go:build linux

package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestSummaryShowsEachIndependentFailureOnce(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	const program = `
def compile_unit(name):
    fail("cannot compile " + name)

def link(unit):
    return join_thread(unit)

def main():
    units = [spawn_thread(compile_unit, name) for name in get_param("units").split(",")]
    links = [spawn_thread(link, unit) for unit in units for _ in range(80)]
    if get_param("collects", True):
        errors = [join_thread(thread, check = False).error for thread in links]
        if get_param("quotes", False):
            fail(errors[0])
        join_thread(links[0])
`
	for range 3 {
		for _, param := range []string{"collects=true", "collects=false", "quotes=true"} {
			text := cluster.RunProgram(program, "units=a.c,b.c,c.c", param).Error
			for _, name := range []string{"a.c", "b.c", "c.c"} {
				require.Equal(t, 1, strings.Count(text, "cannot compile "+name), text)
			}
			require.Equal(t, param != "collects=false", strings.Contains(text, "\n2 other threads failed:"), text)

			text = cluster.RunProgram(program, "units=a.c", param).Error
			require.Equal(t, 1, strings.Count(text, "cannot compile"), text)
			require.NotContains(t, text, "other thread")
		}
	}
}

func TestFailureAtTheEndOfALongChainOfJoinsKeepsItsCause(t *testing.T) {
	t.Parallel()
	text := harness.StartCluster(t, 3, "--controllers", "1").RunProgram(`
def compile_unit():
    fail("cannot compile\nsecond line")

def link(dependency):
    join_thread(dependency)

def main():
    thread = spawn_thread(compile_unit)
    for _ in range(1500):
        thread = spawn_thread(link, thread, labels = {"os": "windows"})
    join_thread(thread)
`).Error
	require.Equal(t, 1, strings.Count(text, "cannot compile"), text)
	require.Regexp(t, `^thread 1 \(main\) on \S+ failed: join_thread: \.{3} thread \d+ .*\nsecond line\n +at compile_unit .*(\n +at link .*){8}\n  at main `, text)
	require.Contains(t, text, "1492 further threads only passed on a failure above")
}
