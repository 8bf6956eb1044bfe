//go:build linux

package security_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// limitPrelude holds the functions that the statements of runStatement call.
const limitPrelude = `
MIB = 1024 * 1024

def return_value(value):
    return value

def wait_for_message():
    receive_message()

def nest_lists(depth):
    value = []
    for _ in range(depth - 1):
        value = [value]
    return value

def recurse(depth):
    return recurse(depth - 1) if depth else 0

def write_sparse_file(size):
    return run_command(["truncate", "-s", str(size), "file"], outputs = ["file"]).outputs["file"]

def write_log(size):
    for _ in range(size // 60000):
        print("x" * 60000)

def main():
    me = get_current_thread()
`

func (p *pool) runStatement(statement string) harness.Result {
	return p.RunAllstop("run", harness.WriteProgram(p.t, limitPrelude+"    "+statement+"\n"), "--json")
}

func TestLimits(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	for _, limit := range []struct {
		name string
		// accepted is within the limit, and refused fails with a message that matches pattern.
		accepted, refused, pattern string
	}{
		{"message size", "send_message(me, 'x' * (16 * MIB - 16))", "send_message(me, 'x' * 17000000)", `170000\d\d bytes.*limit of 16777216`},
		{"argument size", "spawn_thread(nest_lists, 1)", "spawn_thread(return_value, 'x' * 17000000)", `170000\d\d bytes.*limit of 16777216`},
		{"result size", "return 'x' * MIB", "return 'x' * 17000000", `170000\d\d bytes.*limit of 16777216`},
		{"nesting across threads", "send_message(me, nest_lists(200))", "send_message(me, nest_lists(201))", "deeper than the limit of 200"},
		{"nesting within a thread", "str(nest_lists(1000))", "str(nest_lists(1001))", "deeper than the limit of 1000"},
		{"call depth", "recurse(9990)", "recurse(10000)", "limit of 10000 frames"},
		{"value size", "'x' * (64 * MIB)", "'x' * 300000000", `300000\d\d\d bytes.*limit of 268435456`},
		{"thread name", "spawn_thread(nest_lists, 1, name = 'x' * 8192)", "spawn_thread(nest_lists, 1, name = 'x' * 8193)", "8193 bytes.*limit of 8192"},
		{"command request", "run_command(['true'] + ['x' * 100] * 5000)", "run_command(['true', 'x' * 17000000])", `170000\d\d bytes.*limit of 16777216`},
		{"one command argument", "run_command(['true', 'x' * 131071])", "run_command(['true', 'x' * 3000000])", `3000000 bytes.*limit is \d+`},
		{"all command arguments", "pass", "run_command(['true'] + ['x' * 100000] * 70)", `take 700\d+ bytes.*limit is \d+`},
		{"write_artifact", "write_artifact('x' * (64 * MIB))", "write_artifact('x' * (64 * MIB + 1))", "67108865 bytes.*limit of 67108864"},
		{"read_artifact", "read_artifact(write_sparse_file(64 * MIB))", "read_artifact(write_sparse_file(64 * MIB + 1))", "67108865 bytes.*limit of 67108864"},
		{"artifact size", "pass", "write_sparse_file(16 * 1024 * MIB + 1)", "17179869185 bytes.*limit of 17179869184"},
		{"thread log", "write_log(MIB)", "write_log(65 * MIB)", `would have 671\d+ bytes; the limit is 67108864`},
	} {
		p.runSubtest(limit.name, func(t *testing.T, p *pool) {
			p.runStatement(limit.accepted).RequireSuccess(t)
			requireRefusal(t, p.runStatement(limit.refused), exitBuildFailed, limit.pattern)
		})
	}

	p.runSubtest("a log line and a command's output are truncated with a notice", func(t *testing.T, p *pool) {
		result := p.runStatement(`print("x" * 70000); return run_command(["seq", "1000000"]).stdout`)
		require.Regexp(t, `x{100}.*truncated.*65536`, result.Stderr)
		require.NotContains(t, result.Stderr, strings.Repeat("x", 65536))
		stdout := getResult[string](t, result)
		require.LessOrEqual(t, len(stdout), 4<<20)
		require.True(t, strings.HasPrefix(stdout, "1\n2\n") && strings.HasSuffix(stdout, "\n1000000\n") && strings.Contains(stdout, "4194304"))
	})

	p.runSubtest("program and workspace size", func(t *testing.T, p *pool) {
		const main = "def main(): pass\n"
		requireRefusal(t, p.RunAllstop("run", harness.WriteProgram(t, main+strings.Repeat("#", 5_000_000-len(main)))), exitUsage, "5000000 bytes.*limit of 4194304")

		files := map[string]string{"build.star": main}
		for index := range 5 {
			files[fmt.Sprint(index, ".star")] = "x = 0\n" + strings.Repeat("#", 4_000_000)
			files["build.star"] += fmt.Sprintf("load('%d.star', x%[1]d = 'x')\n", index)
		}
		requireRefusal(t, p.RunAllstop("run", filepath.Join(writeFiles(t, files), "build.star")), exitUsage, `2000\d{4} bytes.*limit is 16777216`)

		workspace := writeFiles(t, map[string]string{"build.star": main, "sparse": ""})
		require.NoError(t, os.Truncate(filepath.Join(workspace, "sparse"), 20_000_000_000))
		requireRefusal(t, p.RunAllstop("run", filepath.Join(workspace, "build.star")), exitUsage, `"sparse".*200000000\d\d bytes, the limit is 17179869184`)
	})
}

// Reaching these limits takes about 35 s on three cores, and several GB of memory.
func TestLimitsOfWholeBuild(t *testing.T) {
	skipUnlessLarge(t)
	p := startPool(t)
	requireRefusal(t, p.runStatement("[join_thread(spawn_thread(write_log, 60 * MIB)) for _ in range(5)]"), exitBuildFailed, `has 26\d+ bytes; the limit is 268435456`)
	requireRefusal(t, p.runStatement("while True: spawn_thread(wait_for_message)"), exitBuildFailed, `spawn_thread: the build has 5\d+ threads.*limit is 500000`)
}

func TestControllersDoNotHoldLargeResults(t *testing.T) {
	t.Parallel()
	const resultSize = 12 << 20
	p := startPool(t)
	succeeded := p.SubmitProgram(fmt.Sprintf("def main(): return {'text': 'x' * %d, 'file': write_artifact('content')}", resultSize))
	failed := p.SubmitProgram("def main(): fail('x' * 50000 + 'end')")
	p.WaitForBuild(succeeded)
	p.WaitForBuild(failed)
	p.StopMembers()
	paths, err := filepath.Glob(filepath.Join(p.GetMember("controller-0").DataDirectory, "*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.False(t, strings.Contains(harness.ReadFile(t, path), strings.Repeat("x", 10000)), "%s holds an outcome", path)
	}

	p.StartMembers()
	p.KillMember("node-0")
	outputDirectory := t.TempDir()
	result := p.RunAllstop("wait", succeeded, "--json", "--output-directory", outputDirectory)
	require.True(t, getResult[struct{ Text string }](t, result).Text == strings.Repeat("x", resultSize))
	require.Equal(t, "content", harness.ReadFile(t, filepath.Join(outputDirectory, "file")))
	require.Len(t, getResult[struct{ Text string }](t, p.RunAllstop("kill", succeeded, "--json")).Text, resultSize)
	requireRefusal(t, p.RunAllstop("wait", failed), exitBuildFailed, "xend")
}
