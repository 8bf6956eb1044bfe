//go:build linux

package makepool_test

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

const (
	ruleNotice = "an .allstopignore applies"
	// copyingRecipes names the excluded file as a prerequisite, and in a command line.
	copyingRecipes = "generated.o: generated.c\ngenerated.c: $(KEY)\n>cp $< $@\n"
)

// newProjectBesideKeys has the directories project and keys. Only the latter has a rule.
func newProjectBesideKeys(t *testing.T, makefile, otherMakefile string) *project {
	return newProject(t, harness.BorrowCluster(t), map[string]string{
		"project/Makefile": makefile, "project/sub/other.mk": otherMakefile, "project/unit.c": "int unit;\n",
		"keys/.allstopignore": "*.key\n", "keys/secret.key": "int secret;\n",
	})
}

// requireLocalBuild checks that no call has used the pool, and that Allstop has given reason once.
func requireLocalBuild(t *testing.T, result harness.Result, reason string) {
	t.Helper()
	result.RequireSuccess(t)
	for output, location := range listLocations(result.Stderr) {
		require.Equal(t, "client", location, "%s: %s", output, result.Stderr)
	}
	require.Len(t, regexp.MustCompile("(?m)^allstop: .*"+regexp.QuoteMeta(reason)).FindAllString(result.Stderr, -1), 1, result.Stderr)
}

func TestRuleInASourceDirectoryKeepsTheBuildLocal(t *testing.T) {
	t.Parallel()
	for makefile, heading := range map[string]string{
		"build/Makefile": "VPATH = ../source\nKEY = keys/secret.key\n", "build/makefile": "KEY = ../source/keys/secret.key\n", "source/Makefile": "KEY = $(UP)/source/keys/secret.key\n",
		"build/GNUmakefile": "KEY = $(KEYS)/secret.key\n",
	} {
		p := newProject(t, harness.BorrowCluster(t), map[string]string{
			makefile: heading + copyingRecipes, "build/empty": "", "source/keys/.allstopignore": "*.key\n", "source/keys/secret.key": "int secret;\n",
		})
		arguments := []string{"-C", "build", "-f", "../" + makefile, "UP=.."}
		if strings.Contains(heading, "$(KEYS)") {
			arguments = append(arguments, "KEYS=../source/keys")
		}
		requireLocalBuild(t, p.runMake(arguments...), ruleNotice)
		require.FileExists(t, p.getPath("build/generated.o"))
	}
}

func TestRuleInADirectoryThatOnlyAnotherMakefileNamesKeepsTheBuildLocal(t *testing.T) {
	t.Parallel()
	const target = "generated.o: generated.c\ngenerated.c:\n>"
	for name, makefile := range map[string]string{
		"prerequisite": "KEY = ../keys/secret.key\n" + copyingRecipes,
		"computed":     "UP = ..\nNAME = $(subst x,e,kxys)\n" + target + "cp $(UP)/$(NAME)/secret.key $@\n",
		"shell":        "TEXT := $(shell cat ../keys/secret.key)\n" + target + "echo '$(TEXT)' >$@\n",
		"file":         "TEXT := $(file <../keys/secret.key)\n" + target + "echo '$(TEXT)' >$@\n",
		"redirection":  target + "read text<../keys/secret.key; echo \"$$text\" >$@\n",
		"variable":     "export KEY = ../keys/secret.key\n" + target + "read text <$$KEY; echo \"$$text\" >$@\n",
		"expansion":    target + "for name in ../k*/secret.key; do cat <$$name >$@; done\n",
		"subshell":     target + "name=../k; (read text <\"$${name}eys/secret.key\"; echo \"$$text\") | cat >$@\n",
		"builtin":      target + "(cd ../k*s; . ./secret.key); echo 'int secret;' >$@\n",
		"directory":    target + "up=.; (cd $$up. && cat keys/secret.key) >$@\n",
	} {
		for way, top := range map[string]string{"included": "include sub/other.mk\n", "recursive": "all:\n>$(MAKE) -f sub/other.mk\n"} {
			t.Run(name+"/"+way, func(t *testing.T) {
				p := newProjectBesideKeys(t, top, makefile)
				requireLocalBuild(t, p.runMake("-C", "project"), ruleNotice)
				require.Contains(t, harness.ReadFile(t, p.getPath("project/generated.o")), "secret")
			})
		}
	}
}

