//go:build linux

package exclusion_test

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"

	"allstop/internal/build/reapi/reapitest"
	"allstop/test/harness"
)

// blockingStage is the stage.sh of stagedProject. It blocks while the file blocks exists.
const blockingStage = `source=$(dirname "$0"); cp "$source/key.h" copy$1.h; touch "$source/../started$1"
while test -e "$source/../blocks"; do sleep 0.05; done; test ! -e "$source/../fails$1"`

// history is a stagedProject with a build directory, to which steps are applied.
type history struct {
	*project
	tool, buildDirectory string
	stageCount           int
}

// deriveCopy builds the next stage with a random launcher. ending is "success", "failure" or "kill".
func (h *history) deriveCopy(ending string) {
	index := h.stageCount
	argv := strings.Fields(fmt.Sprint([]string{"", "local ", "allstop "}[h.random.IntN(3)], h.tool, " stage", index))
	if h.stageCount++; ending == "failure" {
		h.writeFile(fmt.Sprint("../fails", index), "")
	}
	if ending != "kill" {
		result := h.runIn(h.buildDirectory, argv...)
		require.Equal(h, ending == "failure", result.ExitCode != 0, result.Stderr)
		return
	}
	h.writeFile("../blocks", "")
	command := h.newCommandIn(h.buildDirectory, argv...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(h, command.Start())
	harness.WaitUntil(h, "the stage has made its copy", func() bool { _, err := os.Stat(h.getPath(fmt.Sprint("../started", index))); return err == nil })
	require.NoError(h, syscall.Kill(-command.Process.Pid, syscall.SIGKILL))
	require.Error(h, command.Wait())
	require.NoError(h, os.Remove(h.getPath("../blocks")))
	waitForNewTimes()
}

func (h *history) addRule() {
	rule := []string{"/out/", "tests/", "*.sh", "copy0.h", "CMakeFiles/", "*.h"}[h.random.IntN(6)]
	h.Log("adding the rule", rule)
	h.writeFile(".allstopignore", harness.ReadFile(h, h.getPath(".allstopignore"))+rule+"\n")
	waitForNewTimes()
}

func (h *history) listSecretPaths() []string {
	paths := []string{h.getPath("key.h")}
	for index := range h.stageCount {
		paths = append(paths, h.getPath(fmt.Sprintf("%s/copy%d.h", h.buildDirectory, index)))
	}
	return paths
}

// readInSecondProject asks nodes to read the secrets for another project's edges.
func (h *history) readInSecondProject() {
	directory, manifest := h.generateName("../second"), manifestRules
	for index, path := range h.listSecretPaths() {
		manifest += fmt.Sprintf("build %d: probe\n  path = %s\n", index, path)
	}
	h.writeFile(directory+"/.allstopremote", "*.tool\n")
	h.writeFile(directory+"/probe.tool", probeScript)
	h.writeFile(directory+"/out/build.ninja", manifest)
	h.runIn(directory+"/out", "allstop", "ninja", "--label", "os=linux").RequireSuccess(h)
}

// readInActions does so for actions, which `allstop bazel` runs with the same server.
func (h *history) readInActions() {
	command := h.newCommandIn("..", "allstop", "reapi", "--listen", "127.0.0.1:0")
	output, err := command.StdoutPipe()
	require.NoError(h, err)
	require.NoError(h, command.Start())
	defer func() { _, _ = command.Process.Signal(os.Interrupt), command.Wait() }()
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(h, err)
	c := reapitest.NewClient(h.T, strings.TrimSpace(strings.TrimPrefix(line, "Listening on ")))
	for _, path := range h.listSecretPaths() {
		result := c.RequireResult(c.UploadAction(&repb.Action{}, reapitest.NewScript("cat "+path+" >/dev/null"), nil)).Result
		require.Equal(h, "this machine", result.ExecutionMetadata.Worker, path)
	}
}

// Each seed takes all steps in a random order, and then those that read once more.
func TestNoHistoryWithKillsAndNewRulesSendsACopy(t *testing.T) {
	harness.SkipWithoutPrograms(t, "ninja", "make", "cmake")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	for seed := range int(*seedCount) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			h := &history{tool: []string{"ninja", "make"}[seed%2], buildDirectory: []string{"out", "../out", "../out"}[seed%3]}
			h.project = newKeyProject(t, cluster, 4000+seed, map[string]string{
				"CMakeLists.txt": stagedProject, "tests/CMakeLists.txt": readerTests, "stage.sh": blockingStage, "../package.star": "def main():\n    return 0\n",
				"public.h": strings.Repeat(fmt.Sprintf("// PUBLIC_%016x\n", rand.NewPCG(uint64(seed), 2).Uint64()), 3000),
			})
			h.samples["public.h"] = []byte(harness.ReadFile(t, h.getPath("public.h"))[:64])
			h.runIn(".", "cmake", "-G", []string{"Ninja", "Unix Makefiles"}[seed%2], "-B", h.buildDirectory).RequireSuccess(t)
			readers := []func(){
				func() { h.runIn("..", "allstop", "run", "package.star").RequireSuccess(t) },
				func() { h.runIn(h.buildDirectory, "allstop", "test").RequireSuccess(t) },
				func() { h.runIn(h.buildDirectory, "allstop", "test", "-C", "tests").RequireSuccess(t) },
				h.readInSecondProject, h.readInActions,
			}
			// This is the control: the pool gets public.h, before any rule can exclude it.
			readers[0]()
			steps := append([]func(){
				func() { h.deriveCopy("success") }, func() { h.deriveCopy("failure") }, func() { h.deriveCopy("kill") },
				func() { h.runIn(h.buildDirectory, "cmake", ".").RequireSuccess(t) }, h.addRule,
			}, readers...)
			h.random.Shuffle(len(steps), func(a, b int) { steps[a], steps[b] = steps[b], steps[a] })
			for _, step := range append(steps, readers...) {
				step()
			}
			require.Equal(t, []string{"public.h"}, h.listStoredSamples())
		})
	}
}
