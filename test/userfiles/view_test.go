//go:build linux

package userfiles_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/client/userfiles"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// runForAccounts runs test on a local cluster and, as root, also on one of an unprivileged account, and on a pool whose commands have their own.
func runForAccounts(t *testing.T, test func(t *testing.T, cluster *harness.Cluster)) {
	starters := map[string]func(*testing.T) *harness.Cluster{"own": startCluster}
	if os.Geteuid() == 0 {
		starters["separate"] = func(t *testing.T) *harness.Cluster { return harness.StartPool(t, nil, make([][]string, 3)).Client }
		starters["unprivileged"] = harness.StartUnprivilegedCluster
	}
	for name, start := range starters {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, start(t))
		})
	}
}

func TestCommandSeesTheFilesOfTheUser(t *testing.T) {
	t.Parallel()
	runForAccounts(t, testFilesOfTheUser)
}

func testFilesOfTheUser(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "alice", files{
		"src/thé a.h": "1", "src/d/x": "2", "src/d/empty": "", "src/link": "-> d/../d", "src/tool": "#!/bin/sh\necho tool", "src/\xff": "3",
		"build/core/kept": "4", "build/old": "5", "src/outside": "-> ../vendor", "vendor/v.h": "6",
	})
	runOnHost(t, p.directory, "chmod 640 src/d/x; touch -d 2001-02-03T04:05:06.789Z src/d/x; head -c 3000000 /dev/urandom > src/large")
	for _, script := range []string{
		`cat SRC/th* ../src/link/* core/kept SRC/outside/v.h; ../src/tool; echo error >&2; pwd; umask`,
		`stat -c%a,%s,%.9Y,%F SRC/d/x SRC/tool; readlink SRC/link; cksum SRC/large SRC/?`,
		`find SRC core | sort; test ! -e SRC/absent/x; echo text > "${TMPDIR:-.}/temporary"; rm "${TMPDIR:-.}/temporary"`,
		`mkdir -p new/d; cp SRC/large new/d/copy; ln -s d new/link; echo more >> old; rm -r core`,
	} {
		p.requireLocalResult(script)
	}
	require.Equal(t, "home tmp work\n", p.runScript("cd /allstop/../allstop; echo *").output, "the node's root is covered")
	o := p.runScript("rm -r new/d; ln -s old made; mkdir -m 700 closed; test -e absent; cat ../src/link/x; ls ../src/d >/dev/null")
	var changes []string
	for _, change := range o.Changes {
		changes = append(changes, fmt.Sprintf("%s %s %o %s", strings.TrimPrefix(change.Path, p.directory), change.Kind, change.Permissions, change.Text))
	}
	require.Equal(t, []string{"/build/closed FILE_KIND_DIRECTORY 700 ", "/build/made FILE_KIND_LINK 0 old", "/build/new/d FILE_KIND_UNSPECIFIED 0 "}, changes)
	require.Subset(t, o.UsedPaths, []string{p.getPath("src/link"), p.getPath("src/d/x")})
	require.True(t, slices.ContainsFunc(o.Listings, func(listing *pb.FileFact) bool { return listing.Path == p.getPath("src/d") }))
	require.Contains(t, o.MissedPaths, p.getPath("build/absent"))
	require.NotContains(t, o.MissedPaths, p.getPath("build/made"))
}

func TestCompilerThatNoNodeHasRunsOnThePool(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc")
	p := newProject(t, startCluster(t), "alice", files{"src/main.c": "#include <stdio.h>\n#include <own.h>\nint main(void) { return puts(TEXT); }"})
	// The installation finds its parts relative to its driver.
	runOnHost(t, p.directory, `cc1=$(gcc -print-prog-name=cc1); library=$(dirname "$(gcc -print-libgcc-file-name)")
		mkdir -p tools/bin "tools/${library#/usr/}" "tools/$(dirname "${cc1#/usr/}")"
		cp "$(command -v gcc)" tools/bin/own-cc; cp "$cc1" "tools/${cc1#/usr/}"; cp -r "$library/include" "tools/${library#/usr/}"
		echo '#define TEXT "own"' > "tools/${library#/usr/}/include/own.h"`)
	p.env = []string{"PATH=" + p.getPath("tools/bin") + ":/usr/bin:/bin"}
	require.False(t, p.requireLocalResult("own-cc -g -c SRC/main.c").isCached)
	require.Greater(t, p.uploadedSize.Load(), int64(5<<20))

	p.startBuild()
	p.requireLocalResult("own-cc -O1 -c SRC/main.c")
	require.Less(t, p.queryCount.Load(), int64(15), "the second build remembers what nodes ask for")
}

