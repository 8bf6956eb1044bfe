//go:build linux

package userfiles_test

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"allstop/internal/userfiles"
)

func TestUnusualProgramsRunAsOnTheClient(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "cc", "perl")
	p := newProject(t, startCluster(t), "alice", files{"src/data": "content\n", "src/deep.pl": `
		$name = "d" x 200;
		mkdir $name and chdir $name or die $! for 1..30;
		open DATA, "../" x 30 . "../src/data" or die $!;
		print <DATA>;
		chdir ".." and rmdir $name or die $! for 1..30;`})
	p.requireLocalResult("perl SRC/deep.pl")
	p.writeFiles(files{"src/main.c": "#include <stdio.h>\nint main() { return putchar(getc(fopen(\"../src/data\", \"r\"))) != 'c'; }"})
	if output, err := exec.Command("cc", "-m32", p.getPath("src/main.c"), "-o", p.getPath("src/generator")).CombinedOutput(); err != nil {
		t.Skipf("cc -m32: %v: %s", err, output)
	}
	p.requireLocalResult("SRC/generator")
}

var measuredProject = flag.String("project", "", "for TestRecordingCost: a directory with sources, and a finished Ninja build of them in build/")

// cpuTimes are those of the agents, of their supervisors and of the commands that have ended.
type cpuTimes struct{ agents, supervisors, commands time.Duration }

func (p *project) readCPUTimes() (times cpuTimes) {
	const clockTick = 10 * time.Millisecond
	agentPIDs := map[int]bool{}
	for _, member := range p.cluster.ListMembers() {
		agentPIDs[member.PID] = member.Role == "node"
	}
	processes, err := procfs.AllProcs()
	require.NoError(p, err)
	for _, process := range processes {
		status, _ := process.Stat() // A process that has exited is no member.
		ownTime, childTime := time.Duration(status.UTime+status.STime)*clockTick, time.Duration(status.CUTime+status.CSTime)*clockTick
		switch {
		case agentPIDs[status.PID]:
			times.agents, times.commands = times.agents+ownTime, times.commands+childTime
		case agentPIDs[status.PPID]:
			times.supervisors, times.commands = times.supervisors+ownTime, times.commands+childTime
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
		if before, rest, found := strings.Cut(line, " -MD "); found {
			scripts = append(scripts, before+strings.TrimSuffix(rest[strings.Index(rest, " -c "):], "\n"))
		}
	}
	p := newProject(t, startCluster(t), "alice", nil)
	runOnHost(t, "/", fmt.Sprintf("mkdir -p %q; cp -a %q %q", p.directory, *measuredProject, p.getPath("src")))
	runCount := 0
	runRemotely := func(script string) {
		runCount++
		o := p.runScript(strings.Replace(script, " ", fmt.Sprintf(" -DRUN=%d ", runCount), 1), func(config *userfiles.JobConfig) { config.PreprocessorArgv = nil })
		require.True(t, o.exitCode == 0 && !o.isCached && o.Obstacle == "", "%s: %+v", script, o)
	}
	measureEdges := func(edgeCount int, runEdge func(index int)) cpuTimes {
		before := p.readCPUTimes()
		for index := range edgeCount {
			runEdge(index)
		}
		after, count := p.readCPUTimes(), time.Duration(edgeCount)
		return cpuTimes{(after.agents - before.agents) / count, (after.supervisors - before.supervisors) / count, (after.commands - before.commands) / count}
	}
	// The first round fills the nodes.
	for round := range 4 {
		empty := measureEdges(emptyEdgeCount, func(int) { runRemotely("/bin/true ") })
		var plainTime time.Duration
		compilation := measureEdges(compilationCount, func(index int) {
			script := strings.ReplaceAll(scripts[index*len(scripts)/compilationCount], *measuredProject, p.getPath("src"))
			runRemotely(script)
			local := exec.Command("/bin/sh", "-c", p.beginJob(script).script)
			local.Dir, local.Env = p.getPath(p.buildName), p.env
			require.NoError(t, local.Run())
			plainTime += (local.ProcessState.UserTime() + local.ProcessState.SystemTime()) / compilationCount
		})
		t.Logf("round %d: empty edge: agent %v, supervisor %v, command %v; compilation: agent %v, supervisor %v, command %v, here %v, ratio %.2f",
			round, empty.agents, empty.supervisors, empty.commands, compilation.agents, compilation.supervisors, compilation.commands, plainTime,
			float64(compilation.agents+compilation.supervisors+compilation.commands)/float64(plainTime))
	}
}
