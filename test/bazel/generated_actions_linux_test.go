package bazel_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
	"allstop/test/harness/filescripts"
	"allstop/test/harness/knownbug"
)

var actionSeed = flag.Uint64("seed", 1, "for the test of generated actions: the seed")

// blockedSeconds identifies the sleep of the target blocked, also beside another run of this test on the host.
var blockedSeconds = fmt.Sprint("100009.", os.Getpid())

const (
	scriptPrologue = "inputs=$PWD/inputs; output=$PWD/$1; exec >$output 2>/dev/null; mkdir $output.work; cd $output.work\n"
	scriptEpilogue = "cd /; rm -rf $output.work\n"
)

// actionProbes run in a private directory. $inputs is a directory of declared inputs, and $declared a variable of --action_env.
// They keep no copy of an input, because Bazel sends neither its time nor its true mode.
var actionProbes = []string{
	`printenv PATH declared | gzip -n | gunzip`, `echo "${HOME-unset} ${undeclared-unset}"`, `umask; : >new; mkdir -p made; stat -c %a new made`, `id -u; uname -n`,
	`wc -c`, `sleep 100008 &`, `(sleep 100008 >/dev/null 2>&1 &)`, `flock lock flock -n lock true`, `(ulimit -n 64; ulimit -n)`,
	`tar -C $inputs -chf data.tar . && tar -tf data.tar | sort; rm data.tar`, `cp -pL $inputs/1 copy && gzip -f copy && gunzip <copy.gz; rm copy.gz`, `cp -rLp $inputs tree && cat tree/[12]; rm -r tree`,
	`staged=$(mktemp) && echo row >$staged && mv $staged row && cat row`, `mkdir -p old && touch -d 2001-01-01 old && date -r old +%Y`,
	`mkfifo fifo && { echo piped >fifo & cat fifo; }; rm fifo`, `echo 1 >linked && ln -f linked second && stat -c %h second`, `sh -c 'kill -TERM $$'`,
}

// namespaceProbes need privileges in a new namespace that a node does not grant, so an action with one must run on the client.
var namespaceProbes = []string{
	`mkdir -p mounted && unshare --map-root-user --mount sh -c 'mount --bind $0 mounted && id -u && ls mounted' $inputs; ls mounted`,
	`unshare --map-root-user --pid --fork sh -c 'echo $$'`,
	`unshare --map-root-user --uts --net --ipc sh -c 'hostname renamed && uname -n'; uname -n`,
}

// writeGeneratedActions replaces the targets of w with actionCount genrules, of which some fail, one more for each of namespaceProbes, and one called blocked.
func (w workspace) writeGeneratedActions(random *rand.Rand, actionCount int) {
	files := map[string]string{"BUILD": `genrule(name = "blocked", outs = ["blocked.txt"], cmd = "echo partial >$@; sleep ` + blockedSeconds + `", tags = ["manual"])` + "\n"}
	for index := range 3 {
		files[fmt.Sprint("inputs/", index)] = fmt.Sprintln("input", index)
	}
	for index := range actionCount {
		script := scriptPrologue + filescripts.Setup
		// Each probe occurs at least once.
		for _, probe := range []int{index % len(actionProbes), random.IntN(len(actionProbes)), random.IntN(len(actionProbes))} {
			script += actionProbes[probe] + "\necho $?\n"
		}
		script += filescripts.Generate(random, 6) + scriptEpilogue + []string{"", "", "", "", "exit 3"}[random.IntN(5)]
		files[fmt.Sprintf("script%d.sh", index)] = script
		files["BUILD"] += fmt.Sprintf(`genrule(name = "action%d", srcs = glob(["inputs/*"]) + ["script%[1]d.sh"], outs = ["output%[1]d"], cmd = "sh script%[1]d.sh $@", exec_properties = %s)`+"\n",
			index, []string{"{}", `{"os": "linux"}`}[random.IntN(2)])
	}
	for index, probe := range namespaceProbes {
		files[fmt.Sprintf("namespace%d.sh", index)] = scriptPrologue + probe + "\necho $?\n" + actionProbes[random.IntN(len(actionProbes))] + "\n" + scriptEpilogue
		files["BUILD"] += fmt.Sprintf(`genrule(name = "namespace%d", srcs = glob(["inputs/*"]) + ["namespace%[1]d.sh"], outs = ["output_namespace%[1]d"], cmd = "sh namespace%[1]d.sh $@")`+"\n", index)
	}
	require.NoError(w.t, os.Mkdir(filepath.Join(w.directory, "inputs"), 0o755))
	for name, content := range files {
		require.NoError(w.t, os.WriteFile(filepath.Join(w.directory, name), []byte(content), 0o644))
	}
}

