//go:build linux

package ninjaparity_test

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

const (
	graphEdgeCount = 16
	stepCount      = 10
	quickSeedCount = 3
)

var (
	firstSeed = flag.Int("first-seed", quickSeedCount, "first seed of TestManyRandomGraphs")
	seedCount = flag.Int("seed-count", 30, "number of seeds of TestManyRandomGraphs")
)

func TestRandomGraphs(t *testing.T) { runSeeds(t, 0, quickSeedCount) }

func TestManyRandomGraphs(t *testing.T) {
	harness.SkipUnlessLong(t)
	runSeeds(t, *firstSeed, *seedCount)
}

// runSeeds applies the same steps to two copies of a random graph. Ninja builds the reference, and the tool of the mode the subject.
// In the mode underNinja both are Ninja, which shows that the comparison demands nothing that Ninja does not do.
func runSeeds(t *testing.T, firstSeed, seedCount int) {
	t.Parallel()
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			runInQuickAndLongModes(t, allModes, []mode{withoutPool, withRemoteScripts}, func(t *testing.T, subject *project) {
				c := newComparison(t, subject, seed)
				steps := []func(){c.buildAfterEdits, c.buildAfterEdits, c.buildOneTarget, c.buildWithFailure, c.buildWithConcurrentEdit, c.buildWithKill}
				drawElement(c.random, []func(){c.buildAfterEdits, c.buildWithKill})()
				for range stepCount {
					drawElement(c.random, steps)()
				}
			})
		})
	}
}

type comparison struct {
	t                  *testing.T
	random             *rand.Rand
	graph              *graph
	reference, subject *project
	triggerCount       int
}

func newComparison(t *testing.T, subject *project, seed int) *comparison {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	c := &comparison{t: t, random: random, graph: newGraph(random, graphEdgeCount), reference: newProject(t, underNinja), subject: subject}
	version := listNinjaVersions()[seed%len(ninjaVersions)]
	t.Logf("Ninja %s, first manifest:\n%s", version, c.graph.formatManifest())
	for _, p := range c.listProjects() {
		p.installNinja(findProgram(t, ninjaVersions[version]))
		for name, content := range c.graph.files {
			p.writeFile(name, content)
		}
	}
	c.writeFile("out/build.ninja", c.graph.formatManifest())
	return c
}

func (c *comparison) listProjects() []*project { return []*project{c.reference, c.subject} }

func (c *comparison) writeFile(name, content string) {
	for _, p := range c.listProjects() {
		p.writeFile(name, content)
	}
}

func (c *comparison) runShell(script string) {
	c.t.Log("edit:", script)
	for _, p := range c.listProjects() {
		p.runShell(script)
	}
}

func (c *comparison) drawSourceEdit() string {
	index := c.random.IntN(sourceCount)
	content := strings.TrimSpace(formatSource(index, c.random.IntN(valueCount)))
	return fmt.Sprintf(drawElement(c.random, []string{"echo '%s' > src/%d.h", "echo '%s' > new; mv new src/%d.h", "touch src/%[2]d.h"}), content, index)
}

func (c *comparison) applyEdits() {
	for range 1 + c.random.IntN(2) {
		switch e := drawElement(c.random, c.graph.edges); c.random.IntN(4) {
		case 0:
			e.value = c.random.IntN(valueCount)
			c.t.Logf("edit: $value of %s is %d", e.name, e.value)
			c.writeFile("out/build.ninja", c.graph.formatManifest())
		case 1:
			if output := drawElement(c.random, e.outputs); !strings.HasPrefix(output, "../") {
				c.runShell("rm -rf out/" + output)
			}
		default:
			c.runShell(c.drawSourceEdit())
		}
	}
}

// drawTool alternates the tools in the subject's build directory.
func (c *comparison) drawTool() mode {
	tool := drawElement(c.random, []mode{c.subject.mode, c.subject.mode, c.subject.mode, underNinja})
	c.t.Log("tool:", tool)
	return tool
}

// compareBuilds builds both projects. With runsSameEdges, both builds must also write the same set of files.
func (c *comparison) compareBuilds(runsSameEdges bool, arguments ...string) (expected harness.Result) {
	c.t.Log("build:", arguments)
	referenceBefore, subjectBefore := readTree(c.reference), readTree(c.subject)
	expected = c.reference.runBuild(arguments...)
	actual := harness.RunCommand(c.t, c.subject.newBuildCommand(c.drawTool(), append([]string{"-d", "explain"}, arguments...)...))
	outputs := fmt.Sprintf("reference:\n%s%s\nsubject:\n%s%s", expected.Stdout, expected.Stderr, actual.Stdout, actual.Stderr)
	require.Equal(c.t, expected.ExitCode == 0, actual.ExitCode == 0, outputs)
	reference, subject := readTree(c.reference), readTree(c.subject)
	require.Empty(c.t, reference.listDifferences(subject), outputs)
	expectedWrites, actualWrites := reference.listWrittenFiles(referenceBefore), subject.listWrittenFiles(subjectBefore)
	if runsSameEdges {
		require.Equal(c.t, expectedWrites, actualWrites, "written files\n%s", outputs)
	}
	for _, e := range c.graph.edges {
		for _, input := range slices.Concat(e.inputs, e.orderOnlyInputs, e.relatedFiles) {
			input, output := filepath.Join("out", input), filepath.Join("out", e.outputs[0])
			// After an interruption, the tools may have run the edge of an order-only input in different builds.
			if runsSameEdges && slices.Contains(actualWrites, output) {
				expectedOrder, actualOrder := reference.compareTimes(input, output), subject.compareTimes(input, output)
				require.False(c.t, expectedOrder*actualOrder < 0, "the order of %s at %v and %s at %v is the opposite of the reference's\n%s",
					input, subject[input].modificationTime, output, subject[output].modificationTime, outputs)
			}
		}
	}
	return expected
}

