//go:build linux

package makepool_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"

	"allstop/internal/base/keyvalue"
	"allstop/test/harness"
)

func (p *project) writeScript(name, content string) {
	p.writeFile(name, "#!/bin/sh\n"+content+"\n")
	require.NoError(p.t, os.Chmod(p.getPath(name), 0o755))
}

// Buildroot records the host's compiler like this.
func TestRecordedCompilerOutlastsAChangeOfPath(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{
		"Makefile": "HOSTCC := $(shell command -v cc)\nexport PATH := $(CURDIR)/cross:$(PATH)\nall:\n>@'$(HOSTCC)' -c unit.c && cc\n", "unit.c": "int unit;\n",
	})
	p.writeScript("cross/cc", "echo cross")
	result := p.runMake()
	require.Equal(t, "cross\n", result.RequireSuccess(t))
	require.Contains(t, []string{"node", "cache"}, listLocations(result.Stderr)["unit.o"], result.Stderr)
}

func TestRecipesSeeTheUsersPathAndCompiler(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{"Makefile": "all:\n>@command -v cc; echo \"$$PATH\"\n"})
	plain := exec.Command("make", "-s")
	plain.Dir = p.directory
	require.Equal(t, harness.RunCommand(t, plain).RequireSuccess(t), p.runMake().RequireSuccess(t))
}

func TestSourceCanIncludeTheStandardInput(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{
		"Makefile": "all:\n>@echo 'int included;' | $(CC) -E unit.c -o unit.i; grep -c included unit.i; true\n", "unit.c": "#include \"/dev/stdin\"\n",
	})
	require.Equal(t, "1\n", p.runMake().RequireSuccess(t))
}

func TestCcacheNoticesANewCompilerBehindItsLink(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "ccache", "cc")
	p := newProject(t, harness.BorrowCluster(t), map[string]string{
		"Makefile": "all:\n>@ccache gcc -c main.c -o main.o && cc main.o && ./a.out; echo $$?\n", "main.c": "int main(void) { return VERSION; }\n", "links/empty": "",
	})
	ccache, _ := exec.LookPath("ccache")
	compiler, _ := exec.LookPath("cc")
	require.NoError(t, os.Symlink(ccache, p.getPath("links/gcc")))
	for _, version := range []string{"1", "22"} {
		p.writeScript("compiler/gcc", fmt.Sprintf(`exec %s -DVERSION=%s "$@"`, compiler, version))
		command := p.newMakeCommand()
		command.Env = append(command.Env, "CCACHE_SLOPPINESS=include_file_mtime,include_file_ctime", "CCACHE_DIR="+p.getPath("../ccache"),
			"PATH="+p.getPath("links")+":"+p.getPath("compiler")+":"+os.Getenv("PATH"))
		require.Equal(t, version+"\n", harness.RunCommand(t, command).RequireSuccess(t))
	}
}

func TestRecipesInheritTheUsersDescriptors(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{"Makefile": "all:\n>@echo three >&3; echo four >&4; echo five >&5\n"})
	output, err := os.Create(p.getPath("output"))
	require.NoError(t, err)
	defer output.Close()
	command := p.newMakeCommand()
	command.ExtraFiles = []*os.File{output, output, output}
	require.NotContains(t, harness.RunCommand(t, command).Stderr, "jobserver")
	require.Equal(t, "three\nfour\nfive\n", harness.ReadFile(t, output.Name()))
}

func TestClangRunsOnANode(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "clang")
	result := newProject(t, harness.BorrowCluster(t), map[string]string{"Makefile": "all: unit.o\n", "unit.c": "int unit;\n"}).runMake("CC=clang")
	require.Contains(t, []string{"node", "cache"}, listLocations(result.Stderr)["unit.o"], result.Stderr)
}

func TestSignalForTheClientAloneReachesMake(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{"Makefile": "partial:\n>@touch $@ waiting; exec sleep 3600\n"})
	client, _ := p.startMake()
	p.waitForFile("waiting")
	require.NoError(t, client.Process.Signal(syscall.SIGTERM))
	require.Error(t, client.Wait())
	require.Equal(t, 143, client.ProcessState.ExitCode(), p.readLog())
	require.NoFileExists(t, p.getPath("partial"))
}