func TestGeneratedActionsEqualThoseOfLocalBazel(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "bazel-7", "flock", "gzip", "unshare")
	random, w := rand.New(rand.NewPCG(*actionSeed, 0)), createWorkspace(t, harness.BorrowCluster(t))
	w.writeGeneratedActions(random, len(actionProbes)+7)
	endSignals := []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP}
	random.Shuffle(len(endSignals), func(i, j int) { endSignals[i], endSignals[j] = endSignals[j], endSignals[i] })
	flags := []string{"build", "--keep_going", "--incompatible_strict_action_env", "--action_env=declared=value", "--color=no"}
	exitCodeAfterHangup := 0
	// runBuilds returns the exit codes of the builds that endSignals end, and the exit code, outputs and stderr of the next.
	runBuilds := func(isLocal bool, newCommand func(targets ...string) *exec.Cmd) (outcome map[string]any, stderr string) {
		w.runLocally("clean").RequireSuccess(t)
		outcome = map[string]any{}
		for index, endSignal := range endSignals {
			interrupted := startCommand(t, newCommand("//:blocked", fmt.Sprint("//:action", 2*index), fmt.Sprint("//:action", 2*index+1)))
			blockedPID := e2e.WaitForProcess(t, "sleep", blockedSeconds)
			harness.SignalProcess(t, interrupted.Process, endSignal)
			require.Error(t, interrupted.Wait())
			if endSignal == syscall.SIGHUP && isLocal {
				// Bazel's client dies of that signal, and its server goes on waiting for the action.
				_ = syscall.Kill(blockedPID, syscall.SIGKILL) // The server may have noticed.
			}
			harness.WaitUntil(t, "the interrupted action has exited", func() bool { return len(e2e.ListProcesses("sleep", blockedSeconds)) == 0 })
			if endSignal == syscall.SIGHUP {
				// The server is still in that command, and can crash at its end.
				if !isLocal {
					exitCodeAfterHangup = w.runLocally("info", "server_pid").ExitCode
				}
				w.runLocally("shutdown")
				// The next server gets the umask of the first, which Bazel applies to the downloaded outputs of a failed action.
				w.runLocally("info", "server_pid").RequireSuccess(t)
			}
			outcome["exit code after the signal "+endSignal.String()] = getShellExitCode(interrupted.ProcessState)
		}
		result := harness.RunCommand(t, newCommand("//:all"))
		outcome["last exit code"] = result.ExitCode
		paths, err := filepath.Glob(filepath.Join(w.directory, "bazel-bin", "output*[0-9]"))
		require.NoError(t, err)
		for _, path := range paths {
			info, err := os.Stat(path)
			require.NoError(t, err)
			outcome[filepath.Base(path)] = fmt.Sprintf("%v\n%s", info.Mode(), harness.ReadFile(t, path))
		}
		return outcome, result.Stderr
	}
	withUserSettings := func(command *exec.Cmd) *exec.Cmd {
		command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `umask 002; export undeclared=value; exec "$0" "$@"`, command.Path}, command.Args[1:]...)
		command.Dir = w.directory
		return command
	}
	expected, log := runBuilds(true, func(targets ...string) *exec.Cmd {
		return withUserSettings(exec.CommandContext(harness.NewContext(t), w.program, append(append(flags, "--spawn_strategy=local"), targets...)...))
	})
	require.Greater(t, len(expected), len(endSignals)+len(namespaceProbes)-1+len(actionProbes)/2, log)
	actual, log := runBuilds(false, func(targets ...string) *exec.Cmd { return withUserSettings(w.newCommand(append(flags, targets...)...)) })
	require.Equal(t, expected, actual, log)
	require.Regexp(t, `//:namespace\d+ Genrule: it runs on this machine`, log)
	require.NotRegexp(t, `//:action\d+ Genrule: it runs on this machine`, log)
	knownbug.AllowFailure(t, "bazel-server-crashes-after-hangup", 0, exitCodeAfterHangup)
}

// getShellExitCode returns the value of $? for a process that has exited or been killed.
func getShellExitCode(state *os.ProcessState) int {
	if status := state.Sys().(syscall.WaitStatus); status.Signaled() {
		return 128 + int(status.Signal())
	}
	return state.ExitCode()
}

func TestBuildSucceedsIfBazelsRetryOfATestPasses(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "bazel-7")
	w := createWorkspace(t, harness.BorrowCluster(t))
	// The first attempt waits until this test ends its sleep, and so does the second.
	script := "#!/bin/sh\nsleep 100010\ntest $? = 143\n"
	require.NoError(t, os.WriteFile(filepath.Join(w.directory, "flaky.sh"), []byte(script), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(w.directory, "BUILD"), []byte(`sh_test(name = "flaky", srcs = ["flaky.sh"], flaky = True)`), 0o644))
	// The value of the startup option is also the name of a command.
	bazel, previousPID := startCommand(t, w.newCommand("--server_jvm_out", "build", "test", "//:flaky")), 0
	for _, sentSignal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		previousPID = waitForOtherSleep(t, "100010", previousPID)
		require.NoError(t, syscall.Kill(previousPID, sentSignal))
	}
	require.NoError(t, bazel.Wait())
	require.Equal(t, "succeeded", w.cluster.WaitForBuild(bazel.waitForBuild()).State)
}
