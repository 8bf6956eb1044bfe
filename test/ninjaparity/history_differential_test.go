//go:build linux

package ninjaparity_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

const historyStepCount = 14

func TestRandomHistories(t *testing.T) { runHistories(t, 0, quickSeedCount) }

func TestManyRandomHistories(t *testing.T) {
	harness.SkipUnlessLong(t)
	runHistories(t, *firstSeed, *seedCount)
}

// runHistories is runSeeds for projects whose commands use and change undeclared files. Ninja builds the reference, and a
// model of the documented rule removes from its log the edges that Allstop must also run. Both must then run the same edges.
func runHistories(t *testing.T, firstSeed, seedCount int) {
	t.Parallel()
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			runInQuickAndLongModes(t, allstopModes, []mode{withoutPool, withRemoteScripts}, func(t *testing.T, subject *project) {
				h := newHistory(t, subject, seed)
				h.compareBuilds(subject.mode, len(h.edges))
				for range historyStepCount {
					h.takeStep()
				}
				h.compareBuilds(subject.mode, len(h.edges))
			})
		})
	}
}

// historyEdge follows all earlier edges, so that no result depends on scheduling.
type historyEdge struct {
	name string
	// watchedPaths are the undeclared paths and the output whose change makes Allstop run the edge. A script has none.
	watchedPaths []string
	// isRecorded is set if Allstop has run the edge last, and isStale once it must have noticed a change since.
	isRecorded, isStale bool
}

type history struct {
	*comparison
	edges []*historyEdge
	// versions counts the user's edits of each path, and is 0 for an absent optional one. knownVersions has those that can make no edge stale.
	versions, knownVersions map[string]int
	// These describe the time since Allstop's last build.
	wasKilled, hasNinjaBuilt bool
}

func newHistory(t *testing.T, subject *project, seed int) *history {
	h := &history{versions: map[string]int{}, comparison: &comparison{
		t: t, random: rand.New(rand.NewPCG(uint64(seed), 1)), reference: newProject(t, underNinja), subject: subject,
	}}
	for _, p := range h.listProjects() {
		p.installNinja(findProgram(t, ninjaVersions[listNinjaVersions()[seed%len(ninjaVersions)]]))
	}
	h.runShell(`mkdir first second pages out/pages; echo evaluate > out/.allstopremote; touch source0 source1 data out/data
		echo '#define VALUE 0' > second/value.h; printf '#include <value.h>\nint value = VALUE;\n' > unit.c
		echo 'limit = 0;' > limit.ld; echo 'int other;' | cc -c -x c - -o other.o`)
	kinds := []string{"script", "script", "writer", "modifier", "program", "program", "program", "compile", "link"}
	h.random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	manifest, previous := commonRules, "../source0"
	for index, kind := range kinds {
		e := &historyEdge{name: fmt.Sprint(kind, index)}
		input := drawElement(h.random, []string{previous, "../source0", "../source1"})
		command, bindings := h.drawCommand(e, kind, input)
		if len(e.watchedPaths) > 0 {
			e.watchedPaths = append(e.watchedPaths, "out/"+e.name)
		}
		manifest += formatEdge(fmt.Sprintf("%s: %s || %s", e.name, input, previous), command, bindings...)
		h.edges, previous = append(h.edges, e), e.name
	}
	h.writeFile("out/build.ninja", manifest+formatEdge("held: || "+previous, "echo held >> ../data && "+waitAtGate))
	t.Log(manifest)
	return h
}

// drawCommand also sets the watchedPaths of e.
func (h *history) drawCommand(e *historyEdge, kind, input string) (command string, bindings []string) {
	name := drawElement(h.random, []string{"", "out/"}) + drawElement(h.random, []string{"data", "optional", "pages"})
	read := fmt.Sprintf("if test -d ../%[1]s; then ls ../%[1]s; else cat ../%[1]s; fi 2>&1 | cksum - %s > %s", name, input, e.name)
	// The file shows each run of a script.
	countRun := fmt.Sprintf("echo >> %s.runs && ", e.name)
	switch kind {
	case "program":
		e.watchedPaths = []string{name}
		return wrapScript(read), nil
	case "compile":
		e.watchedPaths = []string{"first/value.h"}
		return "cc -I../first -I../second -MD -MF unit.d -c ../unit.c -o " + e.name, []string{"depfile = unit.d", "deps = gcc"}
	case "link":
		e.watchedPaths = []string{"limit.ld"}
		return "cc -shared -nostdlib ../other.o ../limit.ld -o " + e.name, nil
	case "writer":
		return countRun + fmt.Sprintf("echo >> data && echo >> ../data && echo >> ../limit.ld && touch pages/run$(wc -l < %s.runs) && ", e.name) + read, nil
	case "modifier":
		if index := slices.IndexFunc(h.edges, func(other *historyEdge) bool { return strings.HasPrefix(other.name, "program") }); index >= 0 {
			// It keeps the modification time, so that Ninja's rule does not depend on the resolution of the clock.
			countRun += fmt.Sprintf("cp -p %[1]s saved && echo signature >> %[1]s && touch -r saved %[1]s && ", h.edges[index].name)
		}
	}
	return countRun + read, nil
}