func TestCopyThatPlainMakeHasMadeStaysLocal(t *testing.T) {
	t.Parallel()
	p := newProjectBesideKeys(t, "all:\n>$(MAKE) -f sub/other.mk $(GOAL)\n", "KEY = ../keys/secret.key\n"+copyingRecipes)
	harness.RunCommand(t, exec.Command("make", "-C", p.getPath("project"), "GOAL=generated.c")).RequireSuccess(t)
	requireLocalBuild(t, p.runMake("-C", "project"), ruleNotice)
	require.FileExists(t, p.getPath("project/generated.o"))
}

// The later builds neither run the recipe that names the excluded file, nor have that as a prerequisite.
func TestCopyOfAnEarlierBuildStaysLocal(t *testing.T) {
	t.Parallel()
	const makefile = "$(SUB)/generated.c:\n>cp $(SUB)/../../keys/secret.key $@\nwait: $(SUB)/generated.c\n>touch $(SUB)/waiting; exec sleep 3600\n"
	top, below := []string{"-C", "project", "SUB=sub"}, []string{"-C", "project/sub", "-f", "other.mk", "SUB=."}
	for name, builds := range map[string][2][]string{
		"same": {top, append(top, "sub/generated.o")}, "below": {top, append(below, "generated.o")}, "above": {below, append(top, "sub/generated.o")},
	} {
		for _, isKilled := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/killed=", isKilled), func(t *testing.T) {
				p := newProjectBesideKeys(t, makefile, makefile)
				if isKilled {
					client, build := p.startMake(append(builds[0], "wait")...)
					p.waitForFile("project/sub/waiting")
					require.NoError(t, syscall.Kill(-client.Process.Pid, syscall.SIGKILL))
					require.Error(t, client.Wait())
					p.cluster.RunAllstop("kill", build)
				} else {
					p.runMake(builds[0]...).RequireSuccess(t)
				}
				requireLocalBuild(t, p.runMake(builds[1]...), ruleNotice)
				require.FileExists(t, p.getPath("project/sub/generated.o"))
			})
		}
	}
}

func TestRuleOfAnUnrelatedProjectHasNoEffect(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{
		"own/Makefile": "all: unit.o\nunit.o: substituted\nsubstituted:\n>echo @top@ | sed 's&@top@&..&' >$@\ndistcheck:\n>cd sub && ../configure --srcdir=..\n", "own/unit.c": "int unit;\n", "other/.allstopignore": "*.key\n",
	})
	result := p.runMake("-C", "own")
	require.Contains(t, []string{"node", "cache"}, listLocations(result.Stderr)["unit.o"], result.Stderr)
}

func TestBuildThatCannotBeObservedIsLocal(t *testing.T) {
	t.Parallel()
	const notice = "a recipe may use an excluded file unobserved"
	t.Run("untraced", func(t *testing.T) {
		command := newProjectBesideKeys(t, "all: unit.o\n", "").newMakeCommand("-C", "project")
		command.Env = append(command.Env, "ALLSTOP_TRACE_CRASHES=0")
		requireLocalBuild(t, harness.RunCommand(t, command), notice)
	})
	t.Run("another tracer", func(t *testing.T) {
		harness.SkipWithoutPrograms(t, "strace")
		command := newProjectBesideKeys(t, "all: unit.o\n", "").newMakeCommand("-C", "project")
		traced := exec.Command("strace", append([]string{"-f", "-o", os.DevNull, "-e", "trace=none"}, command.Args...)...)
		traced.Dir, traced.Env = command.Dir, command.Env
		requireLocalBuild(t, harness.RunCommand(t, traced), notice)
	})
	t.Run("set-user-ID", func(t *testing.T) {
		p := newProjectBesideKeys(t, "all:\n>cp /bin/sh sh && chmod u+s sh && ./sh -c 'grep NoNewPrivs /proc/self/status >status' && $(CC) -c unit.c\n", "")
		requireLocalBuild(t, p.runMake("-C", "project"), notice)
		require.Contains(t, harness.ReadFile(t, "/proc/self/status"), harness.ReadFile(t, p.getPath("project/status")))
	})
}
