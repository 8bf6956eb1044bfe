//go:build linux

package ninjaparity_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// addIncbinEdge compiles data.c, whose depfile lacks the file data, with the words of compiler.
func (p *project) addIncbinEdge(compiler string) {
	p.writeFile("data", "old content")
	p.writeFile("data.c", `__asm__(".incbin \"../data\"");`)
	p.addStatements(formatEdge("data.o: ../data.c", compiler+" -MD -MF data.d -c ../data.c -o data.o", "depfile = data.d", "deps = gcc"))
}

func (p *project) requireIncbinContent(expected string) {
	p.t.Helper()
	require.Equal(p.t, expected+"\n", p.runShell("grep -ao '... content' out/data.o"))
}

// installLauncher puts a compiler cache or distributor that .ci/run has unpacked on the PATH of the project.
func (p *project) installLauncher(name string) {
	require.NoError(p.t, os.MkdirAll(p.getPath("tools/bin"), 0o755))
	require.NoError(p.t, os.Symlink(findProgram(p.t, "unpacked-"+name), p.getPath("tools/bin/"+name)))
	p.prependToPath("tools/bin")
}

func TestCompilationBehindALauncherRunsOnlyAfterAChangeOfItsOwnFiles(t *testing.T) {
	harness.SkipWithoutPrograms(t, "ccache")
	// Each launcher keeps its entries, locks and logs in storage.
	runCases(t, []mode{withoutPool}, map[string]string{
		"assignment":   "CCACHE_DIR=../storage/cache ccache gcc",
		"env":          `env CCACHE_DIR="$PWD/../storage/cache" ccache gcc`,
		"home":         "HOME=$STORAGE XDG_CACHE_HOME=$HOME/cache ccache gcc",
		"keptCcache":   "CCACHE_DIR=../storage/cache CCACHE_BASEDIR=/ ccache gcc",
		"distcc":       "distcc gcc",
		"distccPrefix": "CCACHE_DIR=../storage/cache CCACHE_PREFIX=distcc ccache gcc",
		"icecc":        "icecc gcc",
	}, func(t *testing.T, p *project, compiler string) {
		for _, name := range []string{"distcc", "icecc"} {
			if strings.Contains(compiler, name) {
				p.installLauncher(name)
			}
		}
		storage := p.getPath("storage")
		p.environment = append(p.environment, "STORAGE="+storage, "DISTCC_DIR="+storage, "DISTCC_HOSTS=localhost", "DISTCC_LOG="+storage+"/log",
			"ICECC=disable", "ICECC_DEBUG=debug", "ICECC_LOGFILE="+storage+"/log")
		p.addIncbinEdge(compiler)
		p.writeFile("other.c", "int other;\n")
		p.addStatements(formatEdge("other.o: ../other.c", compiler+" -c ../other.c -o other.o"))
		p.runShell("mkdir storage")
		p.requireBuild()
		p.runShell("rm -r storage/*; echo edited > storage/log")
		p.requireNoWork()
		p.writeFile("data", "new content")
		require.NotContains(t, p.requireBuild("-v"), "other.c")
		p.requireIncbinContent("new content")
		p.requireNoWork()
	})
}

// The server of sccache reads the file, and gives the old result even if the edge runs again.
func TestCompilationInTheServerOfSccacheFollowsItsDepfile(t *testing.T) {
	harness.SkipWithoutPrograms(t, "unshare", "ip")
	if output, err := exec.Command("unshare", "--map-root-user", "--net", "true").CombinedOutput(); err != nil {
		t.Skipf("a private port for the server needs a network namespace: %s", output)
	}
	runInModes(t, []mode{underNinja, withoutPool}, func(t *testing.T, p *project) {
		p.installLauncher("sccache")
		p.writeFile("sccache.toml", "")
		p.environment = append(p.environment, "SCCACHE_DIR="+p.getPath("storage"), "SCCACHE_CONF="+p.getPath("sccache.toml"))
		// With --start-server, the server exits if it is ready before its parent listens for that news. 1082 is its port, and 0A is LISTEN.
		const script = `ip link set lo up; SCCACHE_START_SERVER=1 SCCACHE_NO_DAEMON=1 sccache &
			until grep -q ':1082 .* 0A ' /proc/net/tcp; do kill -0 $!; sleep 0.02; done; trap 'sccache --stop-server; wait' EXIT; "$@"`
		p.wrapper = []string{"unshare", "--map-root-user", "--net", "sh", "-ec", script, "sh"}
		p.writeFile("header.h", "")
		p.addIncbinEdge("sccache gcc -include ../header.h")
		require.Regexp(t, `Cache misses +1\n`, p.requireBuild())
		p.writeFile("data", "new content")
		require.Contains(t, p.requireBuild(), "no work to do")
		p.requireIncbinContent("old content")
		p.writeFile("header.h", "extern int added;\n")
		p.requireBuild()
		p.requireIncbinContent("new content")
	})
}

func TestLocalCompilationBehindCcacheRunsOnlyAfterAChangeOfItsOwnFiles(t *testing.T) {
	harness.SkipWithoutPrograms(t, "ccache")
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		sharedPath := t.TempDir()
		p.environment = []string{"CCACHE_DIR=" + p.getPath("new/cache"), "CCACHE_REMOTE_STORAGE=file:" + sharedPath, "CCACHE_STATSLOG=" + p.getPath("runs")}
		p.writeFile("data", "old content")
		p.writeFile("data.c", `__asm__(".incbin \"../data\"");`)
		p.writeFile("text.c", "char text[] = TEXT;\n")
		writeSpecs := func(text string) { p.writeFile("specs", "*cpp:\n+ -DTEXT=\""+text+"\"\n") }
		writeSpecs("old_text")
		for name, flags := range map[string]string{"data": "", "text": "-specs=../specs"} {
			p.addStatements(formatEdge(name+".o: ../"+name+".c", fmt.Sprintf("ccache gcc %s -MD -MF %[2]s.d -c ../%[2]s.c -o %[2]s.o", flags, name),
				"depfile = "+name+".d", "deps = gcc"))
		}
		requireRunCounts := func(expected string) {
			t.Helper()
			p.requireBuild()
			require.Equal(t, expected, p.runShell(`echo $(grep -c 'data.c$' runs) $(grep -c 'text.c$' runs) $(grep -c direct_cache_hit runs)`))
		}
		requireRunCounts("1 1 0\n")
		p.runShell("rm out/text.o")
		requireRunCounts("1 2 1\n")
		p.runShell("rm -r new " + sharedPath + "/*")
		requireRunCounts("1 2 1\n")
		p.writeFile("data", "new content")
		requireRunCounts("2 2 1\n")
		// The last run of this edge was a hit.
		writeSpecs("new_text")
		requireRunCounts("2 3 1\n")
		require.Equal(t, "new content\nnew_text\n", p.runShell("grep -aoh '...[ _]\\(content\\|text\\)' out/data.o out/text.o"))
	})
}