func (h *history) applyEdit() {
	h.triggerCount++
	name := drawElement(h.random, []string{"", "out/"}) + drawElement(h.random, []string{"data", "optional", "pages"})
	name = drawElement(h.random, []string{name, name, name, "first/value.h", "limit.ld", fmt.Sprint("source", h.random.IntN(2)), "out/" + drawElement(h.random, h.edges).name})
	version, script := h.triggerCount, "echo '#define VALUE %d' > %s"
	switch {
	case strings.HasSuffix(name, "pages"):
		script = "touch %[2]s/%[1]d"
	case name == "limit.ld":
		script = "echo 'limit = %d;' > %s"
	case (strings.HasSuffix(name, "optional") || name == "first/value.h") && h.versions[name] != 0:
		version, script = 0, "rm %[2]s"
	}
	h.versions[name] = version
	h.runShell(fmt.Sprintf(script, version, name))
}

func (h *history) takeStep() {
	for range h.random.IntN(4) {
		h.applyEdit()
	}
	switch edgeCount := min(1+h.random.IntN(2*len(h.edges)), len(h.edges)); h.random.IntN(8) {
	case 0:
		h.t.Log("restat")
		for _, p := range h.listProjects() {
			p.runNinja("-t", "restat")
		}
		// The log's time is all that dates the end of Ninja's build.
		if h.hasNinjaBuilt {
			h.knownVersions = maps.Clone(h.versions)
		}
	case 1:
		h.compareKilledBuilds()
	case 2, 3:
		h.compareBuilds(underNinja, edgeCount)
	default:
		h.compareBuilds(h.subject.mode, edgeCount)
	}
}

// invalidateStaleEdges precedes a build of the first edgeCount edges by Allstop.
func (h *history) invalidateStaleEdges(edgeCount int) {
	for index, e := range h.edges {
		isChanged := slices.ContainsFunc(e.watchedPaths, func(name string) bool { return h.versions[name] != h.knownVersions[name] })
		if e.isStale = e.isStale || e.isRecorded && isChanged && !h.wasKilled; e.isStale && index < edgeCount {
			h.t.Log("stale:", e.name)
			h.reference.runShell(`sed -i '/\t` + e.name + `\t/d' out/.ninja_log`)
		}
	}
	h.knownVersions, h.wasKilled, h.hasNinjaBuilt = maps.Clone(h.versions), false, false
}

func (h *history) compareBuilds(tool mode, edgeCount int) {
	target := h.edges[edgeCount-1].name
	if h.t.Log("build:", tool, target); tool != underNinja {
		h.invalidateStaleEdges(edgeCount)
	}
	actual := harness.RunCommand(h.t, h.subject.newBuildCommand(tool, "-d", "explain", target))
	h.compareResults(tool, h.reference.requireBuild(target), actual.RequireSuccess(h.t)+actual.Stderr)
}

// compareKilledBuilds kills both tools in a last script, which has changed a file by then.
func (h *history) compareKilledBuilds() {
	h.t.Log("killed build")
	h.invalidateStaleEdges(len(h.edges))
	var outputs []string
	for _, p := range h.listProjects() {
		build := p.startUntilGate("held")
		require.NoError(h.t, build.command.Process.Signal(syscall.SIGKILL))
		p.gate.openGate()
		build.waitForExit()
		outputs = append(outputs, build.output.String())
	}
	h.compareResults(h.subject.mode, outputs[0], outputs[1])
	h.wasKilled = true
}

var statusLinePattern = regexp.MustCompile(`\] RUN \w+`)

func (h *history) compareResults(tool mode, expectedOutput, actualOutput string) {
	statusLines := statusLinePattern.FindAllString(expectedOutput, -1)
	require.Equal(h.t, statusLines, statusLinePattern.FindAllString(actualOutput, -1), actualOutput)
	require.Empty(h.t, readTree(h.reference).listDifferences(readTree(h.subject)), actualOutput)
	for _, e := range h.edges {
		if slices.Contains(statusLines, "] RUN "+e.name) {
			e.isRecorded, e.isStale = tool != underNinja, false
		}
	}
	if tool == underNinja && len(statusLines) > 0 {
		h.knownVersions, h.hasNinjaBuilt = maps.Clone(h.versions), true
	}
}
