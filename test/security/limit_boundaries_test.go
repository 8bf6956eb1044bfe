//go:build linux

package security_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/test/harness"
)

// bystanderProgram exchanges numbered messages with a thread on each node, and logs each round, until it is killed.
const bystanderProgram = `
def echo_messages(parent):
    while True:
        send_message(parent, receive_message())

def main():
    workers, index = [spawn_thread(echo_messages, get_current_thread(), labels = {"os": name}) for name in ["linux"] * 4 + ["windows"]], 0
    while True:
        [send_message(worker, index) for worker in workers]
        if [receive_message() for _ in workers] != [index] * len(workers):
            fail("wrong message in round", index)
        print("round", index)
        index += 1
        sleep_ms(200)
`

// startBystander returns a function which requires that another build, with threads on all nodes, still makes progress.
func (p *pool) startBystander() (requireProgress func(p *pool)) {
	build := p.SubmitProgram(bystanderProgram)
	p.WaitForLog(build, "round")
	return func(p *pool) {
		roundCount := strings.Count(p.WaitForLog(build, "round"), "round")
		p.WaitForLog(build, fmt.Sprint("round ", roundCount))
	}
}

// boundary is a limit of docs/limits.md that a build reaches by itself.
type boundary struct {
	name string
	// source follows limitPrelude, and so begins inside main. N is defined as each of the two values.
	source            string
	accepted, refused int
	// pattern matches the refusal.
	pattern string
}

const emptyTreeCall = `run_in_tree(["sh", "-c", %q %% N], get_source("tree"), "/project")`

var quickBoundaries = []boundary{
	{"ValueSize of arguments", "join_thread(spawn_thread(get_size, 'x' * N))\ndef get_size(text): return len(text)", 16<<20 - 200, 16<<20 + 1, "limit of 16777216"},
	{"ValueSize of a result", "join_thread(spawn_thread(create_text, N))\ndef create_text(size): return 'x' * size", 16<<20 - 64, 16<<20 + 1, "limit of 16777216"},
	{"SearchSize", "text = 'x' * MIB\n    return 'y' + text[1:] in [text] * N", 4090, 4097, `may compare 429\d+ bytes.*limit of 4294967296`},
	{"IntegerBits", "v = 1\n    for _ in range(N // 500):\n        v *= 1 << 500", 1<<20 - 500, 1<<20 + 500, `about 104\d+ bits.*limit of 1048576`},
}

var largeBoundaries = []boundary{
	{"ObjectSize of a string", "len('x' * N)", 256 << 20, 256<<20 + 1, `268435457 bytes.*limit of 268435456`},
	{"ObjectSize of a list", "len([0] * N)", 16_000_000, 16<<20 + 1, "limit of 268435456"},
	{"ObjectSize of a set", "len(set(range(N)))", 4_000_000, 4<<20 + 1, "limit of 268435456"},
	{"ObjectSize of a dict", "d = {}\n    for key in range(N):\n        d[key] = 0", 4_000_000, 4<<20 + 1, "limit of 268435456"},
	{"ObjectSize of a dict comprehension", "len({key: 0 for key in range(N)})", 8_000_000, 8<<20 + 1, "limit of 268435456"},
	{"ThreadMemory", "v = [str(index % 10) * MIB for index in range(N)]\n    [0 for _ in range(MIB)]", 980, 2000, "limit of 1073741824"},
	{"ThreadLogSize", "write_log(N)", 63 << 20, 65 << 20, "limit is 67108864"},
	{"BuildLogSize", "[join_thread(spawn_thread(write_log, N)) for _ in range(5)]", 51 << 20, 56 << 20, "limit is 268435456"},
	{"LiveThreadCount", "[cancel_thread(thread) for thread in [spawn_thread(wait_for_message) for _ in range(N)]]", 490_000, 600_000, "limit is 500000"},
	{"ArtifactSize", "write_sparse_file(N)", 16 << 30, 16<<30 + 1, "limit of 17179869184"},
	{"TreeChangeCount", fmt.Sprintf(emptyTreeCall, "seq %d | xargs touch"), 49_990, 50_001, "more than 50000 paths"},
	{"ObservedPathCount", fmt.Sprintf(emptyTreeCall, "perl -e '-e for 1..%d'"), 990_000, 1_000_001, "more than 1000000 paths"},
}

func requireBoundaries(t *testing.T, boundaries []boundary) {
	p := startPool(t)
	requireProgress := p.startBystander()
	emptyTree, err := (&pb.TreeManifest{FormatVersion: 1, Roots: []string{"/project"}}).MarshalVT()
	require.NoError(t, err)
	for _, limit := range boundaries {
		p.runSubtest(limit.name, func(t *testing.T, p *pool) {
			runProgram := func(size int) harness.Result {
				files := map[string]string{"tree": string(emptyTree), "build.star": fmt.Sprintf("N = %d%s    %s\n", size, limitPrelude, limit.source)}
				return p.RunAllstop("run", filepath.Join(writeFiles(t, files), "build.star"), "--json")
			}
			runProgram(limit.accepted).RequireSuccess(t)
			requireRefusal(t, runProgram(limit.refused), exitBuildFailed, limit.pattern)
			requireProgress(p)
		})
	}
}

func TestLimitsOfThreadsSpareAnotherBuild(t *testing.T) {
	t.Parallel()
	requireBoundaries(t, quickBoundaries)
}

func skipUnlessLarge(t *testing.T) {
	if os.Getenv("ALLSTOP_TEST_LARGE") == "" {
		t.Skip("set ALLSTOP_TEST_LARGE=1 to run it")
	}
}

// Reaching these limits takes minutes on three cores, and several GB of memory.
func TestLargeLimitsOfThreadsSpareAnotherBuild(t *testing.T) {
	skipUnlessLarge(t)
	requireBoundaries(t, largeBoundaries)
}

func TestLimitsOfSubmissionsSpareAnotherBuild(t *testing.T) {
	t.Parallel()
	const main = "def main(): pass\n"
	p := startPool(t)
	requireProgress := p.startBystander()
	for _, limit := range []struct {
		name              string
		createFiles       func(size int) map[string]string
		accepted, refused int
		pattern           string
	}{
		{"SourceSize", func(size int) map[string]string {
			return map[string]string{"build.star": main + strings.Repeat("#", size-len(main))}
		}, 4 << 20, 4<<20 + 1, "4194305 bytes.*limit of 4194304"},
		{"SyntaxDepth", func(size int) map[string]string {
			return map[string]string{"build.star": "def main(): return 1" + strings.Repeat("+1", size)}
		}, 99_990, 100_001, "chain of operations exceeds the limit of 100000"},
		{"SubmissionSize", func(size int) map[string]string {
			files := map[string]string{"build.star": main}
			for index := range 8 {
				files[fmt.Sprint(index, ".star")] = "x = 0\n" + strings.Repeat("#", size/8)
				files["build.star"] += fmt.Sprintf("load('%d.star', x%[1]d = 'x')\n", index)
			}
			return files
		}, 16<<20 - 4096, 16 << 20, `1677\d{4} bytes.*limit is 16777216`},
	} {
		p.runSubtest(limit.name, func(t *testing.T, p *pool) {
			p.RunAllstop("run", filepath.Join(writeFiles(t, limit.createFiles(limit.accepted)), "build.star")).RequireSuccess(t)
			requireRefusal(t, p.RunAllstop("run", filepath.Join(writeFiles(t, limit.createFiles(limit.refused)), "build.star")), exitUsage, limit.pattern)
			requireProgress(p)
		})
	}
}
