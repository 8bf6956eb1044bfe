//go:build linux

package security_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func createNoise(size int) string {
	noise := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // It never fails.
	return string(noise)
}

// Random bytes do not compress, and each stream stays below its own limit.
func TestRunAboveCacheEntrySizeIsNotCached(t *testing.T) {
	t.Parallel()
	const source = `
def main():
    argv = ["sh", "-c", "head -c %d noise; tail -c %[1]d noise >&2"]
    return [run_command(argv, inputs = {"noise": get_source("noise")}, cache = True).cached for _ in range(2)]
`
	p := startPool(t)
	isCached := func(streamSize int) bool {
		directory := writeFiles(t, map[string]string{"noise": createNoise(5_000_000), "build.star": fmt.Sprintf(source, streamSize)})
		return getResult[[]bool](t, p.RunAllstop("run", filepath.Join(directory, "build.star"), "--json"))[1]
	}
	// A request to the cache can time out on a busy host.
	harness.WaitUntil(t, "the smaller run is cached", func() bool { return isCached(2_050_000) })
	require.False(t, isCached(2_150_000))
}

// Reaching these limits takes minutes on three cores, and several GB of memory and disk.
func TestLargeLimitsOfThePoolSpareAnotherBuild(t *testing.T) {
	skipUnlessLarge(t)
	const idleMain = "def main(): sleep_ms(3600000)\n"
	runBesideBystander := func(name string, test func(t *testing.T, p *pool)) {
		t.Run(name, func(t *testing.T) {
			p := startPool(t)
			requireProgress := p.startBystander()
			test(t, p)
			requireProgress(p)
		})
	}
	runBesideBystander("TopLevelSteps", func(t *testing.T, p *pool) {
		const source = "def count():\n    for _ in range(%d): pass\nX = count()\ndef main(): pass\n"
		p.RunAllstop("run", harness.WriteProgram(t, fmt.Sprintf(source, 55_000_000))).RequireSuccess(t)
		requireRefusal(t, p.RunAllstop("run", harness.WriteProgram(t, fmt.Sprintf(source, 62_000_000))), exitUsage, "limit of 500000000 steps")
	})
	runBesideBystander("WorkspaceFileCount", func(t *testing.T, p *pool) {
		directory := writeFiles(t, map[string]string{"build.star": "def main(): get_source('7')\n"})
		for index := range 399_999 {
			e2e.CreateFile(t, filepath.Join(directory, fmt.Sprint(index)))
		}
		p.RunAllstop("run", filepath.Join(directory, "build.star")).RequireSuccess(t)
		e2e.CreateFile(t, filepath.Join(directory, "last"))
		requireRefusal(t, p.RunAllstop("run", filepath.Join(directory, "build.star")), exitUsage, "number 400001, the limit is 400000 files")
	})
	runBesideBystander("WorkspaceSize", func(t *testing.T, p *pool) {
		const main = "def main(): get_source('sparse')\n"
		directory := writeFiles(t, map[string]string{"build.star": main, "sparse": ""})
		require.NoError(t, os.Truncate(filepath.Join(directory, "sparse"), 16<<30-int64(len(main))))
		p.RunAllstop("run", filepath.Join(directory, "build.star")).RequireSuccess(t)
		require.NoError(t, os.Truncate(filepath.Join(directory, "sparse"), 16<<30))
		requireRefusal(t, p.RunAllstop("run", filepath.Join(directory, "build.star")), exitUsage, "the limit is 17179869184")
	})
	runBesideBystander("TotalProgramSize", func(t *testing.T, p *pool) {
		submitProgram := func(index int) harness.Result {
			return p.RunAllstop("run", harness.WriteProgram(t, fmt.Sprint(idleMain, "#", index, strings.Repeat("#", 4<<20-1024))), "--detach")
		}
		for index := range 64 {
			submitProgram(index).RequireSuccess(t)
		}
		requireRefusal(t, submitProgram(64), exitPermission, "the limit is 268435456; wait for some to end")
		p.RunAllstop("run", harness.WriteProgram(t, "def main(): pass\n"+strings.Repeat("#", 127<<10))).RequireSuccess(t)
	})
	runBesideBystander("QueuedBuildCount", func(t *testing.T, p *pool) {
		path := harness.WriteProgram(t, idleMain)
		// The bystander is one of the 128 running builds.
		for range 127 + 1000 {
			p.RunAllstop("run", path, "--detach").RequireSuccess(t)
		}
		requireRefusal(t, p.RunAllstop("run", path, "--detach"), exitPermission, "1000 builds are queued, and the limit is 1000")
	})
	runBesideBystander("CommandVolumeSize", func(t *testing.T, p *pool) {
		for _, size := range []int{2<<30 - 1<<20, 2<<30 + 1<<20} {
			result := p.runStatement(fmt.Sprintf(`return run_command(["sh", "-c", "head -c %d /dev/zero >file; wc -c <file"]).stdout`, size))
			require.Equal(t, fmt.Sprintln(size), getResult[string](t, result))
		}
	})
	runBesideBystander("CommandSessionCount", func(t *testing.T, p *pool) {
		build := p.SubmitProgram("def main(): run_command(['false'])\n")
		p.WaitForBuild(build)
		for range 32 {
			shell := p.NewCommand("shell", build, "1", "--", "sh", "-c", "echo; cat")
			shell.Env = append(shell.Env, "GOMAXPROCS=1")
			input, err := shell.StdinPipe()
			require.NoError(t, err)
			output, err := shell.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, shell.Start())
			t.Cleanup(func() { _, _ = input.Close(), shell.Wait() }) // The end of the test may have killed it.
			_, err = output.Read(make([]byte, 1))
			require.NoError(t, err)
		}
		requireRefusal(t, p.RunAllstop("shell", build, "1", "--", "true"), exitPermission, "has 32 shells, GDB sessions and exports, which is the limit")
	})
	runBesideBystander("LogpointSize", func(t *testing.T, p *pool) {
		path := harness.WriteProgram(t, "def main():\n    text = ''\n    for index in range(5000):\n        len(text)\n")
		adapter, ctx := p.StartAdapter(), harness.NewContext(t)
		require.NoError(t, adapter.BeginSession(ctx, "launch", dapclient.Object{"program": path, "config": p.ConfigPath}, func() error {
			return adapter.SetBreakpoints(ctx, path, dap.SourceBreakpoint{Line: 4, LogMessage: strings.Repeat("x", 60000)})
		}))
		build, err := adapter.WaitForEnd(ctx)
		require.NoError(t, err)
		require.Equal(t, "succeeded", build.State, build.Error)
		noticeCount := 0
		for _, event := range adapter.TakeEvents("output") {
			noticeCount += strings.Count(string(event.Body), "the limit is 268435456. They are now disabled")
		}
		require.Equal(t, 1, noticeCount)
	})
	runBesideBystander("ArchiveSize", func(t *testing.T, p *pool) {
		build := p.SubmitProgram(`def get_size(text): return len(text)
def main():
    for _ in range(70):
        join_thread(spawn_thread(get_size, "x" * (4 << 20), labels = {"os": "windows"}))
    fail("the end")
`)
		e2e.RequireFailure(t, p.WaitForBuild(build), "the end")
		openThread := func(thread string) harness.Result {
			debugger := p.NewCommand("debug", "--attach", build)
			debugger.Stdin = strings.NewReader("thread " + thread + "\n")
			return harness.RunCommand(t, debugger)
		}
		require.Contains(t, openThread("2").Stdout, "[past]")
		last := openThread("71")
		require.Contains(t, last.Stdout+last.Stderr, "recording")
	})
}
