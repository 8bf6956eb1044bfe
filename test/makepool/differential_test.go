//go:build linux

package makepool_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

var seedCount = flag.Int("seeds", 4, "the number of generated Makefiles")

// compilerCalls write the target. Most depend on something that a node lacks.
var compilerCalls = []string{
	"gcc -c $< -o $@",
	"gcc -g -c $< -o $@",
	"gcc -c $< -o $@ $(shell gcc -fno-common -c unit.c -o $@.probe && echo -fno-common)",
	"cpp -P -o $@ <$<",
	"cat $< | gcc @standard_input.rsp -o $@",
	"cat $< | gcc -c -x c /dev/stdin -o $@",
	"echo '.long 7' | gcc -c -Wa,-,--noexecstack $< -o $@",
	"PWD=/proc/self/cwd gcc -g -c ../$< -o ../$@",
	"SOURCE_DATE_EPOCH=86400 gcc -c -DVALUE=__DATE__ $< -o $@",
	"CPATH=variant gcc -c $< -o $@",
	"gcc -c -DVALUE=undeclared $< -o $@",
}

// callContexts each run the command %s.
var callContexts = []string{
	"%s",
	"umask 027; %s",
	"ulimit -c 0; ulimit -f 0; %s",
	"ulimit -n 4; %s",
	"ulimit -v 524288; %s",
	"flock lock sh -c \"%s\"",
	"until mkdir lock.d 2>/dev/null; do sleep 0.02; done; %s; code=$$?; rmdir lock.d; exit $$code",
	"(%s) & wait $$!",
	"%s && cp $@ $@.copy",
}

const namespaceContext = "unshare --mount --map-root-user sh -c \"mount --bind variant include && %s\""

// generateProject returns sources whose target held is partial while the file gate is absent. It is in a recursive Make for an odd seed.
func generateProject(seed int) map[string]string {
	random, contexts := rand.New(rand.NewPCG(uint64(seed), 0)), callContexts
	if exec.Command("unshare", "--mount", "--map-root-user", "true").Run() == nil {
		contexts = append([]string{namespaceContext}, contexts...)
	}
	var targets, rules strings.Builder
	for index, callIndex := range random.Perm(len(compilerCalls)) {
		call := compilerCalls[callIndex]
		if strings.HasPrefix(call, "PWD=") {
			call = "(cd variant && " + call + ")"
		}
		fmt.Fprintf(&targets, " %d.o", index)
		fmt.Fprintf(&rules, "%d.o: unit.c\n>@%s\n", index, fmt.Sprintf(contexts[random.IntN(len(contexts))], call))
	}
	makefile := "export C_INCLUDE_PATH = $(CURDIR)/include\nall:" + targets.String() + " outer\n" + rules.String() +
		"outer:\n>@" + []string{"true", "$(MAKE) held", "true", "cd . && $(MAKE) held && true"}[seed%4] + "\n" +
		"held:\n>@(echo first; touch ../waiting; until test -e ../gate; do sleep 0.05; done; echo second) >$@\n"
	if seed%2 == 0 {
		makefile += "outer: held\n"
	}
	return map[string]string{
		"Makefile": makefile, "standard_input.rsp": "-c -x c -\n", "include/config.h": "#define SIZE 1\n", "variant/config.h": "#define SIZE 2\n",
		"unit.c": fmt.Sprintf("#include <config.h>\n#ifndef VALUE\n#define VALUE \"%d\"\n#endif\nconst char *values[SIZE] = {VALUE};\n", seed),
	}
}

// requireResultOfMake runs `allstop make -k` after prepare, and compares its files, modes and exit code with those of plain Make.
func requireResultOfMake(p *project, sources map[string]string, prepare func()) {
	p.writeFile("../gate", "")
	plain := exec.Command("make", "-k", "-j2")
	plain.Dir, plain.Env = p.directory, append(os.Environ(), "PWD="+p.directory, "MAKEFLAGS=")
	expected := harness.RunCommand(p.t, plain)
	expectedTree := p.readTree(sources)
	require.Contains(p.t, expectedTree["held"], "first\nsecond\n", expected.Stderr)
	prepare()
	result := p.runMake("-k")
	require.Equal(p.t, expected.ExitCode, result.ExitCode, "%s\n%s", sources["Makefile"], result.Stderr)
	require.Equal(p.t, expectedTree, p.readTree(sources), "%s\n%s", sources["Makefile"], result.Stderr)
}

func TestGeneratedRecipesEqualThoseOfMake(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc", "cpp", "flock")
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sources := generateProject(seed)
			requireResultOfMake(newProject(t, harness.BorrowCluster(t), sources), sources, func() {})
		})
	}
}

// buildEndings each end the build of a client that leads its process group.
var buildEndings = map[string]func(p *project, client *exec.Cmd, build string) error{
	"SIGINT": func(_ *project, client *exec.Cmd, _ string) error {
		return syscall.Kill(-client.Process.Pid, syscall.SIGINT)
	},
	"SIGHUP": func(_ *project, client *exec.Cmd, _ string) error {
		return syscall.Kill(-client.Process.Pid, syscall.SIGHUP)
	},
	"SIGTERM": func(_ *project, client *exec.Cmd, _ string) error {
		return syscall.Kill(-client.Process.Pid, syscall.SIGTERM)
	},
	"SIGKILL": func(_ *project, client *exec.Cmd, _ string) error { return client.Process.Kill() },
	"SIGKILL in a stop": func(p *project, client *exec.Cmd, build string) error {
		p.cluster.PauseBuild(build)
		return client.Process.Kill()
	},
	"kill": func(p *project, _ *exec.Cmd, build string) error {
		p.cluster.RunAllstop("kill", build).RequireSuccess(p.t)
		return nil
	},
	"kill in a stop": func(p *project, _ *exec.Cmd, build string) error {
		p.cluster.PauseBuild(build)
		p.cluster.RunAllstop("kill", build).RequireSuccess(p.t)
		return nil
	},
}

func TestBuildAfterAnInterruptedOneEqualsThatOfMake(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc", "cpp", "flock")
	for name, endBuild := range buildEndings {
		for seed := range *seedCount / 2 {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				sources := generateProject(len(name) + seed)
				p := newProject(t, harness.BorrowCluster(t), sources)
				requireResultOfMake(p, sources, func() {
					require.NoError(t, os.Remove(p.getPath("../gate")))
					require.NoError(t, os.Remove(p.getPath("../waiting")))
					client, build := p.startMake("outer")
					p.waitForFile("../waiting")
					require.NoError(t, endBuild(p, client, build))
					require.Error(t, client.Wait())
					harness.WaitUntil(t, "the processes of the build have exited", func() bool { return syscall.Kill(-client.Process.Pid, 0) != nil })
					require.NoFileExists(t, p.getPath("held"), p.readLog())
					p.writeFile("../gate", "")
				})
			})
		}
	}
}
