//go:build linux

package ninjaparity_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestLocalCompilationRunsAfterItsIncbinFileChanges(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.writeFile("data", "old content")
		p.writeFile("data.c", `__asm__(".incbin \"../data\"");`)
		p.addStatements(formatEdge("data.o: ../data.c", "gcc -MD -MF data.d -c ../data.c -o data.o", "depfile = data.d", "deps = gcc"))
		p.requireBuild()
		p.writeFile("data", "new content")
		p.requireBuild()
		require.Equal(t, "new content\n", p.runShell("grep -ao '... content' out/data.o"))
	})
}

func TestEdgeRunsAfterARemovalOutsideAnyScript(t *testing.T) {
	runCases(t, []mode{withoutPool}, map[string]func(*project){
		"afterNinja": func(p *project) {
			p.addScript("check: index", "true")
			p.requireBuild("index")
			p.runNinja()
			p.runShell("rm -r out/plugins")
		},
		"beforeAScript": func(p *project) {
			p.addObservedEdge("pause: index", waitAtGate+"; touch pause")
			p.addScript("check: pause", "true")
			p.buildWithEdit("rm -r out/plugins")
		},
		"afterAScript": func(p *project) {
			p.addScript("check: index", "true")
			p.addObservedEdge("pause: check", waitAtGate+"; touch pause")
			p.buildWithEdit("rm -r out/plugins")
		},
	}, func(_ *testing.T, p *project, removeInput func(*project)) {
		p.writeFile("out/plugins/obsolete", "")
		p.addObservedEdge("index:", "(test -d plugins && echo present || echo absent) > index")
		removeInput(p)
		p.requireBuild("index")
		p.requireFile("out/index", "absent\n")
	})
}

func TestEdgeRunsAfterAnUndatedChangeBeforeAScript(t *testing.T) {
	runCases(t, []mode{withoutPool}, map[string][3]string{
		"listing": {"ls ../data", "rm data/first", "second\n"},
		"rename":  {"cat ../data/first", "mv data old; mv other data", "replaced\n"},
	}, func(_ *testing.T, p *project, c [3]string) {
		p.runShell("mkdir data other; echo first | tee data/first >data/second; echo replaced >other/first")
		waitForClockTick()
		p.addObservedEdge("index:", c[0]+" > index")
		p.addObservedEdge("pause: index", waitAtGate+"; touch pause")
		p.addScript("check: pause", "true")
		p.buildWithEdit(c[1])
		p.requireBuild("index")
		p.requireFile("out/index", c[2])
	})
}

func TestEdgeThatRanUnderATracerRunsOnceItCanBeObserved(t *testing.T) {
	harness.SkipWithoutPrograms(t, "strace")
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		buildUnderTracer := func() string {
			build := p.newBuildCommand(withoutPool)
			command := exec.Command("strace", append([]string{"-f", "-o", "/dev/null"}, build.Args...)...)
			command.Dir, command.Env = build.Dir, build.Env
			return harness.RunCommand(t, command).RequireSuccess(t)
		}
		p.writeFile("data", "old")
		p.addObservedEdge("copy:", "cat ../data > copy")
		buildUnderTracer()
		require.Contains(t, buildUnderTracer(), "no work to do")
		p.writeFile("data", "new")
		p.requireBuild()
		p.requireFile("out/copy", "new")
		p.requireNoWork()
	})
}

// probeDaemon builds an edge whose program leaves a daemon, and returns whether that can then open a file.
func (p *project) probeDaemon() (canOpen bool) {
	// The edge ends once the daemon has closed stdout and stderr. The daemon then blocks on the FIFO.
	p.writeFile("out/generator", "#!/bin/sh\nexec 3<> request 4> reply\n: > result\n"+
		"(exec > /dev/null 2>&1; read line <&3; if echo > probe; then echo opened; else echo failed; fi >&4) &\n")
	p.runShell("chmod +x out/generator; mkfifo out/request")
	p.addStatements(formatEdge("result:", "./generator"))
	p.requireBuild("--remote", "generator")
	return p.runShell("timeout 60 sh -c 'echo > out/request; until test -s out/reply; do sleep 0.01; done' && cat out/reply") == "opened\n"
}

func TestDaemonOfAnObservedProgramCanOpenFilesAfterTheBuild(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) { require.True(t, p.probeDaemon()) })
}

func TestDaemonCanOpenFilesOnAHostWithASeccompListener(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		restrictedHosts["seccompListener"](p)
		knownbug.ExpectFailure(t, "rebuilds-4", true, p.probeDaemon())
	})
}

func TestObservedCommandsShareASupervisor(t *testing.T) {
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.writeFile("out/generator", "#!/bin/sh\necho $2 > $1\n")
		p.runShell("chmod +x out/generator")
		p.addStatements(formatEdge("first:", "./generator first $PPID") + formatEdge("second: first", "./generator second $PPID"))
		p.requireBuild("--remote", "generator")
		p.requireFile("out/second", p.readFile("out/first"))
		require.Regexp(t, `^\d+\n$`, p.readFile("out/first"))
	})
}

func TestGDBRunsAnObservedBuildToItsEnd(t *testing.T) {
	harness.SkipWithoutPrograms(t, "gdb")
	runInModes(t, []mode{withoutPool}, func(t *testing.T, p *project) {
		p.addObservedEdge("result:", "touch result")
		build := p.newBuildCommand(withoutPool)
		command := exec.Command("gdb", append([]string{"-nx", "-batch", "-readnever", "-ex", "run", "--args"}, build.Args...)...)
		command.Dir, command.Env = build.Dir, build.Env
		require.Contains(t, harness.RunCommand(t, command).Stdout, "exited normally")
	})
}
