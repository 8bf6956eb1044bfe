//go:build linux

package ninja_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// newDropInCommand runs a link named ninja in the build directory. The link is first in PATH.
func (p *project) newDropInCommand(arguments ...string) *exec.Cmd {
	link := p.getPath("bin/ninja")
	if os.Mkdir(p.getPath("bin"), 0o755) == nil {
		require.NoError(p.t, os.Symlink(harness.GetBinary(), link))
	}
	command := harness.NewCommand(harness.NewContext(p.t), arguments...)
	command.Path, command.Args[0], command.Dir = link, link, p.getPath("out")
	command.Env = append(command.Environ(), "PATH="+p.getPath("bin")+":"+os.Getenv("PATH"))
	return command
}

func (p *project) runDropIn(arguments ...string) harness.Result {
	return harness.RunCommand(p.t, p.newDropInCommand(arguments...))
}

func TestDropInHasTheMessagesAndExitCodesOfNinja(t *testing.T) {
	t.Parallel()
	p := newProject(t, nil, "build broken: run\n  script = exit 7\nbuild incomplete: phony absent\nbuild loop: phony loop\n", nil)
	const warning = "ninja: warning: phony target 'loop' names itself as an input; ignoring [-w phonycycle=warn]\n"
	for arguments, expected := range map[string]harness.Result{
		"broken":                 {ExitCode: 7, Stdout: "[1/1] broken\nFAILED: [code=7] broken \nexit 7\nninja: build stopped: subcommand failed.\n", Stderr: warning},
		"borken":                 {ExitCode: 1, Stderr: warning + "ninja: error: unknown target 'borken', did you mean 'broken'?\n"},
		"incomplete":             {ExitCode: 1, Stderr: warning + "ninja: error: 'absent', needed by 'incomplete', missing and no known rule to make it\n"},
		"-w phonycycle=err loop": {ExitCode: 1, Stderr: "ninja: error: dependency cycle: loop -> loop [-w phonycycle=err]\n"},
		"--quiet -C absent":      {ExitCode: 1, Stderr: "ninja: error: chdir to 'absent' - no such file or directory\n"},
		"-f absent":              {ExitCode: 1, Stderr: "ninja: error: loading 'absent': no such file or directory\n"},
		"--status $nothing":      {ExitCode: 1, Stderr: "ninja: fatal: unknown variable 'nothing' in --status format\n"},
		"--version":              {Stdout: "1.13.2\n"},
	} {
		require.Equal(t, expected, p.runDropIn(strings.Fields(arguments)...), arguments)
	}
}

func TestSmartTerminalGetsOneElidedLine(t *testing.T) {
	t.Parallel()
	p := newProject(t, nil, "build a: run\n  script = printf '\\033[31mred'\n  description = é123456789abcdefghij\n", nil)
	command := p.newDropInCommand()
	command.Env = append(command.Env, "TERM=xterm")
	terminal, err := pty.StartWithSize(command, &pty.Winsize{Rows: 10, Cols: 20})
	require.NoError(t, err)
	defer terminal.Close()
	output, _ := io.ReadAll(terminal) // A terminal without a process gives EIO.
	require.NoError(t, command.Wait())
	require.Equal(t, "\r[0/1] é1...bcdefghij\x1b[K\r[1/1] é1...bcdefghij\x1b[K\r\n\x1b[31mred\r\n", string(output))
}

func TestToolGoesToTheInstalledNinjaPastWrappers(t *testing.T) {
	t.Parallel()
	p := newProject(t, nil, "", map[string]string{
		"wrapper/ninja": fmt.Sprintf("#!/bin/sh\nexec '%s' ninja \"$@\"\n", harness.GetBinary()),
		"real/ninja":    "#!/bin/sh\necho \"$@\"; exit 5\n",
	})
	runTool := func(directories ...string) harness.Result {
		command := p.newDropInCommand("-t", "clean", "-r", "cc")
		command.Env = append(command.Env, "PATH="+p.directory+"/"+strings.Join(directories, ":"+p.directory+"/"))
		return harness.RunCommand(t, command)
	}
	require.Equal(t, harness.Result{ExitCode: 5, Stdout: "-f build.ninja -t clean -r cc\n"}, runTool("bin", "wrapper", "real"))
	require.Contains(t, runTool("bin", "wrapper").Stderr, "-t clean needs an installed Ninja")
}

func TestCommandMayBuildAndRewriteTheLogsInItsOwnDirectory(t *testing.T) {
	t.Parallel()
	p := newProject(t, nil, `rule cc
  command = echo "$out: ../$out.h" > $out.d; touch $out; $script
  depfile = $out.d
  deps = gcc
build first: cc
build inner: cc
build outer: cc first
  script = ninja inner && ninja -t recompact && ninja -t restat first
build last: cc outer
`, map[string]string{"first.h": "", "inner.h": "", "outer.h": "", "last.h": ""})
	p.runDropIn("last").RequireSuccess(t)
	require.Equal(t, harness.Result{Stdout: "ninja: no work to do.\n"}, p.runDropIn())
}

func TestSecondBuildWaitsForTheFirst(t *testing.T) {
	t.Parallel()
	p := newProject(t, nil, "build a: run\n  script = touch started; until test -e gate; do sleep 0.01; done; echo ran >> a\n", nil)
	first, second := p.newCommand(), p.newCommand()
	require.NoError(t, first.Start())
	p.waitForFile("out/started")
	notices, err := second.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, second.Start())
	notice := make([]byte, len("ninja: warning: waiting"))
	_, err = io.ReadFull(notices, notice)
	require.NoError(t, err)
	require.Equal(t, "ninja: warning: waiting", string(notice))
	p.writeFile("out/gate", "")
	require.NoError(t, first.Wait())
	require.NoError(t, second.Wait())
	p.requireFile("out/a", "ran\n")
}