// requireNoWork also runs the subject's tool in the reference, where only Ninja has built.
func (c *comparison) requireNoWork(targets ...string) {
	c.subject.requireNoWork(targets...)
	dryRun := c.subject.newBuildCommand(c.subject.mode, append([]string{"-C", c.reference.getPath("out"), "-n"}, targets...)...)
	require.Contains(c.t, harness.RunCommand(c.t, dryRun).RequireSuccess(c.t), "no work to do")
}

func (c *comparison) finishBuild(runsSameEdges bool, targets ...string) {
	c.compareBuilds(runsSameEdges, targets...).RequireSuccess(c.t)
	c.requireNoWork(targets...)
}

func (c *comparison) buildAfterEdits() {
	c.applyEdits()
	c.finishBuild(true)
}

func (c *comparison) buildOneTarget() {
	c.applyEdits()
	c.finishBuild(true, drawElement(c.random, c.graph.edges).outputs[0])
	c.finishBuild(true)
}

// buildWithFailure keeps going, because the edges that run after a first failure otherwise depend on scheduling.
func (c *comparison) buildWithFailure() {
	c.applyEdits()
	source := fmt.Sprintf("src/%d.h", c.random.IntN(sourceCount))
	content := c.reference.readFile(source)
	c.t.Log("failure in", source)
	c.writeFile(source, content+failureMarker)
	c.compareBuilds(true, "-k", "0")
	c.applyEdits()
	c.writeFile(source, content)
	c.finishBuild(true)
}

// buildWithConcurrentEdit edits a source while the barrier waits. A remote edge that sees the edit in time
// may run again at once, where Ninja leaves it to the next build, so only the state after that build is compared.
func (c *comparison) buildWithConcurrentEdit() {
	c.applyEdits()
	c.triggerCount++
	c.writeFile("trigger", fmt.Sprint(c.triggerCount))
	edit := c.drawSourceEdit()
	c.t.Log("edit during the build:", edit)
	for _, p := range c.listProjects() {
		p.buildWithEdit(edit)
	}
	c.finishBuild(false)
}

// buildWithKill ends the subject's build after a random number of lines of output. Only sources change around it,
// because Ninja too accepts the partial output of a killed command if nothing but a missing output made it run.
func (c *comparison) buildWithKill() {
	c.runShell(c.drawSourceEdit())
	signals := []syscall.Signal{syscall.SIGINT, syscall.SIGTERM}
	// SIGKILL leaves outputs that are newer than their record in .ninja_deps. Ninja overlooks that after it loads a dyndep file.
	if !c.graph.hasDyndep {
		signals = append(signals, slices.Repeat([]syscall.Signal{syscall.SIGKILL}, 6)...)
	}
	signal, lineCount := drawElement(c.random, signals), 1+c.random.IntN(8)
	c.t.Logf("signal %d after %d lines", signal, lineCount)
	command := c.subject.newBuildCommand(c.drawTool())
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	stdout, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	for scanner := bufio.NewScanner(stdout); lineCount > 0 && scanner.Scan(); {
		lineCount--
	}
	require.NoError(c.t, command.Process.Signal(signal))
	_, _ = io.Copy(io.Discard, stdout)
	_ = command.Wait() // The build may have ended before the signal.
	harness.WaitUntil(c.t, "the commands of the killed build have ended", func() bool { return !isSessionAlive(command.Process.Pid) })
	// Ninja removes the outputs that an interrupted command has changed, also those in the source directory.
	for name := range c.graph.files {
		if _, err := os.Stat(c.subject.getPath(name)); err != nil && strings.HasPrefix(name, "src/inplace") && signal != syscall.SIGKILL {
			c.subject.writeFile(name, c.reference.readFile(name))
		}
	}
	if c.random.IntN(2) == 0 {
		c.runShell(c.drawSourceEdit())
	}
	c.finishBuild(false)
}

func isSessionAlive(session int) bool {
	paths, _ := filepath.Glob("/proc/[0-9]*/stat") // The pattern is valid.
	return slices.ContainsFunc(paths, func(path string) bool {
		content, _ := os.ReadFile(path) // The process may have exited.
		fields := strings.Fields(string(content[strings.LastIndexByte(string(content), ')')+1:]))
		return len(fields) > 3 && fields[0] != "Z" && fields[3] == strconv.Itoa(session)
	})
}