func TestRecipeThatIgnoresAnInterruptCanStillCompile(t *testing.T) {
	t.Parallel()
	cluster := harness.BorrowCluster(t)
	p := newProject(t, cluster, map[string]string{
		"Makefile": "all:\n>@trap '' INT; touch waiting; until test -e begin; do sleep 0.05; done; $(CC) -c unit.c\n", "unit.c": "int unit;\n",
	})
	client, build := p.startMake()
	p.waitForFile("waiting")
	require.NoError(t, syscall.Kill(-client.Process.Pid, syscall.SIGINT))
	harness.WaitUntil(t, "the build is cancelled", func() bool {
		_, row, _ := strings.Cut(cluster.RunAllstop("ps").Stdout, "\n"+build+" ")
		row, _, _ = strings.Cut(row, "\n")
		return strings.Contains(row, " cancelled ")
	})
	p.writeFile("begin", "")
	require.Error(t, client.Wait())
	require.Equal(t, 130, client.ProcessState.ExitCode(), p.readLog())
	require.FileExists(t, p.getPath("unit.o"))
}

func TestRecipesInheritIgnoredSignals(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{"Makefile": "all:\n>@kill -HUP 0; kill -INT 0; $(CC) -c unit.c\n", "unit.c": "int unit;\n"})
	command := p.newMakeCommand()
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `trap '' HUP INT; exec "$@"`, "sh"}, command.Args...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	result := harness.RunCommand(t, command)
	result.RequireSuccess(t)
	require.Contains(t, []string{"node", "cache"}, listLocations(result.Stderr)["unit.o"], result.Stderr)
}

func TestStateDirectoryLeavesNoTrace(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "git")
	p := newProject(t, harness.BorrowCluster(t), map[string]string{
		"Makefile": "status: unit.o\n>@git init -q 2>/dev/null; git status --porcelain\ndistclean: unit.o\n>@rm -rf .allstop\n", "unit.c": "int unit;\n",
	})
	for range 2 {
		require.Equal(t, "?? Makefile\n?? unit.c\n?? unit.o\n", p.runMake("-s").RequireSuccess(t))
	}
	p.writeFile("unit.c", "int changed;\n")
	p.runMake("-B", "distclean").RequireSuccess(t)
	require.NoDirExists(t, p.getPath(".allstop"))
}

func TestBuildRunsWithoutAStateDirectory(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{"Makefile": "all: unit.o\n", "unit.c": "int unit;\n", ".allstop": "a file\n"})
	p.runMake().RequireSuccess(t)
	require.FileExists(t, p.getPath("unit.o"))
}

func TestWarningsOnATerminalHaveColors(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{"Makefile": "all: unit.o\n", "unit.c": "#warning text\nint unit;\n"})
	reader, terminal, err := pty.Open()
	require.NoError(t, err)
	defer reader.Close()
	command := p.newMakeCommand()
	command.Env, command.Stderr = append(command.Env, "TERM=xterm"), terminal
	command.Env = keyvalue.RemoveKeys(command.Env, "NO_COLOR", "GCC_COLORS")
	require.NoError(t, command.Start())
	terminal.Close()
	output, _ := io.ReadAll(reader) // The end of a terminal is EIO.
	require.NoError(t, command.Wait(), string(output))
	require.Regexp(t, "\x1b\\[[0-9;]+m(\x1b\\[K)?warning: ", string(output))
	require.Contains(t, []string{"node", "cache"}, listLocations(string(output))["unit.o"], string(output))
}

func TestClientDiesOfTheInterruptOfALocalMake(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.BorrowCluster(t), map[string]string{"Makefile": "all:\n>@kill -TERM $$PPID; exec sleep 3600\n", ".allstopignore": ".env\n"})
	command := p.newMakeCommand()
	require.Error(t, command.Run())
	require.Equal(t, syscall.SIGTERM, command.ProcessState.Sys().(syscall.WaitStatus).Signal())
}