func (p *project) waitForFile(name string) {
	harness.WaitUntil(p.t, name+" exists", func() bool {
		_, err := os.Stat(p.getPath(name))
		return err == nil
	})
}

func TestCommandsGetTheSignalOfAnInterrupt(t *testing.T) {
	t.Parallel()
	p := newProject(t, nil, "build a: run\n  script = trap 'echo TERM > signal; exit 0' TERM; touch a; while :; do sleep 0.01; done\n", nil)
	command := p.newCommand()
	require.NoError(t, command.Start())
	p.waitForFile("out/a")
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.EqualError(t, command.Wait(), "exit status 130")
	p.requireFile("out/signal", "TERM\n")
	require.NoFileExists(t, p.getPath("out/a"))
	require.NoFileExists(t, p.getPath("out/.ninja_lock"))
}

func TestJobserverBoundsCommandsAndGetsItsTokensBack(t *testing.T) {
	t.Parallel()
	var manifest string
	for index := range 6 {
		manifest += fmt.Sprintf("build %d: run\n  script = echo + >> events; until test $$(grep -c + events) -ge 3; do sleep 0.01; done; echo - >> events\n", index)
	}
	p := newProject(t, nil, manifest, nil)
	require.NoError(t, syscall.Mkfifo(p.getPath("fifo"), 0o600))
	fifo, err := os.OpenFile(p.getPath("fifo"), os.O_RDWR, 0)
	require.NoError(t, err)
	defer fifo.Close()
	_, err = fifo.WriteString("ab")
	require.NoError(t, err)
	command := p.newCommand()
	command.Env = append(command.Environ(), "MAKEFLAGS= -j3 --jobserver-auth=fifo:../fifo")
	command.Dir = p.getPath("out")
	harness.RunCommand(t, command).RequireSuccess(t)

	events, err := os.ReadFile(p.getPath("out/events"))
	require.NoError(t, err)
	activeCount := 0
	for _, event := range strings.Fields(string(events)) {
		activeCount += map[string]int{"+": 1, "-": -1}[event]
		require.LessOrEqual(t, activeCount, 3)
	}
	tokens := make([]byte, 3)
	count, err := fifo.Read(tokens)
	require.NoError(t, err)
	require.ElementsMatch(t, []byte("ab"), tokens[:count])
}

func TestSnapshotSparesTheManifestOnlyWhileNothingHasChanged(t *testing.T) {
	t.Parallel()
	const manifest = "build a: run ../input\n  script = touch a\nbuild b: run\n  script = touch b\ndefault a\n"
	for name, change := range map[string]func(p *project) (arguments []string){
		"input": func(p *project) []string { p.writeFile("input", "2"); return nil },
		"manifest": func(p *project) []string {
			p.writeFile("out/build.ninja", runRule+strings.Replace(manifest, "touch a", "touch\ta", 1))
			return nil
		},
		"log":    func(p *project) []string { require.NoError(t, os.Remove(p.getPath("out/.ninja_log"))); return nil },
		"target": func(*project) []string { return []string{"b"} },
	} {
		p := newProject(t, nil, manifest, map[string]string{"input": "1"})
		harness.WaitUntil(t, "a snapshot exists", func() bool {
			p.runNinja().RequireSuccess(t)
			_, err := os.Stat(p.getPath("out/.allstop/snapshot"))
			return err == nil
		})
		// Only a build that consults more than the snapshot writes the lock file.
		require.NoError(t, os.Chtimes(p.getPath("out/.allstop/lock"), time.Time{}, time.Unix(1000, 0)))
		p.requireEdges(nil)
		lock, err := os.Stat(p.getPath("out/.allstop/lock"))
		require.NoError(t, err)
		require.EqualValues(t, 1000, lock.ModTime().Unix())
		require.Contains(t, p.runNinja(change(p)...).RequireSuccess(t), "[1/1]", name)
	}
}

func TestLogsAndStateAreCompactedAndSurviveACutOffEnd(t *testing.T) {
	t.Parallel()
	const edgeCount = 260
	manifest := "rule cc\n  command = echo $out: ../header > $out.d; : > $out\n  depfile = $out.d\n  deps = gcc\n"
	for index := range edgeCount {
		manifest += fmt.Sprintf("build %d: cc\n", index)
	}
	p := newProject(t, nil, manifest, nil)
	getSizes := func() map[string]int64 {
		sizes := map[string]int64{}
		for _, name := range []string{"out/.ninja_log", "out/.ninja_deps", "out/.allstop/state"} {
			info, err := os.Stat(p.getPath(name))
			require.NoError(t, err)
			sizes[name] = info.Size()
		}
		return sizes
	}
	var firstSizes map[string]int64
	for round := range 5 {
		p.writeFile("header", "")
		if p.runNinja().RequireSuccess(t); round == 0 {
			firstSizes = getSizes()
		}
	}
	for name, size := range getSizes() {
		require.Less(t, size, firstSizes[name]*7/2, name)
		require.NoError(t, os.Truncate(p.getPath(name), size-3))
	}
	result := p.runNinja()
	require.Contains(t, result.RequireSuccess(t), "[1/1]")
	require.Equal(t, "ninja: warning: premature end of file; recovering\n", result.Stderr)
	require.Empty(t, p.requireEdges(nil).Stderr)

	p.writeFile("out/.allstop/state", "# allstop state v5\n")
	p.requireFailure(2, `has format version "5", expected 1 to 4`)
}
