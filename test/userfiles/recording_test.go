//go:build linux

package userfiles_test

import (
	"flag"
	"fmt"
	"math"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"allstop/internal/client/userfiles"
	"allstop/test/harness"
)

func TestUnusualProgramsRunAsOnTheClient(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc", "perl")
	p := newProject(t, startCluster(t), "alice", files{"src/data": "content\n", "src/linked": "", "src/deep.pl": `
		$name = "d" x 200;
		mkdir $name and chdir $name or die $! for 1..30;
		open DATA, "../" x 30 . "../src/data" or die $!;
		print <DATA>;
		symlink "../" x 30 . "../src/linked", "link" or die $!;
		print -e "link" ? "found\n" : "missed\n";
		unlink "link" or die $!;
		chdir ".." and rmdir $name or die $! for 1..30;`})
	p.requireLocalResult("perl SRC/deep.pl")
	p.writeFiles(files{"src/main.c": "#include <stdio.h>\nint main() { return putchar(getc(fopen(\"../src/data\", \"r\"))) != 'c'; }"})
	if output, err := exec.Command("cc", "-m32", p.getPath("src/main.c"), "-o", p.getPath("src/generator")).CombinedOutput(); err != nil {
		t.Skipf("cc -m32: %v: %s", err, output)
	}
	p.requireLocalResult("SRC/generator")
}

var measuredProject = flag.String("project", "", "for TestRecordingCost: a directory with sources, and a finished Ninja build of them in build/")

// cpuTimes maps "controller", "agent", "supervisor" and "command" to milliseconds. A command counts once it has ended.
type cpuTimes map[string]float64

func readCPUTimes(t *testing.T, members []harness.Member) cpuTimes {
	const clockTickMilliseconds = 10
	roles, times := map[int]string{}, cpuTimes{}
	for _, member := range members {
		roles[member.PID] = strings.Replace(member.Role, "node", "agent", 1)
	}
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, process := range processes {
		status, _ := process.Stat() // A process that has exited is no member.
		role := roles[status.PID]
		if roles[status.PPID] == "agent" {
			role = "supervisor"
		}
		if role != "" {
			times[role] += float64(status.UTime+status.STime) * clockTickMilliseconds
			times["command"] += float64(status.CUTime+status.CSTime) * clockTickMilliseconds
		}
	}
	return times
}

// TestRecordingCost reports the CPU time of an empty edge, and of compilations that run alternately on a node and here.
func TestRecordingCost(t *testing.T) {
	if *measuredProject == "" {
		t.Skip("it needs -project")
	}
	const emptyEdgeCount, compilationCount = 300, 24
	listing, err := exec.Command("ninja", "-C", filepath.Join(*measuredProject, "build"), "-t", "commands").Output()
	require.NoError(t, err)
	var scripts []string
	for line := range strings.Lines(string(listing)) {
		before, rest, _ := strings.Cut(line, " -MD ")
		if _, source, found := strings.Cut(rest, " -c "); found {
			scripts = append(scripts, before+" -c "+strings.TrimSuffix(source, "\n"))
		}
	}
	p := newProject(t, startCluster(t), "alice", nil)
	runOnHost(t, "/", fmt.Sprintf("mkdir -p %q; cp -a %q %q", p.directory, *measuredProject, p.getPath("src")))
	runCount := 0
	runRemotely := func(script string) {
		runCount++
		o := p.runScript(strings.Replace(script, " ", fmt.Sprintf(" -DRUN=%d ", runCount), 1), func(config *userfiles.JobConfig) { config.PreprocessorArgv = nil })
		require.True(t, o.exitCode == 0 && !o.isCached && o.FallbackReason == "", "%s: %+v", script, o)
	}
	members, idleRates := p.cluster.ListMembers(), cpuTimes{}
	// measureEdges leaves out what the daemons would have used without any edge.
	measureEdges := func(edgeCount int, runEdge func(index int)) (times cpuTimes, total float64) {
		before, startTime := readCPUTimes(t, members), time.Now()
		for index := range edgeCount {
			runEdge(index)
		}
		times = readCPUTimes(t, members)
		for role := range times {
			times[role] = math.Round((times[role]-before[role]-idleRates[role]*time.Since(startTime).Seconds())/float64(edgeCount)*10) / 10
			total += times[role]
		}
		return times, total
	}
	p.startBuild()
	idleRates, _ = measureEdges(5, func(int) { time.Sleep(time.Second) })
	t.Logf("an idle second: %v", idleRates)
	// The first round fills the nodes.
	for round := range 3 {
		empty, emptyTotal := measureEdges(emptyEdgeCount, func(int) { runRemotely("/bin/true ") })
		var plainTime float64
		compilation, total := measureEdges(compilationCount, func(index int) {
			script := strings.ReplaceAll(scripts[index*len(scripts)/compilationCount], *measuredProject, p.getPath("src"))
			runRemotely(script)
			local := exec.Command("/bin/sh", "-c", p.beginJob(script).script)
			local.Dir, local.Env = p.getPath(p.buildName), p.env
			require.NoError(t, local.Run())
			plainTime += (local.ProcessState.UserTime() + local.ProcessState.SystemTime()).Seconds() * 1000 / compilationCount
		})
		t.Logf("round %d: an empty edge: %v; a compilation: %v, which is %.2f times the %.0f ms here, or %.2f without an empty edge's daemons",
			round, empty, compilation, total/plainTime, plainTime, (total-emptyTotal+empty["command"])/plainTime)
	}
}