func TestStaleFactsAreNeverAccepted(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/late/h": "late", "src/early/other": "", "src/listed/a": ""})
	p.system = "windows"
	const script = "cat SRC/first/h 2>/dev/null || cat SRC/early/h 2>/dev/null || cat SRC/late/h; echo SRC/listed/*; stat -c%a,%Y SRC/late/h"
	p.requireLocalResult(script)
	for _, step := range []struct{ change, expectedPath string }{
		{"echo edit > late/h", "late/h"}, {"touch -d 2001-01-01 late/h", "late/h"}, {"chmod 600 late/h", "late/h"}, {"touch listed/b", "listed"},
		{"echo early > early/h", "early/h"}, {"mkdir first; echo first > first/h", "first"}, {"rm -r first; ln -s late first", "first"},
	} {
		runOnHost(t, p.getPath("src"), step.change)
		j := p.beginJob(script)
		require.Equal(t, p.getPath("src/"+step.expectedPath), j.runOnce().ChangedPath, step.change)
		require.Empty(t, j.runOnce().ChangedPath, step.change)
		// Later jobs do not repeat the mistake.
		require.Empty(t, p.beginJob("true; "+script).runOnce().ChangedPath, step.change)
		p.requireLocalResult(script, func(config *userfiles.JobConfig) { config.UsesFileTimes = true })
	}
}

func TestEditDuringARunIsNewerThanItsOutputs(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/input": "old"})
	j := p.beginJob("cat SRC/input > out", func(config *userfiles.JobConfig) { config.Inputs = []string{"../src/input"} })
	getTime := func() time.Time {
		info, err := os.Stat(p.getPath("src/input"))
		require.NoError(t, err)
		return info.ModTime()
	}
	require.False(t, j.runOnce().Time.Before(getTime()))
	j.startRun()
	p.writeFiles(files{"src/input": "new"})
	o := j.finishRun()
	require.True(t, o.ChangedPath != "" || o.Time.Before(getTime()))
}

func TestPendingAndLostOutputs(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/seed": "seed"})
	removeObjects := func() {
		objects, _ := filepath.Glob(filepath.Join(p.cluster.GetMember("node-2").DataDirectory, "../*/artifacts/objects/*"))
		for _, object := range objects {
			if info, err := os.Stat(object); err == nil && info.Size() > 100_000 {
				require.NoError(t, os.Remove(object))
			}
		}
	}
	p.system = "windows"
	produced := p.runScript("mkdir d; for name in a b c; do seq 50000 > d/$name; echo $name >> d/$name; done")
	p.server.AddPendingOutputs(produced.Verification)
	require.Equal(t, fmt.Sprintf("a b c\na\n%d\n", produced.Time.Unix()), p.runScript("cd d; echo *; tail -1 a; stat -c%Y a").output)

	removeObjects()
	require.Equal(t, p.getPath("build/d/b"), p.runScript("tail -1 d/b").LostPath)

	// Once the user has the file, it is uploaded again.
	runOnHost(t, p.getPath("build"), "mkdir d; seq 50000 > d/c; echo c >> d/c")
	require.NoError(t, os.Chtimes(p.getPath("build/d/c"), produced.Time, produced.Time))
	p.server.MarkInstalled(p.getPath("build/d"))
	p.server.MarkInstalled(p.getPath("build/d/c"))
	p.server.DropPendingOutput(p.getPath("build/d/a"))
	require.Equal(t, "c\n", p.runScript("tail -1 d/c; test ! -e d/a").output)

	p.writeFiles(files{"src/large": strings.Repeat("x", 300_000)})
	p.requireLocalResult("wc SRC/large")
	removeObjects()
	p.system = "linux"
	p.requireLocalResult("cksum SRC/large")
}

func TestWithheldFilesNeverLeaveTheClient(t *testing.T) {
	t.Parallel()
	const key = "-----BEGIN PRIVATE KEY-----\nsecret\n"
	p := newProject(t, startCluster(t), "alice", files{
		"src/.git/HEAD": "secret", "src/.env": "secret", "src/key.h": key, "src/.allstopignore": "private\n", "src/d/private": "secret",
		"src/d/open": "open", "notes/diary": "secret", "src/name": "../notes/diary", ".allstopignore": "build/\n", "build/generated": "generated",
	})
	for script, expectedReason := range map[string]string{
		"cat SRC/.git/HEAD": "version control", "cat SRC/.env": "credentials", "cat SRC/key.h": "private key", "cat SRC/d/private": ".allstopignore",
		"ls SRC/d": "one of its entries", "cat $(cat SRC/name)": "outside the project", "ls $(dirname $(cat SRC/name))": "outside the project",
		"echo > $(cat SRC/name).new": "outside the directories", "echo $PATH > out": "value of PATH", "chroot . true": "root directory",
		"test -e /dev/shm/header": "its own /dev/shm", "cat generated": ".allstopignore",
	} {
		p.env = []string{"PATH=/usr/bin:/usr/sbin"}
		o := p.runScript(script)
		require.Contains(t, o.FallbackReason, expectedReason, script)
		require.NotContains(t, o.output, "secret", script)
	}
	p.requireLocalResult("cat SRC/d/open")
	p.requireLocalResult("cat ../notes/diary")
}

func TestSparseOutputStaysSparse(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/empty": ""})
	o := p.runScript("truncate -s 64M out")
	p.server.AddPendingOutputs(o.Verification)
	require.Equal(t, "67108864 0\n", p.runScript("echo $(stat -c%s out) $(( $(stat -c%b out) / 4096 ))").output)
	require.Equal(t, pb.FileKind_FILE_KIND_REGULAR, o.Changes[0].Kind)
}

const crashSource = "#include <unistd.h>\nint main(int count, char **words) {\n    while (count > 1) pause();\n    return *(volatile int *)0;\n}\n"

func TestDebuggersOpenACommandOnUserFiles(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc", "gdb")
	runForAccounts(t, testDebuggers)
}

func testDebuggers(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "alice", files{"src/crash.c": crashSource, "src/unused": "unused\n"})
	runOnHost(t, p.getPath("src"), "cc -g crash.c -o crash")
	runOnBuild := func(subcommand string, arguments ...string) string {
		return p.cluster.RunAllstop(append([]string{subcommand, client.FormatBuildID(p.build)}, arguments...)...).RequireSuccess(t)
	}
	marker := p.getPath("src/marker")
	p.beginJob("echo partial > out; exec SRC/crash " + marker).startRun()
	e2e.WaitForProcess(t, p.getPath("src/crash"), marker)
	harness.WaitUntil(t, "a stop shows that the program has left its loader and waits", func() bool {
		p.cluster.PauseBuild(client.FormatBuildID(p.build))
		isWaiting := strings.Contains(runOnBuild("inspect", "native"), "crash.c:3")
		if !isWaiting {
			runOnBuild("resume")
		}
		return isWaiting
	})
	require.Equal(t, "partial\nunused\n", runOnBuild("shell", "command", "--", "cat", "out", "../src/unused"))
	require.Contains(t, runOnBuild("gdb", "command", "--", "-batch", "-ex", "frame function main"), "pause();")

	p.startBuild()
	p.checksExitCode = true
	p.beginJob("cat SRC/crash.c > out; SRC/crash").startRun()
	e2e.RequireFailure(t, p.cluster.WaitForBuild(client.FormatBuildID(p.build)), "the command has failed")
	require.Contains(t, runOnBuild("inspect", "native"), "crash.c:4")
	require.Equal(t, "crash\ncrash.c\n", runOnBuild("shell", "command", "--", "ls", "../src"))
	require.Contains(t, runOnBuild("gdb", "command", "--", "-batch"), "return *(volatile int *)0;")
	directory := filepath.Join(harness.CreateSearchableDirectory(t), "export")
	runOnBuild("export", "command", "--output-directory", directory)
	require.Equal(t, crashSource, e2e.ReadFile(filepath.Join(directory, "inputs", p.getPath("src/crash.c"))))
	require.Equal(t, crashSource, e2e.ReadFile(filepath.Join(directory, "outputs", p.getPath("build/out"))))
	require.NoDirExists(t, filepath.Join(directory, "inputs", "usr"))
}
